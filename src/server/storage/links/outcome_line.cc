#include "server/storage/links/outcome_line.h"

#include "server/storage/replica/context.h"

namespace metalog::storage {
namespace {

constexpr size_t kMostUnanswered = 32;

}  // namespace

OutcomeLine::Ticket OutcomeLine::add(Address peer, const AskOutcome& question) {
  return peers_[peer].waiting.emplace_back(std::make_shared<std::optional<AskOutcome>>(question));
}

void OutcomeLine::on_answer(Address address, Time now) {
  const auto found = peers_.find(address);
  if (found == peers_.end() || found->second.unanswered.empty()) return;
  found->second.unanswered.pop_front();
  found->second.silent_since = now;
}

void OutcomeLine::poll(Context& context) {
  for (auto next = peers_.begin(); next != peers_.end();) {
    auto& [address, peer] = *next;
    if (peer.unanswered.empty()) peer.silent_since = context.env.now;
    for (; !peer.waiting.empty() && peer.unanswered.size() < kMostUnanswered; peer.waiting.pop_front()) {
      const std::optional<AskOutcome>& question = *peer.waiting.front();
      if (!question) continue;
      context.send(address, *question);
      peer.unanswered.push_back(peer.waiting.front());
    }
    // The links that wait for a silent peer go on to other replicas.
    const Duration patience = context.env.tuning.longest_timeout + context.env.frames.timeout(address);
    const bool done = peer.unanswered.empty() || context.due(peer.silent_since + patience);
    next = done ? peers_.erase(next) : std::next(next);
  }
}

}  // namespace metalog::storage

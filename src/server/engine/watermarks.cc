#include "server/engine/watermarks.h"

namespace metalog::engine {
namespace {

const Refusal& restored() {
  static const Refusal refusal{
      wire::ErrorCode::kRestored,
      "the log was restored from a backup that lacks part of what this client has seen, so its sequence "
      "numbers may now belong to other records: drop them, and make a new client"};
  return refusal;
}

const Refusal& behind() {
  static const Refusal refusal{wire::ErrorCode::kUnavailable,
                               "the engine has yet to catch up with what this client has seen"};
  return refusal;
}

}  // namespace

void Watermarks::on_resume(Address client, const wire::Resume& resume) {
  const auto [watermark, first] =
      watermarks_.try_emplace(client, Watermark{resume.incarnation, resume.seq, resume.wishes});
  // Without a metalog nothing is answered, so the verdict can wait for the first incarnation.
  if (first && incarnation_ != IncarnationId{}) judge(client, watermark->second);
}

// A watermark of the current incarnation may lie past the tail. Either this engine is a little behind, or it
// has a restored metalog whose new incarnation is still to come. In that case it can answer nothing before it
// judges again.
void Watermarks::judge(Address client, Watermark& watermark) {
  const State& state = feed_.state();
  if (watermark.incarnation == IncarnationId{} ||
      state.incarnations().reaches(watermark.incarnation, watermark.seq)) {
    in_doubt_.erase(client);
    // It holds for good, even when its incarnation is forgotten.
    if (watermark.incarnation != incarnation_) watermark.incarnation = {};
    // The standby takes the log over from an earlier incarnation, and would call this one lost.
    if (is_stopped_) return;
    tell_facts(client, watermark.wishes);
    env_.send(client, wire::Incarnation{.incarnation = incarnation_, .tail = state.tail()});
  } else if (state.incarnations().knows(watermark.incarnation)) {
    declare_lost(client);
  } else if (!in_doubt_.contains(client)) {
    in_doubt_[client] = feed_.request_barrier();
    turn_away_(client, behind());
  }
}

void Watermarks::tell_facts(Address client, uint32_t wishes) {
  const State& state = feed_.state();
  const std::optional<SeqNum> restore = state.incarnations().last_loss();
  const wire::LastRestore last{.backups_tail = restore.value_or(SeqNum())};
  if ((wishes & wire::LogFacts::kWish) != 0 && (restore || state.name() != 0))
    return env_.send(client, wire::LogFacts{last, state.name()});
  if ((wishes & wire::LastRestore::kWish) != 0 && restore) env_.send(client, last);
}

void Watermarks::declare_lost(Address client) {
  in_doubt_.erase(client);
  lost_.insert(client);
  turn_away_(client, restored());
}

void Watermarks::on_new_incarnation() {
  incarnation_ = feed_.state().incarnations().current();
  name_ = feed_.state().name();
  is_stopped_ = feed_.state().handover().stops_log;
  for (auto& [client, watermark] : watermarks_) {
    if (!lost_.contains(client)) judge(client, watermark);
  }
}

void Watermarks::poll() {
  CHECK(incarnation_ == feed_.state().incarnations().current());
  for (auto next = in_doubt_.begin(); next != in_doubt_.end();) {
    const auto [client, ticket] = *next++;
    if (ticket <= feed_.passed_barrier()) declare_lost(client);
  }
}

void Watermarks::forget(Address client) {
  watermarks_.erase(client);
  in_doubt_.erase(client);
  lost_.erase(client);
}

const Refusal* Watermarks::find_refusal(Address client) const {
  if (lost_.contains(client)) return &restored();
  return in_doubt_.contains(client) ? &behind() : nullptr;
}

}  // namespace metalog::engine

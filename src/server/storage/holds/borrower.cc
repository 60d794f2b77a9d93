#include "server/storage/holds/borrower.h"

namespace metalog::storage {
namespace {

constexpr Duration kResendTime = 100ms;
constexpr Duration kTimeout = 2s;

}  // namespace

Lookup Borrower::get(const TagKey& tag, SeqNum seq, Bytes& content) {
  const Time now = context_.env.now;
  Borrowing& borrowing = borrowings_.try_emplace({tag, seq}, Borrowing{now, now}).first->second;
  content = borrowing.content;
  if (!content.empty()) return Lookup::kReady;
  if (now < borrowing.ask_at) return Lookup::kDamaged;
  borrowing.ask_at = now + kResendTime;
  for (const Address peer : context_.state().shard(shard_).replicas) {
    if (peer == context_.env.self) continue;
    context_.send(peer, PullCopy{shard_, tag, seq});
    borrowing.ask_at = std::max(borrowing.ask_at, now + context_.env.frames.timeout(peer));
  }
  return Lookup::kDamaged;
}

bool Borrower::on_copy(const PulledCopy& copy) {
  const auto borrowing = borrowings_.find({copy.tag, copy.seq});
  if (borrowing == borrowings_.end() || !borrowing->second.content.empty()) return false;
  borrowing->second.content = copy.content;
  return true;
}

// It goes by the last request, since a record that has been repaired meanwhile is asked for no more.
bool Borrower::has_timed_out() const {
  return std::ranges::any_of(borrowings_, [](const auto& item) {
    const Borrowing& borrowing = item.second;
    return borrowing.content.empty() && borrowing.ask_at > borrowing.first_asked_at + kTimeout;
  });
}

void Borrower::forget(const TagKey& tag) {
  borrowings_.erase(borrowings_.lower_bound({tag, SeqNum()}), borrowings_.upper_bound({tag, SeqNum::max()}));
}

}  // namespace metalog::storage

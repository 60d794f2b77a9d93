#include "server/storage/holds/borrower.h"

namespace metalog::storage {
namespace {

constexpr Duration kResendTime = 100ms;
constexpr Duration kTimeout = 2s;

}  // namespace

Lookup Borrower::get(const TagKey& tag, SeqNum seq, Bytes& content) {
  const Time now = context_.env.now;
  Loan& loan = loans_.try_emplace({tag, seq}, Loan{now, now}).first->second;
  content = loan.content;
  if (!content.empty()) return Lookup::kReady;
  if (now < loan.ask_at) return Lookup::kDamaged;
  loan.ask_at = now + kResendTime;
  for (const Address peer : context_.state().shard(shard_).replicas) {
    if (peer != context_.env.self) context_.send(peer, PullCopy{shard_, tag, seq});
  }
  return Lookup::kDamaged;
}

bool Borrower::on_copy(const PulledCopy& copy) {
  const auto loan = loans_.find({copy.tag, copy.seq});
  if (loan == loans_.end() || !loan->second.content.empty()) return false;
  loan->second.content = copy.content;
  return true;
}

// It goes by the last request, since a record that has been repaired meanwhile is asked for no more.
bool Borrower::has_timed_out() const {
  return std::ranges::any_of(loans_, [](const auto& item) {
    const Loan& loan = item.second;
    return loan.content.empty() && loan.ask_at > loan.first_asked_at + kTimeout;
  });
}

void Borrower::forget(const TagKey& tag) {
  loans_.erase(loans_.lower_bound({tag, SeqNum()}), loans_.upper_bound({tag, SeqNum::max()}));
}

}  // namespace metalog::storage

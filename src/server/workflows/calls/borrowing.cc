#include "server/workflows/calls/borrowing.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kMemory = 10s;

}  // namespace

Borrowing::Loans Borrowing::lend(Limits& limits, Call& call, Time now) {
  std::erase_if(habits_, [&](const auto& it) { return it.second.until <= now; });
  Loans loans;
  for (const auto& [limit, habit] : habits_) {
    auto loan = limits.lend(call, habit.name, habit.steps.value());
    if (!loan) continue;
    call.loans.push_back({limit, loan->steps()});
    loans.push_back(std::move(loan));
  }
  return loans;
}

void Borrowing::settle(Limits& limits, Call& call, Loans loans, const Answer& answer) {
  CHECK(loans.size() == call.loans.size());
  for (size_t index = 0; index < loans.size(); ++index) {
    const auto use = std::ranges::find(answer.limits, call.loans[index].limit, &LimitUse::limit);
    answer.has_repaid ? limits.repay(std::move(loans[index]), use == answer.limits.end() ? 0 : use->steps)
                      : limits.write_off(std::move(loans[index]));
  }
  // A function that is down would lose every loan. So it gets none until a run has named a limit again.
  if (!loans.empty() && !answer.has_repaid) habits_.clear();
  call.loans.clear();
}

void Borrowing::note_use(Limits& limits, Bytes id, const TagHasher& hasher, const LimitUse& use, Time now) {
  if (habits_.size() == kMostLoans && !habits_.contains(use.limit)) return;
  const LimitName name = LimitName::of(use.limit, hasher);
  if (use.steps == 0 || !limits.want_loans(id, name, hasher)) return;
  Habit& habit = habits_.try_emplace(use.limit, Habit{name}).first->second;
  habit.steps.note(use.steps, now);
  habit.until = now + kMemory;
}

}  // namespace metalog::dispatcher

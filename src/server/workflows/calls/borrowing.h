// Which limits one function's runs have lately named, and so which loans its calls get.
#pragma once

#include "server/workflows/limits/limits.h"

namespace metalog::dispatcher {

class Borrowing {
 public:
  // In the order of their call's `loans`.
  using Loans = std::vector<std::unique_ptr<Limits::Loan>>;

  // Adds them to the call, which has its function.
  Loans lend(Limits& limits, Call& call, Time now);
  // Takes them out of the call again. A later copy of it has none.
  void settle(Limits& limits, Call& call, Loans loans, const Answer& answer);
  void note_use(Limits& limits, Bytes id, const TagHasher& hasher, const LimitUse& use, Time now);

 private:
  struct Habit {
    LimitName name;
    RecentPeak steps;
    Time until{};
  };

  std::map<std::string, Habit> habits_;  // By the limit's name.
};

}  // namespace metalog::dispatcher

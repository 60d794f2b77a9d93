#include "server/engine/credits.h"

#include <algorithm>

namespace metalog::engine {

void Credits::join_line(Account& account, Loan& loan, Address client, Token token) {
  loan.state = Loan::State::kWaiting;
  account.lines[client].push_back(token);
  ++waiting_;
  ++tokens_;
}

void Credits::end_round(Account& account) const {
  if (account.slow_less_quick > 0) {
    account.credit = std::max(std::min(account.credit, account.most_lent) * 3 / 4, kLeastCredit);
  } else {
    account.credit = std::min(account.credit + account.credit / 4, env_.tuning.most_credit_bytes);
  }
  account.window = std::max(2 * std::exchange(account.most_loans, account.loans), kInitialWindow);
  account.round_began = env_.now;
  account.most_lent = account.lent;
  account.slow_less_quick = 0;
}

Token Credits::next_in_line(Account& account) {
  if (account.lines.empty() || !account.has_room()) return 0;
  auto line = account.lines.upper_bound(account.served);
  if (line == account.lines.end()) line = account.lines.begin();
  account.served = line->first;
  const Token token = line->second.front();
  line->second.pop_front();
  if (line->second.empty()) account.lines.erase(line);
  --tokens_;
  return token;
}

void Credits::keep_only(const std::function<bool(Token)>& waits) {
  for (Account& account : accounts_) {
    for (auto& [client, line] : account.lines) tokens_ -= std::erase_if(line, std::not_fn(waits));
    std::erase_if(account.lines, [](const auto& line) { return line.second.empty(); });
  }
}

}  // namespace metalog::engine

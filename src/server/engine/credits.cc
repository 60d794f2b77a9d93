#include "server/engine/credits.h"

#include <algorithm>

namespace metalog::engine {

void Credits::join_line(Account& account, Loan& loan, Address client, Token token) {
  loan.state = Loan::State::kWaiting;
  account.lines.by_key[env_.tenant_of(client)].by_key[client].push_back(token);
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
  --tokens_;
  return account.lines.take_next();
}

Token Credits::take_next_of(std::deque<Token>& line) {
  const Token token = line.front();
  line.pop_front();
  return token;
}

void Credits::keep_only(const std::function<bool(Token)>& waits) {
  const auto is_empty = [](const auto& line) { return line.second.empty(); };
  for (Account& account : accounts_) {
    for (auto& [tenant, lines] : account.lines.by_key) {
      for (auto& [client, line] : lines.by_key) tokens_ -= std::erase_if(line, std::not_fn(waits));
      std::erase_if(lines.by_key, is_empty);
    }
    std::erase_if(account.lines.by_key, is_empty);
  }
}

}  // namespace metalog::engine

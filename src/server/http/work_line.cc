#include "server/http/work_line.h"

#include <utility>

#include "common/base/check.h"

namespace metalog::http {
namespace {

// A tenant must leave one byte free for so many that it holds.
constexpr size_t kHeldForEachFree = 4;
// A few tenants whose calls are stuck can fill the line. Each other one may still hold this part of the
// limit.
constexpr size_t kAssuredPart = 16;
// Many such tenants can fill that room too. Then each may hold this part of what is left in a last reserve,
// which large calls therefore never touch.
constexpr size_t kPartOfTheReserve = 32;

}  // namespace

void WorkLine::join(Place& place) {
  Account& account = accounts_[place.tenant];
  account.waiting.push_back(place);
  if (!std::exchange(account.has_turn, true)) turns_.push_back(place.tenant);
}

bool WorkLine::has_room(const Account& account, size_t size_bytes) const {
  if (held_bytes_ >= 2 * limit_bytes_)
    return held_bytes_ + kPartOfTheReserve * (account.held_bytes + size_bytes) <= 3 * limit_bytes_;
  if (account.held_bytes < limit_bytes_ / kAssuredPart) return true;
  return held_bytes_ + size_bytes + account.held_bytes / kHeldForEachFree <= limit_bytes_;
}

WorkLine::Place* WorkLine::admit_next() {
  for (auto turn = turns_.begin(); turn != turns_.end();) {
    Account& account = accounts_.at(*turn);
    if (account.waiting.empty()) {
      account.has_turn = false;
      forget_if_idle(*turn);
      turn = turns_.erase(turn);
      continue;
    }
    Place& place = account.waiting.front();
    if (has_room(account, place.size_bytes)) {
      account.waiting.pop_front();
      account.held_bytes += place.size_bytes;
      held_bytes_ += place.size_bytes;
      turns_.splice(turns_.end(), turns_, turn);
      return &place;
    }
    ++turn;
  }
  return nullptr;
}

void WorkLine::release(const Place& place) {
  Account& account = accounts_.at(place.tenant);
  CHECK(account.held_bytes >= place.size_bytes);
  account.held_bytes -= place.size_bytes;
  held_bytes_ -= place.size_bytes;
  forget_if_idle(place.tenant);
}

void WorkLine::forget_if_idle(TenantId tenant) {
  const Account& account = accounts_.at(tenant);
  if (account.held_bytes == 0 && !account.has_turn) accounts_.erase(tenant);
}

}  // namespace metalog::http

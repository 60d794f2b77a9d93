#include "server/engine/partners.h"

#include <algorithm>

#include "server/routing/gateways.h"

namespace metalog::engine {

void Partners::lay_out(const State& state, Address relay) {
  if (std::exchange(relay_, relay) != relay) health_.excuse(Role::kRelay);
  grid_ = Grid(state, relay, env_.tuning);
  columns_.clear();
  has_left_any_ = false;
  if (grid_.columns() == 1) return;
  for (size_t column = 0; column < grid_.columns(); ++column) columns_.push_back({grid_.partners(column)});
  for (const Address loop : loops_of(state, Role::kStorage))
    columns_[grid_.column_of(loop)].loops.push_back(loop);
}

bool Partners::poll() {
  const auto is_trusted = [&](Address partner) { return !health_.suspects(partner); };
  bool changed = false;
  has_left_any_ = false;
  for (Column& column : columns_) {
    const size_t first = std::ranges::find_if(column.partners, is_trusted) - column.partners.begin();
    has_left_any_ |= first > 0;
    changed |= first != column.current;
    if (std::exchange(column.current, first) >= first) continue;
    column.left_at = env_.now;
    column.just_left = column.partners[first - 1];
    for (const Address loop : column.loops) replicas_.excuse(loop);
  }
  return changed;
}

// Repeats also take the relays and the replicas in turn, so a fixed cycle might never hit the one way that
// works.
Address Partners::take_in_grid(Address replica, unsigned timeouts) {
  const Column& column = columns_[grid_.column_of(replica)];
  const size_t count = column.partners.size();
  const size_t place = timeouts < count ? column.current + timeouts : env_.random.below(count + 1);
  if (place >= count) return {};
  // A suspect's silence says nothing of the partner.
  if (!replicas_.suspects(replica)) health_.asked(column.partners[place]);
  return column.partners[place];
}

Address Partners::take_suspect(Address replica) {
  CHECK(has_left_any_);
  Column& column = columns_[grid_.column_of(replica)];
  const Address just_left = std::exchange(column.just_left, Address());
  for (const Address partner : std::span(column.partners).first(column.current)) {
    if (partner == just_left || health_.admits(partner)) return health_.asked(partner), partner;
  }
  return {};
}

bool Partners::uses(Address partner) const {
  return std::ranges::any_of(columns_, [&](const Column& column) {
    return column.current < column.partners.size() && column.partners[column.current] == partner;
  });
}

}  // namespace metalog::engine

// Even with gateways, a relay writes to every group of replicas, and its frames to each get rarer as the
// cluster grows. So in a very large one, the relays that have the same gateways form a grid. Each storage
// loop belongs to one column, and only that column's relays write to it. Any other reaches it through a
// partner: the relay of that column in its own row. The grid follows from the members alone.
#pragma once

#include "common/actor/tuning.h"
#include "server/ordering/state.h"

namespace metalog {

// As one relay loop sees it.
class Grid {
 public:
  Grid() = default;
  Grid(const State& state, Address relay, const Tuning& tuning);

  // One, unless the cluster is very large.
  size_t columns() const { return columns_; }
  size_t own_column() const { return place_ % columns_; }
  // An address is a hash, so the columns are about even, and a loop keeps its own when others come and go.
  size_t column_of(Address storage_loop) const {
    return ((static_cast<uint64_t>(storage_loop) >> 8) + loop_of(storage_loop)) % columns_;
  }
  // The relays to reach this column through, with the one in its row first. In its own column that is itself.
  std::vector<Address> partners(size_t column) const;

 private:
  std::vector<Address> relays_;  // Row by row. The last may be short.
  size_t place_ = 0;
  size_t columns_ = 1;
};

}  // namespace metalog

#include "server/routing/grid.h"

#include <algorithm>

#include "server/routing/gateways.h"

namespace metalog {
namespace {

constexpr size_t kMostPartners = 4;

}  // namespace

Grid::Grid(const State& state, Address relay, const Tuning& tuning) {
  const std::vector<Address> relays = loops_of(state, Role::kRelay);
  const size_t rank = std::ranges::find(relays, relay) - relays.begin();
  // The relays take a group's members in turn.
  const size_t members = full_replica_count(state.f());
  const size_t relays_of_gateway = relays.size() / members;
  const size_t peers = std::max(relays_of_gateway, loops_of(state, Role::kStorage).size() / members);
  if (rank == relays.size() || relays_of_gateway < 2 || peers <= tuning.most_peers_without_grid) return;
  for (size_t i = rank % members; i < relays.size(); i += members) relays_.push_back(relays[i]);
  place_ = rank / members;
  columns_ = std::min((peers + tuning.peers_in_grid - 1) / tuning.peers_in_grid, relays_of_gateway);
}

// A row's relays turn to different rows next, so a lost partner's work is spread.
std::vector<Address> Grid::partners(size_t column) const {
  CHECK(column < columns_);
  const size_t rows = (relays_.size() - column + columns_ - 1) / columns_;
  std::vector<Address> partners;
  for (size_t i = 0; i < std::min(rows, kMostPartners); ++i) {
    const size_t further = i == 0 ? 0 : 1 + (own_column() + i - 1) % (rows - 1);
    partners.push_back(relays_[(place_ / columns_ + further) % rows * columns_ + column]);
  }
  return partners;
}

}  // namespace metalog

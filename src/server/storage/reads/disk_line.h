// The order in which a loop's fetches get to use its disk, over all its shards. Tenants take turns, and
// each one's fetches go first come, first served.
#pragma once

#include <array>
#include <deque>

#include "common/base/round_robin.h"
#include "common/wire/tenant.h"
#include "server/storage/log/log.h"

namespace metalog::storage {

class DiskLine {
 public:
  // A tag's fetch begins in the short tier, and leaves it if the index shows that it lacks many records. So a
  // small read doesn't wait for a herd of replays. A long read would wait out the whole line for each of its
  // pages, so its later ones have their own tier, which scans share.
  enum Tier : uint8_t { kShort, kFirstPages, kLaterPages, kTiers };

  struct Place {};

  struct Member {
    virtual ~Member() = default;
    // One of its places has come up. False if it can do no more in this turn, and then the place stays.
    virtual bool take_turn(Place& place) = 0;
  };

  explicit DiskLine(const Log& log) : log_(log) {}

  // Whether a newcomer may load at once.
  bool is_open() const { return size() == 0 && has_room(); }
  // The same, for work that another replica could do.
  bool is_idle() const { return is_open() && log_.loading_blocks() <= kBusyBlocks; }
  // The same, for a page that may keep the disk to itself for long.
  bool is_unused() const { return is_open() && loading_ == 0; }
  // A tenant may have no more places than it leaves free, so there is always room for a newcomer.
  bool is_full(Tier tier, TenantId tenant) const {
    const auto* own = tiers_[tier].find(tenant);
    return sizes_[tier] + (own == nullptr ? 0 : own->size()) >= 2 * kMaxPlaces[tier];
  }
  size_t size() const { return sizes_[kShort] + sizes_[kFirstPages] + sizes_[kLaterPages]; }

  void join(Member& member, Place& place, Tier tier, TenantId tenant) {
    tiers_[tier][tenant].push_back({&member, &place});
    ++sizes_[tier];
  }
  void leave(const Member& member) {
    for (const Tier tier : {kShort, kFirstPages, kLaterPages})
      sizes_[tier] -= tiers_[tier].erase_if([&](const Entry& entry) { return entry.member == &member; });
  }
  void begin_load() { ++loading_; }
  void end_loads(size_t count) {
    CHECK(count <= loading_);
    loading_ -= count;
  }

  // Lets in as many as there is room for. False if it needs another turn for that.
  bool advance() {
    while (size() > 0 && has_room()) {
      const Tier tier = next_tier();
      const auto take_turn = [](TenantId /*tenant*/, const std::deque<Entry>& entries) {
        return entries.front().member->take_turn(*entries.front().place);
      };
      if (!tiers_[tier].serve(take_turn)) return false;
      --sizes_[tier];
      --turns_left_[tier];
    }
    return true;
  }

 private:
  // Enough to keep the disk busy. More would only make turns longer, and delay the other tier.
  static constexpr size_t kMaxLoading = 128;
  static constexpr size_t kMaxLoadingBlocks = 384;
  static constexpr size_t kBusyBlocks = 128;
  // In each round. A page of a long read costs as much as dozens of short tags.
  static constexpr std::array<size_t, kTiers> kTurns{64, 32, 1};
  // For one tenant, some seconds of work. A longer line would serve only those who have given up, and a
  // shorter one leaves it to luck which of those that it refuses get in later.
  static constexpr std::array<size_t, kTiers> kMaxPlaces{32'768, 8192, 8192};

  struct Entry {
    Member* member = nullptr;
    Place* place = nullptr;
  };

  bool has_room() const { return loading_ < kMaxLoading && log_.loading_blocks() < kMaxLoadingBlocks; }
  Tier next_tier() {
    for (;; turns_left_ = kTurns) {
      for (const Tier tier : {kShort, kFirstPages, kLaterPages}) {
        if (sizes_[tier] > 0 && turns_left_[tier] > 0) return tier;
      }
    }
  }

  const Log& log_;
  std::array<RoundRobin<TenantId, std::deque<Entry>>, kTiers> tiers_;
  std::array<size_t, kTiers> sizes_{};
  std::array<size_t, kTiers> turns_left_ = kTurns;
  size_t loading_ = 0;
};

}  // namespace metalog::storage

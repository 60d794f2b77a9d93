// Appends whose callers have gone before their outcome was known. A tenant's quota must count those that are
// stored, or a short timeout would escape it, and not the others, or an outage would fill it.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "common/wire/shard.h"
#include "server/engine/slots.h"
#include "server/ordering/state.h"

namespace metalog::engine {

class Doubts {
 public:
  static constexpr size_t kMostKept = 16'384;
  // For a primary's answer, once its shard has ordered something or begun another epoch.
  static constexpr Duration kPatience = 5s;

  struct Attempt {
    Token token = 0;
    uint64_t digest = 0;  // Of its records. Of attempts with the same, at most one is stored.
    TenantId tenant{};
    uint64_t size_bytes = 0;
    ShardId shard = 0;
    Offset ordered_before;  // The shard's length when it was first sent.
    Epoch epoch;            // That it was last sent in.
  };

  using Charge = std::function<void(TenantId, uint64_t size_bytes)>;

  explicit Doubts(Charge charge) : charge_(std::move(charge)) {}

  bool empty() const { return doubts_.empty(); }
  // They take room in its quota meanwhile, as appends in flight do.
  uint64_t bytes_of(TenantId tenant) const;
  // If it has no room for one, that is charged at once.
  void add(const Attempt& attempt);
  // A primary's, for any token.
  void on_answer(Token token, wire::AppendStatus status, const EpochOffset& epoch_offset);
  // One that gets no answer is charged, unless its epochs have ordered nothing.
  void review(const State& state, Time now);
  // For an engine that can't wait for the outcomes.
  void charge_all_that_may_be_stored();

 private:
  struct Doubt {
    bool is_answered() const { return unanswered.empty(); }

    Attempt newest;
    std::vector<Token> tokens;
    std::set<Token> unanswered;
    std::optional<EpochOffset> place;  // Where a primary has appended it.
    Time ends_at = kNever;
  };

  // Whether it counts as stored. Empty while that is open.
  static std::optional<bool> judge(Doubt& doubt, const ShardState& shard, Time now);

  const Charge charge_;
  std::map<uint64_t, Doubt> doubts_;  // By digest.
  std::map<Token, uint64_t> digests_;
  std::map<TenantId, uint64_t> bytes_;  // None is zero.
};

}  // namespace metalog::engine

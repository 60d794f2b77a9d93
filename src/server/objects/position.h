// How far a follower has got. It only rises, and keeps no record of the followed tags from being trimmed.
#pragma once

#include "server/objects/ledger.h"

namespace metalog::objects {

inline constexpr Bytes kPositionKind = "$position/";

// What the follower reads, as in client::Read.
struct Followed {
  bool operator==(const Followed&) const = default;

  std::string tag;
  std::string prefix;
  uint32_t share = 0;
  uint32_t shares = 1;
};

struct PositionValue {
  uint8_t format = 1;
  uint64_t seq = 0;
  Followed followed;
};

class Position final : public Ledger<PositionValue, PositionValue> {
 public:
  Position(World& world, std::string name) : Ledger(world, kPositionKind, std::move(name)) {}

 private:
  Task<Reply<Done>> reduce(PositionValue& value, const Snapshot& snapshot, const Round& round) override;
};

// Answers with the position and its lag. It fails if the position is of something else than `expected`.
Task<Done> get_position(World& world, std::string name, std::optional<Followed> expected, CallPtr call);

}  // namespace metalog::objects

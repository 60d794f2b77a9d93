// What the steps in a bucket add up to: who owns the place, and whether a handover is under way. A change of
// the owner's restore leads on to that restore's row, so all steps form one chain. All calls block.
#pragma once

#include <map>

#include "server/backup/continuous/layout.h"

namespace metalog::backup {

// Release 0.6.0 takes it for a plain cancel, or for an asking if it keeps one up.
struct Claim {
  enum class Kind : uint8_t {
    kTaken,      // The new owner continues the last one.
    kGiven,      // An operator has said so.
    kObjection,  // It names no owner, but a site whose history has lost the place unasked.
  };

  // The steps go on in another row, after this number.
  struct Link {
    IncarnationId row{};
    uint64_t after = 0;
  };

  Kind kind = Kind::kTaken;
  // The owner's newest entry. A clone from earlier in that incarnation lacks it. With a link, the index isn't
  // kept.
  wire::SeenEntry owner;
  std::optional<Link> link;
  // The newest whole point of the owner's history. The life is zero if there was none.
  uint64_t life = 0;
  PointName point;
};

HandoverStep step_of(const Claim& claim, bool stops_log);

struct Steps {
  uint64_t end() const { return newest.step + damaged; }
  bool is_owned_by(IncarnationId incarnation) const {
    return damaged == 0 && claim && claim->owner.incarnation == incarnation;
  }
  // A metalog remembers its row's newest step, also if the bucket has lost that.
  entry::Handover newest_known_to(const State& state) const;
  // No damaged step may hide a decision or another owner.
  bool is_legible_to(const State& state) const { return newest_known_to(state).step >= end(); }

  IncarnationId row{};
  entry::Handover newest;  // The last sound step of that row.
  uint64_t damaged = 0;    // So many follow it.
  uint64_t origin = 0;     // Of the last step that was read.
  std::optional<Claim> claim;
  std::optional<wire::SeenEntry> given_to;  // The last owner that an operator has named.
  bool is_disputed = false;                 // A site has objected since.
  std::vector<HandoverStep> decisions;      // Each is a claim too.
  std::map<IncarnationId, uint64_t> left_at;
};

// It reads only past the `known` ones. Pass just a row to begin there.
Result<Steps> read_steps(Bucket& bucket, Steps known);

// The step follows all that the bucket has, and all that the State has seen. EEXIST if another came first.
Status add_step(Bucket& bucket, const Steps& steps, const State& state, HandoverStep step);

}  // namespace metalog::backup

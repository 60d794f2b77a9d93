// A standby's nodes, and where they keep the shards. Its hosts begin at different points and never talk to
// each other, so that depends on the configuration alone.
#pragma once

#include "server/backup/continuous/layout.h"
#include "server/sequencer/sequencer.h"

namespace metalog::backup {

// How far a standby's folders have followed the log.
struct Position {
  static Position of(const State& state) {
    return {state.origin(), last_restore_of(state), state.newest(), state.erasures().count()};
  }

  uint64_t origin = 0;
  IncarnationId restore{};
  wire::SeenEntry seen;
  uint64_t erasures = 0;
};

class Site {
 public:
  // The options have passed `check_founding`. It `has_namesake` if the site that it follows has the same.
  Site(ClusterId cluster, const SequencerOptions& options, bool has_namesake = false);

  bool has_namesake() const { return has_namesake_; }
  // For a decision that is made on this sequencer's host. Two sites with the same file have the same.
  uint64_t id_at(const std::string& sequencer) const;
  // Empty for a decision of another site. One of release 0.6.0 gives an empty name.
  std::optional<std::string> sequencer_of(const HandoverStep& decision) const;
  // While it stays the same, so may the storage nodes' data.
  uint64_t placement_id() const;
  std::vector<ShardId> shards_of(Address loop) const;
  // Why the State can't be kept here, if it can't.
  Status check_fit(ClusterId cluster, const State& state) const;

  // A point's State, as a storage loop gets it until the promotion,
  State standing_by(State point, const entry::Boot& boot = {}) const;
  // and as the sequencers get it then. See `restored_state`.
  State promoted(const State& point, uint32_t drawn_bits, bool loses_nothing) const;
  // The same after the decision. It fails unless that yields the decision's ID.
  Result<State> promoted(const State& point, IncarnationId restore) const;

 private:
  ClusterId cluster_;
  entry::Founding plan_;
  bool has_namesake_;
};

}  // namespace metalog::backup

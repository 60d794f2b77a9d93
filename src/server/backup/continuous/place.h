// Who owns a backup's place, which history is therefore the real one, and how the owner changes.
// docs/protocol/backup.md has the rules, and models/owners.pml their model. All calls block.
#pragma once

#include "server/backup/continuous/life_reader.h"
#include "server/backup/continuous/steps.h"

namespace metalog::backup {

inline constexpr const char* kDisputed =
    "two copies of the cluster have laid claim to the backup. Stop the one that isn't the real one, and run "
    "`metalog backup PLACE --take-over` for the other";
inline constexpr const char* kIllegible =
    "the backup's newest step is damaged, and may have promoted a standby";

struct Place {
  // A sound one, or null.
  const Life* newest_life() const;
  bool is_of(ClusterId cluster, uint64_t origin) const;
  // Whether a metalog that ends there has all of the owner's that the bucket has. Only that may claim
  // unasked.
  bool is_continued_by(const Incarnations& incarnations, MetaIndex index) const;
  // Whether a restore may claim unasked, if it replaces metalogs that end there.
  bool may_pass_to_restore(const std::vector<std::pair<MetaIndex, Incarnations>>& ends) const;

  std::vector<Life> lives;
  Steps steps;  // From the newest life's row on.
  // The newest point of the owner's history, which may not be whole. It was read after the steps.
  std::optional<State> history;
};

// It reads only the steps past those of `known`. A place with no life has only the row of `known`.
Result<Place> read_place(Bucket& bucket, Place known = {});

// The newest sound one, whole or not.
Result<std::optional<State>> newest_state_of(Bucket& bucket, const Life& life);

// Of this history, and with no record after `upto`. It takes only a few requests, however many points there
// are, unless a stream is far behind.
Result<std::optional<WholePoint>> newest_whole_point(Bucket& bucket, const std::vector<Life>& lives,
                                                     const State& history, SeqNum upto = SeqNum::max());

// Makes the State's incarnation the owner. EEXIST if the steps have gone on since the place was read.
Status claim(Bucket& bucket, const Place& place, const State& state, Claim::Kind kind);

// If the place has left this State's history with no operator's word, nobody can tell which site is the real
// one. So this objects, unless some site has.
Status object_if_displaced(Bucket& bucket, const Steps& steps, const State& state);

// The operator's word that this is the real site. It fails for another cluster, and for one that has handed
// over.
Status take_over(Bucket& bucket, ClusterId cluster, const State& state);

}  // namespace metalog::backup

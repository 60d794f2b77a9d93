// The sequencer role: replicates the metalog, makes cuts, starts epochs and answers barriers.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "common/actor/actor.h"
#include "common/actor/env.h"
#include "common/wire/object_terms.h"
#include "common/wire/policy.h"
#include "common/wire/tag.h"

namespace metalog {

inline constexpr size_t kMaxSequencers = 7;

struct SequencerOptions {
  // These four found the cluster. From then on the metalog has them.
  std::vector<Member> members;
  ShardId shards = 16;
  uint8_t f = 1;
  uint8_t tag_hash_version = kTagHashVersion;

  // The names of those that its file has now, which `status` expects to run.
  std::function<std::vector<std::string>()> engines = [] { return std::vector<std::string>(); };
  Policy policy;               // This sequencer declares it. The metalog says what applies.
  Duration id_window = 2min;   // A request ID stays taken for so long after its record has gone.
  uint32_t kept_epochs = 256;  // Of each shard, and up to twice as many. At least 2.
  // A copy of a disk that is older than so many erasures is discarded.
  uint32_t kept_erasures = 16'384;
  Duration erasures_linger = 2s;  // After their purge, for the callers that poll for it.
  bool has_backup = false;        // Its copiers report to the leader, and erasures wait for them.
  uint64_t snapshot_every_entries = 50'000;
  size_t file_bytes = 8 * kMiB;  // Of each of its two files. A full one makes a snapshot too.
  StampKey stamp_key{};  // As in ObjectTerms, if the metalog has none yet. Nobody may be able to guess it.
};

// Its metric "sequencer_leader" is 1 while it leads.
std::unique_ptr<Actor> make_sequencer(Env& env, const SequencerOptions& options);

}  // namespace metalog

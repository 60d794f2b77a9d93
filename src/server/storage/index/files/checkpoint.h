// The manifest: the one file that says which runs make up the index, and for which checkpoint.
#pragma once

#include <string>
#include <vector>

#include "server/ordering/trims.h"
#include "server/storage/index/files/run.h"

namespace metalog::tag_index {

inline constexpr const char* kManifestName = "index.manifest";

struct Checkpoint {
  struct Shard {
    ShardId id = 0;
    Space space = 0;
    uint32_t trims = 0;     // An index into the list: most shards share theirs, and they can be long.
    SeqNum id_checks_from;  // The postings below this were written in the format 1.
  };

  // What may be reclaimed of the space. Null if it has been dropped.
  const Trims* trims_of(Space space) const;

  std::string state;
  Space last_space = 0;
  std::vector<Shard> shards;  // By space.
  std::vector<Trims> trims;
};

// What a start finds.
struct Recovered {
  Checkpoint checkpoint;
  Runs runs;
  uint64_t last_number = 0;       // Of any run's name.
  std::vector<uint64_t> remains;  // The numbers of runs that are of no use, and are still there.
};

// These block.
// Removes the files that the manifest doesn't name, and all of them if they are damaged. With
// `keeps_remains`, a start that finds no checkpoint removes nothing.
Result<Recovered> recover(Env& env, bool keeps_remains = false);
// The runs are synced. After a failure, a restart may find this manifest or the one before.
Status write_manifest(Disk& disk, ClusterId cluster, const Checkpoint& checkpoint,
                      const std::vector<RunInfo>& runs);
Status remove_manifest(Disk& disk);

}  // namespace metalog::tag_index

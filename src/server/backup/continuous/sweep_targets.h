// The erasures that a sweep takes out of objects.
#pragma once

#include "server/backup/continuous/layout.h"

namespace metalog::backup {

class SweepTargets {
 public:
  // Those of the pages after the first `known`, and up to `last`.
  SweepTargets(const std::vector<ErasurePage>& pages, const Life& life, const State& state, uint64_t known,
               uint64_t last);

  // Blocks. `object` has been read up to its tags. It fails if another sweep gets in between.
  Status sweep(Bucket& bucket, const Life& life, uint32_t stream, const Object& object) const;

 private:
  Erasures erasures_;
  TagHashes tags_;
  TagHasher hasher_;
};

}  // namespace metalog::backup

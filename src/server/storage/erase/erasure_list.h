// A storage folder's copy of what a restore must not undo: the metalog's erasures, and the offset of locks'
// fences. Only a restore reads it, since the sequencers' folders may be gone or old by then.
#pragma once

#include "common/actor/env.h"
#include "server/ordering/state.h"

namespace metalog::storage {

struct ErasureList {
  // It changes whenever the file must.
  struct Edition {
    static Edition of(const State& state) {
      return {state.incarnations().current(), state.erasures().count(), state.object_terms().fence_offset};
    }
    bool operator==(const Edition&) const = default;

    IncarnationId incarnation{};
    uint64_t erasures = 0;
    uint64_t fence_offset = 0;
  };

  static std::string encode(const State& state);
  // These two block.
  static Status save(Disk& disk, ClusterId cluster, Bytes content);
  static Result<ErasureList> load(Env& env, const Erasures::HomeOf& home_of);

  Incarnations incarnations;
  MetaIndex index;
  uint64_t fence_offset = 0;
  Erasures erasures;
};

}  // namespace metalog::storage

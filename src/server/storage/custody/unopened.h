// Stands in for a storage loop whose files can't be opened, until it can start again.
#pragma once

#include "server/storage/custody/anchor.h"
#include "server/storage/custody/standstill.h"
#include "server/storage/storage.h"

namespace metalog::storage {

// `anchor` is as it was read. The last two are as for a Standstill.
std::unique_ptr<Actor> make_unopened(Env& env, const StorageOptions& options, const Failure& failure,
                                     const Result<Anchor>& anchor, AtStake at_stake,
                                     std::vector<ShardId> found = {});

}  // namespace metalog::storage

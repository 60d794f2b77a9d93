// Stands in for a storage loop whose files can't be opened, until it can start again.
#pragma once

#include "server/storage/anchor.h"
#include "server/storage/storage.h"

namespace metalog::storage {

// `anchor` is empty if the failure came before that was read. `recomputable` is as for BadFile.
std::unique_ptr<Actor> make_unopened(Env& env, const StorageOptions& options, const Failure& failure,
                                     std::optional<Anchor> anchor = {}, bool recomputable = false);

}  // namespace metalog::storage

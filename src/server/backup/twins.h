// An erasure names a held copy that it spares by its content, and so spares that record's earlier twins in a
// log too. Those were trimmed by then, but a restore brings them back. So the restore erases them by their
// numbers.
#pragma once

#include <set>

#include "common/wire/erasure.h"
#include "server/backup/manifest.h"

namespace metalog::backup {

// The offsets of the shard's records and links that one of the erasures spares, though it reaches their
// number. Blocks. It reads the shard only if they spare anything.
Result<std::set<Offset>> find_twins(Disk& folder, const Manifest& manifest, ShardId shard,
                                    const std::vector<Erasure>& erasures);

// The batch with those entries erased. If it has any, its entries are in `storage`.
Batch without_twins(Batch batch, const std::set<Offset>& twins, std::string& storage);

}  // namespace metalog::backup

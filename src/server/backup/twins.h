// A plain list of spared records, as release 0.5.0 makes it, doesn't tell a held copy from its twins (see
// storage/erase/spared.h). So a restore that carries such a list erases the twins by their numbers.
#pragma once

#include <set>

#include "common/wire/erasure.h"
#include "server/backup/manifest.h"

namespace metalog::backup {

// The offsets of the shard's records and links that one of the erasures spares, though it reaches their
// number. Blocks. It reads the shard only if one of them has such a list.
Result<std::set<Offset>> find_twins(Disk& folder, const Manifest& manifest, ShardId shard,
                                    const std::vector<Erasure>& erasures);

// The batch with those entries erased. If it has any, its entries are in `storage`.
Batch without_twins(Batch batch, const std::set<Offset>& twins, std::string& storage);

}  // namespace metalog::backup

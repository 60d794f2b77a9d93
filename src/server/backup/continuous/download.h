// Sorts a point's chunks from its streams' objects into pieces, reading each object once.
#pragma once

#include "server/backup/continuous/restorable.h"

namespace metalog::backup {

// Blocks. It replaces the manifest's wanted shards, and adds their erased tags. Damage is EBADMSG.
Status download_shards(Bucket& bucket, const WholePoint& point, const Erasures& erasures,
                       const DownloadOptions& options, Manifest& manifest);

}  // namespace metalog::backup

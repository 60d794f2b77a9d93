// Where a restore puts the shards. It depends only on its arguments, so all hosts agree on it.
#pragma once

#include "server/backup/manifest.h"
#include "server/sequencer/sequencer.h"

namespace metalog::backup {

// The same storage nodes get what they had, which is known to fit. Others get the shards by their sizes.
entry::Founding plan_placement(const Manifest& manifest, const SequencerOptions& options);

}  // namespace metalog::backup

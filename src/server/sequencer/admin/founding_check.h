// The number of shards and f are fixed when a cluster is founded. Someone who raises f in the file may
// believe that the cluster now outlives more failures, so a sequencer whose file differs says so.
#pragma once

#include "server/ordering/state.h"
#include "server/sequencer/sequencer.h"

namespace metalog {

// Empty if the options have the cluster's numbers. `source` is whose options they are.
std::string founding_dispute(Bytes source, const SequencerOptions& options, size_t shards, size_t f);

}  // namespace metalog

#include "server/sequencer/admin/founding_check.h"

namespace metalog {

std::string founding_dispute(Bytes source, const SequencerOptions& options, size_t shards, size_t f) {
  if (options.shards == shards && options.f == f) return {};
  return text(source, " has shards = ", options.shards, " and f = ", int{options.f},
              ", but the cluster keeps the ", "shards = ", shards, " and f = ", f,
              " that it was founded with: put those back");
}

}  // namespace metalog

#include "common/actor/outbox.h"

namespace metalog {

Outbox::Lane& Outbox::find(Address to) {
  const auto [found, fresh] = used_.try_emplace(to);
  if (fresh) {
    if (lanes_.size() < used_.size()) lanes_.emplace_back();
    found->second = &lanes_[used_.size() - 1];
    found->second->to = to;
  }
  return *found->second;
}

void Outbox::close_bundles(Lane& lane) {
  for (uint8_t kind = 0; lane.bundles && kind < kBundleTypes; ++kind) {
    BundleWriter& bundle = (*lane.bundles)[kind];
    if (bundle.empty()) continue;
    append_message(lane.stream, Message{static_cast<uint8_t>(kFirstBundleType + kind), bundle.body()});
    bundle.clear();
  }
}

void Outbox::recycle(Lane& lane) {
  constexpr size_t kKeptBytes = kMiB;
  Buffer& stream = lane.stream;
  kept_bytes_ -= lane.kept_bytes;
  // A buffer that one burst made large is freed at its first small use.
  const bool too_roomy = stream.capacity() > kKeptBytes && stream.size() < stream.capacity() / 64;
  if (too_roomy || kept_bytes_ + stream.capacity() > limits.kept_bytes) stream = Buffer();
  stream.clear();
  lane.uses = 0;
  lane.kept_bytes = stream.capacity();
  kept_bytes_ += lane.kept_bytes;
}

}  // namespace metalog

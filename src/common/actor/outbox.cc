#include "common/actor/outbox.h"

namespace metalog {

Outbox::Mailbag& Outbox::find(Address to) {
  const auto [found, fresh] = used_.try_emplace(to);
  if (fresh) {
    if (mailbags_.size() < used_.size()) mailbags_.emplace_back();
    found->second = &mailbags_[used_.size() - 1];
    found->second->to = to;
  }
  return *found->second;
}

void Outbox::close_bundles(Mailbag& mailbag) {
  for (uint8_t kind = 0; mailbag.bundles && kind < kBundleTypes; ++kind) {
    BundleWriter& bundle = (*mailbag.bundles)[kind];
    if (bundle.empty()) continue;
    append_message(mailbag.stream, Message{static_cast<uint8_t>(kFirstBundleType + kind), bundle.body()});
    bundle.clear();
  }
}

void Outbox::recycle(Mailbag& mailbag) {
  constexpr size_t kKeptBytes = kMiB;
  Buffer& stream = mailbag.stream;
  kept_bytes_ -= mailbag.kept_bytes;
  // A buffer that one burst made large is freed at its first small use.
  const bool too_roomy = stream.capacity() > kKeptBytes && stream.size() < stream.capacity() / 64;
  if (too_roomy || kept_bytes_ + stream.capacity() > limits.kept_bytes) stream = Buffer();
  stream.clear();
  mailbag.uses = 0;
  mailbag.kept_bytes = stream.capacity();
  kept_bytes_ += mailbag.kept_bytes;
}

}  // namespace metalog

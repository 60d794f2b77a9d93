#include "actor/outbox.h"

namespace metalog {

Buffer& Outbox::find(Address to) {
  const auto [found, fresh] = used_.try_emplace(to);
  if (fresh) {
    if (lanes_.size() < used_.size()) lanes_.emplace_back();
    found->second = &lanes_[used_.size() - 1];
    found->second->to = to;
  }
  last_ = found->second;
  return last_->stream;
}

void Outbox::recycle(Buffer& stream) {
  constexpr size_t kKeptBytes = kMiB;
  // A buffer that one burst made large is freed at its first small use.
  if (stream.capacity() > kKeptBytes && stream.size() < stream.capacity() / 64) stream = Buffer();
  stream.clear();
}

}  // namespace metalog

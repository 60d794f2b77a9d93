#include "server/storage/pages/page_mirror.h"

#include "server/storage/pages/page_store.h"

namespace metalog::storage {

void PageMirror::receive(Address from, const Message& message) {
  if (auto round = message.as<PageRound>()) {
    receiver_.on_round(from, std::move(*round));
  } else if (const auto pulled = message.as<PulledPages>()) {
    receiver_.on_pulled(from, *pulled);
  } else if (const auto done = message.as<PageRoundDone>()) {
    if (sender_) sender_->on_done(from, *done);
  } else if (const auto pull = message.as<PullPages>()) {
    if (sender_) sender_->on_pull(from, *pull);
  }
}

void PageMirror::poll(bool leads) {
  if (!context_.page_store.is_on()) return;
  if (!leads) sender_.reset();
  if (leads && !sender_) sender_.emplace(context_, replica_log_);
  if (sender_) sender_->poll();
  receiver_.poll();
}

}  // namespace metalog::storage

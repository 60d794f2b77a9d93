#include "server/storage/erase/erased_tags_copy.h"

#include "server/storage/catch_up/puller.h"

namespace metalog::storage {
namespace {

constexpr Duration kResendTime = 200ms;
constexpr uint32_t kMostUnanswered = 5;

}  // namespace

void ErasedTagsCopy::on_page(Address from, const PulledErased& page) {
  if (is_done_ || from != source_ || page.cursor != cursor_) return;
  // A restore may take back an erasure that this loop hasn't seen. And a late page may lack one that it has.
  if (page.purged < erasures_ || page.erasures > context_.state().erasures().count()) return;
  for (const auto& [tag, upto] : page.tags) {
    if (tag != kWholeShard && upto > SeqNum() && upto <= context_.state().tail())
      context_.index.add(erased_space_of(shard_), tag, {upto});
  }
  source_lacks_none_ &= page.lacks_none;
  unanswered_ = 0;
  ask_at_ = {};
  if (page.next) {
    cursor_ = *page.next;
    return;
  }
  copied_.insert(from);
  is_done_ = source_lacks_none_;
  turn_to_next_peer();
}

void ErasedTagsCopy::turn_to_next_peer() {
  source_ = next_peer(context_, shard_, source_);
  source_lacks_none_ = true;
  cursor_ = {};
  unanswered_ = 0;
}

void ErasedTagsCopy::poll() {
  if (is_done_) return;
  const ShardState& shard = context_.state().shard(shard_);
  const auto is_left = [&](Address peer) {
    return shard.has_replica(peer) && peer != context_.env.self && !copied_.contains(peer);
  };
  is_done_ = std::ranges::none_of(shard.replicas, is_left);
  if (is_done_ || context_.index.congested() || context_.log.full() || !context_.due(ask_at_)) return;
  if (!is_left(source_) || unanswered_ == kMostUnanswered) turn_to_next_peer();
  if (!is_left(source_)) return;
  ++unanswered_;
  context_.send(source_, PullErased{shard_, cursor_, erasures_});
  context_.wake_at(ask_at_ = context_.env.now + kResendTime + context_.env.frames.timeout(source_));
}

}  // namespace metalog::storage

#include "storage/replica/marker_copy.h"

namespace metalog::storage {
namespace {

constexpr Duration kResendTime = 50ms;
constexpr Duration kPatience = 1s;

}  // namespace

// The index must remember that it lacks the peer's trimmed IDs and forgotten markers. It may drop no marker
// until it has the log too, so the forgetting is one that never happens.
void finish_copied_markers(Index& index, ShardId shard, const Trims& lacking) {
  index.reclaim(shard,
                {.before = lacking.before, .forgettings = {{SeqNum::max(), lacking.forgotten_before()}}});
}

void MarkerCopy::on_page(Address from, const PulledMarkers& page) {
  if (from != source_ || page.base != base_.extent.length || page.cursor != cursor_) return;
  // Until this loop has heard of the peer's trim, it would take a marker for a record.
  if (page.before > context_.state().reclaimable().before) return;
  for (const Marker& marker : page.markers) {
    if (marker.tag != kWholeShard && marker.seq < page.before)
      context_.index.add(shard_, marker.tag, {marker.seq});
  }
  cursor_ = page.next;
  heard_at_ = ask_at_ = context_.env.now;
}

MarkerCopy::Stage MarkerCopy::poll() {
  if (!cursor_) {
    finish_copied_markers(context_.index, shard_, context_.state().reclaimable());
    return Stage::kDone;
  }
  if (context_.index.congested()) heard_at_ = context_.env.now;
  if (context_.due(heard_at_ + kPatience)) return Stage::kFailed;
  if (context_.due(ask_at_) && !context_.index.congested()) {
    context_.env.send(source_, PullMarkers{shard_, base_.extent.length, *cursor_});
    ask_at_ = context_.env.now + kResendTime;
    context_.wake_at(ask_at_);
  }
  return Stage::kRunning;
}

}  // namespace metalog::storage

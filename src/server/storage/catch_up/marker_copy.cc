#include "server/storage/catch_up/marker_copy.h"

#include "server/storage/replica/chosen_ids.h"

namespace metalog::storage {
namespace {

constexpr Duration kResendTime = 50ms;
constexpr Duration kPatience = 1s;
constexpr Duration kLongestWay = 1500ms;  // The source keeps its log for little longer.

}  // namespace

// The index must remember that it lacks the older IDs and forgotten markers. It may drop no marker
// until it has the log too, so the forgetting is one that never happens.
void finish_copied_markers(Index& index, ShardId shard, SeqNum ids_from, SeqNum forgotten_before) {
  index.reclaim(shard, {.before = ids_from, .forgettings = {{SeqNum::max(), forgotten_before}}});
}

void MarkerCopy::on_page(Address from, const PulledMarkers& page) {
  if (from != source_ || page.base != base_.extent.length || page.cursor != cursor_ ||
      page.ids_after != ids_after_)
    return;
  // Until this loop has heard of the peer's trim, it would take a marker for a record.
  if (std::max({page.before, page.forgotten_before, page.ids_from}) > context_.state().trims().before) return;
  if (page.before <= base_.max_seq) return;
  markers_before_ = std::max(markers_before_, page.before);
  forgotten_before_ = std::max(forgotten_before_, page.forgotten_before);
  for (const Marker& marker : page.markers) {
    if (marker.tag != kWholeShard && marker.seq < page.before) add_marker(context_.index, shard_, marker);
  }
  ids_from_ = std::max(ids_from_, page.ids_from);
  for (const TrimmedId& id : page.ids) {
    if (id.tag != kWholeShard && id.seq < page.before)
      context_.index.add(shard_, id.tag, {.seq = id.seq, .id_hash = id.id_hash, .id_check = id.id_check});
  }
  cursor_ = page.next;
  ids_after_ = !page.ids.empty() && page.ids.back().tag == cursor_ ? page.ids.back().seq : SeqNum();
  note_answer();
}

void MarkerCopy::on_page(Address from, const PulledHeld& page) {
  if (from != source_ || page.base != base_.extent.length || cursor_ || has_held_) return;
  // The file and the log lack what the peer's trims have taken.
  const HoldPoints& points = page.holds.points;
  if (std::max({points.decided, points.copied_forward, points.ids_lost_before}) >
      context_.state().trims().before)
    return;
  // A peer that restarts goes back to its checkpoint, whose file may lack records that the markers stand for.
  if (points.copied_forward < markers_before_) return;
  // If the peer has rewritten its file meanwhile, this copy runs out of patience.
  HeldFile& file = holds_.file();
  std::string redacted;
  if (page.from != file.end() ||
      !file.add_chunks(context_.redactor().clean_chunks(page.chunks, page.from, redacted)))
    return;
  source_holds_ = page.holds;
  outcomes_ = page.outcomes;
  has_held_ = page.is_last();
  note_answer();
}

void MarkerCopy::note_answer() {
  page_time_ = context_.env.now - heard_at_;
  heard_at_ = ask_at_ = context_.env.now;
}

SavedHolds MarkerCopy::holds() const {
  SavedHolds saved = holds_.save();
  saved.points = source_holds_.points;
  saved.file.live_bytes = source_holds_.file.live_bytes;
  return saved;
}

MarkerCopy::Stage MarkerCopy::poll(bool is_urgent) {
  HeldFile& file = holds_.file();
  if (const Status status = file.poll(context_.log.reserve_bytes() / 2); !status) {
    context_.env.log(Severity::kWarning,
                     text("shard ", shard_, " can't copy its held records: ", status.failure().message));
    return Stage::kUnwritable;
  }
  if (has_held_) {
    if (!file.flushed()) return Stage::kRunning;
    finish_copied_markers(context_.index, shard_, std::min(ids_from_, source_holds_.points.copied_forward),
                          forgotten_before_);
    return Stage::kDone;
  }
  // It asks for no page while the last one is unwritten or unpaid, and the source isn't to blame for that.
  const bool pauses =
      file.congested() || (!is_urgent && ask_at_ <= heard_at_ && !context_.may_work_in_background());
  if (pauses) heard_at_ = context_.env.now;
  // On a slow link each repeat brings another page, which delays the next one further.
  const Duration way = context_.env.frames.timeout(source_) + std::min(2 * page_time_, kLongestWay);
  if (context_.due(heard_at_ + kPatience + way)) return Stage::kFailed;
  if (context_.due(ask_at_) && !pauses) {
    if (cursor_) {
      context_.send(source_,
                    PullMarkers{shard_, base_.extent.length, *cursor_, {}, ids_after_, base_.max_seq});
    } else {
      context_.send(source_, PullHeld{shard_, base_.extent.length, source_holds_.file.number, file.end()});
    }
    ask_at_ = context_.env.now + kResendTime + way;
    context_.wake_at(ask_at_);
  }
  return Stage::kRunning;
}

}  // namespace metalog::storage

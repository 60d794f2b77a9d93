#include "server/storage/catch_up/peer_service.h"

namespace metalog::storage {
namespace {

// Peers repeat their requests, so these bounds only cost time.
constexpr size_t kMaxWaiting = 4096;
constexpr Duration kPatience = 1s;
constexpr size_t kMaxPullBytes = 4 * kMiB;
constexpr uint64_t kMostLagGrowth = 2;
constexpr size_t kMaxPageIds = 2048;  // Fewer bytes than a full page of markers.
// A page waits for the background's share only so long, since a quorum may need it.
constexpr Duration kLongestDelay = 10ms;
constexpr size_t kLargestUndelayedPageBytes = 64 * kKiB;

bool is_bulk(const PeerService::Request& request) {
  const auto* pull = std::get_if<Pull>(&request);
  return pull != nullptr
             ? pull->limit_bytes > kLargestUndelayedPageBytes
             : std::holds_alternative<PullMarkers>(request) || std::holds_alternative<PullHeld>(request);
}

}  // namespace

void PeerService::add(Address from, const Request& request) {
  if (waiting_.size() < kMaxWaiting) waiting_.push_back({from, request, context_.env.now + kPatience});
}

void PeerService::poll() {
  std::erase_if(waiting_, [&](const Waiting& waiting) {
    if (is_bulk(waiting.request) && !context_.background.may_work() &&
        !context_.due(waiting.expires - kPatience + kLongestDelay)) {
      context_.wake_at(context_.background.ready_at());
      return false;
    }
    return std::visit([&](const auto& request) { return serve(waiting.from, request); }, waiting.request) ||
           context_.due(waiting.expires);
  });
}

bool PeerService::serve(Address from, const Pull& pull) {
  Pulled pulled{pull.shard, pull.from, replica_log_.settled().length};
  if (!replica_log_.holds().any()) pulled.unheld_before = replica_log_.holds().copied_forward();
  pulled.erasures = context_.state().erasures().count();
  // A replica that is still loading gives what its disk has. The asker judges each batch by its epoch.
  const auto [begin, end] = context_.log.span(pull.shard);
  pulled.begin = begin;
  Offset next = pull.from;
  if (next < pulled.begin) {
    // The asker would give up its own held records for a copy that can't be finished.
    if (replica_log_.end().length == end && next < reclaimer_.base().extent.length &&
        !replica_log_.holds().file().damaged())
      pulled.base = reclaimer_.base();
    context_.send(from, pulled);
    return true;
  }
  // A backup that asks for nothing only wants to know the base.
  if (pull.limit_bytes == 0 && role_of(from) != Role::kStorage) {
    context_.send(from, pulled);
    return true;
  }
  const size_t limit_bytes = std::min<size_t>(pull.limit_bytes, kMaxPullBytes);
  std::deque<std::string> redacted;
  for (size_t size_bytes = 0; next < end && size_bytes <= limit_bytes;) {
    Batch batch;
    uint64_t position = 0;
    const Lookup lookup = context_.log.read_batch(pull.shard, next, batch, position);
    if (lookup == Lookup::kWait && pulled.batches.empty()) return false;
    if (lookup != Lookup::kReady) break;
    // During a purge its blocks may come from both the old file and the new, and so have zeros without their
    // mark.
    pulled.batches.push_back(context_.is_purging() ? context_.redactor().clean(batch, redacted.emplace_back())
                                                   : batch);
    size_bytes += batch.entries.size();
    next = batch.end();
  }
  if (!pulled.batches.empty()) keep_log_for_rebuild(from, pull.from);
  pulled.more = next < end;
  if (!pulled.more) rebuilds_.erase(from);
  context_.send(from, pulled);
  return true;
}

// The markers must cover all that lies below the asker's base, and the log all that lies above it.
// A backup is too slow to wait for. If it finds the log gone it takes new markers, and keeps its held file.
bool PeerService::keep_base(Address asker, Offset base) {
  // A replica that has lost only its index names its own base, which may be the later.
  if (base > std::max(reclaimer_.base().extent.length, replica_log_.holds().points().copied_forward_length))
    return false;
  if (role_of(asker) != Role::kStorage) {
    if (base > reclaimer_.base().extent.length) return false;
    reclaimer_.keep_for_backup(base);
    return true;
  }
  if (base < context_.log.span(replica_log_.shard()).begin) return false;
  reclaimer_.keep_for_peer(asker, Offset());
  rebuilds_[asker] = {};
  return true;
}

// It would otherwise have to copy the held file again, and the log would again be gone by then. But one that
// stands still or falls ever further behind must not fill this disk.
void PeerService::keep_log_for_rebuild(Address asker, Offset from) {
  const auto found = rebuilds_.find(asker);
  if (found == rebuilds_.end()) return;
  Rebuild& rebuild = found->second;
  if (rebuild.first_lag && from <= rebuild.pulled_from) return;
  const uint64_t lag = std::max(replica_log_.end().length, from) - from;
  rebuild = {from, rebuild.first_lag.value_or(lag)};
  if (lag <= kMostLagGrowth * *rebuild.first_lag && !context_.log.full())
    reclaimer_.keep_for_peer(asker, from);
}

bool PeerService::serve(Address from, const PullHeld& pull) {
  if (!keep_base(from, pull.base)) return true;
  HeldFile& file = replica_log_.holds().file();
  // A restart cuts the file back to its checkpoint, and other chunks follow. So it has another name in each
  // boot, and whenever it loses its front.
  SavedHolds holds = replica_log_.holds().save();
  holds.file.number ^= static_cast<uint64_t>(context_.env.boot) ^ file.begin();
  holds.file.size_bytes -= file.begin();
  const bool same_file = pull.file == holds.file.number && pull.from <= holds.file.size_bytes;
  PulledHeld page{pull.shard, pull.base, holds, same_file ? pull.from : 0};
  std::string chunks;
  const Lookup lookup = file.read_for_copy(page.from, chunks);
  page.chunks = chunks;
  page.erasures = context_.state().erasures().count();
  if (lookup == Lookup::kReady) {
    reclaimer_.note_copying({same_file || pull.from == 0, page.from}, page.is_last());
    if (page.is_last()) page.outcomes = replica_log_.outcomes().below(reclaimer_.base());
    context_.send(from, page);
  }
  return lookup != Lookup::kWait;
}

bool PeerService::serve(Address from, const PullMarkers& pull) {
  if (role_of(from) == Role::kStorage) reclaimer_.note_peers_base(pull.base, pull.ids_upto);
  if (!keep_base(from, pull.base)) return true;
  reclaimer_.note_copying({false, pull.cursor.high}, false);
  PulledMarkers page{pull.shard, pull.base, pull.cursor, replica_log_.holds().copied_forward(), pull.cursor};
  page.forgotten_before = context_.index.reclaimed(pull.shard).forgotten_before();
  Lookup lookup = find_markers(page);
  page.after = pull.after;
  page.left_out = std::erase_if(page.markers, [&](const Marker& marker) { return marker.seq <= pull.after; });
  page.ids_after = pull.ids_after;
  if (lookup == Lookup::kReady && role_of(from) == Role::kStorage)
    lookup = add_trimmed_ids(page, pull.ids_upto);
  if (lookup == Lookup::kReady) context_.send(from, page);
  return lookup != Lookup::kWait;
}

// Chosen IDs have markers too, in a space of their own. The page ends where that of either space does.
Lookup PeerService::find_markers(PulledMarkers& page) {
  std::optional<TagKey> next_id = page.cursor;
  std::vector<Marker> ids;
  const Lookup lookup = std::max(context_.index.markers(page.shard, page.before, page.next, page.markers),
                                 replica_log_.chosen_ids().markers(page.before, next_id, ids));
  if (next_id && (!page.next || *next_id < *page.next)) page.next = next_id;
  const auto of_ids = page.markers.insert(page.markers.end(), ids.begin(), ids.end());
  std::ranges::inplace_merge(page.markers, of_ids, {}, &Marker::tag);
  std::erase_if(page.markers, [&](const Marker& marker) { return page.next && marker.tag >= *page.next; });
  return lookup;
}

// The index keeps trimmed IDs for their window, and so must the asker's. They mostly lie in the blocks that
// the markers came from. A page that has no room for them ends early.
Lookup PeerService::add_trimmed_ids(PulledMarkers& page, SeqNum upto) {
  page.ids_from = std::max(context_.index.reclaimed(page.shard).before, SeqNum(1));
  std::vector<Posting> found;
  for (const Marker& newest : std::exchange(page.markers, {})) {
    if (newest.seq < page.ids_from || is_key_of_id(newest.tag)) {
      page.markers.push_back(newest);
      continue;
    }
    Lookup lookup = context_.index.find(page.shard, newest.tag, {{}, page.ids_from - 1, 1, true}, found);
    if (lookup != Lookup::kReady) return lookup;
    if (!found.empty()) page.markers.push_back({newest.tag, found.front().seq});
    const SeqNum after = std::max(page.ids_from - 1, newest.tag == page.cursor ? page.ids_after : SeqNum());
    const SeqNum last = std::min(newest.seq, upto);  // Trims would otherwise keep a busy tag's end ahead.
    if (last <= after) continue;
    lookup = context_.index.find(page.shard, newest.tag, {after, last, kMaxPageIds - page.ids.size()}, found);
    if (lookup != Lookup::kReady) return lookup;
    for (const Posting& posting : found)
      page.ids.push_back({newest.tag, posting.seq, posting.id_hash, posting.id_check});
    if (page.ids.size() == kMaxPageIds) {
      page.next = newest.tag;
      break;
    }
  }
  return Lookup::kReady;
}

bool PeerService::serve(Address from, const PullCopy& pull) {
  PulledCopy copy{pull.shard, pull.tag, pull.seq, {}, context_.state().erasures().count()};
  Lookup lookup = Lookup::kReady;
  if (pull.seq == SeqNum()) {
    Hold hold;
    lookup = history_.hold(pull.tag, hold);
    if (lookup == Lookup::kReady && hold.keeps_records())
      lookup = history_.name_of(pull.tag, hold.newest(), copy.content);
  } else {
    std::vector<Posting> found;
    lookup = history_.find_held(pull.tag, {pull.seq - 1, pull.seq, 1}, found);
    if (lookup == Lookup::kReady && !found.empty()) lookup = history_.read(pull.tag, found[0], copy.content);
  }
  Buffer tombstone;
  Entry entry;
  if (Bytes rest = copy.content; pull.seq != SeqNum() && lookup == Lookup::kReady &&
                                 take_entry(rest, entry) && context_.is_erased(entry, pull.seq)) {
    append_copy(tombstone, entry.record, true);
    copy.content = tombstone.view();
  }
  if (lookup == Lookup::kReady && !copy.content.empty()) context_.send(from, copy);
  return lookup != Lookup::kWait;
}

bool PeerService::serve(Address from, const PullErased& pull) {
  if (context_.purged < pull.purged) return true;
  PulledErased page{pull.shard, pull.cursor, pull.cursor, context_.purged,
                    context_.state().erasures().count()};
  page.lacks_none = erased_tags_.is_done();
  const Lookup lookup =
      context_.index.markers(erased_space_of(pull.shard), SeqNum::max(), page.next, page.tags);
  if (lookup == Lookup::kReady) context_.send(from, page);
  return lookup != Lookup::kWait;
}

bool PeerService::serve(Address from, const AskOutcome& ask) {
  if (replica_log_.through() < context_.state().unlisted_through()) return true;
  const UnlistedOutcomes& outcomes = replica_log_.outcomes();
  std::optional<Outcome> outcome = outcomes.find(ask.shard, ask.attempt);
  if (!outcome && outcomes.lacks_some()) {
    if (const Lookup lookup = find_in_log(ask, outcome); lookup != Lookup::kReady)
      return lookup == Lookup::kDamaged;
  }
  context_.send(from, TellOutcome{ask.shard, ask.link, ask.attempt, outcome.value_or(Outcome{}),
                                  outcomes.dropped_by()});
  return true;
}

Lookup PeerService::find_in_log(const AskOutcome& ask, std::optional<Outcome>& outcome) {
  std::optional<Identified> found;
  const auto is_attempt = [&](const Entry& entry) {
    return entry.kind == EntryKind::kLinkedRecord && entry.link.attempt == ask.attempt;
  };
  const Lookup lookup =
      history_.identify(ask.home_tag, ask.id_hash, replica_log_.holds().copied_forward(), is_attempt, found);
  if (found) outcome = {found->posting.seq, found->posting.time_ms};
  return lookup;
}

}  // namespace metalog::storage

#include "server/backup/shard_copy.h"

#include "common/base/backoff.h"
#include "server/backup/pieces.h"

namespace metalog::backup {
namespace {

constexpr Duration kFirstTimeout = 200ms;
constexpr unsigned kMaxDoublings = 4;
// After an answer that brought nothing.
constexpr Duration kFirstPause = 10ms;
// Markers come from one replica, which says nothing once it has deleted the log that follows them.
constexpr unsigned kMarkerTries = 4;
// In a second, for each storage loop. It is a few hundredths of what one can take.
constexpr uint64_t kQuietRecords = 1000;
constexpr unsigned kQuietDoublings = 3;
constexpr uint64_t kTimesTheLogsGrowth = 3;
constexpr unsigned kMaxOvertaken = 16;
// A short answer may have cost as much as a long one: a page of the index, or a read of the disk.
constexpr uint32_t kLeastPartOfChunk = 8;
// The folder drops what is trimmed in whole pieces, so they are a small part of their shard.
constexpr uint64_t kPiecesPerShard = 8;
constexpr uint64_t kLeastFullPieceBytes = kMiB;
// New markers are added to the folder's, until this share of those is outdated, or they have so many pieces.
constexpr uint64_t kOutdatedMarkersDivisor = 8;
constexpr size_t kMaxMarkerPieces = 100;

Address replica_after(const ShardState& shard, Address previous) {
  CHECK(!shard.replicas.empty());
  const size_t at = std::ranges::find(shard.replicas, previous) - shard.replicas.begin();
  return shard.replicas[(at + 1) % shard.replicas.size()];
}

std::string encode_redacted(std::vector<Batch> batches, const storage::Redactor& redactor) {
  std::vector<std::string> redacted(batches.size());
  for (size_t i = 0; i < batches.size(); ++i) batches[i] = redactor.clean(batches[i], redacted[i]);
  return encoded(batches);
}

}  // namespace

std::string redacted(ChunkKind kind, Bytes body, Offset end, const storage::Redactor& redactor) {
  if (std::string chunks; kind == ChunkKind::kHeld)
    return std::string(redactor.clean_chunks(body, end.value - body.size(), chunks));
  const auto batches = kind == ChunkKind::kLog ? decode<std::vector<Batch>>(body) : std::nullopt;
  return batches ? encode_redacted(*batches, redactor) : std::string(body);
}

void add_erasure(Erasures& erasures, const Erasure& next, const State& state) {
  const Erasure* earlier = erasures.find(next.tag);
  erasures.add(earlier != nullptr && earlier->upto > next.upto ? *earlier : next, state.home_of(next.tag),
               std::max(erasures.upto(), next.upto));
}

// The metalog drops an erasure once the storage loops have purged it, which the backup has yet to do.
void Shared::follow_erasures() {
  hasher = state.hasher(env.cluster);
  const Erasures& listed = state.erasures();
  if (erasures.count() < listed.compacted() || erasures.count() > listed.count()) erasures = listed;
  while (erasures.count() < listed.count()) add_erasure(erasures, listed.at(erasures.count() + 1), state);
}

void Shared::note_growth(uint64_t records) {
  quiet = records < kQuietRecords * first_sources.size();
  if (progress.copied_entries > 0 && !first_sources.empty())
    growth_bytes_per_second = records * (copied_entry_bytes / progress.copied_entries) / first_sources.size();
}

void Shared::look_at_link() {
  link_is_slow = std::ranges::any_of(sources, [](const auto& item) { return item.second.is_in_transit(); });
}

void Shared::note_progress() {
  progressed_at = env.now;
  for (const auto& [loop, source] : sources) progressed_at = std::max(progressed_at, source.rested_at());
}

ShardCopy::ShardCopy(Shared& shared, ShardId shard, ChunkSink& sink, std::optional<Offset> from,
                     Address first_source)
    : shared_(shared), shard_(shard), job_(shared.env), sink_(&sink), source_(first_source) {
  if (from) {
    manifest_.base.extent.length = *from;
    stage_ = Stage::kLog;
  } else {
    // Replicas have different bases, and the caller tries again if this one's is too old.
    const std::vector<Address>& replicas = shared.state.shard(shard).replicas;
    source_ = replicas[shared.env.random.below(replicas.size())];
  }
}

std::optional<ShardId> ShardCopy::shard_of(Address from, const Message& message) {
  Bytes body = message.body;
  ShardId shard = 0;
  return role_of(from) == Role::kStorage && take(body, shard) ? std::optional(shard) : std::nullopt;
}

void ShardCopy::receive(Address from, const Message& message) {
  const size_t size_bytes = message.body.size();
  if (const auto pulled = message.as<storage::Pulled>()) return on_pulled(from, *pulled, size_bytes);
  if (const auto page = message.as<storage::PulledMarkers>()) return on_markers(from, *page, size_bytes);
  if (const auto page = message.as<storage::PulledHeld>()) return on_held(from, *page, size_bytes);
  if (const auto page = message.as<storage::PulledErased>()) on_erased(from, *page, size_bytes);
}

Time ShardCopy::poll(Offset target) {
  target_ = target;
  if (!job_.running() && stage_ == Stage::kChecking) check_next_piece();
  if (!job_.running() && stage_ == Stage::kMarkers && markers_.has_held) end_markers();
  if (job_.running()) return kNever;
  if (stage_ == Stage::kLog && manifest_.end() >= target_) {
    drop_request();
    if (const auto number = first_unredacted()) redact(*number);
    if (stage_ == Stage::kLog) return kNever;
  }
  return poll_request();
}

void ShardCopy::remind() {
  if (source_ == Address{} || (stage_ != Stage::kMarkers && stage_ != Stage::kLog)) return;
  const Offset from = stage_ == Stage::kLog ? manifest_.end() : markers_.next.base.extent.length;
  shared_.env.send(source_, storage::BackupPull{shard_, shared_.state.incarnations().current_in_short(),
                                                storage::Pull{shard_, from, 0}});
  ++reminders_;
}

Time ShardCopy::poll_request() {
  const Time now = shared_.env.now;
  if (now < paused_until_) return paused_until_;
  if (request_ && now >= give_up_at()) try_elsewhere();
  if (source_ == Address{}) choose_first_source();
  Source& source = shared_.source(source_);
  if (!request_) request_ = Request{source.line_up(), now};
  if (!request_->sent_at && source.may_ask(request_->place)) {
    ask();
    request_ = Request{request_->place, now, source.answers()};
  }
  if (request_->sent_at) return give_up_at();
  // A shard in front may leave the line without an answer, which would bring no turn.
  return source.rested_at() > now ? source.rested_at() : now + kFirstPause;
}

// While a loop sends other answers, this one may be behind them, and another copy would only queue too.
Time ShardCopy::give_up_at() const {
  const Source& source = shared_.source(source_);
  const bool passed_over = request_->sent_at && source.has_passed_over(*request_->sent_at);
  const Time since = passed_over ? request_->since : std::max(request_->since, source.silent_since());
  // On a slow link, it may also be behind those of other loops.
  return since + doubled(kFirstTimeout, shared_.link_is_slow ? kMaxDoublings : failures_ / 2, kMaxDoublings);
}

void ShardCopy::drop_request() {
  if (request_) shared_.source(source_).leave(request_->place);
  request_.reset();
}

// What is damaged is copied again. The log after a damaged piece is of no use, nor is any without its base.
void ShardCopy::check_next_piece() {
  if (checked_ >= manifest_.piece_count()) return end_checking();
  const Piece piece = manifest_.piece(checked_);
  const size_t base_pieces = manifest_.piece_count() - manifest_.log.size();
  // What it has of erasures that the metalog has compacted can't be found any more.
  if (checked_ >= manifest_.markers.size() && piece.erasures < shared_.erasures.compacted()) {
    manifest_ = {};
    return end_checking();
  }
  const auto check = shared_.options.reread ? check_piece : check_piece_size;
  job_.start(
      [&folder = shared_.env.disk(), check, shard = shard_, piece] { return check(folder, shard, piece); },
      [this, base_pieces, piece](const Status& status) {
        shared_.note_progress();
        if (status) {
          shared_.progress.checked_bytes += piece.size_bytes;
          ++checked_;
          return;
        }
        shared_.env.log(Severity::kWarning, status.failure().message + ", so it is copied again");
        if (checked_ < base_pieces) {
          manifest_ = {};
        } else {
          manifest_.log.resize(checked_ - base_pieces);
        }
      });
}

void ShardCopy::end_checking() { enter(shared_.erasures.compacted() > 0 ? Stage::kErased : Stage::kProbing); }

std::optional<size_t> ShardCopy::first_unredacted() const {
  if (!shared_.at_cut || shared_.at_cut->count() == 0) return std::nullopt;
  for (size_t number = manifest_.markers.size(); number < manifest_.piece_count(); ++number) {
    if (manifest_.piece(number).erasures < shared_.at_cut->count()) return number;
  }
  return std::nullopt;
}

void ShardCopy::redact(size_t number) {
  const auto piece = std::make_shared<Piece>(manifest_.piece(number));
  if (piece->erasures < shared_.at_cut->compacted()) {
    count_overtaking();  // The backup was cut off from the sequencers for so long.
    return begin_anew();
  }
  const size_t among_held = number - manifest_.markers.size();
  const bool is_held = among_held < manifest_.held.size();
  const uint64_t begin = is_held && among_held > 0 ? manifest_.held[among_held - 1].end.value : 0;
  const auto redact = [erasures = shared_.at_cut, hasher = shared_.hasher, is_held, begin](
                          Bytes body, uint64_t position) {
    return redacted(is_held ? ChunkKind::kHeld : ChunkKind::kLog, body,
                    Offset(begin + position + body.size()), {*erasures, hasher});
  };
  job_.start([&folder = shared_.env.disk(), shard = shard_, piece, id = shared_.env.random.next(),
              redact] { return redact_piece(folder, shard, *piece, id, redact); },
             [this, piece, number, erasures = shared_.at_cut->count()](const Status& status) {
               if (!status) return shared_.fail(status.failure());
               piece->erasures = erasures;
               manifest_.piece(number) = *piece;
               shared_.note_progress();
             });
}

void ShardCopy::count_overtaking() {
  if (++overtaken_ > kMaxOvertaken)
    shared_.fail({text("shard ", shard_, " is trimmed or erased faster than it is copied")});
}

void ShardCopy::begin_anew() {
  manifest_ = {};
  enter(Stage::kProbing);
}

void ShardCopy::enter(Stage stage) {
  stage_ = stage;
  drop_request();
  failures_ = 0;
}

// A follower spares the primary, and the rate is for each loop, so the shards spread out.
void ShardCopy::choose_first_source() {
  const ShardState& shard = shared_.state.shard(shard_);
  source_ = std::ranges::min(shard.replicas, {}, [&](Address replica) {
    const auto asked = shared_.first_sources.find(replica);
    return std::tuple(with_loop(replica, 0) != shared_.own_node, replica == shard.primary,
                      asked == shared_.first_sources.end() ? 0 : asked->second);
  });
  ++shared_.first_sources[source_];
}

void ShardCopy::ask() {
  storage::BackupPull pull{shard_, shared_.state.incarnations().current_in_short()};
  if (stage_ == Stage::kErased) {
    const storage::PullErased request{shard_, erased_cursor_, shared_.erasures.compacted()};
    return shared_.env.send(source_, storage::BackupPullErased{shard_, pull.incarnation, request});
  }
  const ShardManifest& next = markers_.next;
  if (stage_ == Stage::kMarkers && markers_.cursor) {
    pull.request = storage::PullMarkers{shard_, next.base.extent.length, *markers_.cursor, markers_.after};
  } else if (stage_ == Stage::kMarkers) {
    pull.request = storage::PullHeld{shard_, next.base.extent.length, next.holds.file.number,
                                     next.holds.file.size_bytes};
  } else if (stage_ == Stage::kProbing) {
    pull.request = storage::Pull{shard_, manifest_.base.extent.length, 0};
  } else {
    pull.request = storage::Pull{shard_, manifest_.end(), shared_.options.chunk_bytes};
  }
  shared_.env.send(source_, pull);
}

void ShardCopy::try_elsewhere() {
  drop_request();
  ++failures_;
  if (stage_ == Stage::kMarkers && failures_ < kMarkerTries) return;
  if (stage_ == Stage::kMarkers) stage_ = Stage::kProbing;
  source_ = replica_after(shared_.state.shard(shard_), source_);
}

void ShardCopy::charge(Address from, size_t size_bytes, bool was_read) {
  const BackupOptions& options = shared_.options;
  const uint64_t least_bytes = was_read ? options.chunk_bytes / kLeastPartOfChunk : 0;
  // A stream that is behind leaves the cluster without a backup, so no guess at the log's growth slows it.
  const bool is_free = (sink_ != nullptr && options.speeds_up) || shared_.chase.lifts_rate();
  const uint64_t cost = is_free ? 0 : std::max<uint64_t>(size_bytes, least_bytes);
  const unsigned doublings = options.speeds_up ? overtaken_ + (shared_.quiet ? kQuietDoublings : 0) : 0;
  const uint64_t needed = options.speeds_up ? kTimesTheLogsGrowth * shared_.growth_bytes_per_second : 0;
  shared_.source(from).on_answer(Duration(1s) * cost / std::max(options.bytes_per_second, needed) /
                                 (1 << doublings));
}

void ShardCopy::on_pulled(Address from, const storage::Pulled& pulled, size_t size_bytes) {
  charge(from, size_bytes, !pulled.batches.empty());
  if (reminders_ > 0 && pulled.batches.empty() && !pulled.base) return void(--reminders_);
  const bool probed = stage_ == Stage::kProbing && pulled.from == manifest_.base.extent.length;
  const bool continues = stage_ == Stage::kLog && pulled.from == manifest_.end();
  if (job_.running() || (!probed && !continues) || shared_.erasures.outdates(pulled.erasures)) return;
  drop_request();
  // A restore writes all from the base on, and must fit on the disks that the replicas fit on.
  if (pulled.base && pulled.base->extent.length > pulled.from) return begin_markers(from, *pulled.base);
  if (!probed) return take_batches(pulled);
  shared_.note_progress();
  enter(Stage::kLog);
}

// A replica's newest batches may yet die with their epoch, and those past the target may lie past the cut.
void ShardCopy::take_batches(const storage::Pulled& pulled) {
  std::vector<Batch> batches;
  Offset end = manifest_.end();
  for (const Batch& batch : pulled.batches) {
    if (batch.first != end || batch.end() > std::min(pulled.settled, target_)) break;
    batches.push_back(batch);
    shared_.copied_entry_bytes += batch.entries.size();
    end = batch.end();
  }
  if (batches.empty()) {
    try_elsewhere();
    paused_until_ = shared_.env.now + doubled(kFirstPause, failures_, kMaxDoublings);
    return;
  }
  failures_ = 0;
  shared_.progress.copied_entries += end - manifest_.end();
  shared_.erasures_of_sources = std::max(shared_.erasures_of_sources, pulled.erasures);
  write(ChunkKind::kLog, manifest_.log, encode_redacted(batches, {shared_.erasures, shared_.hasher}), end);
}

void ShardCopy::begin_markers(Address source, const storage::TruncationPoint& base) {
  if (stage_ == Stage::kLog) count_overtaking();
  // A held file only grows, so the folder's copy serves again if it is of this replica's present file.
  markers_ = {.next = {.base = base, .holds = manifest_.holds, .held = manifest_.held}};
  if (manifest_.markers.size() < kMaxMarkerPieces) {
    markers_.next.markers = manifest_.markers;
    markers_.after = manifest_.base.max_seq;
  }
  enter(Stage::kMarkers);
  source_ = source;
}

void ShardCopy::begin_all_markers() {
  markers_.next.markers.clear();
  markers_ = {.next = std::move(markers_.next)};
}

// Those of tags that have since been trimmed further, or forgotten.
bool ShardCopy::has_many_outdated_markers() const {
  uint64_t size_bytes = markers_.unwritten.size() * sizeof(Marker);
  for (const Piece& piece : markers_.next.markers) size_bytes += piece.size_bytes;
  return size_bytes / sizeof(Marker) > markers_.count + markers_.count / kOutdatedMarkersDivisor;
}

void ShardCopy::on_markers(Address from, const storage::PulledMarkers& page, size_t size_bytes) {
  charge(from, size_bytes);
  if (stage_ != Stage::kMarkers || job_.running() || from != source_) return;
  if (page.base != markers_.next.base.extent.length || page.cursor != markers_.cursor) return;
  // The next backup takes the folder to have all markers up to its base.
  if (page.after != markers_.after || page.before <= markers_.next.base.max_seq) return;
  drop_request();
  failures_ = 0;
  shared_.note_progress();
  const bool adds = markers_.after != SeqNum();
  // The folder's markers may be of records that this replica has yet to carry into its held file.
  if (adds && page.before < manifest_.holds.points.copied_forward) return begin_all_markers();
  markers_.cursor = page.next;
  markers_.count += page.markers.size() + page.left_out;
  markers_.before = std::max(markers_.before, page.before);
  std::vector<Marker>& unwritten = markers_.unwritten;
  unwritten.insert(unwritten.end(), page.markers.begin(), page.markers.end());
  if (adds && !page.next && has_many_outdated_markers()) return begin_all_markers();
  if (!unwritten.empty() &&
      (!page.next || unwritten.size() * sizeof(Marker) >= shared_.options.chunk_bytes)) {
    write(ChunkKind::kMarkers, markers_.next.markers, encoded(std::exchange(unwritten, {})), Offset());
  }
}

void ShardCopy::on_held(Address from, const storage::PulledHeld& page, size_t size_bytes) {
  charge(from, size_bytes);
  ShardManifest& next = markers_.next;
  if (stage_ != Stage::kMarkers || job_.running() || from != source_ || markers_.cursor || markers_.has_held)
    return;
  if (shared_.erasures.outdates(page.erasures)) return;
  // A late page may be of a time when the replica had carried less than the markers leave out.
  if (page.base != next.base.extent.length || page.holds.points.copied_forward < markers_.before) return;
  const bool same_file = page.holds.file.number == next.holds.file.number;
  if (page.from != (same_file ? next.holds.file.size_bytes : 0)) return;
  drop_request();
  failures_ = 0;
  if (!same_file && !next.held.empty() && next.held.back().id == open_piece_) count_overtaking();
  if (!same_file) next.held.clear();
  next.holds = page.holds;
  next.outcomes = page.outcomes;
  next.holds.file.size_bytes = page.from + page.chunks.size();
  markers_.has_held = page.is_last();
  shared_.erasures_of_sources = std::max(shared_.erasures_of_sources, page.erasures);
  if (page.chunks.empty()) return;
  const Offset end(next.holds.file.size_bytes);
  write(ChunkKind::kHeld, next.held,
        redacted(ChunkKind::kHeld, page.chunks, end, {shared_.erasures, shared_.hasher}), end);
}

void ShardCopy::on_erased(Address from, const storage::PulledErased& page, size_t size_bytes) {
  charge(from, size_bytes, !page.tags.empty());
  if (stage_ != Stage::kErased || from != source_ || page.cursor != erased_cursor_) return;
  // A replica that is being rebuilt has only some. That is better than no backup, if no other answers.
  if (!page.lacks_none && failures_ < 2 * shared_.state.shard(shard_).replicas.size()) return try_elsewhere();
  drop_request();
  shared_.note_progress();
  erased_tags_.insert(erased_tags_.end(), page.tags.begin(), page.tags.end());
  if (!page.next) return enter(Stage::kProbing);
  erased_cursor_ = *page.next;
  if (page.lacks_none) failures_ = 0;
}

void ShardCopy::end_markers() {
  CHECK(markers_.unwritten.empty() && markers_.next.base.extent.length > manifest_.base.extent.length);
  markers_.next.log = std::move(manifest_.log);
  manifest_ = std::move(markers_.next);
  std::erase_if(manifest_.log,
                [this](const Piece& piece) { return piece.end <= manifest_.base.extent.length; });
  enter(Stage::kLog);
}

void ShardCopy::write(ChunkKind kind, std::vector<Piece>& pieces, std::string body, Offset end) {
  const uint64_t shard_bytes = std::max(manifest_.size_bytes(), markers_.next.size_bytes());
  const uint64_t full_bytes =
      std::min(shared_.options.piece_bytes, std::max(kLeastFullPieceBytes, shard_bytes / kPiecesPerShard));
  const bool fresh =
      pieces.empty() || pieces.back().id != open_piece_ || pieces.back().size_bytes >= full_bytes;
  const auto piece = std::make_shared<Piece>(fresh ? Piece{shared_.env.random.next()} : pieces.back());
  piece->end = end;
  if (fresh) piece->erasures = shared_.erasures.count();
  const uint64_t size_before = piece->size_bytes;
  const auto done = [this, &pieces, piece, fresh, size_before](const Status& status) {
    if (!status) return shared_.fail(status.failure());
    (fresh ? pieces.emplace_back() : pieces.back()) = *piece;
    open_piece_ = piece->id;
    shared_.progress.copied_bytes += piece->size_bytes - size_before;
    shared_.note_progress();
  };
  if (sink_ != nullptr) {
    piece->size_bytes += body.size();
    sink_->add(shard_, kind, *piece, std::move(body));
    return done({});
  }
  job_.start([&folder = shared_.env.disk(), shard = shard_, piece,
              body = std::move(body)] { return append_chunk(folder, shard, *piece, body); },
             done);
}

}  // namespace metalog::backup

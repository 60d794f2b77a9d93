#include "server/backup/restore.h"

#include <deque>
#include <iomanip>

#include "server/backup/index_estimate.h"
#include "server/backup/job.h"
#include "server/backup/old_metalogs.h"
#include "server/backup/pieces.h"
#include "server/backup/restored_placement.h"
#include "server/backup/twins.h"
#include "server/ordering/carrier.h"
#include "server/ordering/stumps.h"
#include "server/sequencer/placement/placement.h"
#include "server/sequencer/raft/log.h"
#include "server/storage/custody/anchor.h"
#include "server/storage/erase/erased_tags.h"
#include "server/storage/erase/purger.h"
#include "server/storage/replica/chosen_ids.h"
#include "server/storage/replica/replica.h"
#include "server/storage/trim/footprint.h"

namespace metalog {
namespace backup {
namespace {

class Restore : public Actor {
 public:
  Restore(Env& env, RestoreOptions options) : env_(env), options_(std::move(options)) {
    // A write that fails reboots the loop, and has been logged.
    const auto names = env.disk().list();
    if (!names || !names->empty()) {
      end(Failure{"can't write the restored data"});
    } else if (Status saved = save_carried(env, options_.state.member_at(env.self)->name, options_.carried);
               !saved) {
      end(saved);
    }
  }

  Time poll() final { return ended_ ? kNever : step(); }
  void receive(Address /*from*/, const Message& /*message*/) final {}
  void describe(Health& /*health*/) const final {}

 protected:
  virtual Time step() = 0;
  bool ended() const { return ended_; }
  void end(Status status) {
    if (!std::exchange(ended_, true)) options_.on_end(std::move(status));
  }

  Env& env_;
  const RestoreOptions options_;

 private:
  bool ended_ = false;
};

class SequencerRestore final : public Restore {
 public:
  SequencerRestore(Env& env, const RestoreOptions& options)
      : Restore(env, options), log_(env, {options.sequencer.file_bytes, 1}) {
    if (ended()) return;
    if (Status status = log_.recover(); !status) end(status);
    log_.install(options.state);
    log_.set_term(options.state.term());
  }

 private:
  Time step() override {
    log_.flush();
    if (log_.durable() == log_.last()) end({});
    return kNever;
  }

  raft::Log log_;
};

// A replica goes a little past its limits before it counts as full, and its backup must still fit. A point
// also has the log that was trimmed since its bases, which the node will free, so that counts against the
// disk alone.
LogOptions bound_by_disk(LogOptions options) {
  options.capacity_bytes = 0;
  options.reserve_percent = 50;
  return options;
}

bool is_past_capacity(const LogOptions& options, uint64_t untrimmed_bytes) {
  return options.capacity_bytes != 0 &&
         untrimmed_bytes > options.capacity_bytes + options.capacity_bytes / 16 + kMaxBatchBytes;
}

// It leaves what a replica has when it has copied a peer's markers, held file and log, and has yet to index
// the log.
class StorageRestore final : public Restore {
 public:
  StorageRestore(Env& env, const RestoreOptions& options) : Restore(env, options) {
    if (ended()) return;
    if (Status status = open(); !status) end(status);
  }

 private:
  enum class Stage {
    kCopyingErasedTags,
    kCopyingMarkers,
    kCopyingLogs,
    kSyncingLog,
    kCheckpointing,
    kAnchoring
  };

  Status open() {
    auto log = Log::open(env_, bound_by_disk(options_.storage.log));
    if (!log) return log.failure();
    auto index = Index::open(env_, options_.storage.index);
    if (!index) return index.failure();
    log_ = std::move(*log);
    log_->allow_writes();
    index_ = std::move(*index);
    return storage::save_purged(env_.disk(), env_.cluster, options_.manifest.purged());
  }

  Time step() override {
    // Bytes that are being written count twice until the log has measured its disk again.
    const bool is_full = log_->full() || is_past_capacity(options_.storage.log, untrimmed_bytes_);
    if (!is_full) had_room_at_ = env_.now;
    if (stage_ < Stage::kSyncingLog && !is_full) copy();
    if (stage_ == Stage::kSyncingLog && !is_full && log_->durable_position() >= log_->end_position() &&
        !index_->checkpoint_running()) {
      checkpoint(storage::encode_replicas(replicas_));
      stage_ = Stage::kCheckpointing;
    }
    if (stage_ == Stage::kCheckpointing && !index_->checkpoint_running()) stage_ = Stage::kAnchoring;
    // With an anchor, the loop halts under sequencers that weren't restored from this backup.
    if (stage_ == Stage::kAnchoring && anchor_.known() && !ended()) end(check_room_for_index());
    if (env_.now - had_room_at_ > kLastingLack)
      end(Failure{"a storage node's disk has no room for its part of the backup"});
    const Time next = std::min(log_->poll(), index_->poll());
    if (stage_ == Stage::kAnchoring) return std::min(next, anchor_.poll(options_.state, log_->synced()));
    // The log and the index take in finished work when they are polled, which was too late for this turn.
    return std::min(next, env_.now + kLookAgain);
  }

  void copy() {
    // A checkpoint that names no replica only empties the memory.
    if (index_->wants_checkpoint()) checkpoint("");
    if (held_) {
      if (Status status = held_->poll(log_->reserve_bytes()); !status) return end(status);
    }
    if (job_.running() || log_->congested() || index_->congested() || (held_ && held_->congested())) return;
    if (stage_ == Stage::kCopyingErasedTags && !copy_erased_tags()) return;
    stage_ == Stage::kCopyingMarkers ? copy_markers() : copy_logs();
  }

  // True once all are indexed. A loop indexes only the erasures that it purges itself.
  bool copy_erased_tags() {
    const std::vector<Marker>& unlisted = options_.manifest.erased_tags;
    const Erasures& listed = options_.manifest.state.erasures();
    const size_t count = unlisted.size() + (listed.count() - listed.compacted());
    for (const size_t end = std::min(count, copied_erased_tags_ + kErasedTagsInATurn);
         copied_erased_tags_ < end;) {
      if (const size_t at = copied_erased_tags_++; at < unlisted.size()) {
        storage::note_erased_tag(*index_, options_.state, env_.self, unlisted[at]);
      } else {
        const Erasure& erasure = listed.at(listed.compacted() + 1 + at - unlisted.size());
        storage::note_erased_tag(*index_, options_.state, env_.self, {erasure.tag, erasure.upto});
      }
    }
    if (copied_erased_tags_ == count) stage_ = Stage::kCopyingMarkers;
    return copied_erased_tags_ == count;
  }

  void copy_markers() {
    while (held_ || begin_next_shard()) {
      if (!twins_.contains(replicas_.back().shard)) return search_for_twins(replicas_.back().shard);
      if (!readers_.back().is_at_log()) return copy_chunk(readers_.size() - 1);
      if (!held_->flushed()) return;
      end_markers();
    }
    const uint64_t capacity_bytes = options_.storage.log.capacity_bytes;
    log_->limit_segments(std::min(storage::segment_limit(options_.state, replicas_.size()),
                                  capacity_bytes == 0 ? SIZE_MAX : capacity_bytes / 16));
    stage_ = Stage::kCopyingLogs;
  }

  void search_for_twins(ShardId shard) {
    const auto found = std::make_shared<std::set<Offset>>();
    const auto search = [this, shard, found]() -> Status {
      auto twins = find_twins(options_.folder, options_.manifest, shard, options_.carried.erasures);
      if (twins) *found = std::move(*twins);
      return twins ? Status() : twins.failure();
    };
    job_.start(search, [this, shard, found](const Status& status) {
      status ? void(twins_[shard] = std::move(*found)) : end(status);
    });
  }

  // A segment is freed once all of it is trimmed. So the shards are merged by age, as they were written.
  void copy_logs() {
    const auto behind = std::ranges::min_element(
        readers_, {}, [](const ShardReader& reader) { return std::pair(reader.done(), reader.reached()); });
    if (behind != readers_.end() && !behind->done()) return copy_chunk(behind - readers_.begin());
    for (const storage::SavedReplica& replica : replicas_)
      CHECK(log_->span(replica.shard).end == options_.state.shard(replica.shard).ordered.length);
    stage_ = Stage::kSyncingLog;
  }

  void copy_chunk(size_t number) {
    job_.start([this, number] { return readers_[number].advance(); },
               [this, number](const Status& status) {
                 status ? store_chunk(replicas_[number].shard, readers_[number]) : end(status);
               });
  }

  bool begin_next_shard() {
    const State& state = options_.state;
    size_t shard = replicas_.empty() ? 0 : replicas_.back().shard + 1;
    while (shard < state.shard_count() && !state.shard(shard).has_replica(env_.self)) ++shard;
    if (shard == state.shard_count()) return false;
    const storage::TruncationPoint& base = options_.manifest.shards[shard].base;
    replicas_.push_back(storage::replica_at(shard, base));
    log_->reset(shard, base.extent.length);
    readers_.emplace_back(options_.folder, options_.manifest, shard);
    held_.emplace(env_, *index_, held_disk_, shard, 0, storage::HeldFileInfo());
    return true;
  }

  void store_chunk(ShardId shard, ShardReader& reader) {
    for (const Marker& marker : reader.markers()) storage::add_marker(*index_, shard, marker);
    if (held_) CHECK(held_->add_chunks(reader.held_chunks()));
    for (const Batch& batch : reader.batches()) {
      std::string redacted;
      log_->append(without_twins(batch, twins_.at(shard), redacted));
      estimate_.add(batch);
    }
    if (!held_ && std::max(reader.reached(), SeqNum(1)) >= options_.state.trims().before)
      untrimmed_bytes_ += reader.chunk_bytes();
    if (options_.on_progress) options_.on_progress(reader.chunk_bytes());
    reader.drop_chunk();
  }

  void end_markers() {
    storage::SavedReplica& replica = replicas_.back();
    const ShardManifest& copied = options_.manifest.shards[replica.shard];
    replica.holds = {copied.holds.points, held_->generation(), held_->info()};
    replica.holds.file.live_bytes = copied.holds.file.live_bytes;
    replica.holds.points.ids_lost_before = options_.state.trims().before;  // A backup lacks the index.
    replica.outcomes = copied.outcomes;
    replica.unhashed_through = replica.replica_log.max_seq;
    replica.has_erased_tags = true;
    if (copied.base.extent.length > Offset())
      storage::finish_copied_markers(*index_, replica.shard, copied.holds.points.copied_forward,
                                     options_.state.trims().forgotten_before());
    held_.reset();
  }

  Status check_room_for_index() {
    const uint64_t own_bytes = estimate_.size_bytes();
    const uint64_t needed_bytes =
        log_->reserve_bytes() + (options_.reserve_room ? options_.reserve_room(own_bytes) : own_bytes);
    const Result<uint64_t> free_bytes = env_.disk().free_bytes();
    if (!free_bytes) return free_bytes.failure();
    if (*free_bytes >= needed_bytes) return {};
    return Failure{
        text("a storage node's disk has no room for the index of its part of the backup: it lacks about ",
             (needed_bytes - *free_bytes) / kMiB + 1, " MiB")};
  }

  void checkpoint(std::string state) {
    index_->freeze(std::move(state));
    index_->persist();
  }

  static constexpr Duration kLookAgain = 5ms;
  static constexpr Duration kLastingLack = 2s;
  static constexpr size_t kErasedTagsInATurn = 4096;

  std::unique_ptr<Log> log_;
  std::unique_ptr<Index> index_;
  storage::HeldDisk held_disk_{env_, options_.storage.log.capacity_bytes};
  storage::Anchor anchor_{env_};
  Job job_{env_};
  IndexEstimate estimate_{env_.cluster, options_.state};
  Stage stage_ = Stage::kCopyingErasedTags;
  Time had_room_at_ = env_.now;
  size_t copied_erased_tags_ = 0;
  uint64_t untrimmed_bytes_ = 0;  // Of the log.
  std::vector<storage::SavedReplica> replicas_;
  std::deque<ShardReader> readers_;  // One for each of them.
  std::map<ShardId, std::set<Offset>> twins_;
  std::optional<storage::HeldFile> held_;  // Of the last, while it is copied.
};

}  // namespace
}  // namespace backup

Status check_identity(ClusterId copied, const State& cut, ClusterId configured,
                      const SequencerOptions& options) {
  if (copied == configured && cut.shard_count() == options.shards && cut.f() == options.f) return {};
  return Failure{text("the backup is of a cluster with id = \"", std::hex, std::setfill('0'), std::setw(16),
                      static_cast<uint64_t>(copied), std::dec, "\", shards = ", cut.shard_count(),
                      " and f = ", cut.f(), ": put those under [cluster] in every host's file")};
}

Result<State> restored_state(const backup::Manifest& manifest, const SequencerOptions& options,
                             uint32_t drawn_bits) {
  if (Status fits = check_founding(options); !fits) return fits.failure();
  return restored_state(manifest, backup::plan_placement(manifest, options), drawn_bits, false);
}

State restored_state(const backup::Manifest& manifest, const entry::Founding& plan, uint32_t drawn_bits,
                     bool loses_nothing) {
  const State& cut = manifest.state;
  CHECK(plan.replicas.size() == cut.shard_count() && plan.f == cut.f());
  // Each shard's epoch ends, which settles its open links. No boot is named, so the leader then appoints a
  // replica that has loaded the log.
  entry::ShardChanges placement;
  for (ShardId shard = 0; shard < cut.shard_count(); ++shard) {
    placement.changes.push_back({shard, entry::Boot{plan.replicas[shard].front()}, plan.replicas[shard]});
  }
  const auto low_half = static_cast<uint64_t>(id_for_restore(drawn_bits));
  uint64_t hash = hash64(encoded(plan), hash64(encoded(low_half), cut.hash()));
  for (const Erasure& erasure : manifest.later_erasures) hash = hash64(encoded(erasure), hash);
  State state = cut;
  const auto order = [&](const Entry& entry) {
    CHECK(state.apply(encode_entry(state.hash(), entry, cut.term())));
  };
  const uint64_t prefix = loses_nothing ? kLosslessRestoreBits : kPausingRestoreBits;
  // The cut's incarnation must end exactly there, or these entries would pass for those that followed it
  // before.
  order(entry::NewIncarnation{id_for_restore(prefix | (hash & 0xffff) << 32 | low_half)});
  order(entry::Membership{plan.members});
  if (!state.may_serve()) order(entry::Upgrade{kSecondClusterVersion});
  // A host that was left out may have batches of epochs that its anchor doesn't know of yet. Those epochs
  // must end here, with nothing ordered, or its batches would pass for the new history's.
  const Entry next_epoch = std::move(placement);
  for (uint32_t ended = 0; ended <= kSkippedEpochs; ++ended) order(next_epoch);
  entry::Erase erase{cut.erasures().compacted(), manifest.later_erasures};
  for (Erasure& erasure : erase.erasures) erasure = backup::limited_to(cut, std::move(erasure));
  if (!erase.erasures.empty()) order(std::move(erase));
  return state;
}

std::unique_ptr<Actor> make_restore(Env& env, const RestoreOptions& options) {
  if (role_of(env.self) == Role::kSequencer) return std::make_unique<backup::SequencerRestore>(env, options);
  return std::make_unique<backup::StorageRestore>(env, options);
}

}  // namespace metalog

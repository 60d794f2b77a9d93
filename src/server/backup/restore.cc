#include "server/backup/restore.h"

#include "server/backup/job.h"
#include "server/backup/pieces.h"
#include "server/sequencer/placement.h"
#include "server/sequencer/raft/log.h"
#include "server/storage/anchor.h"
#include "server/storage/erase/purger.h"
#include "server/storage/replica/replica.h"

namespace metalog {
namespace backup {
namespace {

class Restore : public Actor {
 public:
  Restore(Env& env, RestoreOptions options) : env_(env), options_(std::move(options)) {
    // A write that fails reboots the loop, and has been logged.
    const auto names = env.disk().list();
    if (!names || !names->empty()) end(Failure{"can't write the restored data"});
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

// It leaves what a replica has when it has copied a peer's markers, held file and log, and has yet to index
// the log.
class StorageRestore final : public Restore {
 public:
  StorageRestore(Env& env, const RestoreOptions& options) : Restore(env, options) {
    if (ended()) return;
    if (Status status = open(); !status) end(status);
  }

 private:
  enum class Stage { kCopying, kSyncingLog, kCheckpointing, kAnchoring };

  Status open() {
    auto log = Log::open(env_, options_.storage.log);
    if (!log) return log.failure();
    auto index = Index::open(env_, options_.storage.index);
    if (!index) return index.failure();
    log_ = std::move(*log);
    index_ = std::move(*index);
    return storage::save_purged(env_.disk(), env_.cluster, options_.manifest.purged());
  }

  Time step() override {
    if (stage_ == Stage::kCopying) copy();
    if (stage_ == Stage::kSyncingLog && log_->durable_position() >= log_->end_position() &&
        !index_->checkpoint_running()) {
      checkpoint(storage::encode_replicas(replicas_));
      stage_ = Stage::kCheckpointing;
    }
    if (stage_ == Stage::kCheckpointing && !index_->checkpoint_running()) stage_ = Stage::kAnchoring;
    // With an anchor, the loop halts under sequencers that weren't restored from this backup.
    if (stage_ == Stage::kAnchoring && anchor_.known()) end({});
    if (log_->full()) end(Failure{"a storage node's disk has no room for its share of the backup"});
    const Time next = std::min(log_->poll(), index_->poll());
    if (stage_ == Stage::kAnchoring) return std::min(next, anchor_.poll(options_.state));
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
    if (reader_ && reader_->done()) {
      if (!held_->flushed()) return;
      end_shard();
    }
    if (!reader_ && !begin_next_shard()) {
      stage_ = Stage::kSyncingLog;
      return;
    }
    job_.start([this] { return reader_->advance(); },
               [this](const Status& status) { status ? store_chunk() : end(status); });
  }

  bool begin_next_shard() {
    const State& state = options_.state;
    size_t shard = replicas_.empty() ? 0 : replicas_.back().shard + 1;
    while (shard < state.shard_count() && !state.shard(shard).has_replica(env_.self)) ++shard;
    if (shard == state.shard_count()) return false;
    const storage::TruncationPoint& base = options_.manifest.shards[shard].base;
    replicas_.push_back(storage::replica_at(shard, base));
    log_->reset(shard, base.extent.length);
    reader_.emplace(options_.folder, options_.manifest, shard);
    held_.emplace(env_, *index_, held_disk_, shard, 0, storage::HeldFileInfo());
    return true;
  }

  void store_chunk() {
    const ShardId shard = replicas_.back().shard;
    for (const Marker& marker : reader_->markers()) index_->add(shard, marker.tag, {marker.seq});
    CHECK(held_->add_chunks(reader_->held_chunks()));
    for (const Batch& batch : reader_->batches()) log_->append(batch);
    if (options_.on_progress) options_.on_progress(reader_->chunk_bytes());
  }

  void end_shard() {
    storage::SavedReplica& replica = replicas_.back();
    const ShardManifest& copied = options_.manifest.shards[replica.shard];
    CHECK(log_->span(replica.shard).end == options_.state.shard(replica.shard).ordered.length);
    replica.holds = {copied.holds.points, held_->generation(), held_->info()};
    replica.holds.file.live_bytes = copied.holds.file.live_bytes;
    replica.outcomes = copied.outcomes;
    if (copied.base.extent.length > Offset())
      storage::finish_copied_markers(*index_, replica.shard, copied.holds.points.copied_forward,
                                     options_.state.trims().forgotten_before());
    reader_.reset();
    held_.reset();
  }

  void checkpoint(std::string state) {
    index_->freeze(std::move(state));
    index_->persist();
  }

  static constexpr Duration kLookAgain = 5ms;

  std::unique_ptr<Log> log_;
  std::unique_ptr<Index> index_;
  storage::HeldDisk held_disk_{env_, options_.storage.log.capacity_bytes};
  storage::Anchor anchor_{env_};
  Job job_{env_};
  Stage stage_ = Stage::kCopying;
  std::vector<storage::SavedReplica> replicas_;
  // These two are for the last of them.
  std::optional<ShardReader> reader_;
  std::optional<storage::HeldFile> held_;
};

}  // namespace
}  // namespace backup

Result<State> restored_state(const State& cut, const SequencerOptions& options) {
  CHECK(options.shards == cut.shard_count() && options.f == cut.f());
  if (Status fits = check_founding(options); !fits) return fits.failure();
  const entry::Founding plan = plan_founding(options, 0);
  // Each shard's epoch ends, which settles its open links. No boot is named, so the leader then appoints a
  // replica that has loaded the log.
  entry::ShardChanges placement;
  for (ShardId shard = 0; shard < options.shards; ++shard) {
    placement.changes.push_back({shard, entry::Boot{plan.replicas[shard].front()}, plan.replicas[shard]});
  }
  // The cut's incarnation must end exactly there, or these entries would pass for those that followed it
  // before.
  const IncarnationId incarnation = id_for_restore(hash64(encoded(plan), cut.hash()));
  State state = cut;
  for (const Entry& entry : std::vector<Entry>{entry::NewIncarnation{incarnation},
                                               entry::Membership{options.members}, std::move(placement)}) {
    CHECK(state.apply(encode_entry(state.hash(), entry, cut.term())));
  }
  return state;
}

std::unique_ptr<Actor> make_restore(Env& env, const RestoreOptions& options) {
  if (role_of(env.self) == Role::kSequencer) return std::make_unique<backup::SequencerRestore>(env, options);
  return std::make_unique<backup::StorageRestore>(env, options);
}

}  // namespace metalog

#include "server/backup/backup.h"

#include <cerrno>
#include <deque>

#include "server/backup/folder.h"
#include "server/backup/shard_copy.h"
#include "server/ordering/feed.h"

namespace metalog {
namespace backup {
namespace {

constexpr Duration kProgressInterval = 1s;

class Backup final : public Actor, private Feed::Listener {
 public:
  Backup(Env& env, BackupOptions options)
      : env_(env),
        options_(std::move(options)),
        feed_(env, {options_.seeds}, *this),
        folder_(env.disk(), env.random.next()) {
    // The barrier follows the takeover, so the cut is no older than that of any backup which has finished
    // here.
    if (const Status taken = folder_.take_over(); !taken) {
      const int error = taken.failure().error_number;
      error == EBADMSG || error == EPROTO ? refuse_folder(taken.failure().message)
                                          : shared_.fail(taken.failure());
    }
    ticket_ = feed_.request_barrier();
  }

  void receive(Address from, const Message& message) override {
    if (stage_ == Stage::kEnded || feed_.receive(from, message) || shared_.failure) return;
    if (const auto shard = ShardCopy::shard_of(from, message); shard && *shard < shards_.size())
      shards_[*shard].receive(from, message);
    void_cut_if_outdated();
  }

  void lost(Address peer) override { feed_.lost(peer); }

  Time poll() override {
    if (stage_ == Stage::kEnded) return kNever;
    const Time next = shared_.failure ? kNever : step();
    if (shared_.failure && !job_.running() && std::ranges::none_of(shards_, &ShardCopy::is_writing))
      on_failure();
    return std::min(next, feed_.poll());
  }

  void describe(Health& health) const override {
    health.counter("backup_copied_bytes_total", "Bytes added to the folder.", shared_.progress.copied_bytes);
  }

 private:
  enum class Stage {
    kJoining,         // It learns which history the cluster has.
    kMakingRoom,      // It deletes what earlier backups have left in vain.
    kCopyingMarkers,  // The shards that have theirs follow the log meanwhile, so that no trim overtakes them.
    kAwaitsBarrier,
    kCopyingToCut,
    kAwaitsSecondBarrier,  // It learns of every erasure by which a replica may have redacted what it gave.
    kFinishing,
    kEnded,
  };

  // What the shards had when this barrier was asked for.
  struct Unfinished {
    BarrierTicket ticket;
    std::vector<ShardManifest> shards;
  };

  void on_entry(const Change& /*change*/) override { shared_.follow_erasures(); }
  void on_snapshot() override { shared_.follow_erasures(); }

  // The markers that a shard is about to copy will be newer than the cut.
  void void_cut_if_outdated() {
    if (stage_ <= Stage::kCopyingMarkers || stage_ >= Stage::kFinishing) return;
    if (!all_have_markers()) stage_ = Stage::kCopyingMarkers;
  }

  Time step() {
    if (stage_ == Stage::kJoining && feed_.passed_barrier() >= ticket_) open_folder();
    if (stage_ == Stage::kAwaitsBarrier && feed_.passed_barrier() >= ticket_) {
      cut_ = feed_.state();
      shared_.at_cut = std::make_shared<const Erasures>(shared_.erasures);
      stage_ = Stage::kCopyingToCut;
    }
    if (stage_ == Stage::kAwaitsSecondBarrier && feed_.passed_barrier() >= ticket_) move_cut_past_erasures();
    shared_.look_at_link();
    Time next = kNever;
    if (stage_ != Stage::kFinishing) {
      next = shared_.chase.poll(feed_.upstream().leader());
      for (size_t id = 0; id < shards_.size(); ++id) next = std::min(next, shards_[id].poll(target_of(id)));
      void_cut_if_outdated();
      if (stage_ >= Stage::kCopyingMarkers) go_on();
    }
    if (env_.now >= report_at_) report();
    return std::min(next, report_at_);
  }

  void refuse_folder(const std::string& why) {
    shared_.fail({why + ". The folder is left as it is: back up into another"});
  }

  bool is_continued_by_cluster(const Manifest& manifest) const {
    const State& state = feed_.state();
    return manifest.cluster == env_.cluster && manifest.state.origin() == state.origin() &&
           manifest.state.index() <= state.index() &&
           state.incarnations().reaches(manifest.state.incarnations().current(), manifest.state.index());
  }

  const char* describe_parting(const State& backed_up) const {
    const State& state = feed_.state();
    if (backed_up.origin() != state.origin()) return "the folder holds a backup of another cluster";
    if (state.incarnations().at(backed_up.index()))
      return "the cluster was restored to a point before this folder's backup";
    return "all the sequencers have started so often since this folder's backup that the cluster can't tell "
           "whether it was restored meanwhile";
  }

  void open_folder() {
    const std::optional<Manifest>& finished = folder_.finished();
    if (finished && !is_continued_by_cluster(*finished))
      return refuse_folder(describe_parting(finished->state));
    start(folder_.unfinished() && is_continued_by_cluster(*folder_.unfinished()));
  }

  void start(bool resumes) {
    stage_ = Stage::kMakingRoom;
    resumed_ = resumes;
    job_.start(
        [this, resumes] { return resumes ? folder_.remove_unnamed_pieces() : folder_.drop_unfinished(); },
        [this](const Status& status) { status ? start_shards() : shared_.fail(status.failure()); });
  }

  void start_shards() {
    const std::optional<Manifest>& earlier = resumed_ ? folder_.unfinished() : folder_.finished();
    // A cluster that was restored to that cut from elsewhere would have data that such pieces lack.
    const bool adds = earlier && earlier->later_erasures.empty();
    for (size_t id = 0; id < feed_.state().shard_count(); ++id)
      shards_.emplace_back(shared_, id, adds ? earlier->shards[id] : ShardManifest());
    shared_.note_progress();
    reported_tail_ = feed_.state().tail();
    save_at_ = env_.now + options_.save_interval;
    stage_ = Stage::kCopyingMarkers;
  }

  // What an unfinished backup has copied may fill the disk, though the log has been trimmed since.
  void on_failure() {
    if (shared_.failure->error_number != ENOSPC || !resumed_) return end(*shared_.failure);
    env_.log(Severity::kWarning,
             "the folder has no room, so the unfinished backup is dropped and begun again");
    shards_.clear();
    unsaved_.reset();
    shared_.failure.reset();
    shared_.at_cut.reset();
    shared_.sources.clear();
    shared_.first_sources.clear();
    start(false);
  }

  bool all_have_markers() const { return std::ranges::all_of(shards_, &ShardCopy::has_markers); }

  // A later cut is never shorter than what is ordered now.
  Offset target_of(size_t shard) const {
    return (stage_ >= Stage::kCopyingToCut ? cut_ : feed_.state()).shard(shard).ordered.length;
  }

  std::vector<ShardManifest> shard_manifests() const {
    std::vector<ShardManifest> manifests;
    manifests.reserve(shards_.size());
    for (const ShardCopy& shard : shards_) manifests.push_back(shard.manifest());
    return manifests;
  }

  std::vector<Marker> erased_tags() const {
    std::vector<Marker> tags;
    for (const ShardCopy& shard : shards_) std::ranges::copy(shard.erased_tags(), std::back_inserter(tags));
    const Erasures& followed = shared_.erasures;
    for (uint64_t number = followed.compacted() + 1; number <= cut_.erasures().compacted(); ++number)
      tags.push_back({followed.at(number).tag, followed.at(number).upto});
    return tags;
  }

  // A replica's markers reflect every trim and forgetting that it has applied, so the cut must have them too.
  void go_on() {
    if (stage_ == Stage::kCopyingMarkers && all_have_markers()) {
      ticket_ = feed_.request_barrier();
      stage_ = Stage::kAwaitsBarrier;
    }
    if (stage_ == Stage::kCopyingToCut && !first_behind()) {
      ticket_ = feed_.request_barrier();
      stage_ = Stage::kAwaitsSecondBarrier;
    }
    if (job_.running()) return;
    if (stage_ == Stage::kAwaitsSecondBarrier && feed_.passed_barrier() >= ticket_) return finish_folder();
    save_unfinished();
  }

  // The pieces may lack that erasure's data, and it may rely on the appends before it, as when they replace
  // that data.
  void move_cut_past_erasures() {
    const State& state = feed_.state();
    if (state.erasures().count() == cut_.erasures().count()) return;
    if (Status gains = shared_.chase.on_move(state.tail() - cut_.tail()); !gains)
      shared_.fail(gains.failure());
    cut_ = state;
    // A restored cluster purges the erasures that are still listed, so only others are worth a further pass.
    if (state.erasures().outdates(shared_.at_cut->count()))
      shared_.at_cut = std::make_shared<const Erasures>(shared_.erasures);
    stage_ = Stage::kCopyingToCut;
  }

  std::optional<ShardId> first_behind() const {
    for (size_t id = 0; id < shards_.size(); ++id) {
      const bool behind =
          stage_ >= Stage::kCopyingToCut ? !shards_[id].reaches(target_of(id)) : !shards_[id].has_markers();
      if (behind) return id;
    }
    return std::nullopt;
  }

  void save_unfinished() {
    if (!unsaved_ && env_.now >= save_at_) unsaved_ = {feed_.request_barrier(), shard_manifests()};
    if (!unsaved_ || feed_.passed_barrier() < unsaved_->ticket) return;
    Manifest unfinished{env_.cluster, feed_.state(), std::move(unsaved_->shards)};
    unsaved_.reset();
    save_at_ = env_.now + options_.save_interval;
    job_.start([this, unfinished = std::move(unfinished)] { return folder_.save_unfinished(unfinished); },
               [this](const Status& status) {
                 if (!status) shared_.fail(status.failure());
               });
  }

  void finish_folder() {
    CHECK(!first_behind() && feed_.state().erasures().count() == cut_.erasures().count());
    stage_ = Stage::kFinishing;
    Manifest manifest{env_.cluster, cut_, shard_manifests(), {}, erased_tags()};
    const BackupSummary summary{cut_.tail(), shared_.progress.copied_bytes, manifest.size_bytes()};
    job_.start(
        [this, manifest = std::move(manifest)] { return folder_.finish(manifest); },
        [this, summary](const Status& status) { status ? end(summary) : shared_.fail(status.failure()); });
  }

  void report() {
    report_at_ = env_.now + kProgressInterval;
    const SeqNum tail = feed_.state().tail();
    BackupProgress& progress = shared_.progress;
    shared_.note_growth((tail - std::exchange(reported_tail_, tail)) / (kProgressInterval / 1s));
    progress.missing_entries = 0;
    for (size_t id = 0; id < shards_.size(); ++id) {
      progress.missing_entries += target_of(id) - std::min(target_of(id), shards_[id].manifest().end());
    }
    if (options_.on_progress && !shards_.empty()) options_.on_progress(progress);
    if (stage_ != Stage::kFinishing && env_.now - shared_.progressed_at > options_.timeout)
      shared_.fail({"the backup is unfinished, and the next goes on from here: " + obstacle()});
  }

  std::string obstacle() const {
    if (!feed_.connected() || !feed_.state().may_serve()) return feed_.problem();
    const std::optional<ShardId> behind = first_behind();
    return behind ? text("no replica of shard ", *behind, " gives its log") : "the sequencers give no cut";
  }

  void end(const Result<BackupSummary>& outcome) {
    stage_ = Stage::kEnded;
    env_.disk().start_job([this] { folder_.release(); }, [this, outcome] { options_.on_end(outcome); });
  }

  Env& env_;
  const BackupOptions options_;
  Feed feed_;
  Shared shared_{env_, options_, feed_.state()};
  Folder folder_;         // Jobs change it.
  bool resumed_ = false;  // It goes on from an unfinished backup.
  Stage stage_ = Stage::kJoining;
  BarrierTicket ticket_;
  State cut_;
  std::deque<ShardCopy> shards_;
  Job job_{env_};
  std::optional<Unfinished> unsaved_;
  SeqNum reported_tail_;
  Time save_at_ = kNever;
  Time report_at_ = env_.now + kProgressInterval;
};

}  // namespace
}  // namespace backup

std::unique_ptr<Actor> make_backup(Env& env, const BackupOptions& options) {
  return std::make_unique<backup::Backup>(env, options);
}

}  // namespace metalog

#include "server/backup/backup.h"

#include <cerrno>
#include <deque>

#include "server/backup/shard_copy.h"
#include "server/ordering/feed.h"

namespace metalog {
namespace backup {
namespace {

constexpr Duration kProgressInterval = 1s;
// In that time, for each storage loop. It is a few hundredths of what one can take.
constexpr uint64_t kQuietRecords = 1000;

class Backup final : public Actor, private Feed::Listener {
 public:
  Backup(Env& env, BackupOptions options)
      : env_(env),
        options_(std::move(options)),
        feed_(env, {options_.seeds, HintLevel::kNone}, *this),
        finished_(read_manifest(env.disk(), kManifestName)),
        unfinished_(read_manifest(env.disk(), kUnfinishedName)),
        ticket_(feed_.request_fence()) {
    if (!finished_ && finished_.failure().error_number != ENOENT) refuse_folder(finished_.failure().message);
  }

  void receive(Address from, const Message& message) override {
    if (stage_ == Stage::kEnded || feed_.receive(from, message) || role_of(from) != Role::kStorage) return;
    if (const auto pulled = message.as<storage::Pulled>(); pulled && pulled->shard < shards_.size()) {
      shards_[pulled->shard].on_pulled(from, *pulled, message.body.size());
    } else if (const auto page = message.as<storage::PulledMarkers>(); page && page->shard < shards_.size()) {
      shards_[page->shard].on_markers(from, *page, message.body.size());
    } else if (const auto held = message.as<storage::PulledHeld>(); held && held->shard < shards_.size()) {
      shards_[held->shard].on_held(from, *held, message.body.size());
    }
    // The markers that a shard is about to copy will be newer than the cut.
    if (stage_ > Stage::kCopyingMarkers && stage_ < Stage::kFinishing && !all_have_markers())
      stage_ = Stage::kCopyingMarkers;
  }

  void lost(Address peer) override { feed_.lost(peer); }

  Time poll() override {
    if (stage_ == Stage::kEnded) return kNever;
    if (stage_ == Stage::kJoining && feed_.fenced() >= ticket_) open_folder();
    if (stage_ == Stage::kFencing && feed_.fenced() >= ticket_) {
      cut_ = feed_.state();
      shared_.at_cut = std::make_shared<const Erasures>(cut_.erasures());
      stage_ = Stage::kCopyingToCut;
    }
    Time next = kNever;
    if (stage_ != Stage::kFinishing) {
      for (size_t id = 0; id < shards_.size(); ++id) next = std::min(next, shards_[id].poll(target_of(id)));
      if (stage_ != Stage::kJoining) go_on();
    }
    if (env_.now >= report_at_) report();
    if (shared_.failure) end(*shared_.failure);
    return std::min({next, report_at_, feed_.poll()});
  }

  void describe(Health& health) const override {
    health.counter("backup_copied_bytes_total", "Bytes added to the folder.", shared_.progress.copied_bytes);
  }

 private:
  enum class Stage {
    kJoining,         // It learns which history the cluster has.
    kCopyingMarkers,  // The shards that have theirs follow the log meanwhile, so that no trim overtakes them.
    kFencing,
    kCopyingToCut,
    kFinishing,
    kEnded,
  };

  // What the shards had when this fence was asked for.
  struct Unfinished {
    FenceTicket ticket;
    std::vector<ShardManifest> shards;
  };

  void on_entry(const Change& /*change*/) override {}
  void on_snapshot() override {}

  void refuse_folder(const std::string& why) {
    shared_.fail({why + ". The folder is left as it is: back up into another"});
  }

  bool is_continued_by_cluster(const Manifest& manifest) const {
    const State& state = feed_.state();
    return manifest.cluster == env_.cluster && manifest.state.origin() == state.origin() &&
           manifest.state.index() <= state.index() &&
           state.incarnations().reaches(manifest.state.incarnations().current(), manifest.state.index());
  }

  void open_folder() {
    if (finished_ && !is_continued_by_cluster(*finished_)) {
      return refuse_folder(finished_->state.origin() != feed_.state().origin()
                               ? "the folder holds a backup of another cluster"
                               : "the cluster was restored to a point before this folder's backup");
    }
    std::vector<ShardManifest> shards(feed_.state().shard_count());
    if (finished_) shards = finished_->shards;
    if (unfinished_ && is_continued_by_cluster(*unfinished_)) shards = unfinished_->shards;
    for (size_t id = 0; id < shards.size(); ++id) shards_.emplace_back(shared_, id, std::move(shards[id]));
    shared_.progressed_at = env_.now;
    reported_tail_ = feed_.state().tail();
    draft_at_ = env_.now + options_.draft_interval;
    stage_ = Stage::kCopyingMarkers;
  }

  bool all_have_markers() const { return std::ranges::all_of(shards_, &ShardCopy::has_markers); }

  // A later cut is never shorter than what is ordered now.
  Offset target_of(size_t shard) const {
    return (stage_ >= Stage::kCopyingToCut ? cut_ : feed_.state()).shard(shard).ordered.length;
  }

  std::vector<ShardManifest> shard_manifests() const {
    std::vector<ShardManifest> manifests;
    for (const ShardCopy& shard : shards_) manifests.push_back(shard.manifest());
    return manifests;
  }

  // A replica's markers reflect every trim and forgetting that it has applied, so the cut must have them too.
  void go_on() {
    if (stage_ == Stage::kCopyingMarkers && all_have_markers()) {
      ticket_ = feed_.request_fence();
      stage_ = Stage::kFencing;
    }
    if (job_.running()) return;
    if (stage_ == Stage::kCopyingToCut && !first_behind()) return finish_folder();
    save_unfinished();
  }

  std::optional<ShardId> first_behind() const {
    for (size_t id = 0; id < shards_.size(); ++id) {
      const bool behind =
          stage_ == Stage::kCopyingToCut ? !shards_[id].reaches(target_of(id)) : !shards_[id].has_markers();
      if (behind) return id;
    }
    return std::nullopt;
  }

  void save_unfinished() {
    if (!unsaved_ && env_.now >= draft_at_) unsaved_ = {feed_.request_fence(), shard_manifests()};
    if (!unsaved_ || feed_.fenced() < unsaved_->ticket) return;
    Manifest unfinished{env_.cluster, feed_.state(), std::move(unsaved_->shards)};
    unsaved_.reset();
    draft_at_ = env_.now + options_.draft_interval;
    job_.start(
        [&folder = env_.disk(), unfinished = std::move(unfinished)] {
          return write_manifest(folder, kUnfinishedName, unfinished);
        },
        [this](const Status& status) {
          if (!status) shared_.fail(status.failure());
        });
  }

  void finish_folder() {
    stage_ = Stage::kFinishing;
    Manifest manifest{env_.cluster, cut_, shard_manifests()};
    const BackupSummary summary{cut_.tail(), shared_.progress.copied_bytes, manifest.size_bytes()};
    job_.start([&folder = env_.disk(), manifest = std::move(manifest)] { return finish(folder, manifest); },
               [this, summary](const Status& status) { status ? end(summary) : end(status.failure()); });
  }

  void report() {
    report_at_ = env_.now + kProgressInterval;
    const SeqNum tail = feed_.state().tail();
    shared_.quiet = tail - std::exchange(reported_tail_, tail) < kQuietRecords * shared_.first_sources.size();
    BackupProgress& progress = shared_.progress;
    progress.missing_entries = 0;
    for (size_t id = 0; id < shards_.size(); ++id) {
      progress.missing_entries += target_of(id) - std::min(target_of(id), shards_[id].manifest().end());
    }
    if (options_.on_progress && !shards_.empty()) options_.on_progress(progress);
    if (stage_ != Stage::kFinishing && env_.now - shared_.progressed_at > options_.timeout)
      shared_.fail({"the backup is unfinished, and the next goes on from here: " + obstacle()});
  }

  std::string obstacle() const {
    if (!feed_.connected()) return feed_.outage();
    const std::optional<ShardId> behind = first_behind();
    return behind ? text("no replica of shard ", *behind, " gives its log") : "the sequencers give no cut";
  }

  void end(Result<BackupSummary> outcome) {
    if (std::exchange(stage_, Stage::kEnded) != Stage::kEnded) options_.on_end(std::move(outcome));
  }

  Env& env_;
  const BackupOptions options_;
  Feed feed_;
  Shared shared_{env_, options_, feed_.state()};
  const Result<Manifest> finished_;
  const Result<Manifest> unfinished_;
  Stage stage_ = Stage::kJoining;
  FenceTicket ticket_;
  State cut_;
  std::deque<ShardCopy> shards_;
  Job job_{env_};
  std::optional<Unfinished> unsaved_;
  SeqNum reported_tail_;
  Time draft_at_ = kNever;
  Time report_at_ = env_.now + kProgressInterval;
};

}  // namespace
}  // namespace backup

std::unique_ptr<Actor> make_backup(Env& env, const BackupOptions& options) {
  return std::make_unique<backup::Backup>(env, options);
}

}  // namespace metalog

#include "server/node/standby_host.h"

#include <deque>
#include <thread>

#include "common/base/backoff.h"
#include "server/backup/standby/follower.h"
#include "server/backup/standby/standby_loop.h"
#include "server/node/await_items.h"
#include "server/node/backup_thread.h"
#include "server/node/restore_folders.h"
#include "server/node/standby_mark.h"
#include "server/node/storage_options.h"
#include "server/runtime/logging.h"
#include "server/runtime/server.h"

namespace metalog {
namespace {

using backup::Goal;
using backup::StandbyReport;

constexpr Duration kRetryPause = 2s;
constexpr unsigned kMaxDoublings = 4;
constexpr Duration kLongLag = 60s;

void say(Severity severity, const std::string& line) { log_line(severity, "standby", line); }

class StandbyHost {
 public:
  StandbyHost(const Config& config, std::vector<NodeConfig> nodes, backup::Bucket& bucket, bool has_namesake)
      : config_(config),
        nodes_(std::move(nodes)),
        bucket_(bucket),
        site_(config.cluster, config.sequencer_options(), has_namesake) {}

  Result<Goal> run() {
    if (Status taken = take_folders(); !taken) return taken.failure();
    unsigned failures = 0;
    for (bool is_first = true;; is_first = false) {
      const Result<StandbyReport> end = mark_.position ? follow() : StandbyReport();
      if (!end) return end.failure();
      if (end->promotion) {
        const Status finished = finish(*end->promotion);
        return finished ? Result<Goal>(*end->promotion) : finished.failure();
      }
      if (!end->flaw.empty()) note_problem(end->flaw + ", so it copies the backup anew");
      const Status built = build_storage();
      if (built) {
        failures = 0;
        continue;
      }
      // That is most likely a mistake in the command.
      const int error = built.failure().error_number;
      if (error == EALREADY || (is_first && !mark_.position && error != EAGAIN && error != EBUSY))
        return built.failure();
      note_problem("it can't copy the backup: " + built.failure().message);
      std::this_thread::sleep_for(doubled(kRetryPause, failures++, kMaxDoublings));
    }
  }

 private:
  std::string dir_of(const NodeConfig& node) const { return config_.path_to(node.dir); }

  std::vector<NodeConfig> nodes_with(Role role) const {
    std::vector<NodeConfig> nodes = nodes_;
    std::erase_if(nodes, [role](const NodeConfig& node) { return node.role != role; });
    return nodes;
  }

  // A node that has data and no mark is never touched. It may have been promoted just before a crash.
  Status take_folders() {
    std::vector<StandbyMark> marks;
    std::vector<NodeConfig> own;
    std::string with_data;
    for (const NodeConfig& node : nodes_) {
      const std::string dir = dir_of(node);
      const Result<StandbyMark> mark = read_standby_mark(dir);
      if (!mark && mark.failure().error_number != ENOENT) return mark.failure();
      if (!mark && std::filesystem::exists(dir) &&
          (std::filesystem::exists(loop_folder(dir, 0)) || has_replaced_data(dir))) {
        with_data = dir;
        continue;
      }
      own.push_back(node);
      marks.push_back(mark ? *mark : StandbyMark());
    }
    const auto is_usable = [&](const StandbyMark& mark) {
      return mark.position && mark.placement_id == site_.placement_id() &&
             mark.position->restore == marks.front().position->restore;
    };
    const bool has_data = !marks.empty() && std::ranges::all_of(marks, is_usable);
    if (!with_data.empty() && !has_data) {
      return Failure{with_data +
                     " has a cluster's data, and is left as it is. If this site has been promoted, start "
                     "its nodes. To make it a standby, stop them, and move their folders aside"};
    }
    nodes_ = std::move(own);
    for (const NodeConfig& node : nodes_) {
      Result<Fd> lock = lock_node(config_, node);
      if (!lock) return lock.failure();
      locks_.push_back(std::move(*lock));
    }
    if (!has_data) return {};
    mark_ = std::ranges::min(marks, {}, [](const StandbyMark& mark) { return mark.position->seen.index; });
    return remove_leftovers();
  }

  Status save_marks() const {
    for (const NodeConfig& node : nodes_) {
      if (Status made = make_owned_folders(restoring_folder(dir_of(node))); !made) return made;
      if (Status saved = save_standby_mark(dir_of(node), mark_); !saved) return saved;
    }
    return {};
  }

  // No erasure would reach them.
  Status remove_leftovers() const {
    for (const NodeConfig& node : nodes_) {
      const std::string restoring = restoring_folder(dir_of(node));
      Status status = remove_replaced_data(dir_of(node));
      if (status) status = remove_folder(text(restoring, '/', kDownloadFolder));
      for (size_t loop = 0; status && loop < node.loops; ++loop)
        status = remove_folder(loop_folder(restoring, loop));
      if (!status) return status;
    }
    return {};
  }

  void note_problem(const std::string& problem) {
    if (std::exchange(mark_.problem, problem) == problem) return;
    say(problem.empty() ? Severity::kInfo : Severity::kWarning, problem.empty() ? "it goes on" : problem);
    if (mark_.position) std::ignore = save_marks();
  }

  // The old data stays until the new is whole.
  Status build_storage() {
    const Result<Goal> goal = backup::find_goal(bucket_, site_, mark_.position);
    if (!goal) return goal.failure();
    const auto point = backup::with_later_history(bucket_, goal->point, true);
    if (!point) return point.failure();
    Status status = save_marks();
    if (status && !nodes_with(Role::kStorage).empty()) status = restore_storage(*point);
    const Status removed = remove_leftovers();
    if (!status || !removed) return status ? removed : status;
    mark_ = {site_.placement_id(), backup::Position::of(goal->point.state)};
    return save_marks();
  }

  Status restore_storage(const backup::Restorable& point) {
    backup::Manifest manifest = point.outline();
    say(Severity::kInfo, text("it copies the log through record ", manifest.state.tail()));
    FolderRestore folders(config_, nodes_with(Role::kStorage), manifest, site_.standing_by(manifest.state),
                          true);
    std::unique_ptr<RealDisk> download;
    const auto fetch = [&]() -> Result<Disk*> {
      auto folder = empty_download_folder(text(folders.scratch_folder(), '/', kDownloadFolder));
      if (!folder) return folder.failure();
      download = std::move(*folder);
      auto fetched = point.download({download.get(), std::bind_front(&FolderRestore::needs, &folders)});
      if (!fetched) return fetched.failure();
      manifest.shards = std::move(fetched->shards);
      manifest.erased_tags = std::move(fetched->erased_tags);
      return download.get();
    };
    if (Status built = folders.build(fetch, [](uint64_t, uint64_t) {}); !built) return built;
    mark_.position.reset();
    if (Status saved = save_marks(); !saved) return saved;
    const auto replaced = folders.install();
    return replaced ? Status() : replaced.failure();
  }

  // Until a flaw or the promotion.
  Result<StandbyReport> follow() {
    std::vector<Address> addresses;
    for (const NodeConfig& node : nodes_with(Role::kStorage)) {
      for (uint8_t loop = 0; loop < node.loops; ++loop) addresses.push_back(node.member().address(loop));
    }
    backup::Supply supply(addresses);
    Mailbox<StandbyReport> reports;
    const auto on_end = [&reports](const Status& end) {
      if (!end) reports.post({.flaw = "a loop has halted: " + end.failure().message});
    };
    Dialer dialer(nullptr);
    std::deque<Loop> loops;
    for (const NodeConfig& node : nodes_with(Role::kStorage)) {
      const auto memory = StorageMemory::here(config_, node);
      if (!memory) return memory.failure();
      const auto make = [&, options = storage_options(config_, node, **memory, config_.members())](Env& env) {
        return backup::make_standby_loop(env, options, site_, supply);
      };
      for (uint8_t loop = 0; loop < node.loops; ++loop) {
        auto disk = RealDisk::in_folder(loop_folder(dir_of(node), loop));
        if (!disk) return disk.failure();
        loops.emplace_back(LoopOptions{config_.cluster, node.member(), loop, make, on_end}, std::move(*disk),
                           dialer);
      }
    }
    const backup::FollowerOptions following{
        .bucket = bucket_,
        .site = site_,
        .supply = supply,
        .position = *mark_.position,
        .on_report = [&reports](const StandbyReport& report) { reports.post(report); }};
    loops.emplace_back(
        LoopOptions{.cluster = config_.cluster,
                    .node = {.name = "standby", .role = Role::kEngine},
                    .make_actor = [&following](Env& env) { return backup::make_follower(env, following); },
                    .on_end = on_end},
        disk_for_bucket_jobs(), dialer);
    for (bool is_current = false;;) {
      for (StandbyReport& report : await_items(reports)) {
        if (report.promotion || !report.flaw.empty()) return std::move(report);
        note_problem(report.problem);
        mark_.position = report.position;
        if (report.lag) mark_.current_ms = unix_time_ms() - *report.lag / 1ms;
        std::ignore = save_marks();  // An older one is still true.
        if (const bool now = report.lag && *report.lag < kLongLag; std::exchange(is_current, now) != now)
          say(now ? Severity::kInfo : Severity::kWarning,
              now ? "it is up to date, and follows the backup" : "it has fallen behind the backup");
      }
    }
  }

  // Only the sequencers' folders are still to be written. They carry the erasures and fences that follow the
  // point.
  Status finish(const Goal& goal) {
    if (Status own = check_ticket(config_, nodes_, backup::Ticket::of(site_, *goal.decision)); !own)
      return own;
    const Result<State> promoted = site_.promoted(goal.point.state, goal.decision->restore);
    if (!promoted) return promoted.failure();
    const State& state = *promoted;
    Result<backup::Restorable> point = backup::with_later_history(bucket_, goal.point, false);
    for (; !point; point = backup::with_later_history(bucket_, goal.point, false)) {
      note_problem("it can't finish the promotion: " + point.failure().message);
      std::this_thread::sleep_for(kRetryPause);
    }
    const backup::Manifest manifest = point->outline();
    FolderRestore folders(config_, nodes_with(Role::kSequencer), manifest, state, true);
    point->add_later_history(folders.old_metalogs(), unix_time_ms());
    const auto unread = disk_for_bucket_jobs();
    if (Status built = folders.build([&] { return unread.get(); }, [](uint64_t, uint64_t) {}); !built)
      return built;
    if (const auto replaced = folders.install(); !replaced) return replaced.failure();
    Status status = remove_leftovers();
    for (const NodeConfig& node : nodes_with(Role::kStorage)) {
      for (uint8_t loop = 0; status && loop < node.loops; ++loop)
        status = take_parents_owner(loop_folder(dir_of(node), loop));
    }
    if (status) status = folders.finish();
    return status ? FolderRestore(config_, nodes_with(Role::kStorage), manifest, state, true).finish()
                  : status;
  }

  const Config& config_;
  std::vector<NodeConfig> nodes_;
  backup::Bucket& bucket_;
  const backup::Site site_;
  std::vector<Fd> locks_;
  StandbyMark mark_;
};

}  // namespace

Result<Goal> run_standby(const Config& config, std::vector<NodeConfig> nodes, backup::Bucket& bucket,
                         bool has_namesake) {
  return StandbyHost(config, std::move(nodes), bucket, has_namesake).run();
}

}  // namespace metalog

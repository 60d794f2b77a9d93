// `metalog standby` keeps restoring a continuous backup, and `metalog promote` makes a cluster of that.
#include <CLI/CLI.hpp>
#include <filesystem>
#include <thread>

#include "cli/commands.h"
#include "cli/restore_target.h"
#include "cli/validators.h"
#include "cli/workflow_report.h"
#include "server/node/config_file.h"
#include "server/node/files.h"
#include "server/node/restore_folders.h"
#include "server/node/standby_host.h"
#include "server/node/standby_mark.h"
#include "server/sequencer/placement/placement.h"

namespace metalog::cli {
namespace {

using backup::Goal;

constexpr Duration kLookAgain = 200ms;
// The log is stopped until the standby has caught up.
constexpr uint64_t kLongestLagMs = 30'000;

struct StandbyFlags : TargetFlags {
  bool same_names = false;
};

struct PromoteFlags : TargetFlags {
  bool force = false;
  bool takes_over = false;
  bool cancel = false;
  bool check = false;
  int timeout_seconds = 60;
};

struct Target {
  Config config;
  std::vector<NodeConfig> nodes;
};

Result<Target> target_of(const TargetFlags& flags) {
  Result<Config> config = load_config(flags.config_file());
  if (!config) return config.failure();
  if (Status fits = check_founding(config->sequencer_options()); !fits) return fits.failure();
  auto nodes = flags.chosen_nodes(*config);
  if (!nodes) return nodes.failure();
  return Target{std::move(*config), std::move(*nodes)};
}

Status create_local_cluster(const TargetFlags& flags, backup::Bucket& bucket) {
  Result<Goal> goal = backup::newest_point(bucket);
  for (bool is_first = true; !goal && goal.failure().error_number == EAGAIN; is_first = false) {
    if (is_first) std::cerr << "Waiting for the backup's first copy...\n";
    std::this_thread::sleep_for(1s);
    goal = backup::newest_point(bucket);
  }
  if (!goal) return goal.failure();
  if (Status made = make_folders(flags.dir); !made) return made;
  const Result<LocalCluster> cluster = flags.open_or_create_for(goal->point.state);
  if (!cluster) return cluster.failure();
  return replace_file(
      flags.config_file(),
      format_config(with_identity_of(cluster->config(), goal->point.life.cluster, goal->point.state)));
}

std::string describe(const Goal& goal) {
  const std::string end =
      text("This site is promoted, with the log through record ", goal.point.state.tail());
  const std::string paused = "No workflow's function is called until you run `metalog functions resume`.\n";
  if (goal.is_final()) return end + ". The old site had stopped there, so nothing is lost.\n" + paused;
  return text(
      end, ", as of ", format_time(goal.point.time_ms()),
      ".\nWhat the old site did after that moment is lost, and steps that had their effects then will run "
      "again. Erase again any tag that was erased later. Keep the old site stopped.\n",
      paused);
}

Status run_standby_command(const StandbyFlags& flags) {
  const auto with_place = [&](const Failure& failure) {
    return Failure{text("can't follow ", flags.place.url, ": ", failure.message)};
  };
  const auto bucket = open_bucket(flags.reachable_place());
  if (!bucket) return bucket.failure();
  if (flags.config.empty() && !std::filesystem::exists(flags.config_file())) {
    if (Status made = create_local_cluster(flags, **bucket); !made) return with_place(made.failure());
  } else if (flags.config.empty()) {
    if (const auto same = open_or_create(flags.dir, flags.shape); !same) return same.failure();
  }
  const Result<Target> target = target_of(flags);
  if (!target) return target.failure();
  const Result<Goal> goal = run_standby(target->config, target->nodes, **bucket, flags.same_names);
  if (!goal) return with_place(goal.failure());
  std::cout << describe(*goal) << "This host's nodes can start.\n";
  return {};
}

// The oldest of this host's.
Result<StandbyMark> own_mark(const Target& target) {
  std::optional<StandbyMark> oldest;
  for (const NodeConfig& node : target.nodes) {
    Result<StandbyMark> mark = read_standby_mark(target.config.path_to(node.dir));
    if (!mark && mark.failure().error_number != ENOENT) return mark;
    if (!mark)
      return Failure{node.name +
                     " is no standby: it has been promoted, or `metalog standby` hasn't run here"};
    if (!mark->position) return Failure{"the standby's first copy is unfinished"};
    if (!oldest || mark->current_ms < oldest->current_ms) oldest = *mark;
  }
  return *oldest;
}

Status check_is_following(const Target& target, const StandbyMark& mark) {
  for (const NodeConfig& node : target.nodes) {
    if (lock_node(target.config, node)) return Failure{"`metalog standby` isn't running for " + node.name};
  }
  return mark.problem.empty() ? Status() : Failure{"the standby is held up: " + mark.problem};
}

Status check_readiness(const Target& target, const StandbyMark& mark, backup::Bucket& bucket,
                       bool only_checks) {
  Status follows = check_is_following(target, mark);
  const Result<Goal> newest = backup::newest_point(bucket);
  // A standby takes no point once the old site is asked to stop, so its lag then means nothing.
  if (newest && newest->is_asked()) {
    if (follows && !only_checks) return {};
    return Failure{
        text(follows ? "" : follows.failure().message + ", and ",
             "the old site is stopped for a handover, until `metalog promote` finishes or cancels that")};
  }
  if (!follows) return follows;
  if (mark.current_ms == 0) return Failure{"the standby has yet to catch up"};
  const uint64_t lag_ms = std::max(unix_time_ms(), mark.current_ms) - mark.current_ms;
  if (lag_ms > kLongestLagMs) return Failure{text("the standby is ", lag_ms / 1000, " s behind the backup")};
  // The backup itself may be far behind the log.
  if (!newest) return Failure{"can't read the backup: " + newest.failure().message};
  std::cout << "This host's standby is " << std::fixed << std::setprecision(1)
            << static_cast<double>(lag_ms) / 1000 << " s behind the backup, which has the log through record "
            << newest->point.state.tail() << ", as of " << format_time(newest->point.time_ms()) << '.'
            << std::endl;
  return {};
}

// The decision stops the old site for good, so it waits for a standby that can get to its point.
Status check_can_end(const StandbyMark& mark) {
  if (mark.problem.empty() || mark.problem == backup::kDisputed) return {};
  return Failure{
      text("can't promote, since the standby was held up when it last ran: ", mark.problem,
           ". Run this again once `metalog standby` says that it goes on, or use `metalog restore`")};
}

Failure unfinished(const Failure& cause) {
  return {
      "the handover is unfinished, and the old site may stay stopped until you run this again, or with "
      "--cancel: " +
      cause.message};
}

// An asking that has failed may land at any time. Only a repeat that succeeds settles it.
Status ask(backup::Handover& handover, Time deadline) {
  for (;; std::this_thread::sleep_for(kLookAgain)) {
    const Status asked = handover.ask();
    if (asked) return {};
    if (!handover.may_have_asked()) return Failure{"can't promote: " + asked.failure().message};
    if (monotonic_now() >= deadline) return unfinished(asked.failure());
  }
}

// It leaves the old site stopped only if the standby is promoted, or if the bucket can't be reached.
Result<Goal> await_decision(backup::Bucket& bucket, backup::Handover& handover, const backup::Ticket& ticket,
                            Time deadline) {
  for (bool is_decided = false;; std::this_thread::sleep_for(kLookAgain)) {
    Result<std::optional<Goal>> goal = handover.decide(ticket);
    if (goal && *goal) return std::move(**goal);
    const int error = goal ? 0 : goal.failure().error_number;
    if (!goal && (is_decided || error == ECANCELED || error == EBUSY)) return goal.failure();
    if (monotonic_now() < deadline) continue;
    const Status cancelled = backup::cancel_handover(bucket);
    if (cancelled) {
      return Failure{
          "the handover is cancelled, since " +
          (goal ? "the old site hasn't stopped and backed up its last record. If it is lost, add --force"
                : goal.failure().message)};
    }
    is_decided = cancelled.failure().error_number == EALREADY;
    if (is_decided) continue;
    return unfinished(cancelled.failure());
  }
}

Status run_promote(const PromoteFlags& flags) {
  const auto bucket = open_bucket(flags.reachable_place());
  if (!bucket) return bucket.failure();
  if (flags.cancel) {
    const Status cancelled = backup::cancel_handover(**bucket);
    if (!cancelled)
      return Failure{text("can't cancel in ", flags.place.url, ": ", cancelled.failure().message)};
    std::cout << "No handover is under way. A site that has stopped for one goes on, unless its standby was "
                 "promoted.\n";
    return {};
  }
  const Result<Target> target = target_of(flags);
  if (!target) return target.failure();
  const Result<StandbyMark> mark = own_mark(*target);
  if (!mark) return mark.failure();
  Status ready = flags.force ? check_can_end(*mark) : check_readiness(*target, *mark, **bucket, flags.check);
  if (!ready || flags.check) return ready;
  const backup::Site site(target->config.cluster, target->config.sequencer_options());
  const auto sequencer = std::ranges::find(target->nodes, Role::kSequencer, &NodeConfig::role);
  if (sequencer == target->nodes.end())
    return Failure{"can't promote from here: run this on a host with a sequencer"};
  const auto ticket = backup::Ticket::draw(sequencer->name, random_id());
  if (Status saved = save_ticket(target->config, ticket); !saved) return saved;
  using Mode = backup::Handover::Mode;
  const Mode mode = flags.takes_over ? Mode::kTakingOver : flags.force ? Mode::kForced : Mode::kPlanned;
  backup::Handover handover(**bucket, site, *mark->position, mode);
  const Time deadline = monotonic_now() + std::chrono::seconds(flags.timeout_seconds);
  if (Status asked = ask(handover, deadline); !asked) return asked;
  if (!flags.force)
    std::cout << "The old site is asked to stop. If this is interrupted, run it again, or with --cancel."
              << std::endl;
  const Result<Goal> goal = await_decision(**bucket, handover, ticket, deadline);
  if (!goal) return goal.failure();
  if (Status own = check_ticket(target->config, target->nodes, backup::Ticket::of(site, *goal->decision));
      !own)
    return own;
  std::cout << describe(*goal) << "On each host, `metalog standby` ends as soon as its nodes can start.\n";
  return {};
}

}  // namespace

void add_standby_commands(CLI::App& app) {
  const auto own = std::make_shared<StandbyFlags>();
  CLI::App& standby = *app.add_subcommand("standby", "Keep restoring a continuous backup, until a promotion");
  own->add_to(standby);
  standby.add_flag("--same-names", own->same_names,
                   "Follows a promoted site that has this one's names and addresses");
  on_run(standby, [own] { return run_standby_command(*own); });

  const auto flags = std::make_shared<PromoteFlags>();
  CLI::App& promote =
      *app.add_subcommand("promote", "Stop the backed-up cluster, and make its standby the cluster");
  flags->add_to(promote, false);
  auto* force = promote.add_flag("--force", flags->force,
                                 "Doesn't wait for the old site, so what it hasn't backed up is lost");
  promote
      .add_flag("--take-over", flags->takes_over,
                "Goes on even if two copies of the cluster have laid claim to the backup")
      ->needs(force);
  auto* cancel =
      promote.add_flag("--cancel", flags->cancel, "Lets the old site go on, after an interrupted promotion")
          ->excludes(force);
  promote.add_flag("--check", flags->check, "Only says whether this host's standby is up to date")
      ->excludes(force, cancel);
  promote
      .add_option("--timeout", flags->timeout_seconds, "Seconds to wait for the old site, before it cancels")
      ->transform(whole_number(1, 86'400))
      ->capture_default_str();
  on_run(promote, [flags] { return run_promote(*flags); });
}

}  // namespace metalog::cli

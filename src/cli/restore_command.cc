// `metalog restore`: makes a stopped or new cluster's data from a backup.
#include <CLI/CLI.hpp>
#include <filesystem>

#include "cli/restore_claim.h"
#include "cli/restore_source.h"
#include "cli/restore_target.h"
#include "cli/validators.h"
#include "server/backup/restore.h"
#include "server/node/config_file.h"
#include "server/node/files.h"
#include "server/node/restore_folders.h"

namespace metalog::cli {
namespace {

struct RestoreFlags : TargetFlags {
  PointFlags point;
  std::optional<IncarnationId> join;
  std::optional<uint64_t> fences_above;
  bool check = false;
  bool takes_over = false;
};

class RestoreCommand {
 public:
  RestoreCommand(const RestoreFlags& flags, RestoreSource& source) : flags_(flags), source_(source) {}

  Status run() {
    if (flags_.check) return check();
    return flags_.config.empty() ? restore_local_cluster() : restore_this_host();
  }

 private:
  std::string describe_cut() const { return text("the log through record ", manifest_.state.tail()); }

  std::string describe_erasures(const backup::OldMetalogs& old) const {
    if (const std::string listed = source_.describe_erasures(); !listed.empty())
      return text("Erasures since this point that stay in force: ", old.erasures().size(), ".\n", listed);
    std::string said = text("Erasures since the backup that the old folders list, and that stay in force: ",
                            old.erasures().size(), ".\n");
    if (old.complete_count() > 0 && !old.has_read_an_anchor()) {
      said +=
          "If the sequencers' folders here are old copies, only the storage nodes' old folders have the "
          "later erasures. Without those, erased data may be back.\n";
    }
    if (old.complete_count() >= old.needed_count()) return said;
    if (old.has_complete_storage())
      said += "A storage folder here lists all but those of its last second, and any after it had stopped.\n";
    return text(said, "To know them all takes the old folders of ", old.needed_count(),
                " of the sequencers, and ", old.complete_count(), " here had the whole list. ",
                flags_.config.empty() ? "So" : "Unless the other hosts make up that number,",
                old.has_complete_storage() ? " erase the tags of the last erasures again.\n"
                                           : " erased data may be back: erase those tags again.\n");
  }

  static const char* describe_fences(const backup::OldMetalogs& old) {
    if (old.has_read_fences()) return "";
    return "No old folder here shows how far locks' fences went, so they go on by the clock. If a clock may "
           "have been ahead since the backup, restore again with --fences-above and the highest fence that "
           "your resources have seen.\n";
  }

  Status check() {
    if (Status sound = source_.check(line_); !sound) return sound;
    std::cout << "The backup is sound. It has " << describe_cut() << ", in "
              << in_mebibytes(manifest_.size_bytes()) << ".\n";
    return {};
  }

  bool has_backups_identity(const Config& config) const {
    return check_identity(manifest_.cluster, manifest_.state, config.cluster, config.sequencer).ok();
  }

  Status restore_local_cluster() {
    if (Status made = make_folders(flags_.dir); !made) return made;
    // Keeps `metalog up` from starting the nodes meanwhile.
    const Result<Fd> lock = lock_folder(flags_.dir, 0s);
    if (!lock) return lock.failure();
    const std::string file = LocalCluster::config_file(flags_.dir);
    const bool fresh = !std::filesystem::exists(file);
    const Result<LocalCluster> cluster = flags_.open_or_create_for(manifest_.state);
    if (!cluster) return cluster.failure();
    Status status = restore_all_nodes(*cluster, fresh);
    // `metalog up` would start an empty cluster in the backup's place.
    if (!status && fresh && !installed_) std::filesystem::remove(file);
    return status;
  }

  Status restore_all_nodes(const LocalCluster& cluster, bool fresh) {
    const Config& old = cluster.config();
    const Config config = with_identity_of(old, manifest_.cluster, manifest_.state);
    if (Status fits = check_config(config); !fits) return fits;
    std::vector<NodeConfig> nodes;
    for (const NodeConfig& node : config.nodes) {
      if (cluster.pid_of(node))
        return Failure{node.name + " is running: stop the cluster with `metalog down`"};
      if (node.keeps_data()) nodes.push_back(node);
    }
    Status restored = restore(config, nodes, [&]() -> Status {
      if (has_backups_identity(old)) return {};
      if (fresh) return replace_file(config.file, format_config(config));
      // A function's headers may be secrets.
      const std::string kept = text(old.file, ".replaced-", std::hex, static_cast<uint64_t>(old.cluster));
      if (Status saved = replace_file(kept, format_config(old), 0600); !saved) return saved;
      return rewrite_file(config.file, format_config(config));
    });
    if (restored) std::cout << "Start the cluster with `metalog up --dir " << flags_.dir << "`.\n";
    return restored;
  }

  Status restore_this_host() {
    const Result<Config> config = load_config(flags_.config);
    if (!config) return config.failure();
    if (Status same = check_identity(manifest_.cluster, manifest_.state, config->cluster, config->sequencer);
        !same)
      return same;
    const Result<std::vector<NodeConfig>> nodes = flags_.chosen_nodes(*config);
    if (!nodes) return nodes.failure();
    Status restored = restore(*config, *nodes, [] { return Status(); });
    if (restored) std::cout << "Start the nodes once every host is restored.\n";
    return restored;
  }

  Result<State> draw_or_join(const Config& config) const {
    const auto bits = static_cast<uint32_t>(flags_.join.value_or(IncarnationId{random_id()}));
    Result<State> state = restored_state(manifest_, config.sequencer_options(), bits);
    if (!state) return state;
    const IncarnationId id = state->incarnations().current();
    if (flags_.join && *flags_.join != id) {
      return Failure{
          text("restore ", format_restore_id(*flags_.join),
               " wasn't begun with this backup and this configuration, or was begun by another release: "
               "check the ID, and give every host the same of all three",
               source_.flags_to_join().empty() ? "" : ", and the same --point", ". Nothing was changed")};
    }
    return state;
  }

  RestoreClaim claim_for(const Config& config, const State& state) const {
    using Leave = RestoreClaim::Leave;
    // Without [backup], `metalog backup --follow` may back the cluster up.
    const bool is_source =
        config.backup.place.url.empty() ? flags_.takes_over : config.backup.place.url == flags_.place.url;
    return {is_source ? flags_.reachable_place() : config.backup_place(), config.cluster, state,
            flags_.takes_over ? Leave::kTakesOver
            : flags_.join     ? Leave::kJoins
                              : Leave::kNone};
  }

  // `before_start` runs when the data is in place, and the nodes can't start yet.
  Status restore(const Config& config, const std::vector<NodeConfig>& nodes,
                 const std::function<Status()>& before_start) {
    const Result<State> state = draw_or_join(config);
    if (!state) return state.failure();
    const RestoreClaim claim = claim_for(config, *state);
    FolderRestore folders(config, nodes, manifest_, *state);
    if (flags_.fences_above) folders.old_metalogs().take_fence(*flags_.fences_above);
    const auto progress = [this](uint64_t done, uint64_t total) {
      line_.show(done, total, in_mebibytes(done) + " checked and written");
    };
    const auto fetch = [&]() -> Result<Disk*> {
      if (Status may = claim.check(folders.old_metalogs()); !may)
        return Failure{may.failure().message + ". Nothing was changed"};
      // It comes early, so that the other hosts needn't wait for this one.
      if (!flags_.join && !flags_.config.empty())
        std::cout << "This begins a new restore. On the other hosts, add --join "
                  << format_restore_id(state->incarnations().current()) << source_.flags_to_join()
                  << std::endl;
      Result<Disk*> folder = source_.fetch(std::bind_front(&FolderRestore::needs, &folders),
                                           folders.scratch_folder(), folders.first_name(), line_);
      const Status added = folder ? source_.add_later_history(folders.old_metalogs()) : Status();
      return added ? folder : added.failure();
    };
    if (Status built = folders.build(fetch, progress); !built) return built;
    installed_ = true;
    const Result<std::vector<std::string>> old = folders.install();
    if (!old) return old.failure();
    if (Status status = before_start(); !status) return status;
    if (Status status = claim.make(folders.old_metalogs()); !status) return status;
    if (Status status = folders.finish(); !status) return status;
    std::cout << "Restored " << describe_cut() << " to " << nodes.size() << " nodes.\n"
              << describe_erasures(folders.old_metalogs()) << describe_fences(folders.old_metalogs())
              << "No workflow's function is called until you run `metalog functions resume`.\n";
    if (!old->empty())
      std::cout
          << "Their earlier data is kept. No erasure reaches it, so delete it when you no longer need it:\n";
    for (const std::string& folder : *old) std::cout << "  " << folder << '\n';
    return {};
  }

  const RestoreFlags& flags_;
  RestoreSource& source_;
  const backup::Manifest& manifest_ = source_.manifest();
  ProgressLine line_;
  bool installed_ = false;
};

Status run_restore(const RestoreFlags& flags) {
  const auto source = RestoreSource::open(flags.reachable_place(), flags.point);
  if (!source) return source.failure();
  const Status status = RestoreCommand(flags, **source).run();
  return status ? status : (*source)->explain(status.failure());
}

}  // namespace

void add_restore_command(CLI::App& app) {
  const auto flags = std::make_shared<RestoreFlags>();
  CLI::App& command = *app.add_subcommand("restore", "Make a stopped or new cluster's data from a backup");
  CLI::Option* config = flags->add_to(command);
  flags->point.add_to(command);
  const auto take_id = [flags](const std::string& value) {
    flags->join = parse_restore_id(value);
    if (!flags->join)
      throw CLI::ValidationError("--join",
                                 text("'", value, "' is not a restore's ID of 16 hexadecimal digits"));
  };
  command
      .add_option_function<std::string>("--join", take_id,
                                        "Takes part in the restore that another host has begun")
      ->type_name("ID")
      ->needs(config);
  // It leaves trillions of fences below 2^53.
  constexpr uint64_t kHighestFence = 9'000'000'000'000'000;
  command.add_option("--fences-above", flags->fences_above, "Locks' fences go on above this number")
      ->transform(whole_number(0, kHighestFence));
  command.add_flag("--take-over", flags->takes_over,
                   "Gives the restored cluster the backup's place, even if the original may still run");
  command.add_flag("--check", flags->check, "Only reads all of the backup, and says whether it is sound");
  on_run(command, [flags] { return run_restore(*flags); });
}

}  // namespace metalog::cli

// `metalog restore`: makes a stopped or new cluster's data from a backup.
#include <CLI/CLI.hpp>
#include <filesystem>

#include "cli/local_commands.h"
#include "cli/restore_source.h"
#include "cli/validators.h"
#include "server/backup/restore.h"
#include "server/node/config_file.h"
#include "server/node/files.h"
#include "server/node/local_endpoints.h"
#include "server/node/machine.h"
#include "server/node/restore_folders.h"

namespace metalog::cli {
namespace {

struct RestoreFlags {
  BucketPlace place;
  PointFlags point;
  std::string dir = kDefaultClusterDir;
  ShapeFlags shape;
  std::string config;
  std::vector<std::string> names;
  std::optional<IncarnationId> join;
  std::optional<uint64_t> fences_above;
  bool check = false;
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

  // The ID seeds the hashes of tags, so it belongs to the data, as the shards do.
  Config with_backups_identity(Config config) const {
    config.cluster = manifest_.cluster;
    config.sequencer.shards = manifest_.state.shard_count();
    config.sequencer.f = static_cast<uint8_t>(manifest_.state.f());
    return config;
  }

  static bool same_identity(const Config& a, const Config& b) {
    return a.cluster == b.cluster && a.sequencer.shards == b.sequencer.shards &&
           a.sequencer.f == b.sequencer.f;
  }

  Status restore_local_cluster() {
    const State& cut = manifest_.state;
    ShapeFlags shape = flags_.shape;
    if (shape.shards.value_or(cut.shard_count()) != cut.shard_count() ||
        shape.f.value_or(cut.f()) != static_cast<int>(cut.f())) {
      return Failure{text("a restore keeps the backup's ", cut.shard_count(), " shards and f = ", cut.f())};
    }
    if (Status made = make_folders(flags_.dir); !made) return made;
    // Keeps `metalog up` from starting the nodes meanwhile.
    const Result<Fd> lock = lock_folder(flags_.dir, 0s);
    if (!lock) return lock.failure();
    const std::string file = LocalCluster::config_file(flags_.dir);
    const bool fresh = !std::filesystem::exists(file);
    shape.shards = fresh ? std::optional<int>(cut.shard_count()) : std::nullopt;
    shape.f = fresh ? std::optional<int>(cut.f()) : std::nullopt;
    const Result<LocalCluster> cluster = open_or_create(flags_.dir, shape);
    if (!cluster) return cluster.failure();
    Status status = restore_all_nodes(*cluster, fresh);
    // `metalog up` would start an empty cluster in the backup's place.
    if (!status && fresh && !installed_) std::filesystem::remove(file);
    return status;
  }

  Status restore_all_nodes(const LocalCluster& cluster, bool fresh) {
    const Config& old = cluster.config();
    const Config config = with_backups_identity(old);
    if (Status fits = check_config(config); !fits) return fits;
    std::vector<NodeConfig> nodes;
    for (const NodeConfig& node : config.nodes) {
      if (cluster.pid_of(node))
        return Failure{node.name + " is running: stop the cluster with `metalog down`"};
      if (node.keeps_data()) nodes.push_back(node);
    }
    Status restored = restore(config, nodes, [&]() -> Status {
      if (same_identity(old, config)) return {};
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
    const Config wanted = with_backups_identity(*config);
    if (!same_identity(*config, wanted)) {
      return Failure{text("the backup is of a cluster with id = \"", std::hex, std::setfill('0'),
                          std::setw(16), static_cast<uint64_t>(wanted.cluster), std::dec,
                          "\", shards = ", wanted.sequencer.shards, " and f = ", int{wanted.sequencer.f},
                          ": put those under [cluster] in every host's ", flags_.config)};
    }
    const Result<std::vector<NodeConfig>> nodes = chosen_nodes(*config);
    if (!nodes) return nodes.failure();
    Status restored = restore(*config, *nodes, [] { return Status(); });
    if (restored) std::cout << "Start the nodes once every host is restored.\n";
    return restored;
  }

  Result<std::vector<NodeConfig>> chosen_nodes(const Config& config) const {
    for (const std::string& name : flags_.names) {
      if (config.find(name) == nullptr) return Failure{flags_.config + " has no node named '" + name + "'"};
    }
    std::set<std::string> hosts;
    for (const NodeConfig& node : config.nodes) hosts.insert(node.address.host);
    const OwnHosts own = flags_.names.empty() ? find_own_hosts(hosts) : OwnHosts();
    std::vector<NodeConfig> nodes = config.nodes;
    std::erase_if(nodes, [&](const NodeConfig& node) {
      return !node.keeps_data() ||
             (!own.contains(node.address.host) && std::ranges::count(flags_.names, node.name) == 0);
    });
    if (nodes.empty()) return Failure{"no sequencer or storage node is on this machine, or named by --name"};
    return nodes;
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
    // It comes first, so that the other hosts needn't wait for this one.
    if (!flags_.join && !flags_.config.empty())
      std::cout << "This begins a new restore. On the other hosts, add --join " << format_restore_id(id)
                << source_.flags_to_join() << std::endl;
    return state;
  }

  // `before_start` runs when the data is in place, and the nodes can't start yet.
  Status restore(const Config& config, const std::vector<NodeConfig>& nodes,
                 const std::function<Status()>& before_start) {
    Result<State> state = draw_or_join(config);
    if (!state) return state.failure();
    FolderRestore folders(config, nodes, manifest_, std::move(*state));
    if (flags_.fences_above) folders.old_metalogs().take_fence(*flags_.fences_above);
    const auto progress = [this](uint64_t done, uint64_t total) {
      line_.show(done, total, in_mebibytes(done) + " checked and written");
    };
    const auto fetch = [&]() -> Result<Disk*> {
      Result<Disk*> folder =
          source_.fetch(std::bind_front(&FolderRestore::needs, &folders), folders.scratch_folder(), line_);
      const Status added = folder ? source_.add_later_history(folders.old_metalogs()) : Status();
      return added ? folder : added.failure();
    };
    if (Status built = folders.build(fetch, progress); !built) return built;
    installed_ = true;
    const Result<std::vector<std::string>> old = folders.install();
    if (!old) return old.failure();
    if (Status status = before_start(); !status) return status;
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

// A cluster's file says how to reach its own backup.
BucketPlace place_of(const RestoreFlags& flags) {
  BucketPlace place = flags.place;
  const Result<Config> config =
      load_config(flags.config.empty() ? LocalCluster::config_file(flags.dir) : flags.config);
  if (!config || config->backup.place.url != place.url) return place;
  if (place.endpoint.empty()) place.endpoint = config->backup.place.endpoint;
  if (place.region.empty()) place.region = config->backup.place.region;
  return place;
}

Status run_restore(const RestoreFlags& flags) {
  const auto source = RestoreSource::open(place_of(flags), flags.point);
  if (!source) return source.failure();
  const Status status = RestoreCommand(flags, **source).run();
  return status ? status : (*source)->explain(status.failure());
}

}  // namespace

void add_restore_command(CLI::App& app) {
  const auto flags = std::make_shared<RestoreFlags>();
  CLI::App& command = *app.add_subcommand("restore", "Make a stopped or new cluster's data from a backup");
  add_place_options(command, flags->place);
  flags->point.add_to(command);
  CLI::App& local = *command.add_option_group("A local cluster");
  local.add_option("--dir", flags->dir, "The cluster's folder")
      ->check(no_url())
      ->check(not_empty())
      ->capture_default_str();
  flags->shape.add_to(local);
  auto* config =
      command.add_option("--config", flags->config, "Restores this machine's nodes of that configuration")
          ->check(no_url())
          ->check(not_empty());
  for (CLI::Option* option :
       local.get_options([](const CLI::Option* own) { return own->get_name() != "--help"; }))
    option->excludes(config);
  command.add_option("--name", flags->names, "Restores just these nodes")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs(config);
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
  command.add_flag("--check", flags->check, "Only reads all of the backup, and says whether it is sound");
  on_run(command, [flags] { return run_restore(*flags); });
}

}  // namespace metalog::cli

// `metalog backup`: copies a running cluster into a folder, or keeps copying it into a bucket.
#include <CLI/CLI.hpp>
#include <cstdlib>

#include "cli/cluster/local_cluster.h"
#include "cli/commands.h"
#include "cli/restore_source.h"
#include "cli/restore_target.h"
#include "cli/secret_choice.h"
#include "cli/validators.h"
#include "server/node/back_up.h"
#include "server/node/config_file.h"
#include "server/node/local_endpoints.h"

namespace metalog::cli {
namespace {

struct BackupFlags {
  BucketPlace place;
  bool follow = false;
  bool takes_over = false;
  std::optional<std::string> keep;
  std::optional<std::string> sweep;
  std::string dir;
  std::string config;
  std::vector<std::string> endpoints;
  SecretChoice secret;
  std::optional<std::string> rate;
  bool quick = false;
  int timeout_seconds = 60;
  int64_t pause_seconds = BackupOptions().erasure_pause / 1s;
};

ClusterAccess source_in(const Config& config) {
  constexpr size_t kMostAsked = 16;
  ClusterAccess source{.cluster = config.cluster, .secret_file = config.path_to(config.secret_file)};
  for (const Member& member : config.members()) {
    if (source.endpoints.size() < kMostAsked) source.endpoints.push_back(member.endpoint);
  }
  return source;
}

Result<ClusterAccess> source_at(const std::vector<std::string>& endpoints) {
  constexpr Bytes kTls = "tls://";
  ClusterAccess source;
  for (const std::string& endpoint : endpoints) {
    if (endpoint.starts_with("unix:")) continue;
    source.endpoints.push_back(endpoint.substr(endpoint.starts_with(kTls) ? kTls.size() : 0));
  }
  if (source.endpoints.empty()) return Failure{"a backup needs a node's HOST:PORT, --config or --dir"};
  return source;
}

// As for the other commands, a flag beats the environment.
Result<ClusterAccess> find_source(const BackupFlags& flags) {
  if (!flags.endpoints.empty()) return source_at(flags.endpoints);
  if (!flags.config.empty()) {
    const Result<Config> config = load_config(flags.config);
    return config ? Result<ClusterAccess>(source_in(*config)) : config.failure();
  }
  const char* listed = std::getenv("METALOG_ENDPOINT");  // NOLINT(concurrency-mt-unsafe)
  if (flags.dir.empty() && listed != nullptr && *listed != '\0')
    return source_at(CLI::detail::split(listed, ','));
  const Result<LocalCluster> cluster = LocalCluster::open(flags.dir.empty() ? kDefaultClusterDir : flags.dir);
  return cluster ? Result<ClusterAccess>(source_in(cluster->config())) : cluster.failure();
}

BackupConfig settings_of(const BackupFlags& flags) {
  return settings_for(flags.config.empty()
                          ? LocalCluster::config_file(flags.dir.empty() ? kDefaultClusterDir : flags.dir)
                          : flags.config,
                      flags.place);
}

Status run_follow(const BackupFlags& flags, const ClusterAccess& source, const BackupOptions& copying) {
  Config config;
  config.backup = settings_of(flags);
  for (const auto& [name, value] : {std::pair("keep", flags.keep), {"sweep", flags.sweep}}) {
    if (Status set = value ? assign_setting(config, text("backup.", name, '=', *value)) : Status(); !set)
      return set;
  }
  ContinuousOptions options{
      .copying = copying, .keep = config.backup.keep, .sweep_interval = config.backup.sweep};
  options.on_report = [&flags, was_current = false](const wire::BackupReport& report) mutable {
    Duration lag{};
    for (const wire::StreamLag& stream : report.lags)
      lag = std::max(lag, stream.is_known ? stream.lag : Duration::max());
    const bool is_current = !report.lags.empty() && lag < (was_current ? 60s : 5s);
    if (std::exchange(was_current, is_current) == is_current) return;
    std::cout << flags.place.url
              << (is_current ? " is up to date, and follows the log." : " has fallen behind the log.")
              << std::endl;
  };
  return follow(source, config.backup.place, std::move(options));
}

Status run_take_over(const BackupFlags& flags, const ClusterAccess& source) {
  if (Status taken = take_over(source, settings_of(flags).place); !taken)
    return Failure{text("can't take ", flags.place.url, " over: ", taken.failure().message)};
  std::cout << flags.place.url << " now belongs to this cluster, whose backup goes on within ten seconds.\n";
  return {};
}

Status run_backup(const BackupFlags& flags) {
  constexpr uint64_t kLeastRate = 64 * kKiB;
  const Result<uint64_t> rate =
      flags.rate ? parse_quantity(*flags.rate, Unit::kBytes) : BackupOptions().bytes_per_second;
  if (!rate) return Failure{"--rate: " + rate.failure().message};
  if (*rate < kLeastRate) return Failure{"--rate: it must be at least 64KiB"};
  if (flags.place.is_s3() && !flags.follow && !flags.takes_over)
    return Failure{"a bucket takes only a continuous backup: add --follow"};
  Result<ClusterAccess> source = find_source(flags);
  if (!source) return source.failure();
  flags.secret.apply(source->secret_file);
  if (flags.takes_over) return run_take_over(flags, *source);

  ProgressLine line;
  BackupOptions options{.bytes_per_second = *rate,
                        .speeds_up = !flags.rate,
                        .reread = !flags.quick,
                        .timeout = std::chrono::seconds(flags.timeout_seconds),
                        .erasure_pause = std::chrono::seconds(flags.pause_seconds)};
  // A replica keeps trimmed records only for a backup that asks often.
  options.chunk_bytes = std::min<uint64_t>(options.chunk_bytes, *rate / 16);
  if (flags.follow) return run_follow(flags, *source, options);
  options.on_progress = [&](const BackupProgress& now) {
    line.show(now.copied_entries, now.copied_entries + now.missing_entries,
              text(in_mebibytes(now.copied_bytes), " copied, ", in_mebibytes(now.checked_bytes),
                   " of earlier backups checked"));
  };
  const Result<BackupSummary> summary = back_up(*source, flags.place.url, options);
  if (!summary) return summary.failure();
  std::cout << "Backed up the log through record " << summary->tail << ". Copied "
            << in_mebibytes(summary->copied_bytes) << ", and " << flags.place.url << " holds "
            << in_mebibytes(summary->total_bytes) << ".\n";
  return {};
}

}  // namespace

void add_backup_command(CLI::App& app) {
  const auto flags = std::make_shared<BackupFlags>();
  CLI::App& command =
      *app.add_subcommand("backup", "Copy a running cluster as of one cut, adding to what the folder has");
  add_place_options(command, flags->place);
  auto* dir = command
                  .add_option("--dir", flags->dir,
                              text("A local cluster's folder (default ", kDefaultClusterDir, ")"))
                  ->check(no_url())
                  ->check(not_empty());
  auto* config = command.add_option("--config", flags->config, "The cluster's configuration")
                     ->check(no_url())
                     ->check(not_empty())
                     ->excludes(dir);
  command.add_option("--endpoint", flags->endpoints, "Any of the cluster's nodes (Env:METALOG_ENDPOINT)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(dir, config);
  flags->secret.add_to(command);
  command.add_option("--rate", flags->rate,
                     "The most that it takes from one storage loop in a second. Default: 6MiB or three "
                     "times the log's growth, and more while the log is quiet or trims outrun it. --follow "
                     "has no limit by default");
  auto* follow =
      command.add_flag("--follow", flags->follow, "Keeps copying, so that any recent second can be restored");
  command
      .add_flag("--take-over", flags->takes_over,
                "Only makes this cluster the owner of a continuous backup that another copy of it has")
      ->excludes(follow);
  command
      .add_option("--keep", flags->keep,
                  "How far back a restore can go (default: the file's for this place, or 24h)")
      ->needs(follow);
  command
      .add_option(
          "--sweep", flags->sweep,
          "How often erased bytes are taken out of the backup (default: the file's for this place, or 24h)")
      ->needs(follow);
  command.add_flag("--quick", flags->quick, "Checks only the sizes of the files that the folder has")
      ->excludes(follow);
  command
      .add_option("--timeout", flags->timeout_seconds, "Seconds without progress, after which it gives up")
      ->transform(whole_number(1, 86'400))
      ->excludes(follow)
      ->capture_default_str();
  command
      .add_option("--pause-erasures", flags->pause_seconds,
                  "The most seconds that erasures may wait for the backup to end")
      ->transform(whole_number(0, 86'400))
      ->excludes(follow)
      ->capture_default_str();
  on_run(command, [flags] { return run_backup(*flags); });
}

}  // namespace metalog::cli

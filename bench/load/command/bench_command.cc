// `metalog bench` and its jobs.
#include <CLI/CLI.hpp>
#include <iostream>

#include "bench/load/command/bench_servers.h"
#include "bench/load/contents.h"
#include "bench/load/report.h"
#include "bench/load/run.h"
#include "cli/target.h"
#include "cli/validators.h"
#include "common/wire/record.h"

namespace metalog::cli {
namespace {

using bench::JobKind;

constexpr double kLongRunSeconds = 60;
constexpr double kDefaultKeepSeconds = 30;
constexpr double kMostSeconds = 1e6;
constexpr double kMostRate = 1e9;

struct Arguments {
  Target target;
  bench::Settings settings;
  bool simple = false;
  bool json = false;
  uint32_t silence_limit_ms = client::Options().silence_limit.count();
  std::string config;
  std::string out;
  std::vector<std::string> files;
};

class BenchCommand {
 public:
  explicit BenchCommand(CLI::App& command) : command_(command) {
    arguments_.target.add_options(command);
    add_load_options();
    add_workload_options();
    add_deep_options();
    add_report_options();
    add_process_options();
    add_jobs();
  }

  Status run() {
    if (command_.got_subcommand("merge")) return merge();
    bench::Settings& settings = arguments_.settings;
    auto options = arguments_.target.options();
    if (!options) return options.failure();
    settings.client = *options;
    settings.client.silence_limit = client::Milliseconds(arguments_.silence_limit_ms);
    if (arguments_.simple) {
      if (settings.job != JobKind::kSteps) return Failure{"--simple is a job of its own"};
      settings.job = JobKind::kSimple;
    }
    if (settings.overlap && settings.job != JobKind::kSteps)
      return Failure{"--overlap is only for the main job"};
    if (settings.job == JobKind::kScan && command_.count("--functions") == 0) settings.functions = 1;
    if (settings.is_deep()) {
      settings.hold = true;
      settings.waiting_fraction = 0;
    }
    // These would make storage read, which is what an ageing leaves out.
    if (settings.job == JobKind::kAge)
      settings.conditional_fraction = settings.resend_fraction = settings.stale_fraction = 0;
    settings.cluster_trims = command_.count("--retention") > 0;
    if (!settings.cluster_trims && trims_by_default()) {
      settings.trim_keep_seconds = kDefaultKeepSeconds;
      std::cerr << "metalog: keeping " << kDefaultKeepSeconds << " s of the log; --trim 0 keeps all\n";
    }
    const auto servers = bench_servers(arguments_.target.local_dir(), arguments_.config);
    if (!servers) return servers.failure();
    const auto results = bench::run(settings, *servers);
    return results ? report(*results) : results.failure();
  }

 private:
  template <class Number>
  CLI::Option* whole(const char* name, Number& value, uint64_t least, uint64_t most,
                     const char* description) {
    return command_.add_option(name, value, description)->transform(whole_number(least, most))->group(group_);
  }

  CLI::Option* real(const char* name, double& value, double least, double most, const char* description) {
    return command_.add_option(name, value, description)->check(between(least, most))->group(group_);
  }

  CLI::Option* list(const char* name, std::vector<std::string>& values, const char* description) {
    return command_.add_option(name, values, description)
        ->delimiter(',')
        ->allow_extra_args(false)
        ->group(group_);
  }

  void spread(const char* name, bench::Spread& value, const char* description) {
    static const std::map<std::string, bench::Spread> names = {{"fixed", bench::Spread::kFixed},
                                                               {"lognormal", bench::Spread::kLogNormal},
                                                               {"pareto", bench::Spread::kPareto}};
    command_
        .add_option_function<std::string>(
            name, [&value](const std::string& given) { value = names.at(given); }, description)
        ->check(CLI::IsMember(names))
        ->group(group_);
  }

  void add_load_options() {
    bench::Settings& s = arguments_.settings;
    group_ = "Load";
    whole("--functions", s.functions, 1, 1'000'000, "Functions in this process")->capture_default_str();
    real("--rate", s.rate, 0.01, kMostRate, "Steps a second, in an open loop. Default: a closed loop");
    real("--seconds", s.seconds, 0.01, kMostSeconds, "How long to measure")->capture_default_str();
    real("--warmup", s.warmup_seconds, 0, kMostSeconds, "Seconds of load before that")->capture_default_str();
    whole("--seed", s.seed, 0, UINT64_MAX, "Seeds the workload")->capture_default_str();
    whole("--threads", s.threads, 1, 1024, "Generator threads. Default: by the load");
    whole("--max-functions", s.max_functions, 1, 100'000'000,
          "How far an open loop scales out. Default: the rate");
    command_.add_flag("--until-signal", s.until_signal, "Run until SIGINT or SIGTERM, and then report")
        ->needs("--rate")
        ->excludes("--seconds")
        ->group(group_);
    auto* burst = real("--burst-rate", s.burst_rate, 0.01, kMostRate, "Another rate, for a while");
    real("--burst-at", s.burst_at_seconds, 0, kMostSeconds, "Seconds until the burst")->needs(burst);
    burst->needs(real("--burst-seconds", s.burst_seconds, 0, kMostSeconds, "How long it lasts"));
    whole("--silence-limit-ms", arguments_.silence_limit_ms, 1, 3'600'000,
          "How long an attempt waits, before the next goes to another engine")
        ->capture_default_str();
  }

  void add_workload_options() {
    bench::Settings& s = arguments_.settings;
    group_ = "Workload";
    command_.add_flag("--sticky", s.sticky, "Keep each shipment on one engine")->group(group_);
    command_.add_flag("--overlap", s.overlap, "Send a step's reads beside its append, which is conditional")
        ->group(group_);
    command_
        .add_flag("--simple", arguments_.simple, "A step is an append and 2.5 latest reads, sent at once")
        ->group(group_);
    whole("--connections", s.connections, 1, 100'000, "The functions share at least so many");
    command_.add_flag("--connection-per-function", s.connection_per_function, "Don't share connections")
        ->group(group_);
    whole("--record-bytes", s.record_bytes, bench::kLeastDataBytes, kMaxDataBytes, "A record's data")
        ->capture_default_str();
    spread("--sizes", s.sizes, "How records' sizes vary around that. Default: fixed");
    spread("--lengths", s.lengths, "How shipments' lengths vary around 20 records. Default: lognormal");
    spread("--paces", s.paces, "How shipments differ in their mean wait between steps. Default: fixed");
    whole("--live", s.live, 4, 1'000'000'000, "Live shipments. Default: 10 for each function");
    real("--conditional", s.conditional_fraction, 0, 1, "Fraction of appends with a condition")
        ->capture_default_str();
    real("--several-tags", s.several_tag_fraction, 0, 1, "Fraction of appends with a depot's tag")
        ->capture_default_str();
    real("--resend", s.resend_fraction, 0, 1, "Fraction of appends that are sent again")
        ->capture_default_str();
    real("--stale", s.stale_fraction, 0, 1, "Fraction followed by an append that must conflict")
        ->capture_default_str();
    command_.add_flag("--hold", s.hold, "Hold each shipment from its first record to its last")
        ->group(group_);
    real("--waiting", s.waiting_fraction, 0, 1, "Fraction of the held shipments that are never released")
        ->capture_default_str()
        ->needs("--hold");
    real("--trim", s.trim_keep_seconds, 0, kMostSeconds,
         "DELETE all records older than this many seconds; 0: none");
    real("--retention", s.trim_keep_seconds, 0, kMostSeconds, "The cluster's retention.age, in seconds")
        ->excludes("--trim");
  }

  void add_deep_options() {
    bench::Settings& s = arguments_.settings;
    group_ = "A deep log";
    command_
        .add_option("--shipments", s.shipments_path, "Go on with this file's held shipments, and save them")
        ->check(not_empty())
        ->check(no_url())
        ->type_name("FILE")
        ->excludes("--trim", "--retention", "--waiting")
        ->group(group_);
    auto* after = whole("--cold-after", s.cold_after_records, 0, INT64_MAX,
                        "A shipment is cold once the log has grown by more records since its use");
    command_
        .add_option("--cold", s.cold_fraction, "Fraction of steps that begin by replaying a cold shipment")
        ->check(between(0, 1))
        ->needs(after)
        ->group(group_);
    whole("--wake", s.wake_steps, 1, 1'000'000, "Replay a shipment, and then take so many of its steps")
        ->excludes("--cold", "--rate", "--sticky");
  }

  void add_report_options() {
    bench::Settings& s = arguments_.settings;
    group_ = "Results";
    command_.add_flag("--json", arguments_.json, "Print JSON")->group(group_);
    command_.add_option("--out", arguments_.out, "Also save the results, for `bench merge`")
        ->check(no_url())
        ->group(group_);
    command_.add_option("--history", s.history_path, "Record every operation in FILE.*, for `check`")
        ->check(no_url())
        ->type_name("FILE")
        ->group(group_);
    whole("--history-sample", s.history_sample, 1, 1'000'000,
          "Record the operations of one tag in this many");
    command_.add_option("--config", arguments_.config, "Measure the CPU of this configuration's nodes")
        ->check(no_url())
        ->group(group_);
    real("--window", s.window_seconds, 0.1, kMostSeconds, "Seconds in a window")->capture_default_str();
    real("--rtt-ms", s.round_trip_ms, 0, 1e4, "The network's idle round trip, which widens the limits");
    whole("--focus-shard", s.focus_shards, 0, UINT16_MAX, "Report the work that touches these shards apart")
        ->delimiter(',')
        ->allow_extra_args(false);
  }

  void add_process_options() {
    bench::Settings& s = arguments_.settings;
    group_ = "Several machines";
    list("--generators", s.generators, "The host:port of every process of the run");
    whole("--index", s.index, 0, UINT16_MAX, "This process's place among them, from 0");
    command_.add_option("--listen", s.listen, "Where to listen, if not at its own entry")->group(group_);
    real("--start-at", s.start_at_unix_seconds, 1, 9e9, "The Unix time at which the warm-up starts");
    list("--fallback", s.fallbacks, "Engines elsewhere, used when the endpoints fail");
  }

  CLI::App* add_job(const char* name, JobKind job, const char* description) {
    return command_.add_subcommand(name, description)->fallthrough()->callback([this, job] {
      arguments_.settings.job = job;
    });
  }

  void add_jobs() {
    bench::Settings& s = arguments_.settings;
    const auto count = [](CLI::App* job, const char* name, uint64_t& value, const char* description) {
      return job->add_option(name, value, description)->transform(whole_number(1, uint64_t{1} << 48));
    };
    CLI::App* fill = add_job("fill", JobKind::kFill, "Write a data set");
    CLI::App* replay = add_job("replay", JobKind::kReplay, "Read the whole history of a data set's tags");
    CLI::App* hot = add_job("hot", JobKind::kHotTag, "Read one tag from all engines while it is written");
    for (CLI::App* job : {fill, replay, hot})
      job->add_option("--name", s.name, "The data set")->capture_default_str();
    for (CLI::App* job : {fill, replay}) {
      count(job, "--records", s.records, "Records in the data set")->capture_default_str();
      count(job, "--per-tag", s.records_per_tag, "Records of each tag")->capture_default_str();
    }
    fill->add_flag("--common-tag", s.common_tag, "Every record also carries the tag bench/all/NAME");
    count(replay, "--replays", s.replays, "How many. Default: each tag once");
    hot->add_option("--writes", s.write_fraction, "Fraction of steps that append")
        ->check(between(0, 1))
        ->capture_default_str();
    CLI::App* scan = add_job("scan", JobKind::kScan, "Read the whole log");
    scan->add_option("--after", s.after, "Start after this sequence number")
        ->transform(whole_number(0, INT64_MAX));
    scan->add_option("--upto", s.upto, "End with this sequence number")
        ->transform(whole_number(0, INT64_MAX));
    scan->add_option("--prefix", s.prefix, "Only records with a tag that begins with this");
    add_share_option(*scan, s.share);
    CLI::App* age = add_job("age", JobKind::kAge, "Take the main job's steps without their reads");
    count(age, "--steps", s.records, "How many")->capture_default_str();
    age->add_flag("--reads", s.ages_with_reads, "Keep one read in each, for caches that only reads fill");
    CLI::App* resume = add_job("resume", JobKind::kResume, "Replay the cold shipments of an aged log");
    count(resume, "--replays", s.replays, "At most so many. Default: each once");
    count(resume, "--least", s.least_records, "Only those with at least so many records");
    count(resume, "--most", s.most_records, "Only those with at most so many records");
    add_job("waiters", JobKind::kWaiters, "Wake functions that wait in blocking reads");
    command_.add_subcommand("merge", "Report on the --out files of a run's processes")
        ->fallthrough()
        ->add_option("FILES", arguments_.files, "One for each process")
        ->check(no_url())
        ->required();
    command_.require_subcommand(0, 1);
  }

  // A long run would fill the disk. But only a local log that is empty is sure to hold nothing of value.
  bool trims_by_default() const {
    const bench::Settings& settings = arguments_.settings;
    if (command_.count("--trim") > 0 || settings.seconds <= kLongRunSeconds ||
        settings.generators.size() > 1 || settings.is_deep() ||
        (settings.job != JobKind::kSteps && settings.job != JobKind::kSimple)) {
      return false;
    }
    if (!arguments_.target.local_dir().empty()) {
      const auto tail = client::Client(settings.client).tail();
      if (tail && *tail == 0) return true;
    }
    std::cerr << "metalog: this run keeps all that it writes; --trim SECONDS deletes older records\n";
    return false;
  }

  Status merge() const {
    auto merged = bench::Results::load(arguments_.files.front());
    for (size_t i = 1; merged && i < arguments_.files.size(); ++i) {
      const auto part = bench::Results::load(arguments_.files[i]);
      if (!part) return part.failure();
      const Status status = merged->merge(*part);
      if (!status) return Failure{text(arguments_.files[i], ": ", status.failure().message)};
    }
    return merged ? report(*merged) : merged.failure();
  }

  Status report(const bench::Results& results) const {
    std::cout << (arguments_.json ? json_report(results) : text_report(results)) << std::flush;
    if (!arguments_.out.empty()) {
      if (Status saved = results.save(arguments_.out); !saved) return saved;
    }
    if (results.totals.wrong_answers > 0)
      return Failure{text(results.totals.wrong_answers, " answers were wrong")};
    // A flood is meant to offer more than can be done in time.
    const auto is_timeout = [](const bench::NamedCount& error) {
      return error.name == name_of(client::ErrorCode::kOverloaded) ||
             error.name == name_of(client::ErrorCode::kUnavailable);
    };
    if (results.error_count() > 0 &&
        !(arguments_.settings.calls_may_fail() && std::ranges::all_of(results.errors, is_timeout)))
      return Failure{
          text(results.error_count(), " operations failed, the first with: ", results.first_error)};
    return {};
  }

  CLI::App& command_;
  Arguments arguments_;
  std::string group_;  // Of the options that are being added.
};

}  // namespace

void add_bench_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("bench", "Run durable workflow steps, check every answer, and report");
  on_run(command, [bench = std::make_shared<BenchCommand>(command)] { return bench->run(); });
}

}  // namespace metalog::cli

#include "sim/random_run/run.h"

#include "sim/random_run/audit.h"
#include "sim/random_run/faults.h"
#include "sim/random_run/full_laggard.h"
#include "sim/random_run/interrupted_moves.h"
#include "sim/random_run/mislaid_files.h"
#include "sim/random_run/operator.h"
#include "sim/random_run/quota_changes.h"
#include "sim/random_run/ruined_segments.h"
#include "sim/random_run/witness_faults.h"

namespace metalog::sim {
namespace {

Tuning draw_tuning(Random& random) {
  Tuning tuning;
  if (random.chance(0.5)) tuning.gateways_from_relays = 1;
  if (random.chance(0.5)) return tuning;
  tuning.frames_per_peer = 1 + random.below(8);
  tuning.frames_per_role = any_scale(random, 1, 64);
  tuning.frames_of_reports = any_scale(random, 1, 16);
  tuning.period_for_each_message = any_scale(random, 1, 100) * 1us;
  tuning.round_trips_behind = 1 + random.below(8);
  tuning.probation = any_scale(random, 5, 200) * 1ms;
  tuning.least_timeout = any_scale(random, 1, 10) * 1ms;
  tuning.recent_seq_ranges = any_scale(random, 1, 1024);
  tuning.tolerable_queue = any_scale(random, 1, 20) * 1ms;
  tuning.longest_queue = 25 * tuning.tolerable_queue;
  tuning.tolerable_delay = any_scale(random, 1, 200) * 1ms;
  tuning.most_credit_bytes = any_scale(random, 1, 4096) * kKiB;
  tuning.cuts_in_flight = any_scale(random, 1, 16);
  return tuning;
}

// Any that the manual allows. Most of them tolerate fewer faults than the usual shapes, or none.
void draw_any_shape(ClusterOptions& options) {
  Random random(options.seed);
  options.f = random.below(4);
  options.sequencers = 1 + random.below(kMaxSequencers);
  options.storage_nodes = options.f + 1 + random.below(options.f + 2);
}

// Mostly so small and quick that a run's few fetches meet pages, their cleaning, and their way to a
// successor.
void draw_pages(ClusterOptions& options) {
  Random random(hash64(encoded(options.seed)));
  storage::PageOptions& pages = options.pages;
  pages.memory_bytes = one_of<size_t>(random, {1, 4 * kKiB, 32 * kKiB});
  pages.head_bytes = one_of<size_t>(random, {100, 1000, 2300});
  pages.stripe_bytes = one_of<size_t>(random, {8, 32}) * kKiB;
  if (random.chance(0.15)) pages.most_bytes = any_scale(random, 32 * kKiB, 512 * kKiB);
  if (random.chance(0.15)) pages.most_files = any_scale(random, 2, 16);
  pages.write_delay = any_scale(random, 1ms, 100ms);
  pages.commit_interval = any_scale(random, 10ms, 500ms);
  pages.mirror_interval = any_scale(random, 10ms, 100ms);
  pages.checks_every_answer = random.chance(0.5);
  pages.is_eager = random.chance(0.6);
  if (random.chance(0.2)) return;
  options.log.recent_bytes = 4 * kKiB;
  options.log.cache_bytes = 16 * kKiB;
}

ClusterOptions draw_cluster(Random& random) {
  ClusterOptions options{.seed = random.next()};
  if (options.seed % 3 == 0) options.tag_hash_version = kForgeableTagHash;
  options.network_repeats = options.seed % 2 == 0;
  if (options.seed % 3 != 0) options.kept_epochs = 2;
  if (options.seed % 5 < 2) options.kept_erasures = options.seed % 5;
  options.f = random.chance(0.2) ? 2 : 1;
  options.sequencers = random.chance(0.25) ? 5 : 3;
  options.storage_nodes = 2 * options.f + 1 + one_of<size_t>(random, {0, 0, 1, 2});
  if (options.seed / 8192 % 5 == 0) draw_any_shape(options);
  if (random.chance(0.2)) {
    options.domains = 2 + random.below(3);
    options.storage_nodes += random.below(3);
  }
  options.loops = random.chance(0.15) ? 2 : 1;
  options.shards = one_of<ShardId>(random, {1, 2, 2, 3, 3, 5});
  if (options.seed / 1'048'576 % 10 == 0) shape_for_witnesses(options);
  options.engines = 2 + random.below(2);
  options.relays = one_of<size_t>(random, {0, 0, 0, 0, 1, 2, 2, 3});
  if (random.chance(0.04))
    options.retention = {.age = 300ms, .forget_age = one_of<Duration>(random, {0s, 600ms})};
  if (random.chance(0.02)) options.retention.size_bytes = 16 * kKiB;
  options.rebuild_after = one_of<Duration>(random, {200ms, 1s, 60s});
  options.metalog_file_bytes = one_of<size_t>(random, {16, 64}) * kKiB;
  options.log.write_depth = 1 + random.below(4);
  options.snapshot_every_entries = any_scale(random, 8, 2000);
  options.log.segment_bytes = one_of<size_t>(random, {32, 64, 256}) * kKiB;
  options.log.recent_bytes = one_of<size_t>(random, {16, 64, 1024}) * kKiB;
  if (options.seed % 7 < 2) {
    // Each boot copies it, and so draws the same amounts.
    options.log.spare_bytes = [spare = Random(options.seed), size_bytes = size_t{0}]() mutable {
      if (spare.chance(0.01)) size_bytes = spare.below(3) * 128 * kKiB;
      return size_bytes;
    };
  }
  options.log.cache_bytes = one_of<size_t>(random, {64, 4096}) * kKiB;
  options.log.prepared_segments = 1 + random.below(2);
  options.log.scrub_bytes_per_second = one_of<size_t>(random, {64, 1024}) * kKiB;
  options.index.table_postings = any_scale(random, 8, 1000);
  options.index.cache_bytes = one_of<size_t>(random, {16, 1024}) * kKiB;
  options.engine_memory_bytes = one_of<size_t>(random, {1, 16}) * kMiB;
  if (options.seed / 4 % 4 != 0) draw_pages(options);
  options.id_grace_records = options.seed / 8 % 2 * 20;
  options.turn_requests = 1;
  if (options.seed % 3 == 0) options.cheap_pass_bytes = 0;
  options.id_window = std::array<Duration, 4>{0s, 50ms, 400ms, 3s}[options.seed / 65536 % 4];
  options.tuning = draw_tuning(random);
  if (options.relays > 1 && options.seed / 16 % 2 == 0) {
    options.relays += options.seed / 32 % 4;
    options.tuning.fan_out = 1 + options.seed / 128 % 3;
  }
  if (options.relays > 1 && options.seed / 512 % 3 == 0) {
    options.relays += (2 + options.seed / 2048 % 2) * full_replica_count(options.f);
  }
  return options;
}

void draw_speeds(SimCluster& cluster, Random& random) {
  NetworkOptions& network = cluster.network().options;
  network.max_delay = one_of<Duration>(random, {100us, 100us, 500us, 2ms});
  network.min_delay = network.max_delay / one_of(random, {2, 20});
  const auto disk_latency = one_of<Duration>(random, {100us, 400us, 400us, 3ms});
  for (Host* host : cluster.world().hosts()) host->disk().options.max_latency = disk_latency;
}

// Most faults strike during a burst of work, when the most is at stake. Returns how many there were.
uint64_t work_under_faults(SimCluster& cluster, Workload& workload, Faults* faults, Random& random) {
  const size_t rounds = any_scale(random, 4, 16) * (random.chance(0.01) ? 20 : 1);
  const auto longest_gap = one_of<Duration>(random, {50ms, 200ms, 600ms});
  uint64_t injected = 0;
  for (size_t round = 0; round < rounds && cluster.evidence().problems().empty(); ++round) {
    const Duration burst = any_scale(random, 1ms, 10ms);
    const Duration gap = random.between(burst, longest_gap);
    workload.start(any_scale(random, 4, 32), burst);
    workload.start(random.below(12), gap);
    for (size_t left = faults == nullptr ? 0 : any_scale(random, 1, 3); left > 0; --left, ++injected) {
      const Duration delay = random.between(0s, random.chance(0.7) ? burst : gap);
      cluster.world().scheduler().after(delay, [faults] { faults->inject(); });
    }
    cluster.run_for(gap);
  }
  return injected;
}

void report_halts(SimCluster& cluster) {
  for (const Host* host : cluster.world().hosts()) {
    if (host->halt_reason()) cluster.evidence().problem(host->name(), " halted: ", *host->halt_reason());
  }
}

}  // namespace

RunResult run_seed(const RunOptions& options) {
  Random random(hash64(encoded(options.seed)));
  ClusterOptions shape = draw_cluster(random);
  const bool interrupts_moves = options.seed % 11 == 0;
  if (interrupts_moves) shape_for_moves(shape, random);
  const bool upgrades = options.seed % 7 == 0;
  if (upgrades && options.seed % 2 == 0) shape.release = second_release();
  // Garbled entries leave the replicas with different logs, so one's page needn't match another's records.
  shape.pages.is_checked = options.mode != Mode::kGarbled;
  SimCluster cluster(shape);
  draw_speeds(cluster, random);
  for (Host* engine : cluster.hosts(Role::kEngine)) engine->options.usual_tenants = 1 + options.seed % 3;
  Workload workload(cluster, random.next());
  Faults faults(cluster, random.next(), options.mode == Mode::kBeyondF);

  if (random.chance(0.9)) cluster.settle();
  if (options.mode == Mode::kGarbled) cluster.network().options.garbling = one_of(random, {0.001, 0.01, 0.1});
  Operator admin(cluster, random.next());
  for (size_t left = one_of<size_t>(random, {0, 0, 0, 0, 0, 1, 3}); left > 0; --left) {
    cluster.world().scheduler().after(any_scale(random, 10ms, 2s), [&admin] { admin.start_change(); });
  }
  QuotaChanges quotas(cluster, options.seed);
  if (options.seed % 3 > 0 && options.seed / 3 % 3 == 0) quotas.begin();
  if (upgrades)
    cluster.world().scheduler().after(any_scale(random, 1ms, 500ms), [&admin] { admin.upgrade(); });
  RunResult result;
  result.faults =
      work_under_faults(cluster, workload, options.mode == Mode::kCalm ? nullptr : &faults, random);
  result.answers = workload.answers();
  for (const Host* host : cluster.hosts(Role::kStorage))
    result.from_pages += host->up() ? static_cast<uint64_t>(host->metric("storage_page_answers_total")) : 0;
  workload.stop();
  faults.heal();
  if (options.mode == Mode::kBeyondF) {
    read_what_is_left(cluster, workload);
  } else if (options.mode != Mode::kGarbled) {
    report_halts(cluster);
    admin.finish();
    quotas.lift();
    if (random.chance(0.2) && faults.damage().corrupt_loops().empty())
      ruin_segments(cluster, workload, random);
    if (random.chance(0.2) && faults.damage().corrupt_loops().empty()) mislay_files(cluster, random);
    if (random.chance(0.05) && faults.damage().corrupt_loops().empty())
      refill_a_full_laggard(cluster, random);
    if (interrupts_moves && faults.damage().corrupt_loops().empty())
      interrupt_moves(cluster, workload, random);
    if (Random own(shape.seed + 1); faults.damage().corrupt_loops().empty()) strain_witnesses(cluster, own);
    demand_progress(cluster, workload, faults.damage(), random);
  }

  if (options.mode != Mode::kGarbled) result.failure = cluster.verdict();
  result.digest = cluster.world().digest();
  result.simulated = cluster.world().now().time_since_epoch();
  if (!options.history_path.empty()) {
    const Status saved = cluster.evidence().history.move_to(options.history_path);
    if (!saved) result.failure += saved.failure().message;
  }
  return result;
}

}  // namespace metalog::sim

#include "bench/load/plan.h"

#include <cmath>
#include <random>
#include <thread>

#include "bench/load/contents.h"
#include "client/alarm.h"
#include "common/base/hash.h"
#include "common/base/text.h"
#include "common/wire/admin.h"
#include "metalog/session.h"

namespace metalog::bench {
namespace {

constexpr size_t kMaxNameBytes = 40;
constexpr double kFunctionsPerThread = 1000;
constexpr double kStepsPerSecondPerThread = 200'000;

Status validate(const Settings& settings) {
  if (settings.index >= std::max<size_t>(settings.generators.size(), 1)) {
    return Failure{"--index must be a place in --generators, from 0"};
  }
  if (settings.generators.size() > 1 && settings.start_at_unix_seconds == 0) {
    return Failure{"several generators need a common --start-at"};
  }
  if (settings.name.size() > kMaxNameBytes)
    return Failure{text("--name has more than ", kMaxNameBytes, " bytes")};
  if (settings.burst_rate > 0 && settings.rate == 0) return Failure{"--burst-rate needs --rate"};
  if (!is_timed(settings.job) && (settings.rate > 0 || settings.trim_keep_seconds > 0)) {
    return Failure{"fill, replay, scan, age and resume take neither --rate nor --trim"};
  }
  const bool needs_file = settings.job == JobKind::kAge || settings.job == JobKind::kResume;
  if (needs_file && !settings.is_deep()) return Failure{"age and resume need --shipments"};
  if (settings.job == JobKind::kSteps) return {};
  if (settings.is_deep() && !needs_file) return Failure{"--shipments is for the main job, age and resume"};
  if (settings.cold_fraction || settings.wake_steps > 0)
    return Failure{"--cold and --wake are only for the main job"};
  return {};
}

size_t threads_for(const Settings& settings) {
  if (settings.threads > 0) return std::min(settings.threads, settings.functions);
  const double rate = std::max(settings.rate, settings.burst_rate);
  const double wanted = rate > 0 ? rate / kStepsPerSecondPerThread
                                 : static_cast<double>(settings.functions) / kFunctionsPerThread;
  const size_t most =
      std::min<size_t>(std::max(std::thread::hardware_concurrency() / 4, 1U), settings.functions);
  return std::clamp<size_t>(static_cast<size_t>(std::ceil(wanted)), 1, most);
}

Status ask_cluster(Plan& plan) {
  client::Loop loop;
  client::Session session(loop, plan.options_from(0));
  std::optional<client::Error> failure;
  session.read(client::Read::tail(), [&](const client::Reply<client::Page>& reply) {
    reply ? void(plan.tail_at_start = reply->upto) : void(failure = reply.error());
  });
  session.admin(encoded(wire::Command(wire::StatusCommand())), [&](const client::Reply<std::string>& reply) {
    const auto status = reply ? decode<wire::ClusterStatus>(*reply) : std::nullopt;
    if (!status || status->shards.empty()) return;
    plan.shard_count = status->shards.size();
    plan.settings.after = std::max(plan.settings.after + 1, status->trimmed_before.value) - 1;
  });
  while (session.pending() > 0 || (!failure && !session.cluster_id())) loop.poll(1s);
  if (failure) return Failure{describe(*failure)};
  plan.cluster = ClusterId{session.cluster_id().value_or(0)};
  for (const ShardId shard : plan.settings.focus_shards) {
    if (plan.shard_count == kSlots)
      return Failure{"--focus-shard needs a token that may see the cluster's status"};
    if (shard >= plan.shard_count) return Failure{text("the cluster has no shard ", shard)};
  }
  if (plan.settings.job == JobKind::kScan && plan.settings.after > plan.tail_at_start) {
    return Failure{text("--after is beyond the tail, ", plan.tail_at_start)};
  }
  return {};
}

}  // namespace

client::Options Plan::options_from(size_t engine) const {
  client::Options options = settings.client;
  auto& endpoints = options.endpoints;
  const size_t local = endpoints.size();
  if (engine < local || settings.fallbacks.empty()) {
    std::rotate(endpoints.begin(), endpoints.begin() + static_cast<ptrdiff_t>(engine % local),
                endpoints.end());
    endpoints.insert(endpoints.end(), settings.fallbacks.begin(), settings.fallbacks.end());
  } else {
    endpoints.insert(endpoints.begin(), settings.fallbacks.begin(), settings.fallbacks.end());
  }
  // The count of functions bounds what is pending.
  options.max_pending = options.max_pending_bytes = SIZE_MAX;
  return options;
}

Result<Plan> Plan::make(const Settings& settings) {
  if (settings.client.endpoints.empty()) return Failure{"no endpoint was given"};
  if (const Status valid = validate(settings); !valid) return valid.failure();
  Plan plan{.settings = settings, .threads = threads_for(settings)};
  if (const Status asked = ask_cluster(plan); !asked) return asked.failure();
  std::random_device device;
  const uint64_t salt = plan.processes() > 1 ? settings.seed : uint64_t{device()} << 32 | device();
  plan.run_name =
      Name({}, hash64(encoded(from_seconds(settings.start_at_unix_seconds).count()), salt) >> 16).view();
  return plan;
}

Status Plan::start_clock() {
  const Time now = client::clock_now();
  const Duration unix_now = std::chrono::system_clock::now().time_since_epoch();
  const bool is_set = settings.start_at_unix_seconds > 0;
  const Duration unix_start = is_set ? from_seconds(settings.start_at_unix_seconds) : unix_now;
  const Duration warmup = is_timed(settings.job) ? from_seconds(settings.warmup_seconds) : 0s;
  if (unix_now - unix_start > warmup) {
    return Failure{text("--start-at passed ", to_seconds(unix_now - unix_start), " s ago")};
  }
  start_unix_ns = unix_start.count();
  start = now + (unix_start - unix_now);
  begin = start + warmup;
  end = is_timed(settings.job) && !settings.until_signal ? begin + from_seconds(settings.seconds) : kNever;
  return {};
}

}  // namespace metalog::bench

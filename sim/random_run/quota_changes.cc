#include "sim/random_run/quota_changes.h"

#include "sim/random_run/draw.h"

namespace metalog::sim {

constexpr std::array kTenants{"1", "2"};

void QuotaChanges::begin() {
  is_running_ = true;
  change();
}

wire::Command QuotaChanges::command_for(const wire::Quota& quota) const {
  return wire::QuotaCommand{quota, cluster_.state().quotas().version};
}

void QuotaChanges::change() {
  if (!is_running_) return;
  const wire::Quota quota{pick(random_, kTenants),
                          one_of<uint64_t>(random_, {0, 0, 5, 50}),
                          one_of<uint64_t>(random_, {0, 200, 2000, 50'000}),
                          {one_of(random_, {"", "t", "t1"})}};
  cluster_.engine(random_.below(cluster_.options().engines)).start(command_for(quota), 1s);
  cluster_.world().scheduler().after(any_scale(random_, 20ms, 1s), [this] { change(); });
}

void QuotaChanges::lift() {
  if (!std::exchange(is_running_, false)) return;
  for (const char* tenant : kTenants) {
    Answer answer;
    do {
      answer = cluster_.engine(0).insist(command_for({tenant}), wire::ErrorCode::kConflict);
    } while (answer.error == wire::ErrorCode::kConflict);
    if (!answer.ok()) return cluster_.evidence().problem("a quota can't be removed: ", answer);
  }
  // An engine goes by the old quotas until it has applied those entries, which a strong read waits for.
  for (size_t engine = 0; engine < cluster_.options().engines; ++engine)
    cluster_.engine(engine).insist(Read{.limit = 0});
}

}  // namespace metalog::sim

#include "server/backup/chase.h"

#include "common/wire/erasure_pause.h"

namespace metalog::backup {
namespace {

constexpr Duration kRenewalInterval = wire::kLongestErasurePause / 4;

}  // namespace

Status Chase::on_move(uint64_t gap) {
  const uint64_t gap_before = std::exchange(last_gap_, gap);
  if (options_.speeds_up && gap >= gap_before / 2 && !std::exchange(is_unpaced_, true)) return {};
  if (gap < gap_before || env_.now < pause_until_) return {};
  // A burst of appends may have wasted a pause, but another is worth it only from much nearer.
  if (gap >= std::exchange(gap_at_pause_, gap) / 2) {
    return Failure{text(
        "the backup is unfinished, and the next goes on from here: erasures keep coming, and a pause of ",
        options_.erasure_pause / 1s,
        " s was too short to catch up with them. Allow a longer one with --pause-erasures SECONDS")};
  }
  pause_until_ = env_.now + options_.erasure_pause;
  return {};
}

Time Chase::poll(Address leader) {
  if (env_.now >= pause_until_) return kNever;
  if (env_.now < renew_at_) return renew_at_;
  if (leader != Address()) env_.send(leader, wire::PauseErasures{pause_until_ - env_.now});
  return renew_at_ = env_.now + kRenewalInterval;
}

}  // namespace metalog::backup

#include "server/backup/chase.h"

#include "common/wire/erasure_pause.h"

namespace metalog::backup {
namespace {

constexpr Duration kRenewalInterval = wire::kLongestErasurePause / 4;

}  // namespace

Status Chase::on_move(uint64_t gap) {
  if (gap < std::exchange(last_gap_, gap) / 2 || env_.now < pause_until_) return {};
  if (stage_ == Stage::kPaced && options_.speeds_up) {
    stage_ = Stage::kUnpaced;
  } else if (stage_ != Stage::kPausingErasures) {
    stage_ = Stage::kPausingErasures;
    pause_until_ = env_.now + options_.erasure_pause;
  } else {
    return Failure{text(
        "the backup is unfinished, and the next goes on from here: erasures keep coming, and a pause of ",
        options_.erasure_pause / 1s,
        " s was too short to catch up with them. Allow a longer one with --pause-erasures SECONDS")};
  }
  return {};
}

Time Chase::poll(Address leader) {
  if (env_.now >= pause_until_) return kNever;
  if (env_.now < renew_at_) return renew_at_;
  if (leader != Address()) env_.send(leader, wire::PauseErasures{pause_until_ - env_.now});
  return renew_at_ = env_.now + kRenewalInterval;
}

}  // namespace metalog::backup

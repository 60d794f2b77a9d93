// Tells the leader how much this loop could do, and how many of its requests have to wait. Its reports can't
// show that, since they never wait behind requests.
#pragma once

#include "common/wire/strain.h"
#include "server/storage/intake.h"

namespace metalog::storage {

class StrainGauge {
 public:
  StrainGauge(Env& env, const Intake& intake) : env_(env), intake_(intake) {}

  // Call it with each report. It sends only now and then.
  void tell(Address way) {
    const Duration passed = env_.now - std::exchange(called_at_, env_.now);
    if (intake_.is_host_full()) without_a_core_ += passed;
    if (env_.now < told_at_ + wire::kStrainInterval) return;
    const Duration period = env_.now - std::exchange(told_at_, env_.now);
    const double worked = (env_.worked - std::exchange(worked_, env_.worked)) / (1.0 * period);
    const double without_a_core = std::exchange(without_a_core_, {}) / (1.0 * period);
    const Intake::Totals before = std::exchange(told_, intake_.totals());
    const auto requests = static_cast<double>(told_.requests - before.requests);
    if (requests == 0) return;
    const double delayed = static_cast<double>(told_.delayed - before.delayed) / requests;
    // Time without work isn't spare while requests wait, or while others have the core.
    const double spare = std::min((1 - worked) * (1 - std::max(delayed, without_a_core)), kMostSpare);
    const double capacity = static_cast<double>(told_.cost - before.cost) / (period / 1.0s) / (1 - spare);
    env_.send(way, wire::Strain{env_.self, env_.boot, static_cast<uint64_t>(capacity),
                                static_cast<uint8_t>(100 * delayed)});
  }

 private:
  static constexpr double kMostSpare = 0.9;  // So little work says no more than that there is room.

  Env& env_;
  const Intake& intake_;
  Time called_at_{};
  Duration without_a_core_{};  // In this period.
  // As of its beginning.
  Intake::Totals told_;
  Time worked_{};
  Time told_at_{};
};

}  // namespace metalog::storage

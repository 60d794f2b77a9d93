// Tells the leader how much this loop is asked to do, and how much of that has to wait. Its reports can't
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
    if (env_.now < told_at_ + wire::kStrainInterval) return;
    const Duration period = env_.now - std::exchange(told_at_, env_.now);
    const Intake::Totals before = std::exchange(told_, intake_.totals());
    const uint64_t requests = told_.requests - before.requests;
    if (requests == 0) return;
    env_.send(way, wire::Strain{env_.self, env_.boot, (told_.cost - before.cost) * 1000 / (period / 1ms),
                                static_cast<uint8_t>(100 * (told_.delayed - before.delayed) / requests)});
  }

 private:
  Env& env_;
  const Intake& intake_;
  Intake::Totals told_;
  Time told_at_{};
};

}  // namespace metalog::storage

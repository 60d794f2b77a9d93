#include "server/backup/continuous/steps.h"

#include <cerrno>

namespace metalog::backup {
namespace {

using Kind = HandoverStep::Kind;

// A claim's kind and its link's number share the field of its life.
constexpr int kAfterShift = 32;
constexpr uint64_t kLinkBit = uint64_t{1} << 61;
constexpr int kKindShift = 62;

std::optional<Claim> claim_in(const HandoverStep& step) {
  if (step.restore == IncarnationId{}) return std::nullopt;
  Claim claim{.owner = {step.restore}, .life = static_cast<uint32_t>(step.life), .point = step.point};
  claim.kind = step.is_decided() ? Claim::Kind::kGiven : static_cast<Claim::Kind>(step.life >> kKindShift);
  if (step.is_decided()) {
    claim.link = {step.restore};
  } else if ((step.life & kLinkBit) != 0) {
    claim.link = {IncarnationId{step.site}, (step.life % kLinkBit) >> kAfterShift};
  } else {
    claim.owner.index = MetaIndex(step.site);
  }
  return claim;
}

void take_in(Steps& steps, const HandoverStep& step) {
  steps.newest = {step.number, step.stops_log()};
  steps.damaged = 0;
  steps.origin = step.origin;
  if (step.is_decided()) steps.decisions.push_back(step);
  const std::optional<Claim> claim = claim_in(step);
  if (!claim) return;
  if (claim->kind >= Claim::Kind::kObjection) return void(steps.is_disputed = true);
  steps.claim = claim;
  if (claim->kind == Claim::Kind::kGiven) {
    steps.given_to = claim->owner;
    steps.is_disputed = false;
  }
  if (!claim->link) return;
  steps.left_at[std::exchange(steps.row, claim->link->row)] = step.number;
  steps.newest = {std::max(claim->link->after, steps.left_at[steps.row]), false};
}

}  // namespace

HandoverStep step_of(const Claim& claim, bool stops_log) {
  const uint64_t link = claim.link ? kLinkBit | claim.link->after << kAfterShift : 0;
  return {.kind = stops_log ? Kind::kAsked : Kind::kCancelled,
          .site = claim.link ? static_cast<uint64_t>(claim.link->row) : claim.owner.index.value,
          .restore = claim.owner.incarnation,
          .life = static_cast<uint64_t>(claim.kind) << kKindShift | link | claim.life,
          .point = claim.point};
}

entry::Handover Steps::newest_known_to(const State& state) const {
  return last_restore_of(state) == row && state.handover().step > newest.step ? state.handover() : newest;
}

Result<Steps> read_steps(Bucket& bucket, Steps known) {
  for (known.damaged = 0;;) {
    const Result<HandoverStep> next = read_step(bucket, known.row, known.end() + 1);
    if (next) {
      take_in(known, *next);
    } else if (next.failure().error_number == EBADMSG) {
      ++known.damaged;
    } else {
      return next.failure().error_number == ENOENT ? Result<Steps>(std::move(known)) : next.failure();
    }
  }
}

// The cluster ignores numbers that it has seen, and its bucket may have been emptied or changed since.
Status add_step(Bucket& bucket, const Steps& steps, const State& state, HandoverStep step) {
  const uint64_t seen = steps.newest_known_to(state).step;
  if (seen == kLastStep) return Failure{"the cluster has handed over to a standby already", EALREADY};
  const uint64_t last = std::max(steps.end(), seen) + 1;
  for (uint64_t number = steps.end() + 1; number <= last; ++number) {
    HandoverStep next = number == last ? step : HandoverStep();
    next.number = number;
    next.origin = state.origin();
    if (Status created = create_step(bucket, steps.row, next); !created) {
      if (created.failure().error_number != EEXIST) return created;
      return Failure{"another command or site has got in between: run this again", EEXIST};
    }
  }
  return {};
}

}  // namespace metalog::backup

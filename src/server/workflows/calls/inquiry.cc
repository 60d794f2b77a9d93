#include "server/workflows/calls/inquiry.h"

#include "server/workflows/history/notes.h"
#include "server/workflows/limits/revocation.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kPeriod = 500ms;
// Any record of a run will do, so only a flood of signals hides it, and then it seems to have been refused.
constexpr uint32_t kNewestRecords = 16;

}  // namespace

Inquiry::Inquiry(Context& context, Subject subject, bool seems_done, Time revoke_at,
                 std::function<void(Finding)> done)
    : context_(context),
      subject_(std::move(subject)),
      seems_done_(seems_done),
      revoke_at_(revoke_at),
      done_(std::move(done)) {
  subject_.admitted == 0 ? look_for_run() : look_at_places();
}

// Without places a twin does no harm, so one look is enough.
void Inquiry::look_for_run() {
  const auto on_page = [this](const Reply<client::Page>& page) {
    for (const client::Record& record : page ? *page : client::Page()) {
      if (record.tag != subject_.id) continue;
      const Phase phase = phase_after(record.id);
      if (phase == Phase::kWaiting || phase == Phase::kEnded) return finish(Finding::kFinished);
      const Bytes name = without_round(record.id);
      if (name.starts_with(kClaimPrefix) || name.starts_with(kStepPrefix)) return finish(Finding::kCutShort);
    }
    finish(Finding::kNotBegun);
  };
  context_.log.read(
      {.tag = subject_.id, .after = subject_.position, .limit = kNewestRecords, .backward = true},
      lifetime_.guard(on_page));
}

void Inquiry::look_at_places() {
  read_limited_calls(context_, subject_.id, subject_.timeout,
                     lifetime_.guard([this](const Reply<LimitedCalls>& calls) {
                       calls ? on_calls(*calls) : look_again(kPeriod);
                     }));
}

void Inquiry::look_again(Duration delay) {
  context_.after(delay, lifetime_.guard([this] { look_at_places(); }));
}

void Inquiry::on_calls(const LimitedCalls& calls) {
  const bool is_blind = calls.lost_before > subject_.admitted;
  const bool is_over = calls.ended_runs.contains(subject_.number) || calls.has_result;
  if (uses_places(calls, seems_done_ && is_over) || is_blind) return look_again(kPeriod);
  const bool has_begun = calls.last_claim > subject_.position;
  if (is_over) return finish(Finding::kFinished);
  // A run suspends right after its limited steps.
  if (has_begun && !std::exchange(was_idle_, true)) return look_again(kPeriod);
  if (!has_begun && context_.now() < revoke_at_)
    return look_again(std::min(kPeriod, revoke_at_ - context_.now()));
  revoke_places(context_, subject_.id, calls.last, subject_.time_ms + 1,
                lifetime_.guard([this, has_begun](bool is_revoked) {
                  if (!is_revoked) return look_at_places();
                  finish(has_begun ? Finding::kCutShort : Finding::kNotBegun);
                }));
}

bool Inquiry::uses_places(const LimitedCalls& calls, bool is_believed) const {
  for (const auto& [suspension, admission] : calls.admissions) {
    for (const RunTrace::Claim& claim : admission.claims) {
      const bool may_be_own = claim.is_shared() || (claim.place == 0 && suspension == subject_.admitted &&
                                                    claim.seq > subject_.position);
      if (claim.place == subject_.number || (may_be_own && !is_believed)) return true;
    }
  }
  return false;
}

}  // namespace metalog::dispatcher

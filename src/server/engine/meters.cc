#include "server/engine/meters.h"

namespace metalog::engine {
namespace {

constexpr Duration kReportInterval = 200ms;
constexpr Duration kUrgentInterval = 4ms;
constexpr Duration kReviewInterval = 20ms;
constexpr Duration kPatience = 2s;
// By then the metalog has what the leader had told.
constexpr Duration kFilingTime = 500ms;

}  // namespace

Meter* Meters::find(TenantId tenant) {
  const auto found = meters_.find(tenant);
  return found == meters_.end() ? nullptr : &found->second;
}

bool Meters::follow_quotas() {
  const Quotas& quotas = feed_.state().quotas();
  const std::pair version{feed_.state().incarnations().current(), quotas.version};
  if (std::exchange(version_, version) == version) return false;
  std::erase_if(meters_, [&](const auto& item) { return quotas.find(item.first) == nullptr; });
  for (const QuotaAccount& account : quotas.accounts) {
    const auto [place, is_new] = meters_.try_emplace(account.tenant);
    place->second.set_quota(account.quota);
    if (is_new) place->second.known_bytes = account.stored_bytes();
  }
  return true;
}

// It is of no pool of slots.
uint64_t Meters::token() const { return (static_cast<uint64_t>(env_.boot) + report_.number) << 8 >> 8; }

// Other engines must hear of a large part of a quota soon. And a report at half of the slack spares a steady
// flow all waits.
uint64_t Meters::report_to_await(const Meter& meter) {
  const bool must_wait = meter.unfiled_bytes() > meter.slack_bytes();
  is_urgent_ |= must_wait || meter.unreported.appended_bytes > meter.slack_bytes() / 2;
  return must_wait && env_.now < patient_until() ? report_.number + 1 : 0;
}

Time Meters::patient_until() const { return (report_.tenants.empty() ? env_.now : gathered_at_) + kPatience; }

void Meters::charge(TenantId tenant, uint64_t size_bytes) {
  if (Meter* meter = find(tenant)) meter->unreported.appended_bytes += size_bytes;
}

Time Meters::work() {
  if (env_.now >= review_at_) {
    doubts_.review(feed_.state(), env_.now);
    review_at_ = env_.now + kReviewInterval;
  }
  return std::min(report(), doubts_.empty() ? kNever : review_at_);
}

bool Meters::hand_over() {
  doubts_.charge_all_that_may_be_stored();
  is_urgent_ = std::ranges::any_of(meters_, [](const auto& item) { return item.second.unfiled_bytes() > 0; });
  return !is_urgent_ || env_.now >= patient_until();
}

Time Meters::report() {
  const Time due = reported_at_ + (is_urgent_ && report_.tenants.empty() ? kUrgentInterval : kReportInterval);
  if (env_.now < due) return due;
  reported_at_ = env_.now;
  for (auto& [tenant, meter] : meters_) {
    const QuotaAccount* account = feed_.state().quotas().find(tenant);
    if (account == nullptr || meter.told_at + kFilingTime >= env_.now) continue;
    // A rise may be the loop's own report, whose answer was lost.
    const uint64_t stored = account->stored_bytes();
    meter.known_bytes =
        std::clamp(meter.known_bytes, stored - std::min(stored, meter.reported_bytes), stored);
  }
  if ((!report_.tenants.empty() || gather()) && feed_.upstream().connected()) {
    env_.send(feed_.upstream().current(),
              wire::AdminRequest{.token = token(),
                                 .command = encoded(wire::Command{report_}),
                                 .incarnation = feed_.state().incarnations().current_in_short()});
  }
  return reported_at_ + kReportInterval;
}

// One that is held back is reported though it is idle, so that it gets the whole rate again.
bool Meters::gather() {
  ++report_.number;
  is_urgent_ = false;
  gathered_at_ = env_.now;
  for (auto& [tenant, meter] : meters_) {
    wire::TenantUse use = std::exchange(meter.unreported, {});
    use.tenant = tenant;
    meter.reported_bytes = use.appended_bytes;
    if (use.calls + use.refused_calls + use.appended_bytes > 0 || meter.is_held_back())
      report_.tenants.push_back(use);
  }
  return !report_.tenants.empty();
}

bool Meters::on_reply(const wire::AdminReply& reply) {
  if (report_.tenants.empty() || reply.token != token()) return false;
  const auto allowances = decode<std::vector<wire::Allowance>>(reply.result);
  if (reply.error || !allowances) return true;
  report_.tenants.clear();
  for (const wire::Allowance& allowance : *allowances) {
    Meter* meter = find(allowance.tenant);
    if (meter == nullptr) continue;
    meter->set_allowed_rate(allowance.allowed_rate);
    meter->known_bytes = allowance.stored_bytes;
    meter->told_at = env_.now;
    meter->reported_bytes = 0;
  }
  return true;
}

}  // namespace metalog::engine

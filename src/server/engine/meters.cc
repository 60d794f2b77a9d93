#include "server/engine/meters.h"

namespace metalog::engine {
namespace {

constexpr Duration kLookInterval = 20ms;
constexpr Duration kReportInterval = 200ms;
// A tenant that has appended this part of its quota is reported at once, since other engines must hear of it.
constexpr uint64_t kUrgentPart = 64;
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

Time Meters::report() {
  if (env_.now < look_at_) return look_at_;
  look_at_ = env_.now + kLookInterval;
  const auto is_urgent = [](const auto& item) {
    const Meter& meter = item.second;
    return meter.quota().stored_bytes > 0 &&
           meter.unreported.appended_bytes > meter.quota().stored_bytes / kUrgentPart;
  };
  if (env_.now < reported_at_ + kReportInterval &&
      !(report_.tenants.empty() && std::ranges::any_of(meters_, is_urgent)))
    return reported_at_ + kReportInterval;
  reported_at_ = env_.now;
  for (auto& [tenant, meter] : meters_) {
    const QuotaAccount* account = feed_.state().quotas().find(tenant);
    if (account != nullptr && meter.told_at + kFilingTime < env_.now)
      meter.known_bytes = account->stored_bytes();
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

#include "server/sequencer/lifetime/quota_keeper.h"

#include <algorithm>

#include "common/wire/quota_date.h"

namespace metalog {
namespace {

constexpr Duration kTickInterval = 200ms;
constexpr Duration kReporterLifetime = 60s;
// A tenant that owes fewer seconds of its rate than this isn't held back on any engine.
constexpr double kFreeDebt = 0.5;
// Past that its engines share what is left below this, which is the rate itself at a debt of one second.
constexpr double kBlockingDebt = 2;
constexpr double kMostDebt = 10;
constexpr Duration kCensusPause = 500ms;
constexpr Duration kLongestCensusPause = 60s;
constexpr int kPauseForEachCensus = 4;

bool has_bucket_below(const QuotaAccount& account, SeqNum before) {
  return !account.buckets.empty() && account.buckets.front().tail < before;
}

}  // namespace

std::optional<std::string> flaw_of(const wire::Quota& quota, const Quotas& quotas) {
  if (auto broken = broken_name_limit("a tenant's name", quota.tenant, kMaxTagBytes)) return broken->message;
  if (quota.limits_nothing()) return std::nullopt;
  if (std::max(quota.rate, quota.stored_bytes) > wire::kMaxQuotaLimit)
    return text("a limit is at most ", wire::kMaxQuotaLimit);
  if (quota.stored_bytes > 0 && quota.prefixes.empty())
    return "a limit on stored bytes needs the prefix of the tenant's tags, so that its held records count";
  if (quota.prefixes.size() > wire::kMaxQuotaPrefixes)
    return text("a quota has at most ", wire::kMaxQuotaPrefixes, " prefixes");
  for (const std::string& prefix : quota.prefixes) {
    if (auto broken = prefix.empty() ? std::nullopt : broken_name_limit("a prefix", prefix, kMaxTagBytes))
      return broken->message;
  }
  if (quotas.accounts.size() >= wire::kMaxQuotas && quotas.find(tenant_named(quota.tenant)) == nullptr)
    return text("at most ", wire::kMaxQuotas, " tenants can have a quota");
  return std::nullopt;
}

std::vector<wire::Allowance> QuotaKeeper::on_report(const wire::UseReport& report) {
  Reporter& reporter = reporters_[report.boot];
  const bool is_new =
      report.number > reporter.number && !raft_.tip().receipts().covers({report.boot, report.number});
  reporter = {std::max(report.number, reporter.number), env_.now};
  if (is_new && report.has_bytes()) unfiled_reports_.push_back({report.boot, report.number});
  std::vector<wire::Allowance> allowances;
  for (const wire::TenantUse& told : report.tenants) {
    const QuotaAccount* account = raft_.tip().quotas().find(told.tenant);
    if (account == nullptr) continue;
    Use& use = uses_[told.tenant];
    double& demand = use.demands[report.boot];
    if (is_new) {
      const auto calls = static_cast<double>(told.calls);
      const double asked = calls + static_cast<double>(told.refused_calls);
      use.debt += calls;
      use.calls += calls;
      use.demand += asked;
      demand += asked;
      use.refused_calls += told.refused_calls;
      use.unfiled_bytes += told.appended_bytes;
    }
    const auto rate = static_cast<double>(account->quota.rate);
    const double share = rate == 0 || use.debt < kFreeDebt * rate
                             ? 1
                             : (kBlockingDebt - use.debt / rate) * (demand + 1) / (use.demand + 1);
    allowances.push_back({told.tenant,
                          static_cast<uint32_t>(std::clamp(share, 0.0, 1.0) * wire::Allowance::kWholeRate),
                          account->stored_bytes() + use.unfiled_bytes});
  }
  return allowances;
}

void QuotaKeeper::file_reports() {
  entry::FiledReports filed{std::exchange(unfiled_reports_, {})};
  for (auto& [tenant, use] : uses_) {
    if (use.unfiled_bytes > 0) filed.appended.push_back({tenant, std::exchange(use.unfiled_bytes, 0)});
  }
  if (!filed.appended.empty()) raft_.propose(filed);
}

void QuotaKeeper::on_page(const wire::FetchReply& reply) {
  if (census_) census_->on_reply(reply);
}

void QuotaKeeper::poll() {
  if (census_) census_->poll();
  if (env_.now >= ticked_at_ + kTickInterval) tick();
}

void QuotaKeeper::tick() {
  const Quotas& quotas = raft_.tip().quotas();
  const double seconds = (env_.now - std::exchange(ticked_at_, env_.now)) / 1.0s;
  const double kept = std::max(1 - seconds, 0.0);
  std::erase_if(reporters_,
                [&](const auto& item) { return env_.now - item.second.heard_at > kReporterLifetime; });
  const auto has_no_quota = [&](const auto& item) { return quotas.find(item.first) == nullptr; };
  std::erase_if(uses_, has_no_quota);
  std::erase_if(census_memory_.shares, has_no_quota);
  for (auto& [tenant, use] : uses_) {
    const auto rate = static_cast<double>(quotas.find(tenant)->quota.rate);
    use.debt = std::clamp(use.debt - rate * seconds, 0.0, kMostDebt * rate);
    use.rate = static_cast<uint64_t>(use.calls);
    use.calls *= kept;
    use.demand = 0;
    for (auto& [boot, demand] : use.demands) use.demand += demand *= kept;
    std::erase_if(use.demands, [](const auto& item) { return item.second < 0.01; });
  }
  if (census_ || !quotas.accounts.empty()) count_held();
}

// Trimmed bytes are given back only together with the count of those that are held, so none goes uncounted.
void QuotaKeeper::count_held() {
  const State& committed = raft_.log().committed();
  census_memory_.watch(env_.now, raft_.tip(), progress_);
  if (!census_) {
    const std::pair wanted{committed.trims().before, committed.quotas().version};
    // Tags may have been released since the last census, and bytes may be reported only after their trim.
    const bool may_free = std::ranges::any_of(committed.quotas().accounts, [&](const QuotaAccount& account) {
      return account.held_bytes > 0 || has_bucket_below(account, committed.trims().before);
    });
    if (env_.now < census_at_ || (wanted == counted_for_ && !may_free)) return;
    counted_for_ = wanted;
    census_at_ = env_.now;
    census_.emplace(env_, committed, progress_, census_memory_);
  }
  if (!census_->done()) return;
  if (census_->has_missed_a_shard()) counted_for_ = {};
  entry::QuotaUse entry{.held_before = census_->before()};
  for (const QuotaAccount& account : raft_.tip().quotas().accounts) {
    const std::optional<uint64_t> bytes = census_->settle(account);
    const bool frees = has_bucket_below(account, entry.held_before);
    if (bytes && (frees || bytes != account.held_bytes)) entry.held.push_back({account.tenant, *bytes});
  }
  if (!entry.held.empty()) raft_.propose(entry);
  census_.reset();
  census_at_ = env_.now + std::clamp<Duration>(kPauseForEachCensus * (env_.now - census_at_), kCensusPause,
                                               kLongestCensusPause);
}

bool QuotaKeeper::set(const wire::Quota& quota, std::optional<MetaIndex> if_version) {
  const MetaIndex version = raft_.tip().quotas().version;
  if (version != changes_upto_ || changes_.size() > 2 * wire::kMaxQuotas) {
    changes_.clear();
    changes_after_ = changes_upto_ = version;
  }
  if (if_version && *if_version != version) {
    const MetaIndex date(if_version->value ^ wire::kOfOwnTenant);
    const auto change = changes_.find(quota.tenant);
    if (date > version || date < (change != changes_.end() ? change->second : changes_after_)) return false;
  }
  raft_.propose(entry::SetQuota{quota});
  changes_[quota.tenant] = changes_upto_ = raft_.tip().quotas().version;
  return true;
}

wire::QuotaList QuotaKeeper::list() const {
  const Quotas& quotas = raft_.tip().quotas();
  wire::QuotaList list{quotas.version};
  for (const QuotaAccount& account : quotas.accounts) {
    const auto use = uses_.find(account.tenant);
    list.quotas.push_back({account.quota, use == uses_.end() ? 0 : use->second.rate, account.stored_bytes(),
                           account.held_bytes});
  }
  std::ranges::sort(list.quotas, {}, [](const auto& status) { return Bytes(status.quota.tenant); });
  return list;
}

void QuotaKeeper::describe(Health& health) const {
  for (const auto& [quota, rate, stored_bytes, held_bytes] : list().quotas) {
    const size_t first = health.metrics.size();
    const auto use = uses_.find(tenant_named(quota.tenant));
    health.gauge("tenant_rate", "Calls a second of a tenant that has a quota.", rate);
    health.gauge("tenant_stored_bytes", "What it stores, counting one replica.", stored_bytes);
    health.gauge("tenant_held_bytes", "The part of that which only holds keep.", held_bytes);
    health.counter("tenant_throttled_total", "Its calls that were refused for their rate in this term.",
                   use == uses_.end() ? 0 : use->second.refused_calls);
    if (quota.rate > 0) health.gauge("tenant_rate_limit", "The calls a second that it may make.", quota.rate);
    if (quota.stored_bytes > 0)
      health.gauge("tenant_stored_bytes_limit", "What it may store.", quota.stored_bytes);
    for (Metric& metric : std::span(health.metrics).subspan(first)) metric.tenant = quota.tenant;
  }
}

}  // namespace metalog

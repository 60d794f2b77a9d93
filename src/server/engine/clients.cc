#include "server/engine/clients.h"

#include <algorithm>

#include "common/base/fair_share.h"
#include "common/wire/conflict.h"
#include "server/engine/meters.h"

namespace metalog::engine {
namespace {

using wire::ErrorCode;

// A tenant may hold this many bytes for each that is still free.
constexpr size_t kBytesForAFreeOne = 4;
constexpr Duration kCrowdedPeriod = 10ms;
constexpr uint64_t kArrivalsForEachQueued = 8;
constexpr Duration kLongestPause = 1s;
constexpr Duration kPutOffFor = 1s;  // From the request's arrival.
constexpr size_t kMaxLargePages = 8;
constexpr size_t kMaxLargePagesEach = 4;
constexpr size_t kMaxLargePagesOfATenant = 6;  // Unless it is the only one.
// A client has neighbours for this long after another's request.
constexpr Duration kCompany = 100ms;
// For a client that has neighbours, and has lately asked for more large pages than it may have.
constexpr size_t kMaxLargePagesIfGreedy = 2;
constexpr size_t kScanPageBytesIfGreedy = 512 * kKiB;
constexpr Duration kGreedyFor = 100ms;
constexpr uint8_t kMaxPermitBackoff = 16;
constexpr size_t kMaxUnreadBytes = 24 * kMiB;
constexpr Duration kTimeToTakeAPage = 1s;
// However little memory a loop has, it has room for the largest pages, and for one client's unread answers.
constexpr size_t kLeastPageBytes = 2 * wire::kPageBytes;
constexpr size_t kLeastClientBytes = kMaxUnreadBytes + kLeastPageBytes;

}  // namespace

Clients::Clients(Env& env, size_t budget_bytes)
    : env_(env), budget_bytes_(budget_bytes), most_page_bytes_(std::max(budget_bytes, kMaxUnreadBytes)) {
  env.outbox.limits = {.kept_bytes = std::max(budget_bytes / 2, 2 * kLeastPageBytes),
                       .client_bytes = std::max(2 * budget_bytes, kLeastClientBytes)};
}

void Clients::turn_to(Address client) {
  if (std::exchange(latest_client_, client) != client) earlier_request_at_ = latest_request_at_;
  std::unique_ptr<Account>& account = accounts_[client];
  if (!account) {
    const TenantId id = env_.tenant_of(client);
    account = std::make_unique<Account>(Account{.tenant = &tenants_[id]});
    account->tenant->id = id;
    if (meters_ != nullptr) account->tenant->meter = meters_->find(id);
    ++account->tenant->clients;
  }
  latest_account_ = account.get();
}

// A client slows all its calls alike. So it isn't told while only a few queue, as for one busy shard of many.
void Clients::note_queued(Address client, Duration wait, bool lacks_memory) {
  const auto found = accounts_.find(client);
  if (found == accounts_.end() || found->second->period_ends == kNever) return;
  Account& account = *found->second;
  ++account.queued;
  account.queued_for += wait;
  if (env_.now < account.period_ends || (wait <= env_.tuning.tolerable_client_queue && !lacks_memory)) return;
  if (account.queued * kArrivalsForEachQueued >= account.arrivals) {
    ++crowded_;
    env_.shares->note_marked(account.tenant->id, std::min(account.queued, account.arrivals) * kRequestCost);
    const Duration mean = std::min<Duration>(account.queued_for / account.queued, kLongestPause);
    env_.send(client, wire::Crowded{.queued_ms = static_cast<uint16_t>(mean / 1ms)});
  }
  account.period_ends = env_.now + kCrowdedPeriod;
  account.arrivals = account.queued = 0;
  account.queued_for = {};
}

bool Clients::turn_away(const Caller& caller) {
  if (!stopping_ && !caller.blocking) note_queued(caller.client, {}, true);
  refuse(caller, stopping_ ? Refusal{ErrorCode::kUnavailable, "the engine is stopping"} : too_busy());
  return false;
}

void Clients::follow_quotas(Meters& meters) {
  if (!meters.follow_quotas()) return;
  meters_ = &meters;
  for (auto& [id, tenant] : tenants_) tenant.meter = meters.find(id);
}

bool Clients::is_within_rate(const Caller& caller, size_t request_bytes) {
  Meter& meter = *caller.account->tenant->meter;
  if (meter.take_call(env_.now)) {
    meter.add_transfer(request_bytes);
    return true;
  }
  refuse_for_rate(caller);
  return false;
}

void Clients::refuse_for_rate(const Caller& caller) {
  const wire::Quota& quota = caller.account->tenant->meter->quota();
  if (!caller.blocking) note_queued(caller.client, {}, true);
  refuse(caller, {ErrorCode::kOverloaded,
                  text("tenant ", quota.tenant, " is over its quota of ", quota.rate, " calls a second")});
}

bool Clients::is_within_budget(const Caller& caller, size_t size_bytes) {
  const size_t own_bytes = caller.account->held_by(caller);
  const size_t tenant_bytes = caller.account->tenant->held_by(caller);
  const size_t all_bytes = total_.held_by(caller);
  // An engine with nothing else in flight takes any request, however little memory it was given.
  if (all_bytes == caller.held_bytes) return true;
  const size_t left_free_bytes = own_bytes + (tenant_bytes - own_bytes) / kBytesForAFreeOne;
  return all_bytes + size_bytes + left_free_bytes <= budget_bytes_ &&
         leaves_enough(tenant_bytes, budget_bytes_ - all_bytes - size_bytes, budget_bytes_,
                       kBytesForAFreeOne);
}

bool Clients::has_neighbours(Address client) const {
  return env_.now < (client == latest_client_ ? earlier_request_at_ : latest_request_at_) + kCompany;
}

bool Clients::is_greedy(Address client) const {
  const auto found = accounts_.find(client);
  return found != accounts_.end() && env_.now < found->second->greedy_until && has_neighbours(client);
}

size_t Clients::scan_page_bytes(Address client, size_t record_bytes) const {
  if (!is_greedy(client)) return wire::kPageBytes;
  // A page of a single record would be fetched without a permit.
  return std::clamp<size_t>(2 * record_bytes, kScanPageBytesIfGreedy, wire::kPageBytes);
}

size_t Clients::unread_bytes(Address client) const {
  return env_.backlog_bytes(client) + env_.outbox.stream_to(client).size();
}

// One large record may answer reads on thousands of connections, and is fetched faster than they take it.
// A connection that is slow or has stopped soon counts no more, since it would keep all others waiting.
// The pages of the tenant's other connections count from their permits, and whole until they are taken.
size_t Clients::bytes_on_the_way(const Caller& caller) {
  Tenant& tenant = *caller.account->tenant;
  size_t sum_bytes = (tenant.large_pages - caller.account->large_pages) * tenant.large_page_bytes;
  for (auto next = tenant.receivers.begin(); next != tenant.receivers.end();) {
    const size_t size_bytes = env_.now < next->second + kTimeToTakeAPage ? unread_bytes(next->first) : 0;
    if (size_bytes > 0)
      sum_bytes += size_bytes + (next->first == caller.client ? 0 : tenant.large_page_bytes);
    next = size_bytes == 0 ? tenant.receivers.erase(next) : std::next(next);
  }
  return sum_bytes;
}

bool Clients::permit_large_page(Caller& caller) {
  if (caller.large_page) return true;
  Account& account = *caller.account;
  if (account.large_pages >= (is_greedy(caller.client) ? kMaxLargePagesIfGreedy : kMaxLargePagesEach)) {
    account.greedy_until = env_.now + kGreedyFor;
    return false;
  }
  if (total_.large_pages == kMaxLargePages ||
      (tenants_.size() > 1 && account.tenant->large_pages >= kMaxLargePagesOfATenant) ||
      unread_bytes(caller.client) + (account.large_pages + 1) * wire::kPageBytes > kMaxUnreadBytes ||
      bytes_on_the_way(caller) > std::max(budget_bytes_, kLeastPageBytes)) {
    return false;
  }
  for_each_usage(caller, [](Usage& usage) { ++usage.large_pages; });
  return caller.large_page = true;
}

void Clients::return_permit(Caller& caller) {
  if (std::exchange(caller.large_page, false))
    for_each_usage(caller, [](Usage& usage) { --usage.large_pages; });
}

Time Clients::next_permit_try(Caller& caller) {
  caller.permit_tries = std::min<uint8_t>(caller.permit_tries + 1, kMaxPermitBackoff);
  return std::min(env_.now + env_.random.between(0ms, 1ms * caller.permit_tries * caller.permit_tries),
                  caller.deadline);
}

// As with memory for requests, a tenant must leave a quarter as much as it takes.
bool Clients::fits_in_turn(const Caller& caller, size_t page_bytes) {
  Tenant& tenant = *caller.account->tenant;
  if (std::exchange(tenant.turn, turn_) != turn_) tenant.page_bytes = 0;
  if (page_bytes_ + page_bytes + tenant.page_bytes / 4 > most_page_bytes_) return false;
  tenant.page_bytes += page_bytes;
  page_bytes_ += page_bytes;
  return true;
}

void Clients::put_off(const Caller& caller, ShardId shard, bool maybe_applied) {
  put_off_.push({std::min(caller.began + kPutOffFor, caller.deadline), caller.client, caller.request, shard,
                 maybe_applied});
  release(caller);
}

void Clients::refuse_put_off() {
  const size_t most_kept = stopping_ ? 0 : budget_bytes_ / 8 / sizeof(PutOff);
  for (; put_off_.size() > most_kept || next_timer() <= env_.now; put_off_.pop()) {
    const PutOff& next = put_off_.top();
    if (!accounts_.contains(next.client)) continue;
    const std::string awaited =
        next.shard == kShardOfALink ? "the shard of a further tag" : text("shard ", next.shard);
    refuse({next.client, next.request},
           {ErrorCode::kUnavailable, "timed out waiting for " + awaited, {}, next.maybe_applied});
  }
}

void Clients::end_turn() {
  if (!put_off_.empty()) refuse_put_off();
  ++turn_;
  page_bytes_ = 0;
  env_.awaits_answer = total_.bytes[0] > 0;
}

bool Clients::may_send(const Caller& caller, size_t page_bytes) {
  const bool is_reading = unread_bytes(caller.client) <= kMaxUnreadBytes;
  if (is_reading && fits_in_turn(caller, page_bytes)) return true;
  refuse(caller, {ErrorCode::kOverloaded, is_reading ? "the engine has too many answers to send"
                                                     : "this connection has too many unread answers"});
  return false;
}

void Clients::on_resume(Address client, const wire::Resume& resume) {
  turn_to(client);
  if ((resume.wishes & wire::Resume::kTellTrimPoint) != 0) latest_account_->told_trim_point = {};
  if ((resume.wishes & wire::Resume::kTellCrowded) != 0) latest_account_->period_ends = {};
  if ((resume.wishes & wire::Resume::kTellMissing) != 0) latest_account_->wants_missing = true;
}

void Clients::tell_trim_point(const Caller& caller) {
  caller.account->told_trim_point = trim_point_;
  env_.send(caller.client, wire::NewTrimPoint{.before = trim_point_});
}

void Clients::refuse(const Caller& caller, const Refusal& refusal) {
  overloaded_ += refusal.code == ErrorCode::kOverloaded ? 1 : 0;
  unavailable_ += refusal.code == ErrorCode::kUnavailable ? 1 : 0;
  const bool retry = refusal.retry || refusal.code == ErrorCode::kOverloaded ||
                     refusal.code == ErrorCode::kUnavailable || refusal.code == ErrorCode::kDiskFull;
  answer(caller, wire::Error{caller.request, refusal.code, refusal.maybe_applied, retry, refusal.seq,
                             refusal.message});
}

void Clients::refuse_as_conflict(const Caller& caller, const Refusal& refusal, Bytes missing) {
  if (missing.empty() || unread_bytes(caller.client) > kMaxUnreadBytes ||
      !fits_in_turn(caller, missing.size()))
    return refuse(caller, refusal);
  if (Meter* meter = caller.account->tenant->meter) meter->add_transfer(missing.size());
  answer(caller, wire::Conflict{{caller.request, refusal.code, refusal.maybe_applied, false, refusal.seq,
                                 refusal.message},
                                missing});
}

void Clients::abandon(const Caller& caller, const std::optional<Refusal>& refusal, bool maybe_applied) {
  if (!refusal) return release(caller);
  refuse(caller, {refusal->code, refusal->message, refusal->seq, maybe_applied});
}

Token Clients::any_request_of(Address client, Pool pool) const {
  const auto found = accounts_.find(client);
  return found == accounts_.end() ? 0 : requests_.any_of(found->second->requests, pool);
}

std::vector<Token> Clients::requests_of(Address client, Pool pool) const {
  const auto found = accounts_.find(client);
  return found == accounts_.end() ? std::vector<Token>() : requests_.all_of(found->second->requests, pool);
}

void Clients::forget(Address client) {
  const auto found = accounts_.find(client);
  if (found == accounts_.end()) return;
  const Account& account = *found->second;
  CHECK(account.bytes[0] == 0 && account.bytes[1] == 0);
  CHECK(std::ranges::max(account.requests) == 0);
  if (--account.tenant->clients == 0) tenants_.erase(TenantId{account.tenant->id});
  accounts_.erase(found);
  latest_account_ = nullptr;
}

void Clients::describe(Health& health) const {
  health.gauge("engine_clients", "Connections that have sent a request.", accounts_.size());
  health.gauge("engine_request_bytes", "Memory held by requests in flight.",
               total_.bytes[0] + total_.bytes[1]);
  health.counter("engine_crowded_total", "Times that a client was told to send less.", crowded_);
  health.counter("engine_overloaded_total", "Requests refused because of overload.", overloaded_);
  health.counter("engine_unavailable_total", "Requests that reached their deadline.", unavailable_);
}

}  // namespace metalog::engine

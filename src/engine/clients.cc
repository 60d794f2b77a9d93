#include "engine/clients.h"

namespace metalog::engine {
namespace {

using wire::ErrorCode;

// A slot, with its small buffers.
constexpr size_t kRequestOverheadBytes = 768;
constexpr size_t kMaxLargePages = 8;
constexpr size_t kMaxLargePagesEach = 4;
// A client has neighbours for this long after another's request.
constexpr Duration kCompany = 100ms;
// For a client that has neighbours, and has lately asked for more large pages than it may have.
constexpr size_t kMaxLargePagesIfGreedy = 2;
constexpr size_t kScanPageBytesIfGreedy = 512 * kKiB;
constexpr Duration kGreedyFor = 100ms;
constexpr uint8_t kMaxPermitBackoff = 16;
constexpr size_t kMaxUnreadBytes = 24 * kMiB;
// A page this small is cheaper to send than to think about.
constexpr size_t kTinyPageBytes = 2 * kKiB;

}  // namespace

bool Clients::admit(Caller& caller, size_t request_bytes) {
  if (std::exchange(latest_client_, caller.client) != caller.client)
    earlier_company_until_ = latest_company_until_;
  latest_company_until_ = env_.now + kCompany;
  if (reserve(caller, request_bytes + kRequestOverheadBytes)) return true;
  refuse(caller, too_busy());
  return false;
}

bool Clients::reserve(Caller& caller, size_t size_bytes) {
  Account& account = accounts_[caller.client];
  // An engine with nothing else in flight takes any request, however little memory it was given.
  const bool alone = total_.held_bytes == caller.held_bytes;
  if (!alone && total_.held_bytes + account.held_bytes + size_bytes > budget_bytes_) return false;
  caller.held_bytes += static_cast<uint32_t>(size_bytes);
  account.held_bytes += size_bytes;
  total_.held_bytes += size_bytes;
  return true;
}

bool Clients::has_neighbours(Address client) const {
  return env_.now < (client == latest_client_ ? earlier_company_until_ : latest_company_until_);
}

bool Clients::is_greedy(Address client) const {
  const auto found = accounts_.find(client);
  return found != accounts_.end() && env_.now < found->second.greedy_until && has_neighbours(client);
}

bool Clients::quota_is_full(Address client) const {
  if (!has_neighbours(client)) return false;
  const auto found = accounts_.find(client);
  return found != accounts_.end() && found->second.quota.is_full(env_.now);
}

void Clients::enter_quota(Caller& caller) {
  caller.quota_bytes = caller.held_bytes;
  caller.quota_period = accounts_[caller.client].quota.enter(env_.now, caller.quota_bytes);
}

size_t Clients::scan_page_bytes(Address client, size_t record_bytes) const {
  if (!is_greedy(client)) return wire::kPageBytes;
  // A page of a single record would be fetched without a permit.
  return std::clamp<size_t>(2 * record_bytes, kScanPageBytesIfGreedy, wire::kPageBytes);
}

size_t Clients::unread_bytes(Address client) const {
  return env_.backlog_bytes(client) + env_.outbox.stream_to(client).size();
}

bool Clients::permit_large_page(Caller& caller) {
  if (caller.large_page) return true;
  Account& account = accounts_[caller.client];
  if (account.large_pages >= (is_greedy(caller.client) ? kMaxLargePagesIfGreedy : kMaxLargePagesEach)) {
    account.greedy_until = env_.now + kGreedyFor;
    return false;
  }
  if (total_.large_pages == kMaxLargePages ||
      unread_bytes(caller.client) + (account.large_pages + 1) * wire::kPageBytes > kMaxUnreadBytes) {
    return false;
  }
  ++account.large_pages;
  ++total_.large_pages;
  return caller.large_page = true;
}

Time Clients::next_permit_try(Caller& caller) {
  caller.permit_tries = std::min<uint8_t>(caller.permit_tries + 1, kMaxPermitBackoff);
  return std::min(env_.now + env_.random.between(0ms, 1ms * caller.permit_tries * caller.permit_tries),
                  caller.deadline);
}

void Clients::answer_page(const Caller& caller, const wire::Page& page) {
  if (page.items.size() > kTinyPageBytes && !caller.large_page &&
      unread_bytes(caller.client) > kMaxUnreadBytes) {
    return refuse(caller, {ErrorCode::kOverloaded, "this connection has too many unread answers"});
  }
  answer(caller, page);
}

void Clients::refuse(const Caller& caller, const Refusal& refusal) {
  overloaded_ += refusal.code == ErrorCode::kOverloaded ? 1 : 0;
  unavailable_ += refusal.code == ErrorCode::kUnavailable ? 1 : 0;
  const bool retry = refusal.code == ErrorCode::kOverloaded || refusal.code == ErrorCode::kUnavailable ||
                     refusal.code == ErrorCode::kDiskFull;
  answer(caller, wire::Error{caller.request, refusal.code, refusal.maybe_applied, retry, refusal.seq,
                             refusal.message});
}

void Clients::release(const Caller& caller) {
  if (caller.held_bytes == 0) return;
  Account& own = accounts_[caller.client];
  own.quota.leave(caller.quota_period, caller.quota_bytes);
  for (Account* account : {&own, &total_}) {
    account->held_bytes -= caller.held_bytes;
    account->large_pages -= caller.large_page ? 1 : 0;
  }
}

bool Clients::has_requests(Address client) const {
  const auto found = accounts_.find(client);
  return found != accounts_.end() && found->second.held_bytes > 0;
}

void Clients::describe(Health& health) const {
  health.gauge("engine_clients", "Connections that have sent a request.", accounts_.size());
  health.gauge("engine_request_bytes", "Memory held by requests in flight.", total_.held_bytes);
  health.counter("engine_overloaded_total", "Requests refused because of overload.", overloaded_);
  health.counter("engine_unavailable_total", "Requests that reached their deadline.", unavailable_);
}

}  // namespace metalog::engine

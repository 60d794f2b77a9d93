// Shares an engine's memory for requests among its tenants and their clients, and carries their answers.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <queue>
#include <string>

#include "common/actor/actor.h"
#include "common/actor/tenant_shares.h"
#include "common/wire/client.h"
#include "common/wire/watermark.h"
#include "server/engine/meter.h"
#include "server/engine/request_lists.h"

namespace metalog::engine {

struct Account;
class Meters;

// Whom a request came from, and what it holds until it is answered.
struct Caller {
  // `head` has a request's number and its timeout. A slot's is filled in place, since the copy of a struct
  // that was just written stalls the processor.
  void reset(Address from, const auto& head, Time now) {
    client = from;
    request = head.request;
    deadline = now + (head.timeout_ms == 0 ? 5s : std::chrono::milliseconds(head.timeout_ms));
    began = now;
    held_bytes = link = permit_tries = 0;
    blocking = large_page = false;
  }

  Address client{};
  uint64_t request = 0;
  TenantId tenant{};  // Set once it is admitted.
  Time deadline;
  Time began;
  Account* account = nullptr;  // Its client's, once it is admitted.
  uint32_t held_bytes = 0;
  RequestLists::Link link = 0;  // Set once it has a slot.
  bool blocking = false;
  bool large_page = false;
  uint8_t permit_tries = 0;
};

struct Refusal {
  wire::ErrorCode code{};
  std::string message;
  SeqNum seq;
  bool maybe_applied = false;
  bool retry = false;  // Some codes imply it.
};

inline Refusal too_busy() {
  return {wire::ErrorCode::kOverloaded, "the engine has too many requests in flight"};
}

inline Refusal too_busy(ShardId shard) {
  return {wire::ErrorCode::kOverloaded, text("too many requests of this client wait for shard ", shard)};
}

// A read that fits this needs no permit.
inline constexpr uint32_t kSmallPageBytes = 128 * kKiB;

// What requests hold: those of a client, of a tenant, or all.
struct Usage {
  size_t& held_by(const Caller& caller) { return bytes[caller.blocking ? 1 : 0]; }

  std::array<size_t, 2> bytes{};  // Of other requests, and of blocking reads.
  size_t large_pages = 0;
};

struct Tenant : Usage {
  TenantId id{};
  Meter* meter = nullptr;  // If it has a quota.
  size_t clients = 0;
  uint64_t turn = 0;
  size_t page_bytes = 0;              // Sent in that turn.
  std::map<Address, Time> receivers;  // When each was last sent a large page, if it may still be taking that.
  size_t large_page_bytes = 0;        // Of the last one.
};

struct Account : Usage {
  Tenant* tenant = nullptr;
  RequestLists::List requests{};
  Time greedy_until;
  bool wants_missing = false;  // As in wire::Conflict.
  // The requests that came, and those that queued, in a period that ends no sooner than this.
  uint64_t arrivals = 0;
  uint64_t queued = 0;
  Duration queued_for{};
  Time period_ends = kNever;               // It stays so unless the client wants to be told of queues.
  SeqNum told_trim_point = SeqNum::max();  // It stays so unless the client wants to be told.
};

class Clients {
 public:
  // Answers that are on their way get a multiple of the budget too.
  Clients(Env& env, size_t budget_bytes);

  // Reserves memory for a request, or else refuses it. A client that floods gets at most half of the budget,
  // and a tenant four fifths, so there is room for those that don't. Blocking reads stay for hours, so they
  // have a second budget of the same size.
  [[nodiscard]] bool admit(Caller& caller, size_t request_bytes) {
    if (caller.client != latest_client_ || latest_account_ == nullptr) turn_to(caller.client);
    caller.account = latest_account_;
    caller.tenant = latest_account_->tenant->id;
    latest_request_at_ = env_.now;
    ++latest_account_->arrivals;
    if (latest_account_->tenant->meter != nullptr && !is_within_rate(caller, request_bytes)) return false;
    if (env_.shares->marks(caller.tenant, caller.client, kRequestCost + request_bytes,
                           kTimesInItsOwnLine * env_.tuning.tolerable_client_queue) &&
        latest_account_->bytes[0] >= kLeastBytesToSlowDown)
      note_queued(caller.client, env_.queue_delay.get());
    return (!stopping_ && reserve(caller, request_bytes + kRequestOverheadBytes)) || turn_away(caller);
  }
  // A request of this client has waited so long for its turn, or would have.
  [[gnu::noinline]] void note_queued(Address client, Duration wait, bool lacks_memory = false);
  // Call it whenever the metalog may have changed a quota.
  void follow_quotas(Meters& meters);
  // From now on it admits nothing.
  void stop() { stopping_ = true; }
  bool is_stopping() const { return stopping_; }
  bool has_blocking_reads() const { return total_.bytes[1] > 0; }
  // Requests hold half of what one client may.
  bool is_short_of_memory() const { return total_.bytes[0] > budget_bytes_ / 4; }
  // Reserves more for a request that was admitted, if its client's share allows.
  [[nodiscard]] bool reserve(Caller& caller, size_t size_bytes) {
    // No share binds while half of the budget is free.
    if (total_.held_by(caller) + size_bytes > budget_bytes_ / 2 && !is_within_budget(caller, size_bytes))
      return false;
    for_each_usage(caller, [&, kind = caller.blocking](Usage& usage) { usage.bytes[kind] += size_bytes; });
    caller.held_bytes += static_cast<uint32_t>(size_bytes);
    return true;
  }
  // Undoes that.
  void unreserve(Caller& caller, size_t size_bytes) {
    CHECK(caller.held_bytes > size_bytes);
    for_each_usage(caller, [&](Usage& usage) { usage.held_by(caller) -= size_bytes; });
    caller.held_bytes -= static_cast<uint32_t>(size_bytes);
  }
  // Notes which slot a request has, until it ends.
  void track(Caller& caller, Token token) {
    CHECK(caller.link == 0 && caller.held_bytes > 0);
    caller.link = requests_.add(caller.account->requests, token);
  }
  // A permit to fetch a full page. There are few, and none for a client that isn't reading its answers.
  [[nodiscard]] bool permit_large_page(Caller& caller);
  void return_permit(Caller& caller);

  // How full to make a page of the whole log. Others' answers queue behind it, so a flood gets small ones.
  size_t scan_page_bytes(Address client, size_t record_bytes) const;
  // When to ask for a permit again. It backs off, since one client may have thousands waiting.
  Time next_permit_try(Caller& caller);

  // For an admitted request, before an answer that may be large. If not, it has refused the request.
  [[nodiscard]] bool may_send(const Caller& caller, size_t page_bytes);

  void on_resume(Address client, const wire::Resume& resume);
  // Clients that have asked for it are told ahead of their next answer.
  void set_trim_point(SeqNum before) { trim_point_ = before; }

  // Each of these ends the request.
  template <class T>
  void answer(const Caller& caller, const T& message) {
    if (caller.held_bytes != 0 && caller.account->told_trim_point < trim_point_) tell_trim_point(caller);
    env_.send(caller.client, message);
    release(caller);
  }
  void answer_page(const Caller& caller, const wire::Page& page) {
    if (page.items.size() >= wire::kBytesForEachCall && caller.account->tenant->meter != nullptr &&
        !caller.account->tenant->meter->take_page(env_.now, page.items.size()))
      return refuse_for_rate(caller);
    if (caller.large_page) {
      caller.account->tenant->receivers[caller.client] = env_.now;
      caller.account->tenant->large_page_bytes = page.items.size();
    }
    if (page.items.size() <= kTinyPageBytes || caller.large_page || may_send(caller, page.items.size()))
      answer(caller, page);
  }
  void answer_result(const Caller& caller, Bytes result) {
    if (may_send(caller, result.size())) answer(caller, wire::Done{caller.request, result});
  }
  void refuse(const Caller& caller, const Refusal& refusal);
  // Frees the memory of a request whose shard is silent, and refuses it a while later. At once, its client
  // would keep repeating it, and as `overloaded`, would slow its calls to all shards.
  void put_off(const Caller& caller, ShardId shard, bool maybe_applied);
  static constexpr ShardId kShardOfALink = std::numeric_limits<ShardId>::max();  // Only its home knows which.
  // The `missing` items are left out if there is no room for them.
  void refuse_as_conflict(const Caller& caller, const Refusal& refusal, Bytes missing);
  void release(const Caller& caller) {
    if (caller.held_bytes == 0) return;
    CHECK(caller.account->held_by(caller) >= caller.held_bytes);
    if (caller.link != 0) requests_.remove(caller.account->requests, caller.link);
    for_each_usage(caller,
                   [&, kind = caller.blocking](Usage& usage) { usage.bytes[kind] -= caller.held_bytes; });
    if (caller.large_page) for_each_usage(caller, [](Usage& usage) { --usage.large_pages; });
  }

  // For a client that is gone there is no refusal to send.
  void abandon(const Caller& caller, const std::optional<Refusal>& refusal, bool maybe_applied = false);

  // The slot of one of its tracked requests. Zero if there is none.
  Token any_request_of(Address client, Pool pool) const;
  std::vector<Token> requests_of(Address client, Pool pool) const;
  // Its requests must have ended.
  void forget(Address client);
  void end_turn();
  Time next_timer() const { return put_off_.empty() ? kNever : put_off_.top().due; }
  void describe(Health& health) const;

 private:
  struct PutOff {
    auto operator<=>(const PutOff&) const = default;

    Time due;
    Address client{};
    uint64_t request = 0;
    ShardId shard = 0;
    bool maybe_applied = false;
  };

  void refuse_put_off();
  [[gnu::noinline]] void tell_trim_point(const Caller& caller);
  static constexpr size_t kRequestOverheadBytes = 768;  // A slot, with its small buffers.
  // No client's window gets smaller, and in a crowd the notices would be half of what an engine sends.
  static constexpr size_t kLeastBytesToSlowDown = 8 * kRequestOverheadBytes;
  // A page this small is cheaper to send than to think about.
  static constexpr size_t kTinyPageBytes = 2 * kKiB;

  void for_each_usage(const Caller& caller, auto change) {
    change(*caller.account);
    change(*caller.account->tenant);
    change(total_);
  }
  void turn_to(Address client);
  bool turn_away(const Caller& caller);                                               // Always false.
  [[gnu::noinline]] bool is_within_rate(const Caller& caller, size_t request_bytes);  // Refuses it if not.
  void refuse_for_rate(const Caller& caller);
  bool is_within_budget(const Caller& caller, size_t size_bytes);
  size_t bytes_on_the_way(const Caller& caller);
  bool fits_in_turn(const Caller& caller, size_t page_bytes);
  bool has_neighbours(Address client) const;
  bool is_greedy(Address client) const;
  size_t unread_bytes(Address client) const;

  Env& env_;
  Meters* meters_ = nullptr;  // Until the metalog has come.
  SeqNum trim_point_;
  const size_t budget_bytes_;
  // One record can wake thousands of reads, and the driver sees their pages only when the turn ends.
  const size_t most_page_bytes_;  // In a turn.
  Usage total_;
  std::map<TenantId, Tenant> tenants_;
  RequestLists requests_;
  std::priority_queue<PutOff, std::vector<PutOff>, std::greater<>> put_off_;
  uint64_t turn_ = 0;
  size_t page_bytes_ = 0;  // Sent in this turn.
  boost::unordered_flat_map<Address, std::unique_ptr<Account>> accounts_;
  Address latest_client_{};
  Account* latest_account_ = nullptr;      // Null once that client is gone.
  Time latest_request_at_ = Time::min();   // That of `latest_client_`,
  Time earlier_request_at_ = Time::min();  // and the last of any other.
  bool stopping_ = false;
  uint64_t crowded_ = 0;
  uint64_t overloaded_ = 0;
  uint64_t unavailable_ = 0;
};

}  // namespace metalog::engine

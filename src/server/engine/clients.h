// Shares an engine's memory for requests among its tenants and their clients, and carries their answers.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <string>

#include "common/actor/actor.h"
#include "common/actor/env.h"
#include "common/wire/client.h"
#include "server/engine/request_lists.h"

namespace metalog::engine {

struct Account;

// Whom a request came from, and what it holds until it is answered.
struct Caller {
  Address client{};
  uint64_t request = 0;
  Time deadline;
  Time began;
  Account* account = nullptr;  // Its client's, once it is admitted.
  uint32_t held_bytes = 0;
  RequestLists::Link link = 0;  // Set once it has a slot.
  bool blocking = false;
  bool large_page = false;
  uint8_t permit_tries = 0;
  SeqNum since;        // For an append: as in wire::ShardAppend,
  bool dated = false;  // and whether the client gave it.
  bool id_was_quoted = false;
  wire::HoldChange hold{};
  bool came_early = false;  // Before the engine had the metalog, so `since` is only the lowest there is.
  SeqNum upto;              // For a release: as in wire::ShardAppend.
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
  size_t clients = 0;
  uint64_t turn = 0;
  size_t page_bytes = 0;  // Sent in that turn.
};

struct Account : Usage {
  Tenant* tenant = nullptr;
  RequestLists::Link requests = 0;
  Time greedy_until;
};

class Clients {
 public:
  Clients(Env& env, size_t budget_bytes) : env_(env), budget_bytes_(budget_bytes) {}

  // Reserves memory for a request, or else refuses it. A client that floods gets at most half of the budget,
  // and a tenant four fifths, so there is room for those that don't. Blocking reads stay for hours, so they
  // have a second budget of the same size.
  [[nodiscard]] bool admit(Caller& caller, size_t request_bytes);
  // Reserves more for a request that was admitted, if its client's share allows.
  [[nodiscard]] bool reserve(Caller& caller, size_t size_bytes);
  // Notes which slot a request has, until it ends.
  void track(Caller& caller, Token token);
  // A permit to fetch a full page. There are few, and none for a client that isn't reading its answers.
  [[nodiscard]] bool permit_large_page(Caller& caller);
  void return_permit(Caller& caller);

  // How full to make a page of the whole log. Others' answers queue behind it, so a flood gets small ones.
  size_t scan_page_bytes(Address client, size_t record_bytes) const;
  // When to ask for a permit again. It backs off, since one client may have thousands waiting.
  Time next_permit_try(Caller& caller);

  // Each of these ends the request.
  template <class T>
  void answer(const Caller& caller, const T& message) {
    env_.send(caller.client, message);
    release(caller);
  }
  void answer_page(const Caller& caller, const wire::Page& page);
  void refuse(const Caller& caller, const Refusal& refusal);
  void release(const Caller& caller);

  // For a client that is gone there is no refusal to send.
  void abandon(const Caller& caller, const std::optional<Refusal>& refusal, bool maybe_applied = false);

  // One of its tracked requests, by the token that it had at first. Zero if there is none.
  Token any_request_of(Address client) const;
  // Its requests must have ended.
  void forget(Address client);
  void end_turn();
  void describe(Health& health) const;

 private:
  Account& account_of(Address client);
  bool fits_in_turn(const Caller& caller, size_t page_bytes);
  bool has_neighbours(Address client) const;
  bool is_greedy(Address client) const;
  size_t unread_bytes(Address client) const;

  Env& env_;
  const size_t budget_bytes_;
  Usage total_;
  std::map<TenantId, Tenant> tenants_;
  RequestLists requests_;
  uint64_t turn_ = 0;
  size_t page_bytes_ = 0;  // Sent in this turn.
  boost::unordered_flat_map<Address, std::unique_ptr<Account>> accounts_;
  Address latest_client_{};
  Account* latest_account_ = nullptr;  // Null once that client is gone.
  Time latest_company_until_;          // For all but `latest_client_`, who last sent a request.
  Time earlier_company_until_;         // For that one.
  uint64_t overloaded_ = 0;
  uint64_t unavailable_ = 0;
};

}  // namespace metalog::engine

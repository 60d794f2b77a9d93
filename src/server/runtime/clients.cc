#include "server/runtime/clients.h"

#include <algorithm>

#include "common/security/function_keys.h"
#include "common/wire/workflow.h"
#include "server/runtime/socket.h"

namespace metalog {
namespace {

// Small enough that one client can't fill a turn.
constexpr size_t kReadBytes = 256 * kKiB;
// The same for tiny requests: a read takes about this many, judging by the sizes in the last one.
constexpr size_t kReadRequests = 1024;
constexpr size_t kLeastReadBytes = 32 * kKiB;
// Past this, a client's requests stay in its socket until it has taken its answers.
constexpr size_t kMaxBacklogBytes = 4 * kMiB;
// Closing a connection at once would leave the outcome of a request that is on its way unknown.
constexpr std::chrono::milliseconds kKeptAfterLapse = 10s;
// Well below any silence limit that suits a slow link.
constexpr Duration kProgressPeriod = 100ms;
// So many looks at an empty inbox cost less than one request through the socket.
constexpr uint32_t kMostEmptyLooks = 64;
constexpr size_t kInboxesAhead = 8;

bool is_request(const Message& message) { return message.type > wire::Welcome::kType && message.type < 32; }

}  // namespace

void Clients::on_arrival(ClientArrival arrival, Actor& actor) {
  const Address address = make_address(Role::kClient, ++arrivals_);
  Tenant& tenant = tenants_[arrival.tenant];
  tenant.id = arrival.tenant;
  if (arrival.grant) {
    security_ = &arrival.grant->security;
    tenant.grant = arrival.grant;
    tenant.unlimited = tenant.grant->rights == Rights::all();
    // The secret may have changed since the acceptor looked.
    check(tenant, actor);
  }
  tenant.clients.insert(address);
  Client& client = clients_[address] = {std::move(arrival.connection), std::move(arrival.grant), &tenant};
  client.seen_empty_at = arrival.arrived_after;
  env_.send(address, wire::Welcome{.cluster = env_.cluster});
  // Requests may have come in with the hello.
  receive(address, client, actor);
}

void Clients::on_event(const epoll_event& event, Actor& actor) {
  const Address address{event.data.u64};
  const auto found = clients_.find(address);
  if (found == clients_.end()) return;
  Client& client = found->second;
  const Status flushed = (event.events & EPOLLOUT) != 0 ? client.connection->flush(space_) : Status();
  if (!flushed || event.events == EPOLLOUT) return settle(address, client, flushed);
  receive(address, client, actor);
}

void Clients::look_at_inboxes(Actor& actor) {
  size_t kept = 0;
  for (size_t i = 0; i < watched_.size(); ++i) {
    if (i + kInboxesAhead < watched_.size()) watched_[i + kInboxesAhead].inbox->prefetch();
    if (look_at(watched_[i], actor)) std::swap(watched_[kept++], watched_[i]);
  }
  watched_.resize(kept);
}

bool Clients::look_at(Watched& watched, Actor& actor) {
  wire::Inbox& inbox = *watched.inbox;
  const bool untouched = inbox.is_untouched();
  if (untouched && busy_ && ++watched.empty_looks < kMostEmptyLooks) return true;
  watched.empty_looks = 0;
  auto found = clients_.find(watched.client);
  if (found == clients_.end()) return false;
  if (!inbox.close_untouched()) {
    CHECK(found->second.watched);  // So the list doesn't grow under the caller.
    receive(watched.client, found->second, actor, Source::kInbox);
    found = clients_.find(watched.client);
  }
  return found != clients_.end() && (found->second.watched = inbox.is_open());
}

// A client with a backlog must be slowed down, and an inbox's requests are dated as if nothing came before
// them.
void Clients::open_inbox(Address address, Client& client) {
  Connection& connection = *client.connection;
  if (connection.backlog_bytes() > 0 || client.seen_empty_at) return;
  connection.open_inbox();
  if (!std::exchange(client.watched, true)) watched_.push_back({address, connection.inbox()});
}

void Clients::answer(Address from, Client& client, const wire::AskInbox& ask) {
  const wire::Done done{.request = ask.request};
  Buffer message;
  append_message(message, done);
  if (!client.connection->grant_inbox(space_, message.view())) env_.send(from, done);
}

void Clients::receive(Address from, Client& client, Actor& actor, Source source) {
  env_.arrived_after = client.seen_empty_at.value_or(seen_empty_at_);
  client.heard_at = env_.now;
  const Tenant& tenant = *client.tenant;
  bool sound = true;
  const uint64_t requests_before = requests_;
  size_t request_bytes = 0;
  const size_t limit_bytes = source == Source::kInbox ? 0
                                                      : std::clamp(kReadRequests * client.usual_request_bytes,
                                                                   kLeastReadBytes, kReadBytes);
  const Status status = client.connection->receive(space_, limit_bytes, [&](const Message& request) {
    sound = is_request(request);
    if (!sound) return false;
    ++requests_;
    env_.frames.count_message();
    request_bytes += request.body.size();
    const bool permitted = tenant.unlimited && tenant.lapse.empty();
    const bool is_for_actor = request.type != wire::AskProgress::kType &&
                              request.type != wire::AskInbox::kType &&
                              request.type != wire::FunctionKeys::kType;
    permitted&& is_for_actor ? actor.receive(from, request) : examine(from, client, request, actor);
    return true;
  });
  if (client.connection->left_some_unread()) client.seen_empty_at = env_.arrived_after;
  const uint64_t count = requests_ - requests_before;
  if (env_.now >= client.next_progress && (count == 0 || client.connection->unread_bytes() > 0)) {
    client.next_progress = env_.now + kProgressPeriod;
    env_.send(from, wire::Progress{});
  }
  // A few requests say little about the next ones.
  client.usual_request_bytes = count < kReadRequests / 4 ? kReadBytes : request_bytes / count;
  inbox_requests_ += source == Source::kInbox ? count : 0;
  if (busy_ && client.connection->inbox()) open_inbox(from, client);
  settle(from, client, sound ? status : Failure{"a message isn't a request", EBADMSG});
}

void Clients::examine(Address from, Client& client, const Message& request, Actor& actor) {
  if (const auto ask = request.as<wire::AskProgress>()) {
    client.next_progress = env_.now + kProgressPeriod;
    env_.send(from, wire::Done{.request = ask->request});
  } else if (const auto ask_inbox = request.as<wire::AskInbox>()) {
    answer(from, client, *ask_inbox);
  } else if (permits(from, *client.tenant, request)) {
    request.type == wire::FunctionKeys::kType ? give_keys(from, *client.tenant, request, actor)
                                              : actor.receive(from, request);
  }
}

// An actor knows no secret, but it does refuse what is malformed.
void Clients::give_keys(Address from, const Tenant& tenant, const Message& message, Actor& actor) {
  const auto asked = wire::request_for_keys(message);
  if (!asked) return actor.receive(from, message);
  const auto& [request, voucher] = *asked;
  std::string keys;
  if (voucher.empty() || is_voucher_for(security_, env_.cluster, request.prefix, voucher)) {
    for (const Key& key :
         function_keys(security_, env_.cluster, request.prefix, tenant.grant ? tenant.grant->token : ""))
      keys.append(key.begin(), key.end());
  }
  env_.send(from, wire::Done{request.request, keys});
}

bool Clients::permits(Address from, const Tenant& tenant, const Message& request) {
  const bool lapsed = !tenant.lapse.empty();
  if (tenant.unlimited && !lapsed) return true;
  const std::optional<std::string> reason = lapsed ? tenant.lapse : refusal(tenant.grant->rights, request);
  if (!reason) return true;
  ++denied_;
  // Every request begins with its number.
  env_.send(from,
            wire::Error{.request = request.body.size() >= 8 ? load<uint64_t>(request.body.data()) : 0,
                        .code = lapsed ? wire::ErrorCode::kUnauthenticated : wire::ErrorCode::kForbidden,
                        .message = *reason});
  return false;
}

void Clients::review_tokens(Actor& actor) {
  if (security_ != nullptr && security_->changes() != security_changes_) {
    security_changes_ = security_->changes();
    for (auto& [id, tenant] : tenants_) {
      if (tenant.grant) check(tenant, actor);
    }
  }
  while (!reviews_.empty() && reviews_.begin()->first <= env_.wall_clock_ms()) {
    Tenant& tenant = tenants_.at(reviews_.begin()->second);
    if (tenant.lapse.empty()) {
      check(tenant, actor);
      continue;
    }
    const Failure lapse{tenant.lapse, EACCES};
    // The tenant goes with its last client.
    for (const Address address : std::vector(tenant.clients.begin(), tenant.clients.end())) {
      settle(address, clients_.at(address), lapse);
    }
  }
}

void Clients::check(Tenant& tenant, Actor& actor) {
  const Secrets secrets = security_->secrets();
  const uint64_t now_ms = env_.wall_clock_ms();
  const Result<Rights> rights = check_token(secrets, tenant.grant->token, now_ms);
  if (rights) {
    tenant.lapse.clear();
    tenant.outlasts_change =
        secrets == secrets.newest() || check_token(secrets.newest(), tenant.grant->token, now_ms);
    return set_review(tenant, rights->expires_ms);
  }
  if (!tenant.lapse.empty()) return;
  tenant.lapse = rights.failure().message;
  set_review(tenant, now_ms + kKeptAfterLapse.count());
  for (const Address address : tenant.clients) actor.revoke(address, tenant.lapse);
}

void Clients::set_review(Tenant& tenant, uint64_t at_ms) {
  reviews_.erase({std::exchange(tenant.review_at_ms, at_ms), tenant.id});
  if (at_ms != 0) reviews_.emplace(at_ms, tenant.id);
}

Time Clients::next_review() const {
  if (reviews_.empty()) return kNever;
  const uint64_t at_ms = reviews_.begin()->first;
  // The wall clock may jump, and an expiry may lie past the range of Time.
  const uint64_t left_ms = std::min<uint64_t>(at_ms - std::min(at_ms, env_.wall_clock_ms()), 1000);
  return env_.now + std::chrono::milliseconds(left_ms);
}

void Clients::send(Address to, Bytes messages) {
  const auto found = clients_.find(to);
  if (found != clients_.end()) settle(to, found->second, found->second.connection->send(space_, messages));
}

void Clients::settle(Address address, Client& client, Status status) {
  Connection& connection = *client.connection;
  const bool reading = connection.backlog_bytes() <= kMaxBacklogBytes;
  if (status) status = connection.watch(space_, static_cast<uint64_t>(address), reading);
  if (!reading) {
    client.seen_empty_at = client.seen_empty_at.value_or(seen_empty_at_);
  } else if (client.seen_empty_at && connection.unread_bytes() == 0 &&
             !is_readable(connection.socket().get())) {
    client.seen_empty_at.reset();
  }
  Tenant& tenant = *client.tenant;
  const size_t held_bytes = status ? connection.backlog_bytes() + connection.unread_bytes() : 0;
  for (size_t* sum : {&held_bytes_, &tenant.held_bytes}) *sum = *sum - client.held_bytes + held_bytes;
  client.held_bytes = held_bytes;
  if (status) return;
  env_.log(Severity::kDebug, text("lost the client ", address, ": ", status.failure().message));
  lost_.push_back(address);
  clients_.erase(address);
  tenant.clients.erase(address);
  if (!tenant.clients.empty()) return;
  CHECK(tenant.held_bytes == 0);
  set_review(tenant, 0);
  tenants_.erase(TenantId{tenant.id});
}

void Clients::shed() {
  if (held_bytes_ <= env_.outbox.limits.client_bytes) return;
  // Choosing means looking at every client, so it makes enough room that it is seldom needed.
  const size_t goal_bytes = env_.outbox.limits.client_bytes / 8 * 7;
  // A client ranks by what its tenant holds once the tenant's larger clients are gone.
  std::vector<std::pair<size_t, Address>> ranked;
  for (const auto& [id, tenant] : tenants_) {
    const auto first = static_cast<ptrdiff_t>(ranked.size());
    for (const Address address : tenant.clients)
      ranked.emplace_back(clients_.at(address).held_bytes, address);
    const std::span own(ranked.begin() + first, ranked.end());
    std::ranges::sort(own);
    size_t sum_bytes = 0;
    for (auto& [rank, address] : own) rank = sum_bytes += rank;
  }
  std::ranges::sort(ranked);
  for (; held_bytes_ > goal_bytes; ranked.pop_back()) {
    const Address address = ranked.back().second;
    ++shed_;
    settle(address, clients_.at(address), Failure{"it held the most memory", ENOBUFS});
  }
}

void Clients::close_one_of(TenantId tenant) {
  const auto found = tenants_.find(tenant);
  if (found == tenants_.end()) return;
  const Address quietest = std::ranges::min(found->second.clients, {},
                                            [&](Address address) { return clients_.at(address).heard_at; });
  settle(quietest, clients_.at(quietest), Failure{"another tenant needed its place", EMFILE});
}

TenantId Clients::tenant_of(Address client) const {
  const auto found = clients_.find(client);
  return found == clients_.end() ? TenantId() : found->second.tenant->id;
}

Bytes Clients::token_of(Address client) const {
  const std::shared_ptr<const Grant>& grant = clients_.at(client).grant;
  return grant ? Bytes(grant->token) : Bytes();
}

bool Clients::may_read(Address client, Bytes tag) const {
  const auto found = clients_.find(client);
  return found != clients_.end() && (!found->second.grant || found->second.grant->rights.may_read(tag));
}

size_t Clients::backlog_bytes(Address client) const {
  const auto found = clients_.find(client);
  return found == clients_.end() ? 0 : found->second.connection->backlog_bytes();
}

void Clients::describe(Health& health) const {
  health.gauge("client_connections", "Clients that are connected.", clients_.size());
  size_t outdated = 0;
  for (const auto& [id, tenant] : tenants_) outdated += tenant.outlasts_change ? 0 : tenant.clients.size();
  health.gauge("client_connections_with_old_tokens",
               "Clients whose token isn't signed with the newest secret.", outdated);
  health.gauge("client_buffered_bytes", "Answers not yet taken, and requests not yet whole.", held_bytes_);
  health.counter("client_messages_total", "Requests received from clients.", requests_);
  health.counter("client_inbox_messages_total", "Those that came through shared memory.", inbox_requests_);
  health.counter("client_denied_total", "Requests that the client's token didn't allow.", denied_);
  health.counter("client_evictions_total", "Clients closed for holding too much memory.", shed_);
}

}  // namespace metalog

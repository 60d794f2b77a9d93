#include "server/runtime/clients.h"

#include <algorithm>

#include "common/actor/log_clock.h"
#include "common/wire/workflow.h"
#include "server/runtime/socket.h"

namespace metalog {
namespace {

// Small enough that one client can't fill a turn.
constexpr size_t kReadBytes = 256 * kKiB;
// The same for tiny requests: a read takes about this many, judging by the sizes in the last one.
constexpr size_t kReadRequests = 1024;
constexpr size_t kLeastReadBytes = 32 * kKiB;
// One tenant's reads in a turn end past any of these, since a request takes several turns, and long ones
// delay all. Each turn hears again of every socket that is left, so the more there are, the more are read.
constexpr size_t kTurnReads = 256;
constexpr size_t kTurnRequests = 4 * kReadRequests;
constexpr size_t kTurnBytes = 4 * kMiB;
// Its clients then share this much in each round. One that waited long for an answer would connect anew.
constexpr size_t kRoundBytes = 4 * kMiB;
constexpr size_t kReadBytesInACrowd = 4 * kKiB;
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
  Bearers& bearers = bearers_[arrival.grant.get()];
  if (arrival.grant) {
    security_ = &arrival.grant->security;
    bearers.grant = std::move(arrival.grant);
    bearers.unlimited = bearers.grant->rights == Rights::all();
    // The secret may have changed since the acceptor looked.
    check(bearers, actor);
  }
  bearers.clients.insert(address);
  Tenant& tenant = tenants_[*arrival.tenant];
  tenant.clients.insert(address);
  Client& client =
      clients_[address] = {std::move(arrival.connection), std::move(arrival.tenant), &bearers, &tenant};
  client.seen_empty_at = arrival.arrived_after;
  env_.send(address, wire::Welcome{.cluster = env_.cluster});
  // Requests may have come in with the hello.
  receive(address, client, actor, kReadBytesInACrowd);
}

void Clients::on_event(const epoll_event& event) {
  const Address address{event.data.u64};
  const auto found = clients_.find(address);
  if (found == clients_.end()) return;
  Client& client = found->second;
  const Status flushed = (event.events & EPOLLOUT) != 0 ? client.connection->flush(space_) : Status();
  if (!flushed || event.events == EPOLLOUT) return settle(address, client, flushed);
  if (client.in_line_after) return;
  client.in_line_after = seen_empty_at_;
  lines_[*client.tenant_id].clients.push_back(address);
}

void Clients::read_sockets(Actor& actor) {
  std::erase_if(lines_, [](const auto& entry) { return entry.second.clients.empty(); });
  for (auto& [tenant, line] : lines_) {
    const uint64_t last_request = requests_ + kTurnRequests;
    const size_t least_left =
        line.clients.size() - std::min(line.clients.size(), kTurnReads + line.left_over / 8);
    const uint64_t last_byte = space_.received_bytes + kTurnBytes;
    const size_t most_bytes = std::max(kRoundBytes / (1 + line.left_over), kReadBytesInACrowd);
    for (; line.clients.size() > least_left && requests_ < last_request && space_.received_bytes < last_byte;
         line.clients.pop_front()) {
      const auto found = clients_.find(line.clients.front());
      if (found != clients_.end()) receive(found->first, found->second, actor, most_bytes);
    }
    line.left_over = line.clients.size();
    space_.input_left |= line.left_over > 0;
  }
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
    receive(watched.client, found->second, actor, 0);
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

Time Clients::last_seen_empty(const Client& client) const {
  return client.seen_empty_at.value_or(client.in_line_after.value_or(seen_empty_at_));
}

void Clients::receive(Address from, Client& client, Actor& actor, size_t most_bytes) {
  env_.arrived_after = last_seen_empty(client);
  if (most_bytes > 0) client.in_line_after.reset();
  client.heard_at = env_.now;
  const Bearers& bearers = *client.bearers;
  bool sound = true;
  const uint64_t requests_before = requests_;
  size_t request_bytes = 0;
  const size_t limit_bytes = std::min(
      most_bytes, std::clamp(kReadRequests * client.usual_request_bytes, kLeastReadBytes, kReadBytes));
  const Status status = client.connection->receive(space_, limit_bytes, [&](const Message& request) {
    sound = is_request(request);
    if (!sound) return false;
    ++requests_;
    env_.frames.count_message();
    request_bytes += request.body.size();
    const bool permitted = bearers.unlimited && bearers.lapse.empty();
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
  inbox_requests_ += most_bytes == 0 ? count : 0;
  if (busy_ && client.connection->inbox()) open_inbox(from, client);
  settle(from, client, sound ? status : Failure{"a message isn't a request", EBADMSG});
}

void Clients::examine(Address from, Client& client, const Message& request, Actor& actor) {
  if (const auto ask = request.as<wire::AskProgress>()) {
    client.next_progress = env_.now + kProgressPeriod;
    env_.send(from, wire::Done{.request = ask->request});
  } else if (const auto ask_inbox = request.as<wire::AskInbox>()) {
    answer(from, client, *ask_inbox);
  } else if (permits(from, *client.bearers, request)) {
    request.type == wire::FunctionKeys::kType ? give_keys(from, *client.bearers, request, actor)
                                              : actor.receive(from, request);
  }
}

// An actor knows no secret, but it does refuse what is malformed.
void Clients::give_keys(Address from, const Bearers& bearers, const Message& message, Actor& actor) {
  const auto asked = wire::request_for_keys(message);
  if (!asked) return actor.receive(from, message);
  const auto& [request, voucher] = *asked;
  std::string keys;
  if (voucher.empty() || is_voucher_for(security_, env_.cluster, request.prefix, voucher)) {
    for (const Key& key :
         function_keys(security_, env_.cluster, request.prefix, bearers.grant ? bearers.grant->token : "",
                       key_periods_.accepted(env_.now, env_.wall_clock_ms())))
      keys.append(key.begin(), key.end());
  }
  env_.send(from, wire::Done{request.request, keys});
}

bool Clients::permits(Address from, const Bearers& bearers, const Message& request) {
  const bool lapsed = !bearers.lapse.empty();
  if (bearers.unlimited && !lapsed) return true;
  const std::optional<std::string> reason = lapsed ? bearers.lapse : refusal(bearers.grant->rights, request);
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
  if (const auto* clock = security_ != nullptr ? dynamic_cast<const LogClock*>(&actor) : nullptr)
    key_periods_.note(clock->cluster_version(), clock->log_time_ms(), env_.now);
  if (security_ != nullptr && security_->changes() != security_changes_) {
    security_changes_ = security_->changes();
    for (auto& [grant, bearers] : bearers_) {
      if (bearers.grant) check(bearers, actor);
    }
  }
  while (!reviews_.empty() && reviews_.begin()->first <= env_.wall_clock_ms()) {
    Bearers& bearers = bearers_.at(reviews_.begin()->second);
    if (bearers.lapse.empty()) {
      check(bearers, actor);
      continue;
    }
    const Failure lapse{bearers.lapse, EACCES};
    // The entry goes with its last client.
    for (const Address address : std::vector(bearers.clients.begin(), bearers.clients.end())) {
      settle(address, clients_.at(address), lapse);
    }
  }
}

void Clients::check(Bearers& bearers, Actor& actor) {
  const Secrets secrets = security_->secrets();
  const uint64_t now_ms = env_.wall_clock_ms();
  const Result<Rights> rights = check_token(secrets, bearers.grant->token, now_ms);
  if (rights) {
    bearers.lapse.clear();
    bearers.outlasts_change =
        secrets == secrets.newest() || check_token(secrets.newest(), bearers.grant->token, now_ms);
    return set_review(bearers, rights->expires_ms);
  }
  if (!bearers.lapse.empty()) return;
  bearers.lapse = rights.failure().message;
  set_review(bearers, now_ms + kKeptAfterLapse.count());
  for (const Address address : bearers.clients) actor.revoke(address, bearers.lapse);
}

void Clients::set_review(Bearers& bearers, uint64_t at_ms) {
  reviews_.erase({std::exchange(bearers.review_at_ms, at_ms), bearers.grant.get()});
  if (at_ms != 0) reviews_.emplace(at_ms, bearers.grant.get());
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
    client.seen_empty_at = last_seen_empty(client);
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
  Bearers& bearers = *client.bearers;
  bearers.clients.erase(address);
  if (bearers.clients.empty()) {
    set_review(bearers, 0);
    bearers_.erase(bearers.grant.get());
  }
  tenant.clients.erase(address);
  CHECK(!tenant.clients.empty() || tenant.held_bytes == 0);
  if (tenant.clients.empty()) tenants_.erase(*client.tenant_id);
  clients_.erase(address);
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
  return found == clients_.end() ? TenantId() : *found->second.tenant_id;
}

Bytes Clients::token_of(Address client) const {
  const std::shared_ptr<const Grant>& grant = clients_.at(client).bearers->grant;
  return grant ? Bytes(grant->token) : Bytes();
}

bool Clients::may_read(Address client, Bytes tag) const {
  const auto found = clients_.find(client);
  if (found == clients_.end()) return false;
  const Bearers& bearers = *found->second.bearers;
  return !bearers.grant || bearers.grant->rights.may_read(tag);
}

size_t Clients::backlog_bytes(Address client) const {
  const auto found = clients_.find(client);
  return found == clients_.end() ? 0 : found->second.connection->backlog_bytes();
}

void Clients::describe(Health& health) const {
  health.gauge("client_connections", "Clients that are connected.", clients_.size());
  size_t outdated = 0;
  for (const auto& [grant, bearers] : bearers_)
    outdated += bearers.outlasts_change ? 0 : bearers.clients.size();
  health.gauge("client_connections_with_old_tokens",
               "Clients whose token isn't signed with the newest secret.", outdated);
  health.gauge("client_buffered_bytes", "Answers not yet taken, and requests not yet whole.", held_bytes_);
  health.counter("client_messages_total", "Requests received from clients.", requests_);
  health.counter("client_inbox_messages_total", "Those that came through shared memory.", inbox_requests_);
  health.counter("client_denied_total", "Requests that the client's token didn't allow.", denied_);
  health.counter("client_evictions_total", "Clients closed for holding too much memory.", shed_);
}

}  // namespace metalog

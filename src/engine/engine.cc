#include "engine/engine.h"

#include "engine/appends.h"
#include "engine/backlog.h"
#include "engine/commands.h"
#include "engine/hint_demand.h"
#include "engine/marks.h"
#include "engine/reads.h"
#include "engine/scans.h"
#include "engine/trim_points.h"
#include "engine/validate.h"

namespace metalog::engine {
namespace {

using std::chrono::milliseconds;

constexpr Duration kDefaultTimeout = 5s;
constexpr size_t kMaxStaged = 16;
constexpr size_t kMaxStagedMessageBytes = 2 * kKiB;
constexpr size_t kMaxCommandBytes = 64 * kKiB;

// A quarter of the memory goes to the cache, a quarter to blocking reads and a quarter to other requests. The
// rest is for hints and large pages.
class Engine final : public Actor, Feed::Listener {
 public:
  Engine(Env& env, const EngineOptions& options)
      : env_(env),
        feed_(env, {options.seeds, HintLevel::kAll, options.relay_use != RelayUse::kNothing, options.self},
              *this),
        clients_(env, options.memory_bytes / 4),
        router_(env, feed_, options.relay_use == RelayUse::kEverything, options.doors_from_relays),
        context_{env, feed_, clients_, router_, throttle_},
        backlog_(clients_),
        reads_(context_, options.memory_bytes / 4),
        appends_(context_, reads_, options.network_repeats),
        scans_(context_),
        commands_(context_),
        hint_demand_(options.hinted_records_per_read) {}

  // Small messages wait for a few more, while what they will touch is fetched into the cache.
  void receive(Address from, const Message& message) override {
    if (message.body.size() > kMaxStagedMessageBytes) {
      handle_staged();
      return handle({from, env_.arrived_after.time_since_epoch().count(), message});
    }
    prefetch_for(message);
    encode(staged_, Staged{from, env_.arrived_after.time_since_epoch().count(), message});
    if (++staged_count_ == kMaxStaged) handle_staged();
  }

  Time poll() override {
    handle_staged();
    marks_.poll();
    if (router_.poll()) appends_.resend_unanswered();
    reads_.poll();
    for (const Check& check : reads_.checks()) appends_.on_check(check);
    reads_.checks().clear();
    appends_.poll();
    scans_.poll();
    commands_.poll();
    const Time backlog_due = work_off_backlog();
    if (hint_demand_.is_due(env_.now))
      hint_demand_.review(env_.now, feed_.state().tail(), reads_.has_waiters());
    feed_.want_hints(hint_demand_.gains() ? HintLevel::kAll : HintLevel::kNone);
    const Time next = std::min(feed_.poll(), backlog_due);
    clients_.end_turn();
    if (std::exchange(wants_turn_, false)) return env_.now;
    return std::min(
        {next, reads_.next_timer(), appends_.next_timer(), scans_.next_timer(), commands_.next_timer()});
  }

  void lost(Address peer) override {
    handle_staged();
    if (role_of(peer) != Role::kClient) {
      feed_.lost(peer);
      router_.lost(peer);
      return;
    }
    abandon_requests(peer, std::nullopt);
    clients_.forget(peer);
    marks_.forget(peer);
  }

  void revoke(Address client, const std::string& reason) override {
    handle_staged();
    abandon_requests(client, Refusal{wire::ErrorCode::kUnauthenticated, reason});
  }

  // Appends finish, so that their clients learn the outcome. A read is simply asked again elsewhere.
  bool hand_over() override {
    handle_staged();
    stopping_ = true;
    return appends_.active() == 0 && backlog_.size() == 0;
  }

  Address pacemaker() const override { return router_.relay(); }

  void describe(Health& health) const override {
    if (stopping_) {
      health.problem = "the engine is stopping";
    } else if (!feed_.connected()) {
      health.problem = feed_.outage();
    } else if (!context_.founded()) {
      health.problem = "the engine is still fetching the metalog";
    }
    const State& state = feed_.state();
    health.gauge("engine_tail", "The last sequence number that this engine has applied.", state.tail().value);
    health.gauge("engine_metalog_index", "The last metalog entry that it has applied.", state.index().value);
    health.counter("engine_fence_rounds_total", "Fence rounds begun.", feed_.fence_rounds());
    health.gauge("engine_backlog", "Requests held back, because storage is slow or their client floods.",
                 backlog_.size());
    health.gauge("engine_request_limit",
                 "How many requests it works on at once. It falls while storage queues.", throttle_.limit());
    health.gauge("engine_takes_hints", "1 while hints save more than they cost.",
                 hint_demand_.gains() ? 1 : 0);
    clients_.describe(health);
    router_.describe(health);
    appends_.describe(health);
    reads_.describe(health);
    scans_.describe(health);
  }

 private:
  struct Staged {
    Address from{};
    Duration::rep arrived_after_ns = 0;
    Message message;
  };

  void abandon_requests(Address client, const std::optional<Refusal>& refusal) {
    backlog_.abandon(client, refusal);
    while (const Token token = clients_.any_request_of(client)) {
      switch (pool_of(token)) {
        case Pool::kAppends:
          appends_.abandon(token, refusal);
          break;
        case Pool::kReads:
          reads_.abandon(token, refusal);
          break;
        case Pool::kScans:
          scans_.abandon(token, refusal);
          break;
        case Pool::kCommands:
          commands_.abandon(token, refusal);
          break;
      }
    }
  }

  void prefetch_for(const Message& message) {
    Bytes body = message.body;
    wire::Route route;
    if (message.type == wire::FetchReply::kType && take(body, route)) {
      reads_.prefetch_slot(route.token);
    } else if (message.type == wire::ShardAppendReply::kType && take(body, route)) {
      appends_.prefetch_slot(route.token);
    } else if (const auto read = message.as<wire::Read>()) {
      reads_.prefetch_tag(read->tag);
    }
  }

  void handle_staged() {
    Bytes rest = staged_.view();
    for (Staged staged; take(rest, staged);) handle(staged);
    staged_.clear();
    staged_count_ = 0;
  }

  void handle(const Staged& staged) {
    const auto& [from, arrived_after_ns, message] = staged;
    if (role_of(from) == Role::kClient) return on_request(from, arrived_after_ns, message);
    switch (message.type) {
      case wire::FetchReply::kType:
        if (const auto reply = message.as<wire::FetchReply>(); reply && reply->route.engine == env_.self) {
          pool_of(reply->route.token) == Pool::kScans ? scans_.on_reply(*reply) : reads_.on_reply(*reply);
        }
        return;
      case wire::ShardAppendReply::kType:
        if (const auto reply = message.as<wire::ShardAppendReply>();
            reply && reply->route.engine == env_.self) {
          appends_.on_reply(*reply);
        }
        return;
      case wire::AdminReply::kType:
        if (const auto reply = message.as<wire::AdminReply>()) commands_.on_reply(*reply);
        return;
      default:
        feed_.receive(from, message);
    }
  }

  void on_entry(const Change& change) override {
    marks_.follow_life();
    if (!change.only_cut) note_trim_point();
    appends_.on_entry(change);
    reads_.on_entry(change);
    scans_.on_entry(change);
  }

  void on_snapshot() override {
    marks_.follow_life();
    note_trim_point();
    appends_.on_snapshot();
    reads_.on_snapshot();
    scans_.on_snapshot();
  }

  void on_new_upstream() override { commands_.resend(); }

  // A turn at once has the driver look at the sockets, so that the next requests are dated after this trim.
  void note_trim_point() {
    wants_turn_ |= trim_points_.note(env_.read_clock(), feed_.state().trims().before);
  }

  void on_request(Address client, Duration::rep arrived_after_ns, const Message& message) {
    if (serve<wire::Read>(client, message) || serve<wire::DatedAppend>(client, message) ||
        serve<wire::Append>(client, message, arrived_after_ns) ||
        serve<wire::PassedAppend>(client, message) || serve<wire::Trim>(client, message) ||
        serve<wire::Admin>(client, message)) {
      return;
    }
    if (const auto resume = message.as<wire::Resume>()) return marks_.on_resume(client, *resume);
    const uint64_t request = message.body.size() < sizeof(uint64_t) ? 0 : load<uint64_t>(message.body.data());
    clients_.refuse({client, request}, {wire::ErrorCode::kInvalid, text("a message of type ", +message.type,
                                                                        " is malformed or is no request")});
  }

  template <class Request>
  bool serve(Address client, const Message& message, auto... more) {
    const std::optional<Request> request = message.as<Request>();
    if (!request) return false;
    if (const Refusal* refusal = marks_.refusal_for(client)) {
      clients_.refuse({client, request->request}, *refusal);
      return true;
    }
    const Duration timeout = request->timeout_ms == 0 ? kDefaultTimeout : milliseconds(request->timeout_ms);
    start({client, request->request, env_.now + timeout}, *request, more...);
    return true;
  }

  size_t active() const { return reads_.active() + appends_.active(); }
  bool has_room() const { return active() < throttle_.limit(); }
  // A client with nothing held back may go a little past the limit, so that it doesn't wait for a flood to
  // drain.
  bool may_skip_backlog(Address client) const {
    return !backlog_.holds(client) && active() < throttle_.limit() + throttle_.limit() / 4;
  }

  void begin_append(Caller caller, const wire::Append& request) {
    clients_.enter_quota(caller);
    appends_.start(caller, request);
  }

  Time work_off_backlog() {
    throttle_.adjust(env_.now, active());
    while (has_room()) {
      const std::optional<Backlog::Request> held = backlog_.pop();
      if (!held) break;
      if (env_.now >= held->caller.deadline) {
        clients_.refuse(held->caller, too_busy());
      } else if (held->type == wire::Append::kType) {
        begin_append(held->caller, *decode<wire::Append>(held->body));
      } else {
        reads_.start(held->caller, *decode<wire::Read>(held->body));
      }
    }
    return backlog_.size() == 0 ? kNever : throttle_.next_adjustment();
  }

  bool admit(Caller& caller, size_t request_bytes) {
    if (!stopping_) return clients_.admit(caller, request_bytes);
    clients_.refuse(caller, {wire::ErrorCode::kUnavailable, "the engine is stopping"});
    return false;
  }

  void start(Caller caller, const wire::DatedAppend& request) {
    if (request.since == SeqNum()) {
      return clients_.refuse(caller, {wire::ErrorCode::kTrimmed, "the append has no date yet",
                                      feed_.state().trims().before, false, true});
    }
    caller.since = request.since;
    caller.dated = true;
    admit_append(caller, {.if_last = request.if_last, .records = request.records});
  }

  void start(Caller caller, const wire::PassedAppend& request) {
    caller.id_was_quoted = request.id_was_quoted;
    start(caller, wire::Append{.if_last = request.if_last, .records = request.records},
          request.arrived_after_ns);
  }

  void start(Caller caller, const wire::Append& request, Duration::rep arrived_after_ns) {
    caller.since = trim_points_.at(Time(Duration(arrived_after_ns)));
    admit_append(caller, request);
  }

  void admit_append(Caller caller, const wire::Append& request) {
    if (const auto fault = fault_in(request)) return clients_.refuse(caller, *fault);
    if (!admit(caller, request.records.size())) return;
    const bool at_once = may_skip_backlog(caller.client) && !clients_.quota_is_full(caller.client);
    at_once ? begin_append(caller, request) : backlog_.push(caller, request);
  }

  void start(Caller caller, const wire::Read& request) {
    if (const auto fault = fault_in(request)) return clients_.refuse(caller, *fault);
    // The empty prefix needs nothing, so clients use it to see whether the engine is alive.
    if (request.upto == SeqNum() && request.after == SeqNum())
      return env_.send(caller.client, wire::Page{caller.request});
    caller.deadline += end_of_wait(request, env_) - env_.now;
    caller.blocking = request.wait_ms > 0;
    if (!admit(caller, 0)) return;
    if (request.tag.empty() || (request.limit == 0 && request.id.empty()))
      return scans_.start(caller, request);
    hint_demand_.note_read(request.wait_ms > 0);
    may_skip_backlog(caller.client) ? reads_.start(caller, request) : backlog_.push(caller, request);
  }

  void start(Caller caller, const wire::Trim& request) {
    if (admit(caller, 0)) commands_.start(caller, wire::TrimCommand{request.before, request.forget});
  }

  void start(Caller caller, const wire::Admin& request) {
    const auto command = decode<wire::Command>(request.command);
    if (request.command.size() > kMaxCommandBytes || !command) {
      return clients_.refuse(caller, {wire::ErrorCode::kInvalid, "the admin command is malformed"});
    }
    if (admit(caller, request.command.size())) commands_.start(caller, *command);
  }

  Env& env_;
  Feed feed_;
  Clients clients_;
  Router router_;
  Throttle throttle_;
  Context context_;
  Backlog backlog_;
  Reads reads_;
  Appends appends_;
  Scans scans_;
  Commands commands_;
  HintDemand hint_demand_;
  Marks marks_{env_, feed_, [this](Address client, const Refusal& why) { abandon_requests(client, why); }};
  TrimPoints trim_points_;
  bool wants_turn_ = false;
  Buffer staged_;
  size_t staged_count_ = 0;
  bool stopping_ = false;
};

}  // namespace
}  // namespace metalog::engine

namespace metalog {

std::unique_ptr<Actor> make_engine(Env& env, const EngineOptions& options) {
  return std::make_unique<engine::Engine>(env, options);
}

}  // namespace metalog

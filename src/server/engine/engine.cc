#include "server/engine/engine.h"

#include "common/wire/workflow.h"
#include "server/engine/appends.h"
#include "server/engine/commands.h"
#include "server/engine/dates.h"
#include "server/engine/held_lists.h"
#include "server/engine/reads.h"
#include "server/engine/scans.h"
#include "server/engine/validate.h"
#include "server/engine/watermarks.h"
#include "server/ordering/note_tags.h"

namespace metalog::engine {
namespace {

using std::chrono::milliseconds;

constexpr Duration kDefaultTimeout = 5s;
// A socket was mostly last seen empty before its client's hold was ordered, so the release that follows at
// once would be refused. Its retries are duplicates, so this admits only a caller that gives up within that
// time.
constexpr Duration kSlackForReleases = 20ms;
constexpr size_t kMaxCommandBytes = 64 * kKiB;

// What has the request's number and its timeout.
const wire::Read& head_of(const wire::Scan& scan) { return scan.read; }
const auto& head_of(const auto& request) { return request; }

Upstream::IsNear in_domain_of(const Member& engine) {
  return [domain = engine.domain](const Member& relay, Address /*loop*/) { return relay.domain == domain; };
}

// A quarter of the memory goes to blocking reads, and a quarter to other requests. The rest is for hints,
// large pages and what scans read ahead.
class Engine final : public Actor, Feed::Listener {
 public:
  Engine(Env& env, const EngineOptions& options)
      : env_(env),
        feed_(env,
              {.seeds = options.seeds,
               .is_near = in_domain_of(options.self),
               .engine = options.self,
               .keeps_seq_ranges = false},
              *this),
        clients_(env, options.memory_bytes / 4),
        router_(env, feed_, env.peers),
        context_{env, feed_, clients_, router_, seq_ranges_},
        reads_(context_, options.memory_bytes / 4),
        appends_(context_, reads_, options.network_repeats),
        scans_(context_, options.memory_bytes / 8),
        commands_(context_),
        on_trim_(options.on_trim) {}

  void receive(Address from, const Message& message) override {
    if (role_of(from) == Role::kClient)
      return on_request(from, env_.arrived_after.time_since_epoch().count(), message);
    switch (message.type) {
      case wire::FetchReply::kType:
        return on_replies<wire::FetchReply>(message);
      case wire::ShardAppendReply::kType:
        return on_replies<wire::ShardAppendReply>(message);
      case wire::AvoidGateways::kType:
        if (auto avoid = message.as<wire::AvoidGateways>()) router_.on_avoid(from, std::move(*avoid));
        return;
      case wire::AdminReply::kType:
        if (const auto reply = message.as<wire::AdminReply>()) commands_.on_reply(*reply);
        return;
      default:
        feed_.receive(from, message);
    }
  }

  Time poll() override {
    watermarks_.poll();
    if (router_.poll()) appends_.resend_unanswered();
    reads_.poll();
    for (const Check& check : reads_.checks())
      pool_of(check.append) == Pool::kDates ? dates_.on_check(check) : appends_.on_check(check);
    reads_.checks().clear();
    appends_.poll();
    scans_.poll();
    commands_.poll();
    held_lists_.poll();
    dates_.poll();
    const Time next = feed_.poll();
    clients_.end_turn();
    if (std::exchange(wants_turn_, false)) return env_.now;
    return std::min({next, reads_.next_timer(), appends_.next_timer(), scans_.next_timer(),
                     commands_.next_timer(), held_lists_.next_timer(), dates_.next_timer()});
  }

  void lost(Address peer) override {
    if (role_of(peer) != Role::kClient) return feed_.lost(peer);
    abandon_requests(peer, std::nullopt);
    clients_.forget(peer);
    watermarks_.forget(peer);
  }

  void revoke(Address client, const std::string& reason) override {
    abandon_requests(client, Refusal{wire::ErrorCode::kUnauthenticated, reason});
  }

  // Appends finish, so that their clients learn the outcome. A read is simply asked again elsewhere.
  bool hand_over() override {
    stopping_ = true;
    return appends_.active() == 0;
  }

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
    health.gauge("engine_backlog", "Requests that wait for credit, because their shards are slow or flooded.",
                 reads_.backlog() + appends_.backlog());
    health.gauge("engine_takes_hints", "1 while blocking reads need hints.",
                 feed_.upstream().wanted_tags().empty() ? 0 : 1);
    clients_.describe(health);
    router_.describe(health);
    appends_.describe(health);
    reads_.describe(health);
    scans_.describe(health);
  }

 private:
  void abandon_requests(Address client, const std::optional<Refusal>& refusal) {
    while (const Token token = clients_.any_request_of(client)) {
      switch (pool_of(token)) {
        case Pool::kAppends:
          appends_.abandon(token, refusal);
          break;
        case Pool::kReads:
          reads_.abandon(token, refusal);
          break;
        case Pool::kScans:
        case Pool::kBulkScans:
          scans_.abandon(token, refusal);
          break;
        case Pool::kCommands:
          commands_.abandon(token, refusal);
          break;
        case Pool::kHeldLists:
          held_lists_.abandon(token, refusal);
          break;
        case Pool::kDates:
          dates_.abandon(token, refusal);
          break;
      }
    }
  }

  template <class Reply>
  void on_replies(const Message& message) {
    // Its slot is fetched into the processor's cache while the ones before it are handled.
    constexpr size_t kAhead = 4;
    std::array<Reply, kAhead> ahead;
    size_t count = 0;
    message.for_each<Reply>([&](const Reply& reply) {
      if (reply.route.engine != env_.self) return;
      prefetch_for(reply);
      if (count >= kAhead) on_reply(ahead[count % kAhead]);
      ahead[count++ % kAhead] = reply;
    });
    for (size_t i = count - std::min(count, kAhead); i < count; ++i) on_reply(ahead[i % kAhead]);
  }

  void prefetch_for(const wire::FetchReply& reply) const { reads_.prefetch_slot(reply.route.token); }
  void prefetch_for(const wire::ShardAppendReply& reply) const { appends_.prefetch_slot(reply.route.token); }

  void on_reply(const wire::FetchReply& reply) {
    if (pool_of(reply.route.token) == Pool::kHeldLists) return held_lists_.on_reply(reply);
    if (pool_of(reply.route.token) != Pool::kReads) return scans_.on_reply(reply);
    if (!reply.from_disk) router_.note_answer(reply.route);
    reads_.on_reply(reply);
  }

  void on_reply(const wire::ShardAppendReply& reply) {
    router_.note_answer(reply.route);
    appends_.on_reply(reply);
  }

  void on_entry(const Change& change) override {
    watermarks_.follow_incarnation();
    note_date();
    seq_ranges_.on_entry(feed_.state(), change);
    appends_.on_entry(change);
    reads_.on_entry(change);
  }

  void on_snapshot() override {
    watermarks_.follow_incarnation();
    note_date();
    seq_ranges_.on_snapshot(feed_.state());
    appends_.on_snapshot();
    reads_.on_snapshot();
  }

  void on_new_upstream() override { commands_.resend(); }

  // A turn at once has the driver look at the sockets, so that the next requests are dated after this trim.
  void note_date() {
    if (!dates_.follow_log()) return;
    wants_turn_ = true;
    on_trim_();
  }

  void on_request(Address client, Duration::rep arrived_after_ns, const Message& message) {
    if (serve<wire::Read>(client, message) || serve<wire::DatedAppend>(client, message) ||
        serve<wire::Append>(client, message, arrived_after_ns) ||
        serve<wire::PassedAppend>(client, message) || serve<wire::Trim>(client, message) ||
        serve<wire::Admin>(client, message) || serve<wire::Scan>(client, message) ||
        serve<wire::Release>(client, message) || serve<wire::ListHeld>(client, message) ||
        serve<wire::ListPartitions>(client, message) || serve<wire::ListErasures>(client, message) ||
        serve<wire::AskDate>(client, message)) {
      return;
    }
    if (const auto resume = message.as<wire::Resume>()) return watermarks_.on_resume(client, *resume);
    const uint64_t request = message.body.size() < sizeof(uint64_t) ? 0 : load<uint64_t>(message.body.data());
    clients_.refuse({client, request}, {wire::ErrorCode::kInvalid, text("a message of type ", +message.type,
                                                                        " is malformed or is no request")});
  }

  template <class Request>
  bool serve(Address client, const Message& message, auto... more) {
    const std::optional<Request> request = message.as<Request>();
    if (!request) return false;
    const auto& head = head_of(*request);
    if (const Refusal* refusal = watermarks_.refusal_for(client)) {
      clients_.refuse({client, head.request}, *refusal);
      return true;
    }
    const Duration timeout = head.timeout_ms == 0 ? kDefaultTimeout : milliseconds(head.timeout_ms);
    start({client, head.request, env_.now + timeout, env_.now}, *request, more...);
    return true;
  }

  bool admit(Caller& caller, size_t request_bytes) {
    if (!stopping_) return clients_.admit(caller, request_bytes);
    clients_.refuse(caller, {wire::ErrorCode::kUnavailable, "the engine is stopping"});
    return false;
  }

  void start(Caller caller, const wire::DatedAppend& request) {
    if (request.since == SeqNum()) {
      if (context_.founded()) return clients_.refuse(caller, dates_.date_for_appends());
      return admit(caller, 0) ? dates_.await_date_for_appends(caller) : void();
    }
    caller.since = request.since;
    caller.dated = true;
    caller.hold = request.hold;
    admit_append(caller, {.if_last = request.if_last, .records = request.records}, env_.arrived_after);
  }

  void start(Caller caller, const wire::PassedAppend& request) {
    caller.id_was_quoted = request.id_was_quoted;
    caller.hold = request.hold;
    start(caller, wire::Append{.if_last = request.if_last, .records = request.records},
          request.arrived_after_ns);
  }

  void start(Caller caller, const wire::Append& request, Duration::rep arrived_after_ns) {
    const Time arrived_after{Duration(arrived_after_ns)};
    caller.since = dates_.trim_point_at(arrived_after);
    caller.came_early = !dates_.had_metalog_at(arrived_after);
    admit_append(caller, request, arrived_after);
  }

  void admit_append(Caller caller, const wire::Append& request, Time arrived_after) {
    if (caller.hold == wire::HoldChange::kRelease && !request.if_last)
      caller.upto = dates_.tail_at(arrived_after + kSlackForReleases);
    if (const auto fault = fault_in(request)) return clients_.refuse(caller, *fault);
    if (caller.hold > wire::HoldChange::kHoldIfNew)
      return clients_.refuse(caller,
                             {wire::ErrorCode::kInvalid, "the append's change of its hold is unknown"});
    if (!admit(caller, request.records.size())) return;
    appends_.start(caller, request);
  }

  void start(Caller caller, const wire::Read& request) {
    if (const auto fault = fault_in(request)) return clients_.refuse(caller, *fault);
    // The empty prefix needs nothing, so clients use it to see whether the engine is alive.
    if (request.upto == SeqNum() && request.after == SeqNum())
      return env_.send(caller.client, wire::Page{caller.request});
    if (!admit_read(caller, request, 0)) return;
    if (request.tag.empty() || (request.limit == 0 && request.id.empty()))
      return scans_.start(caller, {request});
    reads_.start(caller, request);
  }

  void start(Caller caller, const wire::Release& request) {
    if (const auto fault = fault_in(request)) return clients_.refuse(caller, *fault);
    caller.dated = request.upto.has_value();
    caller.upto = request.upto.value_or(dates_.tail_at(env_.arrived_after));
    if (admit(caller, request.tag.size())) appends_.start(caller, request);
  }

  void start(Caller caller, const wire::AskDate& request) {
    if (admit(caller, 0)) dates_.start(caller, request);
  }

  void start(Caller caller, const wire::ListHeld& request) {
    if (admit(caller, request.prefix.size())) held_lists_.start(caller, request);
  }

  void start(Caller caller, const wire::ListPartitions& /*request*/) {
    if (!context_.founded())
      return clients_.refuse(caller,
                             {wire::ErrorCode::kUnavailable, "the engine is still fetching the metalog"});
    const State& state = feed_.state();
    if (partitions_.empty())
      partitions_ =
          encoded(wire::Partitions{env_.cluster, state.slot_pattern(), note_tags(env_.cluster, state)});
    env_.send(caller.client, wire::Done{caller.request, partitions_});
  }

  void start(Caller caller, const wire::ListErasures& request) {
    constexpr size_t kPageErasures = 4096;
    const Erasures& erasures = feed_.state().erasures();
    wire::ErasedTags page{std::clamp(request.after, erasures.compacted(), erasures.count())};
    while (page.last() < erasures.count() && page.tags.size() < kPageErasures) {
      const Erasure& erasure = erasures.at(page.last() + 1);
      page.tags.push_back({erasure.tag, erasure.upto});
    }
    env_.send(caller.client, wire::Done{caller.request, encoded(page)});
  }

  void start(Caller caller, const wire::Scan& request) {
    if (const auto fault = fault_in(request)) return clients_.refuse(caller, *fault);
    if (admit_read(caller, request.read, request.prefix.size())) scans_.start(caller, request);
  }

  bool admit_read(Caller& caller, const wire::Read& request, size_t request_bytes) {
    caller.deadline += end_of_wait(request, env_) - env_.now;
    caller.blocking = request.wait_ms > 0;
    return admit(caller, request_bytes);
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
  RecentSeqRanges seq_ranges_{env_.tuning.recent_seq_ranges};
  Context context_;
  Reads reads_;
  Appends appends_;
  Scans scans_;
  Commands commands_;
  HeldLists held_lists_{context_};
  Watermarks watermarks_{env_, feed_,
                         [this](Address client, const Refusal& why) { abandon_requests(client, why); }};
  Dates dates_{context_, reads_};
  std::string partitions_;  // Encoded, once someone has asked.
  const std::function<void()> on_trim_;
  bool wants_turn_ = false;
  bool stopping_ = false;
};

}  // namespace
}  // namespace metalog::engine

namespace metalog {

std::unique_ptr<Actor> make_engine(Env& env, const EngineOptions& options) {
  return std::make_unique<engine::Engine>(env, options);
}

}  // namespace metalog

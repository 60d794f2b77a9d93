#include "server/engine/engine.h"

#include <map>
#include <set>

#include "common/actor/extra_work.h"
#include "common/actor/log_clock.h"
#include "common/wire/workflow.h"
#include "server/engine/appends.h"
#include "server/engine/calls.h"
#include "server/engine/commands.h"
#include "server/engine/dates.h"
#include "server/engine/held_lists.h"
#include "server/engine/meters.h"
#include "server/engine/reads.h"
#include "server/engine/scans.h"
#include "server/engine/validate.h"
#include "server/engine/watermarks.h"
#include "server/ordering/note_tags.h"
#include "server/ordering/replica_watch.h"
#include "server/routing/forward.h"

namespace metalog::engine {
namespace {

constexpr size_t kMaxCommandBytes = 64 * kKiB;

// What has the request's number and its timeout.
const wire::Read& head_of(const wire::Scan& scan) { return scan.read; }
const wire::Read& head_of(const wire::Follow& follow) { return follow.read; }
const wire::DatedAppend& head_of(const wire::ReleasingAppend& releasing) { return releasing.append; }
const auto& head_of(const auto& request) { return request; }

[[gnu::flatten]] bool take_whole(Bytes body, auto& request) { return take(body, request) && body.empty(); }

Upstream::IsNear in_domain_of(const Member& engine) {
  return [domain = engine.domain](const Member& relay, Address /*loop*/) { return relay.domain == domain; };
}

// A quarter of the memory goes to blocking reads, and a quarter to other requests. The rest is for hints,
// large pages and what scans read ahead.
class Engine final : public Actor, public LogClock, public ExtraWork, Feed::Listener {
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
        router_(env, feed_, options.rack),
        context_{env, feed_, clients_, router_, seq_ranges_},
        reads_(context_, roll_call_, options.memory_bytes / 4),
        appends_(context_, reads_, meters_, options.network_repeats),
        scans_(context_, roll_call_, options.memory_bytes / 8),
        commands_(context_, reads_),
        on_trim_(options.on_trim),
        on_settings_(options.on_settings) {}

  void receive(Address from, const Message& message) override {
    if (role_of(from) == Role::kClient) return on_request(from, message);
    switch (message.type) {
      case wire::FetchReply::kType:
        return reads_.on_replies(from, message, [this](const wire::FetchReply& reply) {
          pool_of(reply.route.token) == Pool::kHeldLists ? held_lists_.on_reply(reply)
                                                         : scans_.on_reply(reply);
        });
      case wire::ShardAppendReply::kType:
        return appends_.on_replies(message);
      case wire::Report::kType:  // Only release 0.5.0 sends its reports this way.
        if (role_of(from) == Role::kStorage) feed_.pass_up(message);
        return;
      case wire::Forward::kType:
        if (const auto forward = message.as<wire::Forward>(); forward && forward->from == from)
          pass_on(*forward);
        return;
      case wire::AvoidGateways::kType:
        if (auto avoid = message.as<wire::AvoidGateways>()) router_.on_avoid(from, std::move(*avoid));
        return;
      case wire::MissedGroups::kType:
        if (auto missed = message.as<wire::MissedGroups>()) router_.on_missed(from, std::move(*missed));
        return;
      case wire::AdminReply::kType:
        if (const auto reply = message.as<wire::AdminReply>(); reply && !meters_.on_reply(*reply))
          commands_.on_reply(*reply);
        return;
      case wire::TellErasureCount::kType:
        if (const auto told = message.as<wire::TellErasureCount>();
            told && roll_call_.on_answer(from, *told)) {
          reads_.on_roll_call();
          scans_.on_roll_call();
        }
        return;
      case wire::CallAnswer::kType:
      case wire::Error::kType:
        if (from == env_.self) calls_.on_answer(message);
        return;
      default:
        feed_.receive(from, message);
    }
  }

  Time poll() override {
    watermarks_.poll();
    if (router_.poll()) appends_.resend_unanswered();
    dates_.poll();
    reads_.poll();
    for (const Check& check : reads_.checks())
      pool_of(check.append) == Pool::kCommands ? commands_.on_check(check) : appends_.on_check(check);
    reads_.checks().clear();
    appends_.poll();
    scans_.poll();
    commands_.poll();
    held_lists_.poll();
    const Time report_at = meters_.poll();
    const Time ask_at = roll_call_.poll();
    const Time next = std::min({feed_.poll(), report_at, ask_at});
    clients_.end_turn();
    if (std::exchange(wants_turn_, false)) return env_.now;
    return std::min({next, reads_.next_timer(), appends_.next_timer(), scans_.next_timer(),
                     commands_.next_timer(), held_lists_.next_timer(), dates_.next_timer(),
                     clients_.next_timer()});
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
    clients_.stop();
    return appends_.active() == 0 && meters_.hand_over();
  }

  bool has_extra_work() const override { return replica_watch_.is_unsettled(env_.now); }
  ClusterVersion cluster_version() const override { return feed_.state().version(); }
  uint64_t log_time_ms() const override { return feed_.state().time_ms(); }

  void describe(Health& health) const override {
    if (clients_.is_stopping()) {
      health.problem = "the engine is stopping";
    } else if (std::string problem = feed_.problem(); !problem.empty()) {
      health.problem = std::move(problem);
    } else if (!context_.may_serve()) {
      health.problem = "the engine is still fetching the metalog";
    }
    const State& state = feed_.state();
    health.gauge("engine_tail", "The last sequence number that this engine has applied.", state.tail().value);
    health.gauge("engine_metalog_index", "The last metalog entry that it has applied.", state.index().value);
    health.counter("engine_fence_rounds_total", "Barrier rounds begun.", feed_.barrier_rounds());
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
  void pass_on(const wire::Forward& forward) {
    if (forward.shard >= feed_.state().shard_count()) return;
    if (const Address gateway = router_.entrance(forward.shard, false); gateway != Address())
      env_.send(gateway, forward);
  }

  void abandon_requests(Address client, const std::optional<Refusal>& refusal) {
    const auto abandon = [&](Pool pool, auto& requests) {
      while (const Token token = clients_.any_request_of(client, pool)) requests.abandon(token, refusal);
    };
    abandon(Pool::kAppends, appends_);
    abandon(Pool::kReads, reads_);
    abandon(Pool::kScans, scans_);
    abandon(Pool::kCommands, commands_);
    abandon(Pool::kHeldLists, held_lists_);
    abandon(Pool::kDates, dates_);
    calls_.abandon_all_of(client, refusal);
    withdrawn_.erase(client);
  }

  // Only a search of a client's requests finds one by its number, so one search serves many withdrawals.
  void withdraw_read(Address client, uint64_t number) {
    constexpr uint64_t kWithdrawalsForASearch = 64;
    withdrawn_[client].insert(number);
    if (++withdrawals_ % kWithdrawalsForASearch != 0) return;
    for (const auto& numbers : std::exchange(withdrawn_, {})) {
      const auto end_in = [&](Pool pool, auto& requests) {
        for (const Token token : clients_.requests_of(numbers.first, pool)) {
          const Caller& caller = requests.caller_of(token);
          if (caller.blocking && numbers.second.contains(caller.request))
            requests.abandon(token, Refusal{wire::ErrorCode::kInvalid, "the read was withdrawn"});
        }
      };
      end_in(Pool::kReads, reads_);
      end_in(Pool::kScans, scans_);
    }
  }

  void on_entry(const Change& change) override {
    watermarks_.follow_incarnation();
    note_date();
    if (!change.only_cut) follow_settings();
    seq_ranges_.on_entry(feed_.state(), change);
    appends_.on_entry(change);
    reads_.on_entry(change);
  }

  void on_snapshot() override {
    watermarks_.follow_incarnation();
    note_date();
    follow_settings();
    seq_ranges_.on_snapshot(feed_.state());
    appends_.on_snapshot();
    reads_.on_snapshot();
  }

  void on_new_upstream() override { commands_.resend(); }

  void follow_settings() {
    replica_watch_.follow(feed_.state(), env_.now);
    clients_.follow_quotas(meters_);
    on_settings_(feed_.state().version(), feed_.state().object_terms());
  }

  // A turn at once has the driver look at the sockets, so that the next requests are dated after this trim.
  void note_date() {
    if (!dates_.follow_log()) return;
    clients_.set_trim_point(feed_.state().trims().before);
    wants_turn_ = true;
    on_trim_();
  }

  void on_request(Address client, const Message& message) {
    if (serve<wire::Read, wire::DatedAppend, wire::Append, wire::PassedAppend, wire::Trim, wire::Admin,
              wire::Scan, wire::Release, wire::ListHeld, wire::ListPartitions, wire::ListErasures,
              wire::AskDate, wire::ReleasingAppend, wire::Follow>(client, message))
      return;
    if (const auto call = wire::open_envelope<wire::Call>(message)) return serve_decoded(client, *call);
    if (const auto withdraw = wire::open_envelope<wire::Withdraw>(message)) {
      withdraw_read(client, withdraw->call);
      return calls_.withdraw(client, *withdraw);
    }
    if (const auto resume = message.as<wire::Resume>()) {
      clients_.on_resume(client, *resume);
      return watermarks_.on_resume(client, *resume);
    }
    const uint64_t request = message.body.size() < sizeof(uint64_t) ? 0 : load<uint64_t>(message.body.data());
    clients_.refuse({client, request}, {wire::ErrorCode::kInvalid, text("a message of type ", +message.type,
                                                                        " is malformed or is no request")});
  }

  template <class... Requests>
  bool serve(Address client, const Message& message) {
    return ((message.type == Requests::kType && serve_one<Requests>(client, message.body)) || ...);
  }

  template <class Request>
  [[gnu::noinline]] bool serve_one(Address client, Bytes body) {
    Request request;
    if (!take_whole(body, request)) return false;
    serve_decoded(client, request);
    return true;
  }

  void serve_decoded(Address client, const auto& request) {
    if (feed_.state().handover().stops_log && !std::is_same_v<decltype(request), const wire::Admin&>)
      return clients_.refuse(caller_of(client, request), {wire::ErrorCode::kUnavailable, kHandedOver});
    const Refusal* refusal = watermarks_.refusal_for(client);
    refusal != nullptr ? clients_.refuse(caller_of(client, request), *refusal) : start(client, request);
  }

  Caller caller_of(Address client, const auto& request) const {
    Caller caller;
    caller.reset(client, head_of(request), env_.now);
    return caller;
  }

  // Refuses it if not.
  bool is_valid(Address client, const auto& request, const auto&... more) {
    const std::optional<Refusal> fault = fault_in(request, more...);
    if (fault) clients_.refuse(caller_of(client, request), *fault);
    return !fault;
  }

  std::optional<Caller> admit(Address client, const auto& request, size_t request_bytes = 0) {
    Caller caller = caller_of(client, request);
    return clients_.admit(caller, request_bytes) ? std::optional(caller) : std::nullopt;
  }

  void start(Address client, const wire::DatedAppend& request) {
    if (request.since != SeqNum()) return start(client, request, {.dated = true}, env_.arrived_after);
    if (const auto caller = admit(client, request)) dates_.await_date_for_appends(*caller);
  }

  void start(Address client, const wire::ReleasingAppend& request) {
    const wire::DatedAppend& append = request.append;
    if (append.since == SeqNum() || !releases(append.hold)) {
      return clients_.refuse(
          caller_of(client, request),
          {wire::ErrorCode::kInvalid, "a releasing append needs a date, and must release"});
    }
    start(client, append, {.upto = request.upto, .dated = true, .has_upto = true}, env_.arrived_after);
  }

  void start(Address client, const wire::PassedAppend& request) {
    start_passed(client, request,
                 {.upto = request.upto.value_or(SeqNum()),
                  .has_upto = request.upto.has_value(),
                  .lacks_since = !request.since});
  }

  void start(Address client, const wire::Append& request) {
    start_passed(client,
                 {request.request,
                  request.timeout_ms,
                  env_.arrived_after.time_since_epoch().count(),
                  {},
                  {},
                  request.if_last,
                  request.records},
                 {});
  }

  void start_passed(Address client, const wire::PassedAppend& request, Appends::Form form) {
    const Time arrived_after{Duration(request.arrived_after_ns)};
    const SeqNum since =
        request.since ? std::max(*request.since, SeqNum(1)) : dates_.trim_point_at(arrived_after);
    form.has_just_arrived = !request.since && env_.now - arrived_after < Appends::kRedatingTime;
    start(client,
          {request.request, request.timeout_ms, since, request.if_last, request.records, request.hold}, form,
          arrived_after);
  }

  void start(Address client, const wire::DatedAppend& request, Appends::Form form, Time arrived_after) {
    if (releases(request.hold) && !form.has_upto) form.upto = dates_.tail_at(arrived_after);
    const auto is_dispatcher = [this, client] { return env_.tenant_of(client) == kDispatcherTenant; };
    if (is_valid(client, request, is_dispatcher)) appends_.start(client, request, form);
  }

  void start(Address client, const wire::Read& request) {
    if (!is_valid(client, request)) return;
    // The empty prefix needs nothing, so clients use it to see whether the engine is alive.
    if (request.upto == SeqNum() && request.after == SeqNum())
      return env_.send(client, wire::Page{request.request});
    if (request.tag.empty()) return scans_.start(caller_of(client, request), {request});
    reads_.start(client, request);
  }

  void start(Address client, const wire::Follow& request) {
    const wire::Read& read = request.read;
    if (read.tag.empty() || !read.id.empty()) {
      return clients_.refuse(caller_of(client, request),
                             {wire::ErrorCode::kInvalid, "only a tag can be followed, and by no ID"});
    }
    if (is_valid(client, read)) reads_.start(client, read, true);
  }

  void start(Address client, const wire::Scan& request) {
    if (is_valid(client, request)) scans_.start(caller_of(client, request), request);
  }

  void start(Address client, const wire::Release& request) {
    if (is_valid(client, request)) appends_.start(client, request, dates_.tail_at(env_.arrived_after));
  }

  void start(Address client, const wire::AskDate& request) {
    if (const auto caller = admit(client, request)) dates_.start(*caller, request);
  }

  void start(Address client, const wire::ListHeld& request) {
    if (const auto caller = admit(client, request, request.prefix.size()))
      held_lists_.start(*caller, request);
  }

  void start(Address client, const wire::ListPartitions& request) {
    if (!context_.may_serve())
      return clients_.refuse(caller_of(client, request),
                             {wire::ErrorCode::kUnavailable, "the engine is still fetching the metalog"});
    const State& state = feed_.state();
    if (partitions_.empty())
      partitions_ = encoded(
          wire::Partitions{state.hasher(env_.cluster), state.slot_pattern(), note_tags(env_.cluster, state)});
    if (const auto caller = admit(client, request)) clients_.answer_result(*caller, partitions_);
  }

  void start(Address client, const wire::ListErasures& request) {
    constexpr size_t kPageErasures = 4096;
    const Erasures& erasures = feed_.state().erasures();
    wire::ErasedTags page{std::clamp(request.after, erasures.compacted(), erasures.count())};
    page.trimmed_before = feed_.state().trims().before;
    page.last_restore = feed_.state().incarnations().last_restore().value_or(IncarnationId{});
    // Before the page is made, since a refusal must cost little.
    const size_t count = std::min<size_t>(erasures.count() - page.last(), kPageErasures);
    const auto caller = admit(client, request);
    if (!caller || !clients_.may_send(*caller, count * sizeof(page.tags[0]))) return;
    while (page.tags.size() < count) {
      const Erasure& erasure = erasures.at(page.last() + 1);
      page.tags.push_back({erasure.tag, erasure.upto});
    }
    clients_.answer(*caller, wire::Done{request.request, encoded(page)});
  }

  void start(Address client, const wire::Call& request) { calls_.start(caller_of(client, request), request); }

  void start(Address client, const wire::Trim& request) {
    if (const auto caller = admit(client, request))
      commands_.start(*caller, wire::TrimCommand{request.before, request.forget});
  }

  void start(Address client, const wire::Admin& request) {
    const auto command = decode<wire::Command>(request.command);
    if (request.command.size() > kMaxCommandBytes || !command)
      return clients_.refuse(caller_of(client, request),
                             {wire::ErrorCode::kInvalid, "the admin command is malformed"});
    if (const auto caller = admit(client, request, request.command.size()))
      commands_.start(*caller, *command);
  }

  Env& env_;
  Feed feed_;
  ReplicaWatch replica_watch_;
  Meters meters_{env_, feed_};
  Clients clients_;
  Router router_;
  RecentSeqRanges seq_ranges_{env_.tuning.recent_seq_ranges};
  Context context_;
  RollCall roll_call_{context_};
  Reads reads_;
  Appends appends_;
  Scans scans_;
  Commands commands_;
  HeldLists held_lists_{context_};
  Calls calls_{context_};
  Watermarks watermarks_{env_, feed_,
                         [this](Address client, const Refusal& why) { abandon_requests(client, why); }};
  std::map<Address, std::set<uint64_t>> withdrawn_;
  uint64_t withdrawals_ = 0;
  Dates dates_{context_};
  std::string partitions_;  // Encoded, once someone has asked.
  const std::function<void()> on_trim_;
  const std::function<void(ClusterVersion, const ObjectTerms&)> on_settings_;
  bool wants_turn_ = false;
};

}  // namespace
}  // namespace metalog::engine

namespace metalog {

std::unique_ptr<Actor> make_engine(Env& env, const EngineOptions& options) {
  return std::make_unique<engine::Engine>(env, options);
}

}  // namespace metalog

#include "dispatcher/rig.h"

#include "common/base/json_view.h"
#include "server/workflows/history/notes.h"
#include "server/workflows/history/requests.h"

namespace metalog::sim {
namespace {

using client::Reply;
using Kind = dispatcher::Answer::Kind;
using Source = dispatcher::Answer::Source;

Host& add_client_host(SimCluster& cluster, std::string name) {
  return cluster.world().add_host(std::move(name), make_address(Role::kClient, 0), nullptr,
                                  {.fresh_address = true});
}

struct Step {
  std::string id;
  std::string data = "{}";
  bool is_lent = false;
};

// The records of a workflow's limited step, as one call sees them.
struct LimitedStep {
  void take(const client::Record& record, const dispatcher::Call& call) {
    const auto content = json::View::of(record.data);
    is_pending &= record.id != "step/limited" && record.id != "dropped";
    if (record.id.starts_with(dispatcher::kSuspendPrefix)) has_place = record.seq == call.admitted;
    if (record.id.starts_with(dispatcher::kRevokedPrefix))
      is_revoked |= record.seq > call.admitted && call.time_ms < content["before"].count();
    const bool is_claim = record.id.starts_with(dispatcher::kClaimPrefix);
    const bool is_lent = is_claim && content["loan"].count() == call.number;
    const bool is_late = is_lent && record.time_ms > call.lent_until_ms();
    if (is_late) late_claim = record.id.substr(dispatcher::kClaimPrefix.size());
    if (record.id == text(dispatcher::kClaimEndPrefix, late_claim)) late_claim.clear();
    is_claimed |= (is_lent && !is_late) || (is_claim && content["place"].count() == call.number);
    has_loan &=
        !is_claim && !(record.id.starts_with(dispatcher::kSuspendPrefix) && record.seq > call.lent_at);
  }

  bool is_pending = true;
  bool has_loan = false;
  bool has_place = false;
  bool is_revoked = false;
  bool is_claimed = false;
  std::string late_claim;  // Under its loan, and still open.
};

// What a run appends next.
Step next_step(const client::Page& history, const Plan& plan, const dispatcher::Call& call) {
  size_t signals = 0;
  std::optional<uint64_t> due_ms;
  client::Record last;
  LimitedStep step{.is_pending = !plan.limit.empty(),
                   .has_loan = plan.step > 0s &&
                               std::ranges::count(call.loans, plan.limit, &dispatcher::LimitUse::limit) > 0};
  for (const client::Record& record : history) {
    const bool lost = record.id.starts_with(dispatcher::kLostPrefix) || record.id == kErasedId;
    signals += record.id.starts_with(wire::kSignalPrefix) || lost ? 1 : 0;
    if (record.id == "sleep") due_ms = record.time_ms + plan.sleep / 1ms;
    step.take(record, call);
    last = record;
  }
  const std::string suspend = text(dispatcher::kSuspendPrefix, last.seq);
  if (signals < plan.signals) return {suspend, text(R"({"events":["go"],"call":)", call.number, '}')};
  if (step.is_pending && !step.late_claim.empty())
    return {text(dispatcher::kClaimEndPrefix, step.late_claim), R"({"error":"late","uncalled":true})"};
  if (step.is_pending && step.is_claimed) return {plan.drops ? "dropped" : "step/limited"};
  if (step.is_pending && step.has_place && plan.step == 0s) return {"step/limited"};
  if (step.is_pending && step.has_place && !step.is_revoked) {
    return {text(dispatcher::kClaimPrefix, "k/0", last.seq),
            text(R"({"step":"step/limited","run":"1","place":)", call.number, '}')};
  }
  if (step.is_pending && step.has_loan) {
    return {text(dispatcher::kClaimPrefix, "k/0", last.seq),
            text(R"({"step":"step/limited","run":"1","loan":)", call.number, '}'), true};
  }
  if (step.is_pending) return {suspend, text(R"({"limit":")", plan.limit, R"(","call":)", call.number, '}')};
  if (plan.sleep == 0s || last.time_ms > due_ms.value_or(UINT64_MAX)) return {"result", plan.result};
  if (!due_ms) return {"sleep"};
  if (call.time_ms > *due_ms && !last.id.starts_with("clock/")) return {text("clock/", last.seq)};
  return {suspend, text(R"({"until":)", *due_ms, R"(,"call":)", call.number, '}')};
}

}  // namespace

DispatcherProcess::DispatcherProcess(Rig& rig, size_t index)
    : rig_(rig), index_(index), host_(add_client_host(rig.cluster, text("dispatcher", index))) {
  host_.crash();
}

void DispatcherProcess::boot() {
  if (host_.up()) return;
  host_.boot();
  Host& engine = rig_.cluster.engine(index_ % rig_.cluster.options().engines).host();
  engine.tenants[host_.address()] = kDispatcherTenant;
  log_.emplace(rig_.cluster, host_, engine);
  dispatcher::Options options = rig_.options;
  options.name = host_.name();
  dispatcher_.emplace(
      dispatcher::World{
          *log_, *this, [this] { return host_.env().now; }, [this] { return host_.env().wall_clock_ms(); },
          [this](Severity severity, const std::string& line) { host_.env().log(severity, line); },
          host_.env().random.next()},
      options);
  host_.on_poll = [this] { return poll(); };
  take_functions();
}

void DispatcherProcess::take_functions() {
  if (!host_.up()) return;
  dispatcher_->set_functions(rig_.options.functions, UINT64_MAX);
  dispatcher_->set_limits(rig_.limits);
  host_.wake();
}

void DispatcherProcess::crash() {
  host_.crash();
  dispatcher_.reset();
  log_.reset();
  open_.clear();
  answers_.clear();
  probes_.clear();
  stopping_ = false;
}

Time DispatcherProcess::poll() {
  dispatcher_->set_version(rig_.cluster.state().version());
  for (const auto& [number, answer] : std::exchange(answers_, {})) {
    if (const auto open = open_.extract(number)) open.mapped().done(answer);
  }
  for (const auto& answer : std::exchange(probes_, {})) answer();
  if (stopping_ && dispatcher_->hand_over()) {
    stopping_ = false;
    rig_.cluster.world().scheduler().after(0s, [this] { crash(); });
  }
  Time next = log_->poll();
  next = std::min(next, dispatcher_->poll());
  for (const auto& [number, open] : open_)
    EXPECT_TRUE(host_.env().now < open.deadline && next <= open.deadline) << "a call outlives its timeout";
  return next;
}

void DispatcherProcess::call(const dispatcher::Call& call,
                             std::function<void(const dispatcher::Answer&)> done) {
  const dispatcher::Function& function = *call.function;
  EXPECT_TRUE(call.id.starts_with(function.prefix));
  open_[call.number] = {function.prefix, std::move(done), call.is_alone, call.is_in_group,
                        host_.env().now + function.timeout};
  if (call.places > 0) {
    const std::string& limit = open_[call.number].limit = rig_.plan_of(std::string(call.id)).limit;
    size_t open = 0;
    for (const DispatcherProcess& process : rig_.dispatchers) open += process.admitted_calls(limit);
    rig_.most_admitted[limit] = std::max(rig_.most_admitted[limit], open);
    rig_.admissions[limit].push_back(rig_.cluster.world().now());
  }
  if (!rig_.may_drop_senders) {
    EXPECT_LE(open_calls(function.prefix), function.concurrency);
  }
  if (!rig_.may_drop_callers) {
    EXPECT_LE(rig_.open_calls(function.prefix), function.concurrency);
    EXPECT_LE(rig_.open_calls(function.prefix, true), 1);
  }
  rig_.cluster.world().trace(host_.name(), "calls ", call.id, ", attempt ", call.attempt);
  if (unreachable.contains(function.prefix)) {
    answers_.emplace_back(call.number, dispatcher::Answer{.error = "can't connect"});
    return host_.wake();
  }
  rig_.serve(call, [this, boot = host_.boots(), number = call.number](dispatcher::Answer answer) {
    if (!host_.up() || host_.boots() != boot) return;
    answers_.emplace_back(number, std::move(answer));
    host_.wake();
  });
}

void DispatcherProcess::probe(const dispatcher::Function& function, std::function<void(bool)> done) {
  probes_.emplace_back(std::bind_front(done, !unreachable.contains(function.prefix)));
  host_.wake();
}

double DispatcherProcess::metric(Bytes name) const {
  Health health;
  if (dispatcher_) dispatcher_->describe(health);
  const auto found = std::ranges::find(health.metrics, name, &Metric::name);
  return found == health.metrics.end() ? 0 : found->value;
}

size_t DispatcherProcess::open_calls(Bytes prefix, bool only_alone) const {
  size_t count = 0;
  bool has_group = false;
  for (const auto& [number, open] : open_) {
    if (open.prefix != prefix || (only_alone && !open.is_alone)) continue;
    if (!only_alone || !open.is_in_group || !std::exchange(has_group, true)) ++count;
  }
  return count;
}

size_t DispatcherProcess::admitted_calls(Bytes limit) const {
  return std::ranges::count_if(open_, [&](const auto& open) { return open.second.limit == limit; });
}

Rig::Rig(const ClusterOptions& shape, size_t dispatcher_count) : cluster(shape) {
  for (size_t i = 0; i < shape.engines; ++i) {
    Host& host = add_client_host(cluster, text("function", i));
    users_.push_back(host.address());
    host.on_poll = [&log = logs_.emplace_back(cluster, host, cluster.engine(i).host())] {
      return log.poll();
    };
  }
  for (size_t i = 0; i < dispatcher_count; ++i) dispatchers.emplace_back(*this, i);
  cluster.settle();
}

void Rig::open_own_tags() {
  for (size_t i = 0; i < users_.size(); ++i) cluster.engine(i).host().tenants[users_[i]] = kDispatcherTenant;
}

void Rig::boot_all() {
  for (DispatcherProcess& process : dispatchers) process.boot();
}

double Rig::total(Bytes metric) const {
  double sum = 0;
  for (const DispatcherProcess& process : dispatchers) sum += process.metric(metric);
  return sum;
}

size_t Rig::open_calls(Bytes prefix, bool only_alone) const {
  size_t sum = 0;
  for (const DispatcherProcess& process : dispatchers) sum += process.open_calls(prefix, only_alone);
  return sum;
}

void Rig::await_seats() {
  const auto is_seated = [](DispatcherProcess& process) {
    return !process.host().up() || process.metric("dispatcher_partitions") > 0;
  };
  cluster.run_until("the dispatchers share the partitions", [&] {
    return total("dispatcher_partitions") == cluster.options().shards &&
           total("dispatcher_loading_partitions") == 0 && std::ranges::all_of(dispatchers, is_seated);
  });
}

void Rig::insist(const std::function<void(std::function<void(bool)>)>& attempt) {
  ++unacknowledged_;
  attempt([this, attempt](bool acknowledged) {
    if (acknowledged) return void(--unacknowledged_);
    cluster.world().scheduler().after(50ms, [this, attempt] {
      --unacknowledged_;
      insist(attempt);
    });
  });
}

void Rig::start(const std::string& id, Plan plan) {
  plans_[id] = std::move(plan);
  insist([this, id](const auto& done) {
    if (ended.contains(id)) return done(true);
    dispatcher::start_workflow(log(), {id}, "", {.traits = plans_[id].traits, .key = plans_[id].key},
                               [=, this](const Reply<bool>& reply) {
                                 if (reply) started.insert(id);
                                 done(reply.ok());
                               });
  });
}

void Rig::start_child(const std::string& id, const std::string& parent, Plan plan) {
  plans_[id] = std::move(plan);
  insist([this, id, parent](const auto& done) {
    const Bytes also = parent;
    const std::string input = text(R"({"parent":{"id":")", parent, R"(","note":"workflow/child/k"}})");
    const std::array<client::Batch::Entry, 2> entries{
        {{input, "input"}, {R"({"nonce":"k"})", dispatcher::kStartId, {&also, 1}}}};
    log().append({.tag = id, .entries = entries, .hold = client::Hold::kHold},
                 [=, this](const Reply<client::Appended>& reply) {
                   if (reply) started.insert(id);
                   done(reply.ok());
                 });
  });
}

void Rig::signal(const std::string& id) {
  insist([this, id, signal_id = text(++signals_)](const auto& done) {
    dispatcher::signal_workflow(
        log(), {id}, "go", "", signal_id, [this, done](const Reply<client::Appended>& reply) {
          // A network that may repeat messages leaves every such refusal in doubt.
          const bool was_sent = !reply && reply.error().message.find("appended before") != std::string::npos;
          // Its ID is known to have been used even once the workflow is forgotten.
          const bool is_forgotten = !reply && reply.error().code == client::ErrorCode::kIdReused &&
                                    !cluster.state().trims().forgettings.empty();
          done(reply || was_sent || is_forgotten || reply.error().code == client::ErrorCode::kEnded);
        });
  });
}

void Rig::erase(const std::string& id) {
  insist([this, id](const auto& done) {
    log().erase({.tag = id, .upto = cluster.state().tail().value},
                [done](const Reply<std::string>& reply) { done(reply.ok()); });
  });
}

void Rig::serve(const dispatcher::Call& call, const std::function<void(dispatcher::Answer)>& respond) {
  const std::string id(call.id);
  const auto answer = [this, respond, id, number = call.number](dispatcher::Answer given) {
    if (borrows && given.kind == Kind::kDone) {
      if (!plans_[id].limit.empty()) given.limits = {{plans_[id].limit, 1}};
      given.has_repaid = borrowed_until_[number] <= cluster.world().now();
    }
    const bool is_marked = !has_old_handler || given.kind == Kind::kSuspect || given.kind == Kind::kGone;
    given.source = is_marked && given.kind != Kind::kRefused ? Source::kHandler : Source::kUnmarked;
    respond(std::move(given));
  };
  if (call.is_check) {
    if (!misfit) return;
    const std::string why = misfit(call);
    return answer(
        {.kind = why.empty() ? Kind::kDone : Kind::kFailed, .error = why, .is_unfit = !why.empty()});
  }
  calls[id].push_back(cluster.world().now());
  if (before_call) before_call(call);
  Fate drawn = fate(id);
  if (drawn == Fate::kRunsOnlyAlone && call.is_alone && !call.is_in_group) drawn = Fate::kRuns;
  if (drawn == Fate::kRunsOnlyAsSuspect && call.is_alone) drawn = Fate::kRuns;
  if (drawn == Fate::kCrashesAsSuspect && call.is_alone) drawn = Fate::kFails;
  if (on_call) on_call(call, drawn);
  if (drawn == Fate::kCrashesLater)
    cluster.world().scheduler().after(10s, [=, this] { answer({.error = error()}); });
  if (drawn == Fate::kIsGivenUp) {
    cluster.world().scheduler().after(gateways_patience, std::bind_front(respond, gateways_answer));
    drawn = Fate::kRuns;
  }
  const Duration frozen = std::max(frozen_until, cluster.world().now()) - cluster.world().now();
  cluster.world().scheduler().after(frozen + (drawn == Fate::kRuns ? plans_[id].work : 100us), [=, this] {
    if (drawn == Fate::kRuns) run(id, call, answer);
    if (drawn == Fate::kRunsUnanswered) run(id, call, [](const dispatcher::Answer& /*lost*/) {});
    if (drawn == Fate::kRunsOnlyAlone) answer({Kind::kSuspect});
    if (drawn == Fate::kRunsOnlyAsSuspect || drawn == Fate::kCrashesAsSuspect)
      answer({.kind = Kind::kSuspect, .has_spare_attempts = true});
    if (drawn == Fate::kRefused) answer({Kind::kRefused, "HTTP 503"});
    if (drawn == Fate::kFails) answer({.error = error()});
    if (drawn == Fate::kThrottled) answer({Kind::kRefused, "HTTP 429", 30s});
    if (drawn == Fate::kSaysGone) answer({Kind::kGone});
    if (drawn == Fate::kAnswersWithoutRunning) respond({.kind = Kind::kDone, .source = Source::kUnmarked});
    if (drawn == Fate::kMeetsAnError) respond(gateways_answer);
    if (drawn == Fate::kMeetsOldCode)
      answer({.error = "HistoryMismatch", .is_unfit = true, .is_busy = call.places > 0});
  });
}

void Rig::run(const std::string& id, const dispatcher::Call& call,
              const std::function<void(dispatcher::Answer)>& answer) {
  // The simulator's shards are so small that a burst overloads them, and a client then backs off by itself.
  const auto fail = [=, this](const client::Error& cause) {
    if (cause.code != client::ErrorCode::kOverloaded) return answer({.error = cause.message});
    cluster.world().scheduler().after(10ms, [=, this] { run(id, call, answer); });
  };
  log().read({.tag = id, .limit = 100'000}, [=, this](const Reply<client::Page>& page) {
    if (page ? page->empty() : page.error().code == client::ErrorCode::kTrimmed) return answer({Kind::kGone});
    if (!page) return fail(page.error());
    uint64_t last = 0;
    for (const client::Record& record : *page) {
      if (record.id == "result") return answer({Kind::kDone});
      last = record.seq;
    }
    const Step step = next_step(*page, plans_[id], call);
    const bool ends = step.id == "result";
    // The answer to a result may be lost, and its record trimmed before anyone has read it.
    if (ends) ended.emplace(id, cluster.world().now());
    log().append_one({.tag = id,
                      .data = step.data,
                      .id = step.id,
                      .if_last = last,
                      .hold = ends ? client::Hold::kEndWorkflow : client::Hold::kUnchanged},
                     [=, this](const Reply<client::Appended>& reply) {
                       if (reply && wire::is_note(step.id)) return answer({Kind::kDone});
                       if (reply && step.is_lent) return borrow(id, call, reply->seq, answer);
                       if (reply && step.id.starts_with(dispatcher::kClaimPrefix))
                         return call_step(id, call, false, answer);
                       if (reply || reply.error().code == client::ErrorCode::kConflict)
                         return run(id, call, answer);
                       fail(reply.error());
                     });
  });
}

void Rig::borrow(const std::string& id, const dispatcher::Call& call, uint64_t claim,
                 const std::function<void(dispatcher::Answer)>& answer) {
  log().read({.tag = id, .after = claim - 1, .limit = 1}, [=, this](const Reply<client::Page>& page) {
    if (!page) return answer({.error = page.error().message});
    const auto is_in_time = [&](const client::Record& it) {
      return it.seq == claim && it.time_ms <= call.lent_until_ms();
    };
    for (const client::Record& record : *page) {
      if (is_in_time(record)) return call_step(id, call, true, answer);
    }
    run(id, call, answer);
  });
}

// As in the SDKs, the answer waits for the function, and the history shows its end.
void Rig::call_step(const std::string& id, const dispatcher::Call& call, bool is_lent,
                    const std::function<void(dispatcher::Answer)>& answer) {
  const Plan& plan = plans_[id];
  Scheduler& scheduler = cluster.world().scheduler();
  ++steps_[id];
  on_step(id);
  if (is_lent) {
    borrowed_until_[call.number] = cluster.world().now() + plan.step;
    return scheduler.after(plan.drops ? 0s : plan.step, [=, this] { run(id, call, answer); });
  }
  const auto finish = [=, this, &scheduler,
                       end = cluster.world().now() + plan.step](const dispatcher::Answer& given) {
    if (!plans_[id].drops && steps_[id] == 1 && given.kind == Kind::kDone) return answer(given);
    scheduler.after(std::max<Duration>(end - cluster.world().now(), 0s), [=, this] {
      log().append_one({.tag = id, .data = "{}", .id = text("freed/", call.number)},
                       [=](const auto& /*reply*/) { answer(given); });
    });
  };
  scheduler.after(plan.drops ? 0s : plan.step, [=, this] { run(id, call, finish); });
}

void Rig::trim_all(bool forget) {
  const client::Trim trim{cluster.state().tail().value + 1, forget};
  EXPECT_TRUE(await<std::string>([&](WireLog& log, auto done) { log.trim(trim, done); }));
}

std::vector<std::string> Rig::note_tags() {
  return decode<wire::Partitions>(*await<std::string>([](WireLog& log, auto done) { log.partitions(done); }))
      .value()
      .note_tags;
}

std::map<std::string, std::string> Rig::list() {
  std::map<std::string, std::string> states;
  for (const std::string& tag : note_tags()) {
    std::optional<dispatcher::NoteReader> reader;
    EXPECT_TRUE(
        await<bool>([&](WireLog& log, auto done) { reader.emplace(log, TagHasher(), tag).load(done); }));
    const dispatcher::Table& table = reader->table();
    table.for_each(
        [&](auto handle) { states.emplace(table.at(handle).id(), name_of(table.at(handle).phase)); });
  }
  return states;
}

std::vector<std::string> Rig::find(dispatcher::Query query) {
  if (!catalog_) catalog_.emplace(logs_.front());
  for (std::vector<std::string> ids;;) {
    const auto found =
        await<dispatcher::Candidates>([&](WireLog& /*log*/, auto done) { catalog_->search(0, query, done); });
    const auto rows = !found ? found.error() : await<dispatcher::Rows>([&](WireLog& log, auto done) {
      read_rows(log, query, *found, nullptr, done);
    });
    if (!rows) return {describe(rows.error())};
    EXPECT_LE(rows->workflows.size(), query.limit);
    for (const dispatcher::Summary& row : rows->workflows) ids.push_back(row.id);
    for (const auto& [id, error] : rows->unreached) ids.push_back(id + " is unreached");
    query.cursor = rows->cursor;
    if (query.cursor.empty()) return ids;
  }
}

std::vector<client::Record> Rig::history(const std::string& id) {
  const auto page = await<client::Page>([&](WireLog& log, auto done) { log.read({.tag = id}, done); });
  std::vector<client::Record> records;
  for (const client::Record& record : *page) records.push_back(record);
  return records;
}

bool Rig::await_end(const std::string& id, Duration limit) {
  return cluster.world().run_until([&] { return ended.contains(id); }, limit);
}

bool Rig::await_waiting(size_t count) {
  for (int i = 0; i < 1000; ++i) {
    cluster.run_for(10ms);
    if (unacknowledged_ == 0 && total("dispatcher_waiting_workflows") == static_cast<double>(count) &&
        total("dispatcher_running_workflows") + total("dispatcher_retrying_workflows") == 0)
      return true;
  }
  return false;
}

}  // namespace metalog::sim

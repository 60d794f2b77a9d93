// A simulated cluster with dispatchers, and a function that behaves as the SDKs' handlers do.
#pragma once

#include <gmock/gmock.h>

#include <set>

#include "dispatcher/wire_log.h"
#include "server/workflows/calls/dispatcher.h"
#include "server/workflows/lists/catalog.h"
#include "server/workflows/lists/rows.h"

namespace metalog::sim {

// Every workflow waits for some signals, then for its limit, then sleeps, and then ends. The loss of a child
// counts as a signal.
struct Plan {
  size_t signals = 0;
  Duration sleep{};
  Duration work = 100us;  // Each run takes this long before it reads.
  dispatcher::Traits traits;
  std::string result = "{}";
  std::string limit;
  std::string key;
  Duration step{};     // Unless it is zero, the limited step is claimed, and its function takes this long.
  bool drops = false;  // The workflow goes on without waiting for that function.
};

// What becomes of a call.
enum class Fate {
  kRuns,
  kFails,
  kHangs,
  kRunsUnanswered,
  kAnswersWithoutRunning,
  kSaysGone,
  kThrottled,
  kRefused,
  kRunsOnlyAlone,
  kRunsOnlyAsSuspect,  // In a group too.
  kCrashesAsSuspect,
  kCrashesLater,  // After ten seconds.
  kMeetsAnError,  // The gateway answers, and no run begins.
  kIsGivenUp,     // The gateway answers if it has waited for too long, and the run goes on.
  kMeetsOldCode,
};

class Rig;

class DispatcherProcess final : dispatcher::Caller {
 public:
  DispatcherProcess(Rig& rig, size_t index);

  // Does nothing if it is up.
  void boot();
  void crash();
  // After a change of the rig's.
  void take_functions();
  // As on SIGTERM.
  void stop() { stopping_ = true; }
  Host& host() { return host_; }
  dispatcher::Checks& checks() { return dispatcher_->checks(); }
  double metric(Bytes name) const;
  // Among those that are alone, a group counts as one.
  size_t open_calls(Bytes prefix, bool only_alone = false) const;
  size_t admitted_calls(Bytes limit) const;

  std::set<std::string> unreachable;  // Functions' prefixes.

 private:
  struct Open {
    std::string prefix;
    std::function<void(const dispatcher::Answer&)> done;
    bool is_alone = false;
    bool is_in_group = false;
    Time deadline;
    std::string limit;
  };

  void call(const dispatcher::Call& call, std::function<void(const dispatcher::Answer&)> done) override;
  void cancel(uint64_t number) override { CHECK(open_.erase(number) == 1); }
  void forget(const std::string& /*prefix*/) override {}
  void probe(const dispatcher::Function& function, std::function<void(bool)> done) override;
  Time poll();

  Rig& rig_;
  const size_t index_;
  Host& host_;
  std::optional<WireLog> log_;
  std::optional<dispatcher::Dispatcher> dispatcher_;
  std::map<uint64_t, Open> open_;
  std::vector<std::pair<uint64_t, dispatcher::Answer>> answers_;
  std::vector<std::function<void()>> probes_;
  bool stopping_ = false;
};

class Rig {
 public:
  // The dispatchers are down.
  explicit Rig(const ClusterOptions& shape = {}, size_t dispatchers = 2);

  // From now on, `log` may append to the dispatchers' tags, as any client of an earlier release could.
  void open_own_tags();
  void boot_all();
  // Runs until the dispatchers that are up have all partitions between them, and each has some.
  void await_seats();
  double total(Bytes metric) const;
  size_t open_calls(Bytes prefix = "ship/", bool only_alone = false) const;

  // These return at once, and are repeated until they are acknowledged.
  void start(const std::string& id, Plan plan = {});
  void start_child(const std::string& id, const std::string& parent, Plan plan);
  void signal(const std::string& id);
  void erase(const std::string& id);
  size_t unacknowledged() const { return unacknowledged_; }

  // These run the world until they are done.
  template <class T>
  client::Reply<T> await(const auto& begin) {
    std::optional<client::Reply<T>> reply;
    begin(log(), [&](const client::Reply<T>& given) {
      if constexpr (std::is_same_v<T, client::Page>) {
        reply = given ? client::Reply<T>(given->owned()) : given;
      } else {
        reply = given;
      }
    });
    CHECK(cluster.world().run_until([&] { return reply.has_value(); }, 60s));
    return *reply;
  }
  void trim_all(bool forget = false);
  std::vector<std::string> note_tags();
  // As `metalog workflows list` has them: each ID's state.
  std::map<std::string, std::string> list();
  // As the API lists them, through all pages.
  std::vector<std::string> find(dispatcher::Query query);
  std::vector<client::Record> history(const std::string& id);
  bool await_end(const std::string& id, Duration limit = 10s);
  bool await_waiting(size_t count);

  const Plan& plan_of(const std::string& id) { return plans_[id]; }
  WireLog& log() { return logs_[next_log_++ % logs_.size()]; }
  void serve(const dispatcher::Call& call, const std::function<void(dispatcher::Answer)>& respond);

  SimCluster cluster;
  dispatcher::Options options{.functions = {{.prefix = "ship/", .concurrency = 8, .timeout = 2s}}};
  std::vector<dispatcher::Limit> limits;
  std::deque<DispatcherProcess> dispatchers;
  std::function<Fate(const std::string& id)> fate = [](const std::string& /*id*/) { return Fate::kRuns; };
  std::function<void(const dispatcher::Call&)> before_call;  // Before its fate is drawn.
  std::function<void(const dispatcher::Call&, Fate)> on_call;
  // What a check says. Without it, checks get no answer.
  std::function<std::string(const dispatcher::Call&)> misfit;
  std::function<std::string()> error = [] { return "out of paper"; };
  dispatcher::Answer gateways_answer{.error = "HTTP 500", .source = dispatcher::Answer::Source::kUnmarked};
  Duration gateways_patience = 1s;
  Time frozen_until{};           // Calls queue up meanwhile.
  bool has_old_handler = false;  // As those of 0.5.0, it marks few of its answers.
  bool borrows = false;          // It uses loans, for the steps that are claimed. Those of 0.5.0 don't.
  std::map<std::string, std::vector<Time>> calls;
  // By the limit's name: when calls with a place began, and the most that were open together.
  std::map<std::string, std::vector<Time>> admissions;
  std::map<std::string, size_t> most_admitted;
  // The function of a limited step begins, and runs for its plan's time.
  std::function<void(const std::string& id)> on_step = [](const std::string& /*id*/) {};
  std::set<std::string> started;  // As acknowledged.
  std::map<std::string, Time> ended;
  // Each call checks the limits across all dispatchers, unless one may have been dropped while it had calls.
  bool may_drop_callers = false;
  // A lost dispatcher's errands come on top of their runner's own calls.
  bool may_drop_senders = false;

 private:
  void insist(const std::function<void(std::function<void(bool)>)>& attempt);
  void run(const std::string& id, const dispatcher::Call& call,
           const std::function<void(dispatcher::Answer)>& answer);
  void borrow(const std::string& id, const dispatcher::Call& call, uint64_t claim,
              const std::function<void(dispatcher::Answer)>& answer);
  void call_step(const std::string& id, const dispatcher::Call& call, bool is_lent,
                 const std::function<void(dispatcher::Answer)>& answer);

  std::deque<WireLog> logs_;  // The users' and the function's: one for each engine.
  std::optional<dispatcher::Catalog> catalog_;
  std::vector<Address> users_;
  size_t next_log_ = 0;
  std::map<std::string, Plan> plans_;
  std::map<std::string, size_t> steps_;      // How often each workflow's has been called.
  std::map<uint64_t, Time> borrowed_until_;  // By call: when the function under its loan ends.
  size_t signals_ = 0;
  size_t unacknowledged_ = 0;
};

}  // namespace metalog::sim

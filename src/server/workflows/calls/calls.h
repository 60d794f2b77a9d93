// Decides which workflows are called when: queues and a bound for each function, timers and retries.
//
// Every workflow that isn't waiting is queued, called, or has a timer. Only a note ends that: an answer never
// does. calls_answers.cc has what follows from an answer.
#pragma once

#include "common/actor/actor.h"
#include "server/workflows/base/late_starts.h"
#include "server/workflows/calls/borrowing.h"
#include "server/workflows/calls/call_line.h"
#include "server/workflows/calls/inquiry.h"
#include "server/workflows/calls/pins.h"
#include "server/workflows/limits/limits.h"
#include "server/workflows/roster/errands.h"
#include "server/workflows/tables/scheduler.h"

namespace metalog::dispatcher {

struct FunctionMetrics {
  std::string prefix;
  std::string version;
  std::vector<Metric> metrics;
};

class Calls {
 public:
  Calls(Context& context, const Partitions& partitions, Pools& pools, FunctionReach& reach, Errands& errands,
        std::function<void(const std::string& name, Pool&)> on_new_pool, LoanBook::IsAlive is_alive);

  void set_functions(const std::vector<Function>& functions);
  void set_limits(const std::vector<Limit>& limits);
  void set_seats(size_t seats);
  void on_change(Partition& partition, Table::Handle handle, const client::Record& note = {});
  // Call it before the partition goes. Its calls go on, and their answers are ignored.
  void forget(ShardId shard);
  // The coming turns look at each of the partition's idle workflows, as if it had changed.
  void review(ShardId shard) { reviews_[shard] = 0; }
  bool is_reviewing() const { return needs_routing_ || !reviews_.empty(); }
  // The dispatchers have changed, and one may have left calls open.
  void look_for_orphans() { limits_.read_lost_places(); }
  Limits& limits() { return limits_; }
  Checks& checks() { return checks_; }
  bool has_open() const { return !deadlines_.empty() || limits_.has_unpaid_loans(); }
  // Gives the call the function with this name. False if that doesn't serve its workflow's ID, or is paused.
  bool address(Call& call, const std::string& name) const;
  // The longest of the functions that the workflow may have, or else of all.
  Duration timeout_of(Bytes id) const;
  bool is_own(uint64_t call) const { return call > first_number_ && call <= first_number_ + calls_; }
  // Tells the others of the open calls that have places under a limit.
  void bequeath(const std::function<void(bool is_listed)>& done);
  // Starts calls only if `may_call`. Returns when to poll again.
  Time poll(bool may_call);
  // Whether it has work that the tables don't show.
  const Routing& routing() const { return routing_; }
  const Limits& limits() const { return limits_; }
  const Scheduler& scheduler() const { return scheduler_; }
  bool is_busy() const { return limits_.waiting() > 0 || scheduler_.is_busy() || is_reviewing(); }
  void describe(Health& health) const;
  std::vector<FunctionMetrics> describe_functions() const;

 private:
  // What a call was for. It outlasts any change of the tables.
  struct Target {
    ShardId shard = 0;
    uint16_t call = 0;
    std::string id;
  };

  struct Open {
    Target target;
    Time began;
    Duration timeout{};
    Queue queue{};
    // A step that the run has dropped may go on, so only the handler, the history or the timeout ends this.
    std::unique_ptr<Limits::Permit> permit;
    uint64_t position = 0;                // Its run's records lie after this.
    std::optional<Correspondent> runner;  // If it is an errand.
    Call call;                            // Without its ID.
    Time over_since = kNever;             // The log has shown that its run is over.
    Time late_from = kNever;              // Under a rate, its steps must have begun by then.
    Time lingers_from = kNever;
    bool is_lingering = false;
    std::optional<Answer> doubtful;  // Then no other answer will come.
    std::unique_ptr<Inquiry> inquiry;
    Borrowing::Loans loans;
  };

  // One function's. It outlasts that for as long as it has calls.
  struct Route {
    std::string name;
    std::shared_ptr<const Function> function;
    CallLine line;
    std::map<uint64_t, Open> open;  // By number, and so oldest first.
    LateStarts late_starts;
    Borrowing borrowing;
    Time quiet_until{};
    Time answered_at{};
    Time late_call_began{};  // The last one that has lost its turn under a rate.
    Time repeats_at{};       // The calls that were repeated for other code have used up the time until then.
    uint64_t calls = 0;
    uint64_t failures = 0;
    uint64_t refusals = 0;
    bool is_in_force = false;
    bool has_old_handler = false;  // Its last success had no mark, so its errors may lack one too.
  };

  // A call's deadline and number.
  using Deadline = std::pair<Time, uint64_t>;

  // Null if it has none, or that is paused.
  Route* route_for(const Table& table, Table::Handle handle) const;
  bool needs_version(const Table& table, Table::Handle handle) const;
  void drop_unused_routes();
  void route_again();
  // Does one turn's part of the sweeps and the reviews. True if there is more.
  bool go_through_backlog();
  void enqueue(Partition& partition, Table::Handle handle, Queue cause, uint64_t start = 0);
  // The same, once its version is certain.
  void enqueue_pinned(Partition& partition, Table::Handle handle, Queue cause);
  void on_stranded(Partition& partition, Table::Handle handle, const std::string& why);
  void enqueue_if_admitted(Partition& partition, Table::Handle handle);
  void warn_if_limit_stays_unset(Limits::Waiter waiter);
  void note_end_of_run(Table& table, Table::Handle handle, const client::Record& note);
  void close_finished_calls();
  void revoke_if_late(Route& route, Open& open);
  void fire_timers();
  void fire_wall_timers();
  void start(Route& route, const CallLine::Queued& queued);
  void send(Route& route, Open& open);
  void await_orphan(ShardId shard, const std::string& id);
  void ask_for_permit(CallLine& line, const CallLine::Queued& queued);
  void stop_asking(Limits::Waiter waiter);
  void time_out(Route& route, uint64_t number);
  void hang_up(Open& open, uint64_t number);
  void on_reply(Route& route, uint64_t number, const Answer& answer);
  void settle_loans(Route& route, Open& open, const Answer& answer);
  void on_finding(Route& route, uint64_t number, Inquiry::Finding finding);
  // Closes the call. `may_be_overload` says that something else than the handler has given that error, and
  // that no run has begun.
  void on_answer(Route& route, uint64_t number, const Answer& answer, bool may_be_overload = false);
  void on_failure(Route& route, uint64_t number, const Open& open, const Answer& answer, bool is_recorded);
  void end_suspended_call(const Target& target);
  // Whether the workflow is to be called again without that counting as its failure.
  bool excuses(Route& route, const Open& open, const Answer& answer, Workflow* workflow);
  bool repeats_for_other_code(Route& route);
  // Whether the error needn't be recorded yet.
  bool takes_for_overload(Route& route, const Open& open, const Workflow* workflow);
  void requeue(CallLine& line, Open& open, Table::Handle handle, const Answer& answer);
  // The workflow, if it is in that state of this call.
  std::optional<Table::Handle> find(const Target& target, Activity activity) const;
  // For an answer that no note bears out.
  void check_history(const Target& target, Answer::Kind answer);
  // For a workflow that is kAnswered, though no function has reported a failure.
  void fail(const Target& target, const std::string& error);
  // Sets the workflow's backoff. Returns its count of failures if this one is to be recorded.
  std::optional<uint16_t> count_failure(const Target& target, const Answer& answer, bool may_record);

  Context& context_;
  const Partitions& partitions_;
  Pools& pools_;
  FunctionReach& reach_;
  Errands& errands_;
  Limits limits_;
  Scheduler scheduler_{context_};
  Routing routing_;
  Checks checks_{context_, *this};
  Pins pins_{context_,
             partitions_,
             routing_,
             checks_,
             {std::bind_front(&Calls::enqueue_pinned, this), std::bind_front(&Calls::on_stranded, this)}};
  std::map<std::string, Route> routes_;       // By name.
  std::map<const Function*, Route*> routed_;  // By the routing's functions, unless they are paused.
  std::map<Deadline, Route*> deadlines_;      // Of the open calls.
  std::map<Limits::Waiter, std::pair<CallLine*, Queue>>
      asking_;                                // Each keeps a place while it asks for a permit.
  std::set<std::string> behind_orphans_;      // These workflows are idle, though they are due.
  std::set<std::string> late_;                // Their last calls have lost their turns under a rate.
  std::map<ShardId, Table::Handle> reviews_;  // Where each goes on.
  bool checks_routes_ = false;                // In the sweeps that are under way.
  bool needs_routing_ = false;                // Once those and the reviews are over.
  size_t seats_ = 1;
  bool may_call_ = false;
  uint64_t first_due_ms_ = Workflow::kNoTime;  // No timer is earlier.
  Time wall_timers_at_{};
  Time close_at_{};
  Time warn_of_limits_at_{};
  // Other dispatchers' calls have other numbers, and JavaScript's numbers are exact below 2^53.
  const uint64_t first_number_ = context_.random.next() >> 12;
  uint64_t calls_ = 0;
  uint64_t failures_ = 0;
  uint64_t refusals_ = 0;
  uint64_t unrouted_ = 0;
  uint64_t loans_ = 0;
};

}  // namespace metalog::dispatcher

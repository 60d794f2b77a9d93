// Decides which workflows are called when: queues and a bound for each function, timers and retries.
//
// Every workflow that isn't waiting is queued, called, or has a timer. Only a note ends that: an answer never
// does.
#pragma once

#include "common/actor/actor.h"
#include "server/workflows/errands.h"
#include "server/workflows/lane.h"
#include "server/workflows/limits.h"
#include "server/workflows/scheduler.h"

namespace metalog::dispatcher {

class Calls {
 public:
  Calls(Context& context, const Partitions& partitions, Pools& pools, FunctionReach& reach, Errands& errands,
        std::function<void(const std::string& name, Pool&)> on_new_pool);

  void set_functions(const std::vector<Function>& functions);
  void set_limits(const std::vector<Limit>& limits);
  void set_seats(size_t seats);
  void on_change(Partition& partition, Table::Handle handle, const client::Record& note = {});
  // Call it before the partition goes. Its calls go on, and their answers are ignored.
  void forget(ShardId shard);
  // The dispatchers have changed, and one may have left calls open.
  void look_for_orphans() { limits_.orphans().read(); }
  Limits& limits() { return limits_; }
  // Null if it has none, or that is paused.
  std::shared_ptr<const Function> function_of(Bytes id) const;
  // That of the workflow's function, or else the longest.
  Duration timeout_of(std::optional<Bytes> id) const;
  // Tells the others of the open calls that have places under a limit.
  void bequeath(const std::function<void()>& done);
  // Starts calls only if `may_call`. Returns when to poll again.
  Time poll(bool may_call);
  // Whether it has work that the tables don't show.
  const Scheduler& scheduler() const { return scheduler_; }
  bool is_busy() const { return limits_.waiting() > 0 || scheduler_.is_busy(); }
  void describe(Health& health) const;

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
    // A step that the run has dropped may go on, so only the answer or the timeout ends this.
    std::unique_ptr<Limits::Permit> permit;
    uint64_t position = 0;                // Its run's records lie after this.
    std::optional<Correspondent> runner;  // If it is an errand.
    Time over_since = kNever;             // The log has shown that its run is over.
    Time lingers_from = kNever;
    bool is_lingering = false;
    std::optional<Time> trace_at;  // Once no answer can come.
    std::string gateways_error;    // If a gateway has stopped waiting for it.
  };

  struct Deadline {
    auto operator<=>(const Deadline&) const = default;

    Time at;
    size_t function = 0;
    uint64_t number = 0;
  };

  // One prefix's. It outlasts its function, whose calls may be open.
  struct Route {
    std::shared_ptr<const Function> function;
    Lane lane;
    std::map<uint64_t, Open> open;  // By number, and so oldest first.
    Time quiet_until{};
    bool is_in_force = false;
  };

  std::optional<size_t> function_for(Bytes id) const;
  void route_again();
  void enqueue(Partition& partition, Table::Handle handle, Queue cause);
  void enqueue_if_admitted(Partition& partition, Table::Handle handle);
  void note_end_of_run(Table& table, Table::Handle handle, const client::Record& note);
  void close_finished_calls();
  void trace_lost_call(size_t function, uint64_t number, Open& open);
  void fire_timers();
  void fire_wall_timers();
  void start(size_t function, const Lane::Queued& queued);
  void await_orphan(ShardId shard, const std::string& id);
  void ask_for_permit(Lane& lane, const Lane::Queued& queued);
  void stop_asking(Limits::Waiter waiter);
  void close(size_t function, uint64_t number, const Answer& instead);
  void on_reply(size_t function, uint64_t number, const Answer& answer);
  void on_answer(size_t function, uint64_t number, const Answer& answer);
  void end_suspended_call(const Target& target);
  // Whether the workflow is to be called again without that counting as its failure.
  bool excuses(Route& route, const Open& open, const Answer& answer, Workflow* workflow);
  void requeue(Lane& lane, Open& open, Table::Handle handle, const Answer& answer);
  // The workflow, if it is in that state of this call.
  std::optional<Table::Handle> find(const Target& target, Activity activity) const;
  // For an answer that no note bears out.
  void check_history(const Target& target, Answer::Kind answer);
  // Sets the workflow's backoff. Returns its count of failures if this one is to be recorded.
  std::optional<uint16_t> count_failure(const Target& target, const Answer& answer);

  Context& context_;
  const Partitions& partitions_;
  Pools& pools_;
  FunctionReach& reach_;
  Errands& errands_;
  Limits limits_;
  Scheduler scheduler_{context_};
  std::deque<Route> routes_;
  std::set<Deadline> deadlines_;  // Of the open calls.
  std::map<Limits::Waiter, std::pair<Lane*, Queue>>
      asking_;                            // Each keeps a place while it asks for a permit.
  std::set<std::string> behind_orphans_;  // These workflows are idle, though they are due.
  size_t seats_ = 1;
  uint64_t first_due_ms_ = Workflow::kNoTime;  // No timer is earlier.
  Time wall_timers_at_{};
  Time close_at_{};
  // Other dispatchers' calls have other numbers, and JavaScript's numbers are exact below 2^53.
  const uint64_t first_number_ = context_.random.next() >> 12;
  uint64_t calls_ = 0;
  uint64_t failures_ = 0;
  uint64_t refusals_ = 0;
  uint64_t unrouted_ = 0;
};

}  // namespace metalog::dispatcher

// Shared state, queues, locks and positions, for one thread. It is a client of the log, under each caller's
// own token, and has no sockets or clocks of its own.
#pragma once

#include <unordered_map>

#include "server/objects/dead_letters.h"
#include "server/objects/key.h"
#include "server/objects/lock.h"
#include "server/objects/position.h"
#include "server/objects/queue_gauges.h"
#include "server/objects/transaction.h"

namespace metalog::objects {

struct ObjectsOptions {
  Clock clock;
  uint64_t seed = 0;  // No two may share it.
  // The log is kept for as long as the token has work, and a moment more.
  std::function<std::shared_ptr<Log>(const std::string& token)> connect;
  // As in World.
  std::function<void(const std::string& tag)> on_race = [](const std::string& /*tag*/) {};
  std::function<std::shared_ptr<const Notary>(const std::string& token)> notary_for =
      [](const std::string& /*token*/) { return nullptr; };
  std::function<ClusterVersion()> cluster_version = [] { return kSecondClusterVersion; };
  std::function<ObjectTerms()> object_terms = [] { return ObjectTerms(); };
  std::shared_ptr<QueueSizes> queue_sizes = std::make_shared<QueueSizes>();
  std::string own_token{};  // The engine's, under which queues are measured for those.
  QueueGauges::TenantOf tenant_of = [](const std::string& /*token*/) { return TenantId(); };
};

struct Caller {
  std::string token;
  Duration timeout{};             // On top of `wait`.
  client::Callback<Answer> done;  // Called from `poll`.
  Duration wait{};
  CallDate date{};
  std::string id{};  // As in Call.
};

// Each call gives its Call, by which the caller can withdraw it. Names and values must be within the limits.
class Objects {
 public:
  using Pending = std::weak_ptr<Call>;

  explicit Objects(ObjectsOptions options)
      : options_(std::move(options)), timers_(options_.clock, options_.seed) {}

  Pending get(Caller caller, std::vector<std::string> keys);
  Pending apply(Caller caller, const std::string& key, Apply apply);
  Pending transact(Caller caller, Transact transact);
  Pending clear(Caller caller, std::string key, std::string id);
  // `body` has the states and the operations, and is checked here.
  Pending commit(Caller caller, Commit commit, Bytes body);
  // Whether callers of this thread wait for that commit.
  bool awaits(const std::string& token, const Commit& commit) {
    return key_awaiting(token, commit) != nullptr;
  }

  // Has the queue measured for the metrics. A producer only appends, so it calls this once that has
  // succeeded.
  void note_use_of_queue(const std::string& token, const std::string& name);
  // From now on, it also measures queues with jobs that it has never served.
  void search_for_queues() { searching_ = gauges().run(); }
  Pending use_queue(Caller caller, const std::string& name, const QueueRequest& request);
  Pending put_back(Caller caller, RepeatedPut put);
  // For another engine's answer to a `Take` whose caller has gone.
  void give_back(const std::string& token, const std::string& name, const Answer& answer);
  Pending measure_queue(Caller caller, const std::string& name);
  Pending use_lock(Caller caller, const std::string& name, LockRequest request);
  Pending save_position(Caller caller, const std::string& name, PositionValue value);
  Pending get_position(Caller caller, std::string name, std::optional<Followed> expected);

  // Returns when it should be called again, unless the clock's `wake_at` asks for sooner.
  Time poll() { return timers_.poll(); }
  bool is_idle() const { return tenants_.empty(); }

 private:
  enum class Kind { kKey, kQueue, kGauge, kLetters, kLock, kPosition, kJob };
  using Name = std::pair<Kind, std::string>;

  struct NameHash {
    size_t operator()(const Name& name) const { return hash64(name.second, seed); }
    uint64_t seed = 0;
  };

  struct Tenant;
  // An object, or a job for one call.
  struct Work {
    Tenant* tenant = nullptr;
    const Name* name = nullptr;
    std::unique_ptr<Object> object;
    Task<Done> task;
    bool has_ended = false;  // It is about to be dropped, unless a call has it run again.
  };
  struct Tenant {
    Work& work_for(Name name);

    const std::string token;
    World world;
    std::unordered_map<Name, Work, NameHash> works;
    Timers::Timer expiry{};
  };

  Tenant& tenant_of(const std::string& token);
  QueueGauges& gauges();
  Task<Done> measure_if_allowed(World& world, std::string token, std::string name, CallPtr call);
  CallPtr call_of(Caller& caller);
  Key* key_awaiting(const std::string& token, const Commit& commit);
  // Finds or makes the object, and runs it after `use` has had it.
  template <class T>
  void with(const std::string& token, Name name, const auto& use, auto&&... arguments);
  void with_queue(const std::string& token, const std::string& name, const std::function<void(Queue&)>& use);
  Pending start_job(Caller caller, const std::function<Task<Done>(World&, CallPtr)>& job);
  Task<Done> supervise(Work& work, Task<Done> task);
  void drop_if_ended(Work& work);

  const ObjectsOptions options_;
  Timers timers_;
  LeaseTimes lease_times_;
  Turnstiles turnstiles_{timers_};
  std::map<std::string, Tenant> tenants_;  // By token. Each has work, or has just had some.
  uint64_t jobs_ = 0;
  std::unique_ptr<World> engines_world_;
  std::unique_ptr<QueueGauges> gauges_;
  Task<Done> searching_;
};

}  // namespace metalog::objects

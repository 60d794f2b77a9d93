#include "server/objects/objects.h"

#include "server/objects/clearing.h"

namespace metalog::objects {
namespace {

// After its last work. A caller's next call would otherwise need a new session.
constexpr Duration kTenantsLinger = 100ms;

}  // namespace

Objects::Work& Objects::Tenant::work_for(Name name) {
  auto& [its_name, work] = *works.try_emplace(std::move(name)).first;
  work.tenant = this;
  work.name = &its_name;
  return work;
}

Objects::Tenant& Objects::tenant_of(const std::string& token) {
  const auto found = tenants_.find(token);
  if (found != tenants_.end()) return found->second;
  return tenants_
      .emplace(token,
               Tenant{token,
                      {options_.connect(token), timers_, lease_times_, options_.on_race,
                       options_.notary_for(token), std::bind_front(options_.connect, options_.own_token),
                       options_.cluster_version, options_.object_terms, &turnstiles_},
                      decltype(Tenant::works)(0, NameHash{options_.seed})})
      .first->second;
}

CallPtr Objects::call_of(Caller& caller) {
  CallPtr call = std::make_shared<Call>(timers_, caller.wait, caller.timeout, std::move(caller.done));
  call->date = caller.date;
  call->id = std::move(caller.id);
  return call;
}

template <class T>
void Objects::with(const std::string& token, Name name, const auto& use, auto&&... arguments) {
  Work& work = tenant_of(token).work_for(std::move(name));
  if (!work.object) work.object = std::make_unique<T>(work.tenant->world, work.name->second, arguments...);
  use(static_cast<T&>(*work.object));
  if (!work.task.is_running()) work.task = supervise(work, work.object->run());
}

Objects::Pending Objects::start_job(Caller caller, const std::function<Task<Done>(World&, CallPtr)>& job) {
  Work& work = tenant_of(caller.token).work_for({Kind::kJob, std::to_string(++jobs_)});
  const CallPtr call = call_of(caller);
  work.task = supervise(work, job(work.tenant->world, call));
  return call;
}

Task<Done> Objects::supervise(Work& work, Task<Done> task) {
  const Done done = co_await task;
  if (!std::exchange(work.has_ended, true)) timers_.soon([this, &work] { drop_if_ended(work); });
  co_return done;
}

void Objects::drop_if_ended(Work& work) {
  work.has_ended = false;
  if (work.task.is_running()) return;
  Tenant& tenant = *work.tenant;
  tenant.works.erase(tenant.works.find(*work.name));
  if (!tenant.works.empty()) return;
  tenant.expiry = timers_.at(timers_.now() + kTenantsLinger, [this, &tenant] {
    if (tenant.works.empty()) tenants_.erase(tenants_.find(tenant.token));
  });
}

Objects::Pending Objects::get(Caller caller, std::vector<std::string> keys) {
  return start_job(std::move(caller), [&](World& world, CallPtr call) {
    return get_states(world, std::move(keys), std::move(call));
  });
}

Objects::Pending Objects::apply(Caller caller, const std::string& key, Apply apply) {
  const CallPtr call = call_of(caller);
  const auto use = [&](Key& object) { object.apply(std::move(apply), call); };
  with<Key>(caller.token, {Kind::kKey, key}, use);
  return call;
}

Objects::Pending Objects::transact(Caller caller, Transact transact) {
  return start_job(std::move(caller), [&](World& world, CallPtr call) {
    return begin_transaction(world, std::move(transact), std::move(call));
  });
}

Objects::Pending Objects::clear(Caller caller, std::string key, std::string id) {
  return start_job(std::move(caller), [&](World& world, CallPtr call) {
    return clear_key(world, std::move(key), std::move(id), std::move(call));
  });
}

Key* Objects::key_awaiting(const std::string& token, const Commit& commit) {
  const auto tenant = tenants_.find(token);
  if (tenant == tenants_.end() || commit.keys.size() != 1) return nullptr;
  const auto found = tenant->second.works.find({Kind::kKey, commit.keys[0]});
  if (found == tenant->second.works.end()) return nullptr;
  auto* key = static_cast<Key*>(found->second.object.get());
  return key->awaits(commit.turn) ? key : nullptr;
}

Objects::Pending Objects::commit(Caller caller, Commit commit, Bytes body) {
  Key* key = key_awaiting(caller.token, commit);
  if (const std::optional<Error> fault = commit.fill(body)) {
    if (key != nullptr) key->abandon_turn();
    call_of(caller)->fail(failure_of(commit, *fault, 0));
    return {};
  }
  if (!caller.id.empty() && !fault_in_id(caller.id) &&
      std::ranges::count(commit.operations, caller.id, &Operation::id) == 0) {
    caller.done = [this, caller, home = std::ranges::min(commit.keys)](const Reply<Answer>& committed) {
      if (!committed) return caller.done(committed);
      start_job(caller,
                [&](World& world, CallPtr call) { return confirm_unused_id(world, home, std::move(call)); });
    };
  }
  if (key == nullptr) {
    return start_job(std::move(caller), [&](World& world, CallPtr call) {
      return commit_transaction(world, std::move(commit), std::move(call));
    });
  }
  const CallPtr call = call_of(caller);
  key->commit(std::move(commit), call);
  return call;
}

QueueGauges& Objects::gauges() {
  if (gauges_) return *gauges_;
  engines_world_ =
      std::make_unique<World>(World{options_.connect(options_.own_token), timers_, lease_times_});
  gauges_ = std::make_unique<QueueGauges>(*engines_world_, *options_.queue_sizes, options_.tenant_of);
  return *gauges_;
}

void Objects::note_use_of_queue(const std::string& token, const std::string& name) {
  gauges().note_use(token, name);
}

void Objects::with_queue(const std::string& token, const std::string& name,
                         const std::function<void(Queue&)>& use) {
  const auto on_dead_letter = [this, &tenant = tenant_of(token)](const std::string& queue) {
    note_use_of_queue(tenant.token, dead_letters_of(queue));
  };
  with<Queue>(token, {Kind::kQueue, name}, use, *options_.queue_sizes, on_dead_letter);
}

Objects::Pending Objects::use_queue(Caller caller, const std::string& name, const QueueRequest& request) {
  const auto* settle = std::get_if<Settle>(&request);
  caller.done = [this, token = caller.token, name,
                 receipt = settle == nullptr ? std::nullopt : std::optional(settle->receipt),
                 deadline = timers_.now() + caller.timeout,
                 done = std::move(caller.done)](const Reply<Answer>& reply) {
    if (reply) note_use_of_queue(token, name);
    if (!reply || reply->status != kJobIsGone) return done(reply);
    start_job({token, deadline - timers_.now(), done}, [&](World& world, CallPtr call) {
      return receipt ? confirm_done(world, name, *receipt, std::move(call))
                     : confirm_all_done(world, name, decode<Unacknowledged>(reply->body).value(),
                                        std::move(call));
    });
  };
  const CallPtr call = call_of(caller);
  with_queue(caller.token, name, [&](Queue& queue) { queue.add(request, call); });
  return call;
}

Objects::Pending Objects::put_back(Caller caller, RepeatedPut put) {
  LetterSearch search;
  with<TakenLetters>(options_.own_token, {Kind::kLetters, dead_letters_of(put.queue)},
                     [&](TakenLetters& letters) { search = letters.find(put.id); });
  return start_job(std::move(caller), [&](World& world, CallPtr call) {
    return objects::put_back(world, std::move(put), std::move(search), std::move(call));
  });
}

void Objects::give_back(const std::string& token, const std::string& name, const Answer& answer) {
  with_queue(token, name, [&](Queue& queue) { queue.take_back(answer); });
}

Objects::Pending Objects::measure_queue(Caller caller, const std::string& name) {
  const std::string token = caller.token;
  return start_job(std::move(caller), [&](World& world, CallPtr call) {
    return measure_if_allowed(world, token, name, std::move(call));
  });
}

// The right to read the queue's own tag covers its items too, since their tag begins with it.
Task<Done> Objects::measure_if_allowed(World& world, std::string token, std::string name, CallPtr call) {
  const client::Read peek{.tag = name, .limit = 0, .backward = true, .follows = false};
  const Reply<client::Page> page = co_await world.read(peek);
  if (!page && !failed_with(page, ErrorCode::kTrimmed)) call->fail(page.error());
  if (!call->has_ended() && !gauges().note_use(token, name, call))
    with<QueueGauge>(
        token, {Kind::kGauge, name}, [&](QueueGauge& gauge) { gauge.ask(call); }, nullptr);
  co_return Done();
}

Objects::Pending Objects::use_lock(Caller caller, const std::string& name, LockRequest request) {
  const CallPtr call = call_of(caller);
  with<Lock>(caller.token, {Kind::kLock, name}, [&](Lock& lock) { lock.add(std::move(request), call); });
  return call;
}

Objects::Pending Objects::save_position(Caller caller, const std::string& name, PositionValue value) {
  const CallPtr call = call_of(caller);
  with<Position>(caller.token, {Kind::kPosition, name},
                 [&](Position& position) { position.add(std::move(value), call); });
  return call;
}

Objects::Pending Objects::get_position(Caller caller, std::string name, std::optional<Followed> expected) {
  return start_job(std::move(caller), [&](World& world, CallPtr call) {
    return objects::get_position(world, std::move(name), std::move(expected), std::move(call));
  });
}

}  // namespace metalog::objects

#include "server/objects/lock.h"

#include "client/json/answers.h"

namespace metalog::objects {
namespace {

using enum LockValue::Phase;

constexpr Milliseconds kPromiseTime{1000};
// Further waiters join it when there is room.
constexpr size_t kLongestLine = 128;

void set_free(LockValue& value) { value = {.line = std::move(value.line)}; }

}  // namespace

Time Lock::observe(const LockValue& value) {
  if (std::exchange(timed_lease_, value.lease_id) != value.lease_id)
    expiry_ = now() + Milliseconds(value.lease_ms);
  if (value.phase == kFree) expiry_ = kNever;
  return expiry_;
}

Task<Reply<Done>> Lock::reduce(LockValue& value, const Snapshot& snapshot, const Round& round) {
  const LockValue stored = value;
  if (value.phase == kHeld && value.fence == 0) value.fence = snapshot.seq;
  const std::string before = encoded(value);
  Round acquirers;
  for (Waiter* waiter : round) {
    const auto* acquire = std::get_if<Acquire>(&waiter->request);
    if (!waiter->call->has_ended()) {
      acquire != nullptr ? acquirers.push_back(waiter) : serve_holder(value, *waiter);
    } else if (acquire != nullptr) {
      std::erase(value.line, acquire->id);
    }
  }
  if (value.lease_id == timed_lease_ && now() >= expiry_) set_free(value);
  serve_line(value, acquirers);
  if (encoded(value) == before) value = stored;
  co_return Done();
}

void Lock::serve_holder(LockValue& value, Waiter& waiter) {
  const bool is_held = value.phase == kHeld;
  waiter.decide(Answer{200, "{}"});
  if (const auto* unlock = std::get_if<Unlock>(&waiter.request)) {
    if (is_held && value.fence == unlock->fence) set_free(value);
  } else if (const auto* renew = std::get_if<Renew>(&waiter.request)) {
    is_held&& value.fence == renew->fence
        ? begin_lease(value, renew->lease)
        : waiter.decide(conflict("the lease has ended, and another may have the lock"));
  } else {
    waiter.decide(Answer{
        200, text(R"({"fence":)", is_held ? text(value.fence) : "null", R"(,"holder":)",
                  is_held ? json::quoted(value.holder) : "null", R"(,"waiting":)", value.line.size(), '}')});
  }
}

void Lock::serve_line(LockValue& value, const Round& acquirers) {
  for (const Waiter* waiter : acquirers) {
    const std::string& id = std::get<Acquire>(waiter->request).id;
    if (value.line.size() < kLongestLine && id != value.holder && std::ranges::count(value.line, id) == 0)
      value.line.push_back(id);
  }
  if (value.phase == kFree && !value.line.empty()) {
    value.phase = kPromised;
    value.holder = value.line.front();
    value.line.erase(value.line.begin());
    begin_lease(value, kPromiseTime);
  }
  for (Waiter* waiter : acquirers) {
    const Acquire& acquire = std::get<Acquire>(waiter->request);
    if (acquire.id == value.holder) {
      value.phase = kHeld;
      begin_lease(value, acquire.lease);
      waiter->decide_by([fence = value.fence](uint64_t seq) {
        return Answer{200, text(R"({"fence":)", fence == 0 ? seq : fence, '}')};
      });
    } else if (now() >= waiter->call->wait_until) {
      std::erase(value.line, acquire.id);
      waiter->decide(Answer{200, R"({"fence":null})"});
    }
  }
}

void Lock::begin_lease(LockValue& value, Milliseconds lease) {
  value.lease_ms = static_cast<uint32_t>(lease.count());
  value.lease_id = world_.timers.random.next() | 1;
}

}  // namespace metalog::objects

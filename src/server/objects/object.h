// What serves one token's calls of one key, queue, lock or position on this engine. It exists only while it
// is in use, and everything that it promises is in the log.
#pragma once

#include "server/objects/world.h"

namespace metalog::objects {

class Object {
 public:
  explicit Object(World& world) : world_(world) {}
  Object(const Object&) = delete;
  Object& operator=(const Object&) = delete;
  virtual ~Object() = default;

  // It ends when it has no calls, and nothing to wait for. It may then be run again.
  virtual Task<Done> run() = 0;

 protected:
  // After its last call. The next may come soon, and should know of a race that was lost.
  static constexpr Duration kLinger = 100ms;

  Time now() const { return world_.timers.now(); }

  // `wake` ends it early.
  Task<Done> sleep_until(Time time) {
    return from_callback<Done>([&](const auto& done) {
      ring_ = [done] { done(Done()); };
      alarm_ = world_.timers.at(time, ring_);
    });
  }
  void wake() {
    if (ring_) alarm_ = world_.timers.at(Time(), std::exchange(ring_, nullptr));
  }

  // The callers that one append has answered come back one by one. If the first got an append to itself, all
  // the others would wait for that. So this waits for them, for about as long as their round took.
  Task<Done> gather(const auto& calls, size_t answered, Duration took) {
    const size_t expected = calls.size() + answered;
    const Time until = now() + std::min<Duration>(took, 5ms);
    while (calls.size() < expected && now() < until) co_await sleep_until(until);
    co_return Done();
  }

  World& world_;

 private:
  std::function<void()> ring_;
  Timers::Timer alarm_;
};

}  // namespace metalog::objects

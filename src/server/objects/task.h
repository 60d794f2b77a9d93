// Coroutines for work that takes several calls of the log. All run on one thread.
//
// Give `co_await` a statement of its own, and no aggregate that owns memory: g++ 12 miscompiles those.
#pragma once

#include <coroutine>
#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

namespace metalog::objects {

// It begins at once, so several that are started before any is awaited run together. Destroying it ends the
// work where it stands. What it was given by reference must outlive it.
template <class T>
class [[nodiscard]] Task {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct promise_type {
    struct ResumeWaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(Handle ended) const noexcept { return ended.promise().waiter; }
    };

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_never initial_suspend() const { return {}; }
    ResumeWaiter final_suspend() const noexcept { return {}; }
    void return_value(T value) { result.emplace(std::move(value)); }
    void unhandled_exception() const { std::terminate(); }

    std::optional<T> result;
    std::coroutine_handle<> waiter = std::noop_coroutine();
  };

  struct Awaiter {
    bool await_ready() const { return task.done(); }
    void await_suspend(std::coroutine_handle<> waiter) const { task.promise().waiter = waiter; }
    T await_resume() const { return task.promise().result.value(); }

    Handle task;
  };

  Task() = default;
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool is_running() const { return handle_ && !handle_.done(); }
  Awaiter operator co_await() const { return {handle_}; }

 private:
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// The result of a task that has none.
struct Done {};

// Awaits the callback that `start` is given. That must come later, and does nothing once the task is gone.
template <class T, class Start>
Task<T> from_callback(Start start) {
  struct Slot {
    std::coroutine_handle<> waiter;
    std::optional<T> result;
  };
  struct Park : std::suspend_always {
    void await_suspend(std::coroutine_handle<> waiter) const { slot->waiter = waiter; }
    Slot* slot;
  };
  const auto slot = std::make_shared<Slot>();
  start([weak = std::weak_ptr(slot)](T result) {
    const std::shared_ptr<Slot> alive = weak.lock();
    if (!alive) return;
    alive->result.emplace(std::move(result));
    alive->waiter.resume();
  });
  co_await Park{{}, slot.get()};
  co_return std::move(slot->result).value();
}

}  // namespace metalog::objects

// Coroutines for work that takes several calls of the log. All run on one thread.
//
// Give `co_await` a statement of its own, and no aggregate that owns memory: g++ 12 miscompiles those.
#pragma once

#include <coroutine>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

namespace metalog::objects {

void* take_frame(size_t size_bytes);
void give_back_frame(void* frame, size_t size_bytes);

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

    // NOLINTNEXTLINE(misc-new-delete-overloads): a frame's size is needed to give it back.
    static void* operator new(size_t size_bytes) { return take_frame(size_bytes); }
    static void operator delete(void* frame, size_t size_bytes) { give_back_frame(frame, size_bytes); }

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_never initial_suspend() const { return {}; }
    ResumeWaiter final_suspend() const noexcept { return {}; }
    void return_value(T&& value) { result.emplace(std::move(value)); }
    void return_value(const T& value) { result.emplace(value); }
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

  struct LastAwaiter : Awaiter {
    T await_resume() const { return std::move(this->task.promise().result).value(); }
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
  Awaiter operator co_await() const& { return {handle_}; }
  LastAwaiter operator co_await() && { return {{handle_}}; }

 private:
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// The result of a task that has none.
struct Done {};

// A task's wait for a callback. What refers to it is small enough for a std::function to hold without an
// allocation, and may outlive it.
class Wait {
 public:
  struct Slot {
    uint64_t uses = 0;
    Wait* wait = nullptr;
    Slot* next_free = nullptr;
  };
  struct Reference {
    Wait* get() const { return slot->uses == use ? slot->wait : nullptr; }

    const Slot* slot;
    uint64_t use;
  };

  Wait();
  Wait(const Wait&) = delete;
  Wait& operator=(const Wait&) = delete;
  ~Wait();

  Reference reference() const { return {slot_, slot_->uses}; }

  std::coroutine_handle<> waiter;

 private:
  Slot* const slot_;
};

// Awaits the callback that `start` is given. That must come later, and does nothing once the task is gone.
template <class T, class Start>
Task<T> from_callback(Start start) {
  struct Arrival : Wait {
    T* result = nullptr;  // The callback's, which lasts while this task runs on.
  };
  struct Park : std::suspend_always {
    void await_suspend(std::coroutine_handle<> waiter) const { wait->waiter = waiter; }
    Wait* wait;
  };
  Arrival arrival;
  start([reference = arrival.reference()](T result) {
    auto* const alive = static_cast<Arrival*>(reference.get());
    if (alive == nullptr) return;
    alive->result = &result;
    alive->waiter.resume();
  });
  co_await Park{{}, &arrival};
  co_return std::move(*arrival.result);
}

}  // namespace metalog::objects

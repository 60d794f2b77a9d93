// The client for a thread that runs an event loop. No call blocks, and nothing here is thread-safe.
// metalog/client.h has blocking calls and futures for any thread.
#pragma once

#include <functional>

#include "metalog/types.h"

namespace boost::asio {
class io_context;
}

namespace metalog::client {

class ForkWatch;

// An event loop, for a program that doesn't have one. Any number of sessions can share it.
class Loop {
 public:
  Loop();
  ~Loop();

  // Sends what is queued and runs the callbacks that are due. If there is nothing to do, it waits up to
  // `timeout` for something. It may return before any operation has finished.
  void poll(std::chrono::nanoseconds timeout);
  boost::asio::io_context& context() { return *context_; }

 private:
  std::unique_ptr<boost::asio::io_context> context_;
  std::unique_ptr<ForkWatch> fork_watch_;
};

// Called once, by the loop, and never from within the call that started the operation. A Page points into
// the read buffer until the callback returns: keep `owned()` if you need it later. A callback that captures
// no more than two pointers costs no allocation. What it throws comes out of the loop, and harms no other
// call.
template <class T>
using Callback = std::function<void(const Reply<T>&)>;

class Multiplexer;

// Pipelines operations to an engine, and sends those of one turn of the loop in one write. It connects on
// first use, and retries with the same request ID, on other engines too, until an operation's timeout.
// Operations that are in flight together may take effect in any order.
//
// In a forked child, a session makes its own connections, and fails the operations that the parent began. A
// program with its own io_context calls `notify_fork` on that, as Asio requires.
class Session {
 public:
  // The loop must outlive the session, and be run by one thread.
  Session(Loop& loop, Options options) : Session(loop.context(), std::move(options)) {}
  Session(boost::asio::io_context& context, Options options);
  Session(Session&&) noexcept = default;
  // Drops pending operations without calling back. May be called from a callback.
  ~Session();

  void append(const Append& append, Callback<Appended> done);
  void append(const Batch& batch, Callback<Appended> done);
  void read(const Read& read, Callback<Page> done);
  // The value is empty.
  void trim(const Trim& trim, const Callback<std::string>& done);
  // The value is empty.
  void release(const Release& release, const Callback<std::string>& done);
  void held(const ListHeld& list, Callback<HeldPage> done);
  void erase(const Erase& erase, const Callback<Erased>& done);
  void api(const ApiCall& call, Callback<ApiAnswer> done);
  // For an engine's own HTTP server: the dates of a caller's request.
  void date(const AskDate& ask, Callback<Date> done);
  // For dispatchers: the encoded list of the workflows' partitions.
  void partitions(Callback<std::string> done);
  // For dispatchers: the encoded list of the erasures after the first `after`.
  void erasures(uint64_t after, Callback<std::string> done);
  // Passes an encoded command to the leading sequencer, and gives its encoded result.
  void admin(std::string_view command, Callback<std::string> done, std::optional<Milliseconds> timeout = {});

  // Sends what is queued now, not at the end of the turn: worth it before a callback's long work.
  void flush();

  // How many calls the loop has yet to finish, those that the client refuses itself included.
  size_t pending() const;
  // Known once an engine has answered.
  std::optional<uint64_t> cluster_id() const;
  // It covers every answer so far.
  Mark mark() const;
  // The tail of the last backup that the log was restored from, or zero. It is known after a read.
  uint64_t restored_at() const;
  // What a workflow's start mixes into its steps' keys, or zero. If it is still empty after a read, it is
  // zero.
  std::optional<uint64_t> cluster_name() const;
  // How many attempts have been repeated.
  uint64_t retries() const;
  // For an engine's own HTTP server: the `overloaded` or `disk_full` that is making it repeat attempts, if
  // any.
  std::optional<Error> recent_refusal() const;

 private:
  std::shared_ptr<Multiplexer> multiplexer_;
};

}  // namespace metalog::client

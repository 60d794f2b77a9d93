// The log, as the dispatcher uses it: as any client does. The server puts a Session behind it, and the
// simulator a connection of its own.
#pragma once

#include <memory>

#include "common/base/release.h"
#include "metalog/session.h"

namespace metalog::wire {
struct ClusterStatus;
}  // namespace metalog::wire

namespace metalog::dispatcher {

using client::Callback;
using client::ErrorCode;
using client::Reply;

// As in client::Session: a request is copied at once, and its callback runs later, once.
class Log {
 public:
  virtual ~Log() = default;

  virtual void append(const client::Batch& batch, Callback<client::Appended> done) = 0;
  virtual void read(const client::Read& read, Callback<client::Page> done) = 0;
  virtual void release(const client::Release& release, Callback<std::string> done) = 0;
  virtual void held(const client::ListHeld& list, Callback<client::HeldPage> done) = 0;
  virtual void partitions(Callback<std::string> done) = 0;
  virtual void erasures(uint64_t after, Callback<std::string> done) = 0;
  virtual void admin(std::string_view command, Callback<std::string> done) = 0;

  // It asks the leader, whose answer grows with the cluster. So only a few engines may call it.
  void status(Callback<wire::ClusterStatus> done);

  // An error if this log serves a call whose date precedes that record, so that it mustn't replace what that
  // set.
  virtual std::optional<client::Error> refuse_if_late(uint64_t /*record*/) const { return std::nullopt; }

  // As in client::Session.
  virtual uint64_t restored_at() const { return 0; }
  virtual std::optional<uint64_t> cluster_name() const { return 0; }

  void append_one(const client::Append& append, Callback<client::Appended> done) {
    const client::Batch::Entry entry{append.data, append.id};
    this->append({append.tag, {&entry, 1}, append.if_last, append.timeout, append.hold, append.passed},
                 std::move(done));
  }
};

class SessionLog : public Log {
 public:
  // For one call of several appends and reads, which must all end `within` that time.
  explicit SessionLog(client::Session& session, std::optional<client::Milliseconds> within = {})
      : session_(session), within_(within) {}

  void append(const client::Batch& batch, Callback<client::Appended> done) override {
    session_.append(in_time(batch), std::move(done));
  }
  void read(const client::Read& read, Callback<client::Page> done) override {
    session_.read(in_time(read), std::move(done));
  }
  void release(const client::Release& release, Callback<std::string> done) override {
    session_.release(release, done);
  }
  void held(const client::ListHeld& list, Callback<client::HeldPage> done) override {
    session_.held(list, std::move(done));
  }
  void partitions(Callback<std::string> done) override { session_.partitions(std::move(done)); }
  void erasures(uint64_t after, Callback<std::string> done) override {
    session_.erasures(after, std::move(done));
  }
  void admin(std::string_view command, Callback<std::string> done) override {
    session_.admin(command, std::move(done), within_);
  }
  uint64_t restored_at() const override { return session_.restored_at(); }
  std::optional<uint64_t> cluster_name() const override { return session_.cluster_name(); }

 private:
  using Clock = std::chrono::steady_clock;

  template <class Request>
  Request in_time(Request request) const {
    if (within_) {
      const auto used = std::chrono::floor<client::Milliseconds>(Clock::now() - began_);
      request.timeout = std::max(*within_ - used, client::Milliseconds(1));
    }
    return request;
  }

  client::Session& session_;
  const std::optional<client::Milliseconds> within_;
  const Clock::time_point began_ = Clock::now();
};

// An answer may come after whoever asked is gone. A guarded callback then does nothing.
class Lifetime {
 public:
  template <class Function>
  auto guard(Function function) const {
    return [alive = std::weak_ptr(alive_), function = std::move(function)](const auto&... arguments) {
      if (!alive.expired()) function(arguments...);
    };
  }

 private:
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace metalog::dispatcher

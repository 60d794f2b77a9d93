// All that a dispatcher may use of the world, and what its parts share.
#pragma once

#include <map>

#include "common/actor/env.h"
#include "common/base/hash.h"
#include "server/workflows/base/log.h"
#include "server/workflows/calls/answer.h"

namespace metalog::dispatcher {

// Whether an ID can have both prefixes.
constexpr bool are_nested(Bytes a, Bytes b) { return a.starts_with(b) || b.starts_with(a); }

struct Function {
  bool operator==(const Function&) const = default;
  // No other function has it.
  std::string name() const { return version.empty() ? prefix : text(prefix, " (version ", version, ')'); }

  std::string prefix;
  std::string url;
  std::string ca_file;                         // For HTTPS, in place of the system's authorities.
  std::map<std::string, std::string> headers;  // For each call, such as a gateway's key.
  size_t concurrency = 0;                      // Calls at once, from all dispatchers together.
  Duration timeout{};
  bool is_paused = false;  // Its workflows wait, even if another function has a shorter prefix of theirs.
  std::string version;     // As histories have it. Empty if it has none.
  uint32_t share = 0;      // A version gets so many in a hundred of its prefix's new workflows.
};

// For the steps that name it, in the workflows with its prefix.
struct Limit {
  bool operator==(const Limit&) const = default;

  std::string prefix;
  std::string name;
  uint32_t concurrency = 0;  // Zero means any, here and below.
  double per_second = 0;
};

struct Options {
  std::string name;                 // Its node's.
  std::vector<Function> functions;  // Those of the file.
  Function defaults;                // For registered ones.
  size_t most_seats = 16;  // Every dispatcher reads every beat, and a few carry any load that a log can.
  // A table is saved when the notes since the last time are as large as it is, and at least this,
  size_t least_unsaved_bytes = kMiB;
  // or this old.
  Duration save_within = 10min;
  size_t piece_bytes = 256 * kKiB;
  size_t most_repeated_bids = 4;  // If there are more, a beat has only those that have changed.
  // A million customers may each have a limit's gate, and each gate that has a turn makes a bid.
  size_t most_opening_gates = 64;
  size_t most_bids = 10'000;                // They must fit into one record.
  size_t workflows_in_a_turn = 2048;        // Of a backlog. Heartbeats and answers are served in between.
  size_t most_unwritten_entries = 250'000;  // Of a partition's index of outcomes.
};

// A run begins steps under a loan for only so long, so that a limit which fills up or falls soon binds it
// too.
inline constexpr Duration kTimeToBorrow = 5s;

// It has passed once both this process's clock and the log have reached it.
struct Expiry {
  Time at{};
  uint64_t log_time_ms = 0;
};

struct Call {
  // No step is called under a loan unless the log has given its claim this time at the latest.
  uint64_t lent_until_ms() const { return time_ms + kTimeToBorrow / 1ms; }

  uint64_t number = 0;                       // Its run's suspension repeats it.
  std::shared_ptr<const Function> function;  // The same for as long as the function doesn't change.
  Bytes id;
  uint32_t attempt = 0;
  uint64_t time_ms = 0;
  bool is_alone = false;     // No other suspect of this function is being called,
  bool is_in_group = false;  // or else only such as have attempts to spare.
  uint32_t places = 0;       // So many steps may be called,
  uint64_t admitted = 0;     // under the limit that the suspension with this number names.
  bool asks_for_report = true;
  std::string next_version;  // For its checkpoint, if a new workflow would get another than the function's.
  std::string traceparent;
  bool is_check = false;        // It only asks whether the function fits the history.
  std::vector<LimitUse> loans;  // Each is one place, under which so many steps may be called in turn.
  uint64_t lent_at = 0;         // A suspension after this number ends them.
};

class Caller {
 public:
  virtual ~Caller() = default;

  // `done` runs later, once, unless the call is cancelled.
  virtual void call(const Call& call, std::function<void(const Answer&)> done) = 0;
  virtual void cancel(uint64_t number) = 0;
  // That function has gone, and has no open call.
  virtual void forget(const std::string& name) = 0;
  // Tries to connect, and sends nothing. `done` runs later, within a few seconds.
  virtual void probe(const Function& function, std::function<void(bool has_reached)> done) = 0;
};

struct World {
  Log& log;
  Caller& caller;
  std::function<Time()> now;
  std::function<uint64_t()> wall_clock_ms;
  std::function<void(Severity, const std::string&)> report;
  uint64_t seed = 0;
  std::function<void(uint64_t time_ms)> skip_to{};  // Only a sandbox can move its wall clock.
};

// False if the record is in the log, or never can be.
inline bool may_yet_succeed(const Reply<client::Appended>& reply) {
  if (reply) return false;
  const ErrorCode code = reply.error().code;
  return code != ErrorCode::kEnded && code != ErrorCode::kIdReused &&
         (code != ErrorCode::kTrimmed || reply.error().retry);
}

class Context : public World {
 public:
  // Before a request that has failed is made again.
  static constexpr Duration kPause = 200ms;

  Context(World world, Options given) : World(std::move(world)), options(std::move(given)), random(seed) {}

  void after(Duration delay, std::function<void()> action) {
    timers_.emplace(now() + delay, std::move(action));
  }
  void run_timers() {
    while (!timers_.empty() && timers_.begin()->first <= now()) timers_.extract(timers_.begin()).mapped()();
  }
  Time next_timer() const { return timers_.empty() ? kNever : timers_.begin()->first; }

  // Workflows' timers go by the log's clock. That may leave an outage out,
  // so a new record replaces the estimate. An older one can only show that it is too low.
  void set_log_time(uint64_t time_ms) {
    log_epoch_ = epoch_for(time_ms);
    reached_ms_ = time_ms;
    wants_log_time_ = false;
  }
  void raise_log_time(uint64_t time_ms) { log_epoch_ = std::min(log_epoch_, epoch_for(time_ms)); }
  uint64_t log_time_ms() const { return (now() - log_epoch_) / 1ms; }
  // This is no estimate: no further record can have that time.
  bool has_log_passed(uint64_t time_ms) const { return reached_ms_ > time_ms; }
  // Idle dispatchers make no heartbeats, so this asks for one if only the log has yet to show it.
  bool check_expiry(Expiry expiry) {
    if (now() < expiry.at) return false;
    wants_log_time_ |= !has_log_passed(expiry.log_time_ms);
    return has_log_passed(expiry.log_time_ms);
  }
  bool wants_log_time() const { return wants_log_time_; }
  bool is_log_ahead() const { return log_time_ms() > wall_clock_ms() + 2s / 1ms; }

  std::string fresh_id(Bytes prefix) { return text(prefix, std::hex, random.next()); }
  void note_error(const client::Error& error) {
    ++log_errors;
    if (now() < std::exchange(quiet_until_, now() + 10s)) return;
    report(Severity::kWarning, "the dispatcher can't use the log, and keeps trying: " + describe(error));
  }

  const Options options;
  const uint64_t boot =
      hash64("boot", seed) | 1;  // It tells this dispatcher from an earlier one of its name.
  Random random;
  Duration longest_timeout{};  // Of the functions, and of those that have gone and still have calls.
  uint64_t log_errors = 0;
  // It is known before the first call, and may lag by some seconds after that.
  ClusterVersion version{};
  uint64_t registry_needed = 0;  // No call is made by a registry from before this number.

 private:
  Time epoch_for(uint64_t time_ms) const { return now() - std::chrono::milliseconds(time_ms); }

  std::multimap<Time, std::function<void()>> timers_;
  Time log_epoch_ = now();  // When the log's clock read zero.
  uint64_t reached_ms_ = 0;
  bool wants_log_time_ = false;
  Time quiet_until_{};
};

}  // namespace metalog::dispatcher

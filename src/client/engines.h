// A session's engines: their connections, their health, and which one to use.
#pragma once

#include <vector>

#include "client/awake_clock.h"
#include "client/connection.h"
#include "common/base/random.h"
#include "common/wire/client.h"
#include "metalog/types.h"

namespace metalog::wire {
struct Error;
}  // namespace metalog::wire

namespace metalog::client {

Error error_of(const wire::Error& error);
// A random time up to `first`, doubled for each earlier failure, and at most half a second.
Duration backoff(Random& random, Duration first, uint32_t failures);

// An engine that was lost, or that refuses and serves nothing, is *suspect*. It is passed over until it
// answers a strong read, which is tried now and then while there is traffic.
class Engines final : public Connection::Listener {
 public:
  // Lower request numbers are used here, for probes.
  static constexpr uint64_t kFirstRequest = uint64_t{1} << 32;

  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void expect(const Message& answer) = 0;
    // False if the answer is malformed. It must call `note_reach` before it passes the answer on.
    virtual bool on_answer(size_t engine, uint64_t request, const Message& answer) = 0;
    // There is at least one.
    // An engine says that the session's requests queue for so long.
    virtual void on_crowded(Duration queued) = 0;
    // Nothing that was sent to this engine will be answered. The owner must withdraw what is unsent.
    virtual void on_lost(size_t engine, const Error& error) = 0;
  };

  // Fails if the options name no engine that could be reached. `owner` must hold the result, and call `watch`
  // when `clock` rings.
  static Result<std::unique_ptr<Engines>> make(boost::asio::io_context& context, const Options& options,
                                               const std::shared_ptr<Owner>& owner, AwakeClock& clock,
                                               uint64_t seed);
  Engines(boost::asio::io_context& context, const Options& options, const std::shared_ptr<Owner>& owner,
          AwakeClock& clock, uint64_t seed);
  void flush();
  // A later request would connect again.
  void close();
  // Leaves the engines that have been silent for too long.
  void watch();

  size_t size() const { return engines_.size(); }
  // The best engine from `first` on, going round. `size()` if each has only just failed.
  size_t choose(size_t first, Time now) {
    if (first < engines_.size() && !engines_[first].suspect) return first;
    return choose_past_suspects(first, now);
  }
  // Where to repeat an attempt. An engine that is crowded works, and in a crowd a new connection adds work.
  size_t next_after(size_t engine, Time sent_at) const {
    return engine + (engines_[engine].crowded_at > sent_at ? 0 : 1);
  }
  // Where to write one request. It connects if need be.
  Buffer& output_for_request(size_t engine, Time now, size_t size_bytes = 0);
  // The newest that its connection has told, or zero.
  SeqNum trim_point_of(size_t engine) const { return engines_[engine].trimmed_before; }
  // An answer of this engine has shown that the log has reached `seq`.
  void note_reach(size_t engine, SeqNum seq) {
    if (seq.value > mark_.seq) mark_ = {engines_[engine].life, seq.value};
  }
  void note_reach(size_t engine, const Message& answer);
  void note_served(size_t index) {
    Engine& engine = engines_[index];
    engine.served_at = engine.silent_since;
    engine.suspect = false;
    engine.failures = 0;
  }
  void note_refused(size_t engine, Time asked_at, ErrorCode code, bool waits);

  // Whether what is now in flight to this engine may have arrived.
  bool may_have_received(size_t engine) const;
  bool is_receiving_from(size_t engine) const;
  // Takes the requests that are no longer wanted out of the connections that are still being established.
  void withdraw_unsent(const std::function<bool(uint64_t request)>& is_wanted);
  const std::string& name(size_t engine) const { return engines_[engine].endpoint.spelling; }
  Duration silence_limit() const { return silence_limit_; }
  const Error& last_failure() const { return last_failure_; }
  std::optional<uint64_t> cluster_id() const { return cluster_id_; }
  Mark mark() const { return mark_; }
  uint64_t restored_at() const { return restored_at_; }
  std::optional<uint64_t> cluster_name() const { return cluster_name_; }

 private:
  struct Engine {
    bool is_awaited() const { return connection && (answers_owed > 0 || !welcomed); }
    bool is_dialing() const { return connection && !welcomed && !connection->is_looking_up(); }
    // Until its first trial has ended.
    bool is_joining() const { return is_dialing() || (welcomed && on_trial && !has_had_trial); }
    bool is_promising() const { return !suspect || on_trial; }
    bool has_rested(Time now) const { return suspect && !on_trial && now >= rest_until; }

    Endpoint endpoint;
    std::shared_ptr<Dialer::Rotation> rotation = std::make_shared<Dialer::Rotation>();
    std::shared_ptr<Connection> connection;
    bool welcomed = false;
    uint64_t life = 0;         // Of the answers on this connection.
    uint64_t resumed_seq = 0;  // The mark that it began with.
    SeqNum trimmed_before;
    bool reports_progress = false;
    size_t request_bytes = 0;
    size_t answers_owed = 0;
    Time silent_since;
    Time pinged_at = kNever;
    Time served_at;
    Time crowded_at;
    bool suspect = false;
    bool on_trial = false;
    bool has_had_trial = false;  // On this connection.
    // One that reaches no storage would pass every trial, and its name would stay with it.
    bool fails_trial = false;
    uint32_t failures = 0;  // Since it last served a call that needs storage.
    Time rest_until;
    Time returns_at;  // While another serves, it isn't dialed before this.
  };

  void on_activity(size_t label) override;
  void expect(const Message& message) override;
  void on_message(size_t label, const Message& message) override;
  void on_lost(size_t label, const std::string& reason) override;
  void on_greeting(size_t index, const Message& message);
  // These are false if it is malformed.
  [[gnu::noinline]] bool on_incarnation(size_t index, const Message& message);
  [[gnu::noinline]] void on_crowded(Engine& engine, Duration queued);
  [[gnu::noinline]] bool on_trim_point(size_t index, const Message& message);
  [[gnu::noinline]] bool on_last_restore(const Message& message);
  size_t choose_past_suspects(size_t first, Time now);
  void start_trial(size_t index, Time now);
  void end_trial(size_t index, const Message& answer);
  void suspect(Engine& engine, Duration wasted = {});
  void drop(size_t index, const Error& error);
  void pass_over(size_t index);

  boost::asio::io_context& context_;
  Owner& owner_;
  AwakeClock& clock_;
  // Locking it keeps the owner, and so this, alive through callbacks that end the session.
  std::weak_ptr<Listener> self_;
  std::vector<Engine> engines_;
  std::shared_ptr<boost::asio::ssl::context> trust_;
  std::string token_;
  Duration silence_limit_;
  size_t max_unsent_bytes_;
  bool retry_;
  Random random_;
  Mark mark_;
  uint64_t restored_at_ = 0;
  std::optional<uint64_t> cluster_name_;
  Error last_failure_;
  std::optional<uint64_t> cluster_id_;
};

}  // namespace metalog::client

// A role's logic on one loop: a state machine with no sockets, threads or clocks inside. The server and
// the simulator drive the same actors.
#pragma once

#include <string>
#include <vector>

#include "common/actor/trace.h"
#include "common/base/types.h"
#include "common/wire/address.h"
#include "common/wire/message.h"

namespace metalog {

struct Metric {
  // The last three are the parts of a histogram, which share its name.
  enum class Kind { kCounter, kGauge, kBucket, kSum, kCount };
  const char* name;  // Prometheus style, without the "metalog_" prefix. A counter's ends in "_total".
  const char* help;
  Kind kind;
  double value;
  double bound = 0;    // Of a bucket.
  std::string tenant;  // A label, unless it is empty.
};

struct Health {
  void counter(const char* name, const char* help, uint64_t value) {
    metrics.push_back({name, help, Metric::Kind::kCounter, static_cast<double>(value)});
  }
  void counter(const char* name, const char* help, Duration time) {
    metrics.push_back({name, help, Metric::Kind::kCounter, std::chrono::duration<double>(time).count()});
  }
  void gauge(const char* name, const char* help, uint64_t value) {
    metrics.push_back({name, help, Metric::Kind::kGauge, static_cast<double>(value)});
  }
  void gauge(const char* name, const char* help, Duration time) {
    metrics.push_back({name, help, Metric::Kind::kGauge, std::chrono::duration<double>(time).count()});
  }

  std::string problem;  // Why it can't do its job. Empty if it can.
  std::vector<Metric> metrics;
  std::vector<TraceEvent> trace;
};

// The boot that a node's metalog gives a loop's name to, or zero.
struct Tenure {
  BootId boot{};
  MetaIndex as_of;
};

// A driver works in turns: it sets the time, delivers whatever has arrived (messages, finished disk work),
// calls `poll` once, and sends what is in the outbox. So work that is left to `poll` is batched.
class Actor {
 public:
  virtual ~Actor() = default;

  // Between nodes, messages may be lost, late, repeated or reordered, and their bytes may be anything.
  virtual void receive(Address from, const Message& message) = 0;
  // Ends a turn. Returns the time of the next turn, unless something arrives first.
  virtual Time poll() = 0;
  // The connection broke or was refused. For a client that is final. For a node it is only a hint.
  virtual void lost(Address /*peer*/) {}
  // The client's token no longer holds. Each of its requests must be refused now, and no more will come.
  virtual void revoke(Address /*client*/, const std::string& /*reason*/) {}
  // The node has been told to stop. Called every turn from then on, until it has handed its duties over
  // and returns true, or the driver stops waiting.
  virtual bool hand_over() { return true; }
  // For a driver that meets two processes under one name, and has to choose.
  virtual Tenure tenure(Address /*loop*/) const { return {}; }
  // A second process, on this host, runs under that loop's name and is being turned away.
  virtual void on_twin(Address /*loop*/, const std::string& /*host*/) {}
  virtual void describe(Health& health) const = 0;
};

}  // namespace metalog

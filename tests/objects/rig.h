// Engines' objects on a simulated cluster, and callers of them as coroutines.
#pragma once

#include <gmock/gmock.h>

#include "common/base/json_view.h"
#include "dispatcher/wire_log.h"
#include "server/objects/objects.h"

namespace metalog::objects {

using namespace sim;

// The part of an engine's process that has its objects.
class ObjectServer {
 public:
  using Start = std::function<void(Objects&, const Caller&)>;
  static constexpr Duration kTimeout = 2s;

  ObjectServer(SimCluster& cluster, size_t index);

  void boot();
  void crash();
  // It ends even if the server is down or paused, and then with an unknown outcome.
  Task<Reply<Answer>> ask(const Start& start, Duration wait = {});

  Host& host() { return host_; }
  WireLog& log() { return *log_; }
  bool is_idle() const { return !objects_ || objects_->is_idle(); }

  std::map<std::string, Duration> read_delays;  // By tag.
  Duration release_delay{};
  std::set<std::string> full_tags;  // Appends to these are refused.
  std::set<std::string> expired_tokens;
  std::function<void()> before_next_append;  // That append waits long enough for this to land first.
  ClusterVersion cluster_version = kSecondClusterVersion;
  bool knows_terms = true;
  SeqNum stamped_after;
  size_t offers_sent = 0;
  size_t reads = 0;

 private:
  class DelayingLog;

  SimCluster& cluster_;
  Host& engine_;
  Host& host_;
  std::shared_ptr<WireLog> log_;
  std::unique_ptr<Objects> objects_;
  std::vector<std::function<void()>> arrivals_;
};

inline json::View json_in(const Reply<Answer>& answer) {
  return answer ? json::View::of(answer->body) : json::View();
}

Task<Done> pause(SimCluster& cluster, Duration time);

// Runs the cluster until the task has ended.
template <class T>
T result_of(SimCluster& cluster, const Task<T>& task) {
  CHECK(cluster.run_until(
      "a call ends", [&] { return !task.is_running(); }, 1h));
  return task.operator co_await().await_resume();
}

}  // namespace metalog::objects

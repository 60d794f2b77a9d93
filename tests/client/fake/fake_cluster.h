// Engines on loopback ports that share one FakeLog, and misbehave on command. They run on their own thread.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/fake/fake_log.h"

namespace metalog::fake {

enum class Mood : uint8_t {
  kServes,
  kFrozen,             // Accepts connections and does nothing.
  kFreezesAtAnAppend,  // So a client has its date, however old its last one is.
  kRefuses,            // Retryable, and not applied.
  kIsOverloaded,
  kReachesNoStorage,  // Serves reads, and refuses an append after kStorageWait.
  kAppliesAndHangsUp,
  kAppliesAndDoubts,  // Answers that the outcome is unknown.
  kRejectsToken,
  kFindsTheDateTooOld,  // Unless it is 2 or later. The outcome is unknown.
  kBabbles,             // Sends answers that are cut short.
};

inline constexpr Duration kStorageWait = 500ms;

class FakeCluster {
 public:
  explicit FakeCluster(size_t engines, Lie lie = Lie::kNone, uint64_t cluster_id = 1);
  // They have one port, on 127.0.0.1, 127.0.0.2 and so on.
  struct BehindOneName {};
  FakeCluster(size_t engines, BehindOneName);
  ~FakeCluster();

  std::vector<std::string> endpoints() const;
  void set_mood(size_t engine, Mood mood);
  // How many appends the engine has been sent.
  uint64_t appends_at(size_t engine) const;
  uint64_t tail() const;
  uint64_t trimmed_before() const;

 private:
  class Server;
  std::shared_ptr<Server> server_;
};

// A loopback port that is bound, so that nothing else takes it, and refuses connections. A listener that
// sets SO_REUSEADDR may still use it.
class ClosedPort {
 public:
  ClosedPort();
  ClosedPort(const ClosedPort&) = delete;
  ~ClosedPort();

  const std::string& endpoint() const { return endpoint_; }

 private:
  int socket_;
  std::string endpoint_;
};

}  // namespace metalog::fake

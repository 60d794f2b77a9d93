// All that the objects of one token may use: the log under that token, time and chance.
#pragma once

#include <set>

#include "common/wire/object_terms.h"
#include "server/objects/call.h"
#include "server/objects/lease_times.h"
#include "server/objects/notary.h"
#include "server/objects/task.h"
#include "server/objects/turnstiles.h"
#include "server/workflows/base/log.h"

namespace metalog::objects {

using dispatcher::Log;

// Between two releases of a busy tag.
inline constexpr Duration kTidyingGap = 250ms;

// Whether the append's request ID was taken.
bool is_repeat(const Reply<client::Appended>& verdict);

struct World {
  // These copy their requests at once. The page owns its bytes.
  Task<Reply<client::Page>> read(const client::Read& read) const;
  Task<Reply<client::Appended>> append(const client::Batch& batch) const;
  // Lets trims take the held tag's records below `before`.
  Task<Reply<std::string>> give_up(std::string_view tag, uint64_t before, uint64_t upto) const;
  // An append that makes no record. It fails with `conflict` only if the ID is free, so it also tells of a
  // record that a trim has recently taken.
  Task<Reply<client::Appended>> probe_id(std::string_view tag, std::string_view id) const;
  // It asks with the engine's own rights.
  Task<Reply<bool>> is_held(std::string tag) const;
  // The same world, with the engine's own rights.
  World as_engine() const { return {connect_as_engine ? connect_as_engine() : log, timers, lease_times}; }

  std::shared_ptr<Log> log;
  Timers& timers;
  LeaseTimes& lease_times;
  // Another writer has got in ahead of an append to this key or queue.
  std::function<void(const std::string& tag)> on_race{};
  std::shared_ptr<const Notary> notary{};                     // Null if the cluster has no tokens.
  std::function<std::shared_ptr<Log>()> connect_as_engine{};  // Null if `log` is the engine's own.
  std::function<ClusterVersion()> cluster_version{};          // It is current after a strong read.
  std::function<ObjectTerms()> object_terms{};                // So are these, and after an append.
  Turnstiles* turnstiles = nullptr;                           // Queues, locks and positions need them.
  // Objects that have no call, and stay in memory to time leases.
  size_t lease_keepers = 0;
  // The tags whose request for priority is on its way. A crowd would otherwise append one for each caller.
  std::set<std::string> asking_priority{};
};

}  // namespace metalog::objects

// The storage role: one loop's replicas, which share one log and one index.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "common/actor/actor.h"
#include "common/actor/env.h"
#include "server/storage/index/index.h"
#include "server/storage/log/log.h"
#include "server/storage/pages/page_types.h"

namespace metalog {

struct StorageOptions {
  std::vector<Member> seeds;
  LogOptions log;
  IndexOptions index;
  storage::PageOptions pages{};
  // Held records are copied forward only once the log has grown by at least this much since their trim, or
  // has been idle briefly.
  uint64_t id_grace_records = 20'000;
  uint64_t cheap_pass_bytes = 32 * kMiB;  // As in trim/pass_plan.h.
  Duration chosen_ids_age = 24h;          // As in replica/chosen_ids.h. Zero remembers none.
  size_t turn_requests = 1024;            // As in intake.h.
  // Compares each result of a short path with the general path's. It is costly, and for the simulator.
  bool checks_short_paths = false;
  bool has_tenants = false;  // Its cluster has tokens.
  // The room that the holds of all loops on this disk will need. It may be null if there is one.
  std::shared_ptr<std::atomic<uint64_t>> owed_on_disk{};
  // Whether the node keeps data from before a restore, outside its loops' folders. It doesn't block.
  std::function<bool()> has_replaced_data = [] { return false; };
};

std::unique_ptr<Actor> make_storage(Env& env, const StorageOptions& options);

}  // namespace metalog

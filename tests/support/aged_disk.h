// The files of a storage loop whose shards have had very many records, and have deleted them all. A new
// cluster that finds them orders those records in its first cut, so it numbers new ones from there.
#pragma once

#include <map>

#include "server/storage/index/index.h"
#include "server/storage/replica/replica.h"
#include "sim/world/world.h"

namespace metalog::sim {

// By name, for the world's cluster. Takes each shard's count of records.
inline std::map<std::string, std::string> aged_files(World& world, const std::vector<uint64_t>& counts) {
  std::vector<storage::SavedReplica> replicas;
  for (const uint64_t count : counts) {
    const Extent extent{Offset(count), Ordinal(count), Ordinal(count)};
    replicas.push_back(
        {{{static_cast<ShardId>(replicas.size()), {.settled = extent}, {{.extent = extent}}}}});
  }
  Host& host = world.add_host("aged", make_address(Role::kClient, 1 << 20));
  const auto index = Index::open(host.env(), {.table_postings = 64});
  CHECK(index);
  (*index)->freeze(storage::encode_replicas(replicas));
  (*index)->persist();
  host.on_poll = [&] { return (*index)->poll(); };
  host.wake();
  CHECK(world.run_until([&] { return !(*index)->checkpoint_running(); }));
  host.crash();
  host.on_poll = nullptr;

  std::map<std::string, std::string> files;
  for (const auto& [name, inode] : host.disk().folder().files()) {
    inode->read(0, files[name] = std::string(inode->size(), '\0'));
  }
  return files;
}

}  // namespace metalog::sim

#include "sim/random_run/mislaid_files.h"

#include "server/storage/custody/anchor.h"
#include "sim/random_run/draw.h"

namespace metalog::sim {
namespace {

using Undo = std::function<void()>;

Undo set_aside(SimCluster& cluster, Host& host, const std::string& name) {
  if (!host.disk().folder().find(name)) return [] {};
  cluster.world().trace("FAULT", "set aside ", host.name(), " ", name);
  return [&host, file = host.disk().set_aside(name)] { host.disk().put_back(file); };
}

Undo flip_bit(SimCluster& cluster, Host& host, const std::string& kind) {
  const std::optional<Flip> flip = host.disk().flip_random_bit(kind);
  if (!flip) return [] {};
  cluster.world().trace("FAULT", "flip ", host.name(), " ", flip->file, " at ", flip->offset);
  return [flip] { flip->undo(); };
}

// Neither the anchor nor, after a restart, the manifest knows of these yet.
void append_fresh_records(SimCluster& cluster, const std::vector<Host*>& hosts, Random& random) {
  if (random.chance(0.5)) {
    for (Host* host : hosts) {
      host->crash();
      host->boot();
    }
    if (!cluster.settle()) return;
  }
  for (size_t left = any_scale(random, 1, 6); left > 0; --left) {
    const std::string tag = cluster.tag_on(random.below(cluster.state().shard_count()), "fresh");
    cluster.engine(0).insist(
        append_of(tag, text(left), {.data = std::string(any_scale(random, 10, 20'000), 'f')}));
  }
}

}  // namespace

void mislay_files(SimCluster& cluster, Random& random) {
  if (!cluster.settle()) return;
  std::vector<Host*> hosts = cluster.hosts(Role::kStorage);
  const double spared = one_of(random, {0.0, 0.0, 0.3});
  std::erase_if(hosts, [&](const Host* host) { return !host->up() || random.chance(spared); });

  const double flips = one_of(random, {0.0, 0.5});
  if (random.chance(0.7)) append_fresh_records(cluster, hosts, random);
  const bool without_anchors = random.chance(0.2);

  // One replica that is barely hurt would refill the others, and hide what they have destroyed.
  const std::string kind = one_of(
      random, {"", "segment-", "segment-", "segment-", "drafts", "manifest-", "index", "held-", "purged-"});
  const double restarts = one_of(random, {0.5, 1.0, 1.0});
  std::vector<Undo> undos;
  for (Host* struck : hosts) {
    Host& host = *struck;
    if (random.chance(restarts)) host.end(random.chance(0.5) ? Ending::kPowerLoss : Ending::kCrash);
    for (size_t left = one_of<size_t>(random, {1, 1, 2}); left > 0; --left) {
      undos.push_back(random.chance(flips)
                          ? flip_bit(cluster, host, kind)
                          : set_aside(cluster, host, host.disk().folder().random_name(random, kind)));
    }
    if (without_anchors && !host.up()) undos.push_back(set_aside(cluster, host, storage::Anchor::kFile));
    host.boot();
  }
  cluster.run_for(one_of<Duration>(random, {300ms, 2s, 2s, 13s}));

  cluster.world().trace("FAULT", "the files are put back");
  for (Host* host : hosts) host->crash();
  for (; !undos.empty(); undos.pop_back()) undos.back()();
  for (Host* host : hosts) host->boot();
}

}  // namespace metalog::sim

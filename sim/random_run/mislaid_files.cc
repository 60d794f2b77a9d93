#include "sim/random_run/mislaid_files.h"

#include "sim/random_run/draw.h"

namespace metalog::sim {
namespace {

// Until the anchor has been saved, a loss at the log's end looks like a torn write. That is a known issue.
constexpr Duration kAnchorDelay = 1100ms;

using Undo = std::function<void()>;

std::string header_of(const Folder& folder, const std::string& name) {
  std::string header(kBlockBytes, '\0');
  if (const auto file = folder.find(name); file && file->size() >= kBlockBytes) file->read(0, header);
  return header;
}

Undo set_file_aside(SimCluster& cluster, Host& host, const std::string& kind, const Folder& anchored,
                    Random& random) {
  const std::string name = host.disk().folder().random_name(random, kind);
  if (name.empty()) return [] {};
  if (name.starts_with("segment-") && header_of(host.disk().folder(), name) != header_of(anchored, name))
    return [] {};
  cluster.world().trace("FAULT", "set aside ", host.name(), " ", name);
  return [&host, file = host.disk().set_aside(name)] { host.disk().put_back(file); };
}

Undo flip_bit(SimCluster& cluster, Host& host, const std::string& kind, const Folder& anchored) {
  const std::optional<Flip> flip = host.disk().flip_random_bit(kind);
  if (!flip) return [] {};
  auto undo = [flip] { flip->undo(); };
  const std::shared_ptr<Inode> old = anchored.find(flip->file);
  if (old == nullptr || !flip->is_only_change_from(*old)) {
    undo();
  } else {
    cluster.world().trace("FAULT", "flip ", host.name(), " ", flip->file, " at ", flip->offset);
  }
  return undo;
}

}  // namespace

void mislay_files(SimCluster& cluster, Random& random) {
  if (!cluster.settle()) return;
  std::vector<Host*> hosts = cluster.hosts(Role::kStorage);
  const double spared = one_of(random, {0.0, 0.0, 0.3});
  std::erase_if(hosts, [&](const Host* host) { return !host->up() || random.chance(spared); });

  const double flips = one_of(random, {0.0, 0.5});
  std::vector<Folder> anchored;
  anchored.reserve(hosts.size());
  for (Host* host : hosts) anchored.push_back(host->disk().backup());
  cluster.run_for(kAnchorDelay);

  // One replica that is barely hurt would refill the others, and hide what they have destroyed.
  const std::string kind = one_of(
      random, {"", "segment-", "segment-", "segment-", "drafts", "manifest-", "index", "held-", "purged-"});
  const double restarts = one_of(random, {0.5, 1.0, 1.0});
  std::vector<Undo> undos;
  for (size_t i = 0; i < hosts.size(); ++i) {
    Host& host = *hosts[i];
    if (random.chance(restarts)) host.end(random.chance(0.5) ? Ending::kPowerLoss : Ending::kCrash);
    for (size_t left = one_of<size_t>(random, {1, 1, 2}); left > 0; --left) {
      undos.push_back(random.chance(flips) ? flip_bit(cluster, host, kind, anchored[i])
                                           : set_file_aside(cluster, host, kind, anchored[i], random));
    }
    host.boot();
  }
  cluster.run_for(one_of<Duration>(random, {300ms, 2s, 2s, 13s}));

  cluster.world().trace("FAULT", "the files are put back");
  for (Host* host : hosts) host->crash();
  for (; !undos.empty(); undos.pop_back()) undos.back()();
  for (Host* host : hosts) host->boot();
}

}  // namespace metalog::sim

#include "sim/random_run/ruined_segments.h"

#include "common/wire/reading.h"
#include "server/storage/custody/anchor.h"
#include "server/storage/log/manifest.h"
#include "server/storage/log/segment_file.h"

namespace metalog::sim {
namespace {

struct LostRange {
  Address replica{};
  ShardId shard = 0;
  Span span;
};

struct Nobody final : SimDisk::Owner {
  void post(std::function<void()> /*callback*/) override {}
  void fuse_blew() override {}
};

std::string content_of(Host& host, const std::string& name) {
  const std::shared_ptr<Inode> inode = host.disk().folder().find(name);
  std::string content(inode != nullptr ? inode->size() : 0, '\0');
  if (inode != nullptr) inode->read(0, content);
  return content;
}

class Ruin {
 public:
  Ruin(SimCluster& cluster, Random& random)
      : cluster_(cluster), random_(random), id_(cluster.leader()->host().env().cluster) {}

  void strike(Host& host, bool may_leave_a_file) {
    const wal::Manifest manifest = manifest_of(host).value_or(wal::Manifest());
    if (manifest.segments.empty()) return;
    const wal::Segment segment = pick(random_, manifest.segments);
    const std::string name = wal::file_name(segment.file);
    const std::shared_ptr<Inode> inode = host.disk().folder().find(name);
    const std::vector<LostRange> ranges = ranges_in(host, manifest, segment);
    if (!segment.sealed() || inode == nullptr || inode->size() == 0 ||
        !host.disk().folder().find(wal::file_name(segment.file, wal::kTablePrefix)) ||
        !std::ranges::all_of(ranges, std::bind_front(&Ruin::has_other_copy, this)))
      return;
    lost_.insert(lost_.end(), ranges.begin(), ranges.end());
    ruined_.emplace_back(&host, segment.salt);
    cluster_.world().trace("FAULT", "ruin ", host.name(), " ", name);
    if (!may_leave_a_file || random_.chance(0.3)) {
      host.disk().set_aside(name);
    } else if (random_.chance(0.5)) {
      inode->resize(random_.below(inode->size()));
      inode->sync();
    } else {
      for (size_t left = any_scale(random_, 1, 32); left > 0; --left)
        inode->flip_bit(random_.below(inode->size()), 0);
    }
  }

  bool is_mended() {
    std::erase_if(ruined_, [&](const auto& ruined) { return is_sound(*ruined.first, ruined.second); });
    return ruined_.empty();
  }

 private:
  std::optional<wal::Manifest> manifest_of(Host& host) const {
    const std::string bytes = content_of(host, "manifest-a");
    const Result<Bytes> content = wal::unwrap(wal::Magic::kManifest, id_, bytes);
    return content ? wal::parse_manifest(*content) : std::nullopt;
  }

  static std::vector<LostRange> ranges_in(const Host& host, const wal::Manifest& manifest,
                                          const wal::Segment& segment) {
    std::vector<LostRange> ranges;
    for (const wal::ShardLayout& shard : manifest.shards) {
      if (wal::is_remnant(shard.shard)) continue;
      Offset begin = shard.begin;
      for (const wal::Portion& portion : shard.portions) {
        if (portion.segment == segment.id)
          ranges.push_back({host.address(), shard.shard, {begin, portion.end}});
        begin = portion.end;
      }
    }
    return ranges;
  }

  bool has_other_copy(const LostRange& range) const {
    return std::ranges::any_of(cluster_.state().shard(range.shard).replicas, [&](Address replica) {
      const auto overlaps = [&](const LostRange& lost) {
        return lost.replica == replica && lost.shard == range.shard && lost.span.begin < range.span.end &&
               range.span.begin < lost.span.end;
      };
      // A settled cluster may still have entries on their way to being ordered, which a replica may lack.
      return replica != range.replica && std::ranges::none_of(lost_, overlaps) &&
             cluster_.watcher().holds(cluster_.host_at(replica), range.shard, range.span.end);
    });
  }

  bool is_sound(Host& host, uint64_t salt) const {
    const std::optional<wal::Manifest> manifest = manifest_of(host);
    if (!manifest) return false;
    const auto segment = std::ranges::find(manifest->segments, salt, &wal::Segment::salt);
    // A folder that was emptied gets no batch again if its shards are wholly trimmed.
    if (segment == manifest->segments.end()) return manifest->position > 0 || cluster_.unsettled().empty();
    const std::shared_ptr<Inode> inode = host.disk().folder().find(wal::file_name(segment->file));
    if (inode == nullptr || inode->size() < segment->stored_bytes()) return false;
    Nobody nobody;
    SimDisk copy(cluster_.world().scheduler(), nobody, 0);
    copy.restore(host.disk().folder());
    auto file = wal::SegmentFile::open(copy, segment->file);
    return file->bad_blocks(*segment, segment->id + 1, segment->end_block() - segment->id - 1).empty();
  }

  SimCluster& cluster_;
  Random& random_;
  const ClusterId id_;
  std::vector<LostRange> lost_;
  std::vector<std::pair<Host*, uint64_t>> ruined_;  // By salt, since an emptied folder gives IDs out again.
};

// Damage behind the reading that ends a move is as good as damage after the move.
void await_end_of_readings(SimCluster& cluster) {
  bool is_reading = true;
  const size_t filter = cluster.network().add_filter([&](const Host&, const Host&, const Message& message) {
    is_reading |= message.type == wire::AskReading::kType;
    return Treatment::kDeliver;
  });
  for (int left = 100; std::exchange(is_reading, false) && cluster.evidence().problems().empty(); --left) {
    if (left == 0) cluster.evidence().problem("a move's reading never ends");
    cluster.run_for(300ms);
  }
  cluster.network().remove_filter(filter);
}

bool has_surplus(const State& state) {
  for (ShardId shard = 0; shard < state.shard_count(); ++shard) {
    if (state.shard(shard).replicas.size() > full_replica_count(state.f())) return true;
  }
  return false;
}

}  // namespace

void ruin_segments(SimCluster& cluster, Workload& workload, Random& random) {
  if (!cluster.settle()) return;
  if (has_surplus(cluster.state())) await_end_of_readings(cluster);
  std::vector<Host*> hosts = cluster.hosts(Role::kStorage);
  std::erase_if(hosts,
                [&](const Host* host) { return cluster.state().member_at(host->address()) == nullptr; });
  Ruin ruin(cluster, random);
  const bool needs_the_scrub = random.chance(0.3);
  for (size_t left = hosts.size() * any_scale(random, 1, 8); left > 0; --left)
    ruin.strike(*pick(random, hosts), needs_the_scrub);

  // It must not empty its folder on the word of peers that have yet to notice their losses.
  Host* unanchored = random.chance(0.3) ? pick(random, hosts) : nullptr;
  if (unanchored != nullptr) unanchored->crash();
  const std::optional<Flip> flip =
      unanchored != nullptr ? unanchored->disk().flip_random_bit(storage::Anchor::kFile) : std::nullopt;
  if (flip) cluster.world().trace("FAULT", "flip ", unanchored->name(), " ", flip->file);

  for (size_t rounds = any_scale(random, 1, 8); rounds > 0; --rounds) {
    const double restarts = one_of(random, {0.0, 0.3, 1.0});
    for (Host* host : hosts) {
      if (random.chance(restarts)) host->end(random.chance(0.5) ? Ending::kPowerLoss : Ending::kCrash);
      host->boot();
    }
    const Duration period = any_scale(random, 5ms, 1s);
    workload.start(random.below(20), period);
    cluster.run_for(period);
  }
  if (flip) {
    unanchored->crash();
    flip->undo();
    unanchored->boot();
  }
  for (const Time deadline = cluster.world().now() + 3min; !ruin.is_mended(); cluster.run_for(200ms)) {
    if (cluster.world().now() > deadline)
      return cluster.evidence().problem("a ruined segment was never mended");
  }
}

}  // namespace metalog::sim

// An index on a simulated disk, with the waiting that its caller would do.
#pragma once

#include <gmock/gmock.h>

#include "server/storage/index/index.h"
#include "sim/world/world.h"
#include "support/metric.h"

namespace metalog {

inline bool operator==(const Posting& a, const Posting& b) {
  return std::tie(a.seq, a.time_ms, a.location.position, a.location.size_bytes, a.id_hash, a.id_check) ==
         std::tie(b.seq, b.time_ms, b.location.position, b.location.size_bytes, b.id_hash, b.id_check);
}

inline std::ostream& operator<<(std::ostream& out, const Posting& posting) {
  return out << posting.seq << '@' << posting.location.position << '#' << posting.id_hash << '/'
             << posting.id_check;
}

inline constexpr PostingRange kEverything{.limit = SIZE_MAX};
inline constexpr PostingRange kLatest{.limit = 1, .backward = true};

inline TagKey tag_number(uint64_t number) {
  return TagHasher{ClusterId{1}, kForgeableTagHash}(text("tag/", number));
}
inline uint32_t id_of(uint64_t seq) { return static_cast<uint32_t>(Random(seq).next()) | 1; }
inline Posting record(uint64_t seq) {
  return {SeqNum(seq), 1'700'000'000'000 + seq / 400, {seq * 300, 290}, id_of(seq)};
}

class IndexRig {
 public:
  explicit IndexRig(IndexOptions index_options, uint64_t seed = 1)
      : world(seed), host(world.add_host("index", {})), options(index_options) {
    CHECK(open().ok());
  }
  ~IndexRig() { host.crash(); }

  Status open() {
    auto opened = Index::open(host.env(), options);
    if (!opened) return opened.failure();
    index = std::move(*opened);
    host.on_poll = [this] {
      const Time next = index->poll();
      // It plays a loop whose log can give the index again.
      if (const auto& bad = index->bad_file(); bad && bad->error_number == EBADMSG) {
        if (host.disk().remove(bad->file)) std::ignore = host.disk().sync_folder();
        host.env().reboot(bad->message);
      }
      return next;
    };
    return {};
  }
  void end(sim::Ending ending) {
    host.end(ending);
    index.reset();
  }
  Status boot() {
    host.boot();
    return open();
  }
  void restart(sim::Ending ending = sim::Ending::kPowerLoss) {
    end(ending);
    ASSERT_TRUE(boot());
  }

  void begin_checkpoint(std::string state = "state") {
    index->freeze(std::move(state));
    index->persist();
  }
  void finish_checkpoint() {
    ASSERT_TRUE(world.run_until([&] { return !index->checkpoint_running(); }, 60s));
  }
  void checkpoint(std::string state = "state") {
    begin_checkpoint(std::move(state));
    finish_checkpoint();
  }
  // Until the merges are over.
  void settle() {
    do world.run_for(5ms);
    while (!host.disk().idle() || (host.up() && metric("index_merges") > 0));
  }
  // Adds records to shard 0 as a replica would, with checkpoints. `tag_of(seq)` is a tag's number.
  template <class TagOf>
  void fill(uint64_t count, TagOf tag_of) {
    for (const uint64_t end = tail + count; tail < end;) {
      ++tail;
      index->add(0, tag_number(tag_of(tail)), record(tail));
      if (!index->wants_checkpoint()) continue;
      checkpoint();
      settle();
    }
  }

  // Asks again each time loads have finished. kWait only if the host went down.
  template <class Ask>
  Lookup await(Ask ask) {
    for (int round = 0; round < 10'000; ++round) {
      const uint64_t loads = index->loads_finished();
      if (const Lookup lookup = ask(); lookup != Lookup::kWait) return lookup;
      ++waits;
      CHECK(world.run_until([&] { return !host.up() || index->loads_finished() != loads; }));
      if (!host.up()) return Lookup::kWait;
    }
    check_failed("a lookup never ends", __FILE__, __LINE__);
  }
  std::vector<Posting> find(const TagKey& tag, const PostingRange& range, ShardId shard = 0) {
    std::vector<Posting> found;
    EXPECT_EQ(await([&] { return index->find(shard, tag, range, found); }), Lookup::kReady);
    return found;
  }
  std::vector<Posting> find_id(const TagKey& tag, uint32_t id_hash, ShardId shard = 0) {
    std::vector<Posting> found;
    EXPECT_EQ(await([&] { return index->find_id(shard, tag, id_hash, found); }), Lookup::kReady);
    return found;
  }
  std::vector<Marker> markers(SeqNum before, ShardId shard = 0) {
    std::vector<Marker> all;
    std::vector<Marker> page;
    for (std::optional<TagKey> cursor = TagKey{}; cursor;) {
      const Lookup lookup = await([&] { return index->markers(shard, before, cursor, page); });
      CHECK(lookup == Lookup::kReady);
      all.insert(all.end(), page.begin(), page.end());
    }
    return all;
  }

  double metric(Bytes name) const { return metric_of(*index, name); }
  // Without the manifest's last copy.
  std::vector<std::string> files() {
    std::vector<std::string> names = *host.disk().list();
    std::erase(names, "index.manifest.new");
    return names;
  }

  sim::World world;
  sim::Host& host;
  IndexOptions options;
  std::unique_ptr<Index> index;
  uint64_t tail = 0;
  uint64_t waits = 0;
};

}  // namespace metalog

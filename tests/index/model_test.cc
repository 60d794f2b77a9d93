// Seeded runs against a naive map, with rollbacks, trims, crashes, a full disk, failed syncs and flipped
// bits. METALOG_INDEX_SEEDS=N runs N seeds of each instead of a few.
#include <cstdlib>
#include <deque>
#include <map>

#include "index/rig.h"

namespace metalog {
namespace {

constexpr ShardId kShards = 3;

using History = std::map<SeqNum, Posting>;

struct ShardModel {
  std::map<TagKey, History> tags;
  Trims trims;
};

struct Model {
  std::array<ShardModel, kShards> shards;
  Trims trims;
  SeqNum tail;
};

struct Late {
  ShardId shard;
  TagKey tag;
  Posting posting;
};

struct Pending : PendingPosting {
  TagKey tag;
};

struct ShardLog {
  std::deque<Pending> pending;
  Offset end;
  Ordinal records;
  bool stalled = false;
};

std::vector<Posting> select(const History& history, const PostingRange& range) {
  std::vector<Posting> found;
  for (auto at = history.upper_bound(range.after); at != history.end() && at->first <= range.upto; ++at) {
    found.push_back(at->second);
  }
  if (range.backward) std::ranges::reverse(found);
  found.resize(std::min(found.size(), range.limit));
  return found;
}

// What a replica would make of the newest trimmed posting: zero if the tag looks untrimmed.
SeqNum effective_marker(SeqNum marker, const History& history, const Trims& trims) {
  const auto kept = history.lower_bound(trims.before);
  return trims.forgotten(marker, kept == history.end() ? SeqNum::max() : kept->first) ? SeqNum() : marker;
}

SeqNum true_marker(const History& history, const Trims& trims) {
  const auto kept = history.lower_bound(trims.before);
  return kept == history.begin() ? SeqNum() : effective_marker(std::prev(kept)->first, history, trims);
}

IndexOptions draw_options(Random& random) {
  return {.table_postings = size_t{4} << random.below(9), .cache_bytes = random.below(3) * 8 * kKiB};
}

class Scenario {
 public:
  Scenario(uint64_t seed, bool faults) : random_(seed), faults_(faults), rig_(draw_options(random_), seed) {
    model_.tail = SeqNum(random_.chance(0.3) ? uint64_t{1} << (20 + random_.below(30)) : 0);
    checkpoints_[""] = model_;
  }

  void run() {
    for (int step = 0; step < 400 && !testing::Test::HasFailure(); ++step) {
      for (uint64_t n = random_.below(most_added_); n > 0; --n) add();
      for (ShardId shard = 0; shard < kShards; ++shard) grow_log(shard);
      if (random_.chance(trim_chance_)) trim();
      if (random_.chance(0.004)) drop();
      checkpoint();
      if (faults_ && random_.chance(0.05)) fault();
      rig_.world.run_for(random_.between(0us, 2ms));
      for (int i = 0; i < 3; ++i) check_tag(random_shard(), random_tag());
      if (random_.chance(0.03)) check_markers(random_shard());
      if (random_.chance(0.02)) check_scan(random_shard());
      if (!rig_.host.up() || rig_.host.boots() != boots_) recover();
    }
    finish();
  }

 private:
  ShardId random_shard() { return static_cast<ShardId>(random_.below(kShards)); }
  // A few are huge, and the others come and go.
  TagKey random_tag() {
    if (random_.chance(0.05)) return kWholeShard;
    if (random_.chance(0.3)) return tag_number(random_.below(2));
    const uint64_t newest = added_ / 30 + 10;
    return tag_number(newest - random_.below(random_.chance(0.8) ? 10 : newest));
  }
  uint32_t random_id() {
    return static_cast<uint32_t>(random_.chance(0.2) ? random_.below(4) : random_.next());
  }

  void put(ShardId shard, const TagKey& tag, const Posting& posting) {
    rig_.index->prefetch(shard, tag, 1);
    rig_.index->add(shard, tag, posting);
    note(shard, tag, posting);
  }

  void note(ShardId shard, const TagKey& tag, const Posting& posting) {
    Posting& held = model_.shards[shard].tags[tag].try_emplace(posting.seq, posting).first->second;
    if (posting.location.position > held.location.position) held = posting;
  }

  void add() {
    ++added_;
    model_.tail += 1 + random_.below(3);
    const Location location{position_ += 1 + random_.below(1000),
                            1 + static_cast<uint32_t>(random_.below(70000))};
    Late next{random_shard(),
              random_tag(),
              {model_.tail, random_.next() >> random_.below(64), location, random_id(), random_id()}};
    if (!random_.chance(late_chance_)) put(next.shard, next.tag, next.posting);
    // Either it comes late, or it comes twice.
    if (random_.chance(0.02) || !model_.shards[next.shard].tags[next.tag].contains(model_.tail)) {
      next.posting.location.position += random_.below(2);
      late_.push_back(next);
    }
    if (late_.size() > random_.below(200)) add_late();
  }

  // As a replica's log does: a batch comes, and older ones are ordered or roll back.
  void grow_log(ShardId shard) {
    ShardLog& log = logs_[shard];
    const Offset first = log.end;
    const size_t before = log.pending.size();
    for (uint64_t n = random_.below(most_in_batch_); n > 0; --n, ++added_, ++log.end, ++log.records) {
      const Pending posting{{log.end, log.records, {random_.below(1000), 300}, random_id(), random_id()},
                            random_tag()};
      // A record may name a tag twice.
      for (int copies = random_.chance(0.05) ? 2 : 1; copies > 0; --copies) {
        rig_.index->add_pending(shard, posting.tag, posting);
        log.pending.push_back(posting);
      }
    }
    rig_.index->place_pending(shard, first, position_ += 1000);
    for (size_t i = before; i < log.pending.size(); ++i) log.pending[i].location.position += position_;

    if (random_.chance(0.02)) log.stalled = !log.stalled;
    if (log.pending.empty()) return;
    const Pending some = log.pending[random_.below(log.pending.size())];
    if (random_.chance(0.03)) {
      rig_.index->drop_pending(shard, log.end = some.offset);
      log.records = some.ordinal;
      std::erase_if(log.pending, [&](const Pending& posting) { return posting.offset >= some.offset; });
    } else if (!log.stalled) {
      order(shard, some.offset + 1);
    }
  }

  void order(ShardId shard, Offset end) {
    std::deque<Pending>& pending = logs_[shard].pending;
    const SeqRange numbers{pending.front().ordinal, end - pending.front().offset, model_.tail + 1,
                           random_.next()};
    model_.tail += numbers.count;
    std::vector<TaggedPosting> ordered;
    rig_.index->order_pending(shard, end, numbers, ordered);
    ASSERT_EQ(ordered.size(), std::ranges::lower_bound(pending, end, {}, &Pending::offset) - pending.begin());
    for (const auto& [tag, posting] : ordered) {
      const Pending& was = pending.front();
      Posting expected{numbers.seq_of(was.ordinal), numbers.time_ms, was.location, was.id_hash};
      EXPECT_TRUE(tag == was.tag && posting == expected);
      expected.id_check = was.id_check;
      note(shard, was.tag, expected);
      pending.pop_front();
    }
  }

  void add_late() {
    std::swap(late_[random_.below(late_.size())], late_.back());
    put(late_.back().shard, late_.back().tag, late_.back().posting);
    late_.pop_back();
  }

  void trim() {
    while (!late_.empty()) add_late();
    Trims& trims = model_.trims;
    const SeqNum low = std::max(trims.before, model_.tail - std::min<uint64_t>(model_.tail.value, 4000));
    trims.before = low + random_.below(model_.tail + 2 - low);
    trims.at = model_.tail;
    if (random_.chance(forget_chance_)) trims.forgettings.push_back({trims.at, trims.before});
    while (trims.forgettings.size() > 1 && trims.forgettings[1].at < trims.before) {
      trims.forgettings.erase(trims.forgettings.begin());
    }
    for (ShardId shard = 0; shard < kShards; ++shard) {
      if (random_.chance(0.2)) continue;
      rig_.index->reclaim(shard, trims);
      model_.shards[shard].trims = trims;
    }
  }

  // As when a replica starts again from a peer's markers.
  void drop() {
    const ShardId shard = random_shard();
    rig_.index->drop(shard);
    model_.shards[shard] = {};
    logs_[shard] = {};
    std::erase_if(late_, [&](const Late& late) { return late.shard == shard; });
    for (int i = 0; i < 30 && model_.trims.before > SeqNum(1); ++i) {
      put(shard, random_tag(), {SeqNum(1 + random_.below(model_.trims.before.value - 1))});
    }
  }

  void checkpoint() {
    Index& index = *rig_.index;
    if (!index.checkpoint_running()) {
      durable_ = index.checkpoint_state();
      EXPECT_EQ(durable_, frozen_);
      if (index.wants_checkpoint() || random_.chance(checkpoint_chance_)) {
        frozen_ = text("checkpoint ", checkpoints_.size());
        checkpoints_[frozen_] = model_;
        index.freeze(frozen_);
      }
    }
    if (random_.chance(0.7)) index.persist();
  }

  void fault() {
    sim::SimDisk& disk = rig_.host.disk();
    const auto ending = random_.chance(0.7) ? sim::Ending::kPowerLoss : sim::Ending::kCrash;
    const uint64_t kind = random_.below(20);
    if (kind < 2) {
      rig_.host.end(ending);
    } else if (kind < 8) {
      rig_.host.end_after_disk_changes(random_.below(30), ending);
    } else if (kind < 10) {
      disk.options.failing_syncs = 1;
    } else if (kind < 12) {
      disk.options.capacity_bytes = random_.below(100 * kKiB);
    } else if (kind == 12 && random_.chance(0.3)) {
      damaged_ = true;
      disk.flip_random_bit();
    } else {
      disk.options = {};
      rig_.host.jump_clock(1s);
    }
  }

  void recover() {
    rig_.end(sim::Ending::kCrash);
    rig_.host.disk().options.failing_syncs = 0;
    ASSERT_TRUE(rig_.boot());
    boots_ = rig_.host.boots();
    const std::string state = rig_.index->checkpoint_state();
    ASSERT_TRUE(state == durable_ || state == frozen_ || (damaged_ && state.empty())) << state;
    durable_ = frozen_ = state;
    model_ = checkpoints_.at(state);
    late_.clear();
    logs_ = {};
  }

  // False if there is no answer to check.
  template <class Ask>
  bool answered(Ask ask) {
    if (!rig_.host.up() || rig_.host.boots() != boots_) return false;
    const Lookup lookup = rig_.await(ask);
    EXPECT_TRUE(lookup != Lookup::kDamaged || damaged_);
    return lookup == Lookup::kReady;
  }

  void check_pending(ShardId shard, const TagKey& tag) {
    const std::deque<Pending>& pending = logs_[shard].pending;
    const auto first = std::ranges::find(pending, tag, &Pending::tag);
    EXPECT_EQ(rig_.index->first_pending(shard, tag), first != pending.end() ? first->offset : Offset::max());
    EXPECT_EQ(rig_.index->has_pending_from(shard, tag, {}), first != pending.end());
    if (tag == kWholeShard) return;
    const uint32_t id_hash = first != pending.end() && random_.chance(0.5) ? first->id_hash : random_id();
    std::vector<PendingPosting> found;
    rig_.index->find_pending(shard, tag, id_hash, found);
    for (const Pending& posting : pending) {
      if (posting.tag != tag || posting.id_hash != id_hash || id_hash == 0) continue;
      ASSERT_FALSE(found.empty());
      EXPECT_TRUE(found.back().offset == posting.offset && found.back().ordinal == posting.ordinal &&
                  found.back().location.position == posting.location.position);
      found.pop_back();
    }
    EXPECT_TRUE(found.empty());
  }

  void check_tag(ShardId shard, const TagKey& tag) {
    if (random_.chance(0.5)) check_pending(shard, tag);
    const History& history = model_.shards[shard].tags[tag];
    const Trims& trims = model_.shards[shard].trims;
    std::vector<Posting> found;
    rig_.index->prefetch(shard, tag, 1);
    const auto find = [&](const PostingRange& range) {
      rig_.index->prefetch(shard, tag, range);
      return answered([&] { return rig_.index->find(shard, tag, range, found); });
    };
    const SeqNum floor = trims.before - 1;
    const auto somewhere = [&] {
      return std::max(floor, model_.tail - random_.below(std::min<uint64_t>(model_.tail.value, 9000) + 1));
    };
    const PostingRange range{
        random_.chance(0.5) ? floor : somewhere(), random_.chance(0.5) ? SeqNum::max() : somewhere(),
        random_.chance(0.2) ? SIZE_MAX : size_t{1} << random_.below(3) * 3, random_.chance(0.5)};
    if (find(range)) {
      EXPECT_EQ(found, select(history, range));
      check_glance(shard, tag, range);
    }
    if (tag == kWholeShard) return;

    if (find({.upto = floor, .limit = 1, .backward = true})) {
      const SeqNum marker = found.empty() ? SeqNum() : found.front().seq;
      EXPECT_TRUE(found.empty() || history.contains(marker));
      EXPECT_EQ(effective_marker(marker, history, trims), true_marker(history, trims));
    }
    for (const SeqNum upto : {floor, somewhere(), SeqNum::max()}) {
      SeqNum seq;
      if (!answered([&] { return rig_.index->find_newest(shard, tag, {}, upto, seq); })) return;
      if (const auto kept = select(history, {floor, upto, 1, true}); !kept.empty()) {
        EXPECT_EQ(seq, kept.front().seq);
      } else {
        EXPECT_EQ(effective_marker(seq, history, trims), true_marker(history, trims));
      }
    }
    const auto known = history.lower_bound(somewhere());
    const uint32_t id_hash = known == history.end() ? random_id() : known->second.id_hash;
    if (answered([&] { return rig_.index->find_id(shard, tag, id_hash, found); })) {
      std::erase_if(found, [&](const Posting& posting) { return posting.seq <= floor; });
      std::vector<Posting> expected = select(history, {.after = floor, .limit = SIZE_MAX});
      std::erase_if(expected,
                    [&](const Posting& posting) { return posting.id_hash != id_hash || id_hash == 0; });
      EXPECT_EQ(found, expected);
      std::vector<PendingPosting> pending;
      rig_.index->find_pending(shard, tag, id_hash, pending);
      EXPECT_TRUE(id_hash == 0 || (found.empty() && pending.empty()) ||
                  !rig_.index->lacks_id(shard, tag, id_hash));
    }
  }

  void check_glance(ShardId shard, const TagKey& tag, PostingRange range) {
    Glance glance;
    if (!rig_.index->glance(shard, tag, range, glance)) return;
    EXPECT_EQ(glance.first_pending, rig_.index->first_pending(shard, tag));
    if (!std::exchange(range.backward, true)) range.limit = SIZE_MAX;
    std::vector<Posting> expected = select(model_.shards[shard].tags[tag], range);
    for (Posting& posting : expected) posting.id_check = 0;
    EXPECT_EQ(std::vector(glance.postings.begin(), glance.postings.begin() + glance.count), expected);
  }

  void check_markers(ShardId shard) {
    ShardModel& model = model_.shards[shard];
    // A peer may ask by a trim that `reclaim` hasn't been told of yet.
    const Trims& trims = random_.chance(0.5) ? model.trims : model_.trims;
    std::map<TagKey, SeqNum> listed;
    std::vector<Marker> page;
    for (std::optional<TagKey> cursor = TagKey{}; cursor;) {
      if (!answered([&] { return rig_.index->markers(shard, trims.before, cursor, page); })) return;
      for (const Marker& marker : page) {
        ASSERT_TRUE(listed.empty() || listed.rbegin()->first < marker.tag);
        ASSERT_TRUE(model.tags[marker.tag].contains(marker.seq));
        listed[marker.tag] = marker.seq;
      }
    }
    for (const auto& [tag, history] : model.tags) {
      if (tag == kWholeShard) continue;
      ASSERT_EQ(effective_marker(listed[tag], history, trims), true_marker(history, trims));
    }
  }

  void check_scan(ShardId shard) {
    ShardModel& model = model_.shards[shard];
    const SeqNum from = model_.trims.before + random_.below(50);
    const SeqNum before = from + random_.below(1000);
    std::map<TagKey, SeqNum> expected;
    for (const auto& [tag, history] : model.tags) {
      const std::vector<Posting> newest = select(history, {from - 1, before - 1, 1, true});
      if (tag != kWholeShard && !newest.empty()) expected[tag] = newest.front().seq;
    }
    TagPage page;
    for (std::optional<TagKey> cursor = TagKey{}; cursor;) {
      if (!answered([&] { return rig_.index->scan(shard, from, before, cursor, page); })) return;
      for (size_t i = 0; i < page.tags.size(); ++i, expected.erase(expected.begin())) {
        const auto [tag, seq] = page.tags[i];
        ASSERT_TRUE(!expected.empty() && expected.begin()->first == tag && expected.begin()->second == seq);
        const std::span<const Posting> postings = page.postings_of(i);
        if (postings.empty()) continue;
        ASSERT_EQ(std::vector(postings.begin(), postings.end()),
                  select(model.tags[tag], {.after = from - 1, .limit = SIZE_MAX}));
      }
    }
    ASSERT_TRUE(expected.empty());
  }

  // Once the faults are over, a checkpoint gets through, and nothing is left behind.
  void finish() {
    if (damaged_ || testing::Test::HasFailure()) return;
    rig_.host.disk().options = {};
    rig_.host.end_after_disk_changes(SIZE_MAX, sim::Ending::kCrash);
    rig_.index->persist();
    rig_.finish_checkpoint();
    rig_.checkpoint();
    rig_.world.run_for(20s);
    EXPECT_EQ(rig_.files().size(), rig_.metric("index_files") + 1);
    rig_.restart();
    logs_ = {};
    boots_ = rig_.host.boots();
    for (ShardId shard = 0; shard < kShards; ++shard) {
      for (const auto& [tag, history] : model_.shards[shard].tags) check_tag(shard, tag);
      check_markers(shard);
    }
  }

  Random random_;
  const bool faults_;
  IndexRig rig_;
  const double trim_chance_ = random_.below(3) * 0.03;
  const double forget_chance_ = random_.below(3) * 0.5;
  const double late_chance_ = random_.below(3) * 0.4;
  const double checkpoint_chance_ = random_.below(3) * 0.2;
  // Without the one kind of posting, the other's chains stay sorted.
  const uint64_t most_added_ = random_.chance(0.7) ? 40 : 1;
  const uint64_t most_in_batch_ = most_added_ == 1 || random_.chance(0.6) ? 16 : 1;
  Model model_;
  std::array<ShardLog, kShards> logs_;
  std::vector<Late> late_;
  uint64_t added_ = 0;
  uint64_t position_ = 0;
  std::map<std::string, Model> checkpoints_;
  std::string durable_;
  std::string frozen_;
  uint64_t boots_ = rig_.host.boots();
  bool damaged_ = false;
};

void run_seeds(bool faults) {
  const char* wanted = std::getenv("METALOG_INDEX_SEEDS");
  const uint64_t seeds = wanted == nullptr ? 60 : std::strtoull(wanted, nullptr, 10);
  for (uint64_t seed = 1; seed <= seeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    Scenario(seed, faults).run();
  }
}

TEST(IndexModel, AnswersAsANaiveMapDoes) { run_seeds(false); }

TEST(IndexModel, AFaultLeavesExactlyOneCheckpoint) { run_seeds(true); }

}  // namespace
}  // namespace metalog

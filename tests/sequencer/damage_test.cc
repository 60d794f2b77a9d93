// A bad chunk hides the sound ones behind it, which may be the last copies of committed entries.
#include <gmock/gmock.h>

#include "sequencer/rig.h"
#include "server/sequencer/raft/messages.h"
#include "support/known_issue.h"
#include "support/seeds.h"

namespace metalog::test {
namespace {

// The stores consent to any metalog, as they do to one that lacks only its last second.
struct Damage {
  Damage(size_t sequencers, size_t chunks)
      : rig({.seed = chosen_seeds({1}).first, .sequencers = sequencers}) {
    // The second boot writes to the second file.
    for (Host* sequencer : rig.sequencers) {
      earlier_writes.push_back(sequencer->disk().counts().writes);
      restart(*sequencer);
    }
    commit(chunks);
  }

  void commit(size_t chunks) {
    for (size_t i = 0; i < chunks; ++i) {
      rig.command(wire::TrimCommand{SeqNum(1)});
      rig.world.run_for(2ms);
    }
    committed = rig.highest_commit();
  }
  size_t chunks_of(size_t sequencer) const {
    return rig.sequencers[sequencer]->disk().counts().writes - earlier_writes[sequencer];
  }
  void flip(size_t sequencer, size_t chunk) {
    rig.sequencers[sequencer]->disk().flip_bit("metalog-1", chunk * kBlockBytes);
  }
  void stop() {
    for (Host* sequencer : rig.sequencers) sequencer->power_loss();
  }
  // If they commit other entries than before, the rig fails or its probe stays behind.
  bool go_on() {
    for (Host* sequencer : rig.sequencers) sequencer->boot();
    return rig.world.run_until([&] { return rig.all_vote() && rig.state().index() > committed; }, 5s);
  }

  Rig rig;
  MetaIndex committed;
  std::vector<uint64_t> earlier_writes;
};

class DamageOnEverySequencer : public testing::TestWithParam<size_t>, protected Damage {
 protected:
  DamageOnEverySequencer() : Damage(GetParam(), 16) { stop(); }
};
INSTANTIATE_TEST_SUITE_P(Sequencers, DamageOnEverySequencer, testing::Values(1, 2, 3));

TEST_P(DamageOnEverySequencer, InOnePlaceLeavesTheirFilesAlone) {
  const auto flip_all = [&] {
    for (size_t sequencer = 0; sequencer < GetParam(); ++sequencer) {
      for (size_t chunk = 6; chunk < 12; ++chunk) flip(sequencer, chunk);
    }
  };
  flip_all();
  for (int start = 0; start < 2; ++start) {
    const uint64_t writes = rig.sequencers[0]->disk().counts().writes;
    EXPECT_FALSE(go_on());
    EXPECT_EQ(rig.sequencers[0]->disk().counts().writes, writes);
    EXPECT_THAT(rig.sequencers[0]->health().problem, testing::HasSubstr("its metalog is damaged"));
    stop();
  }
  flip_all();
  EXPECT_TRUE(go_on());
}

TEST_P(DamageOnEverySequencer, IsNotHiddenByABadSectorBehindIt) {
  for (Host* sequencer : rig.sequencers) {
    sequencer->disk().flip_bit("metalog-1", 8 * kBlockBytes + sizeof(uint64_t));  // In the magic number.
    sequencer->disk().options.unreadable = {"metalog-1", 9 * kBlockBytes, 10 * kBlockBytes};
  }
  EXPECT_FALSE(go_on());
  EXPECT_THAT(rig.sequencers[0]->health().problem, testing::HasSubstr("its metalog is damaged"));
}

class DamageOnSeveral : public DamageOnEverySequencer {};
INSTANTIATE_TEST_SUITE_P(Sequencers, DamageOnSeveral, testing::Values(2, 3));

TEST_P(DamageOnSeveral, InDifferentPlacesIsMended) {
  flip(0, 0);  // Its checkpoint.
  flip(0, 13);
  for (size_t sequencer = 1; sequencer < GetParam(); ++sequencer) flip(sequencer, 7);
  ASSERT_TRUE(go_on());
  stop();
  EXPECT_TRUE(go_on());
}

TEST_P(DamageOnSeveral, BadSectorsInDifferentPlacesAreMended) {
  for (size_t i = 0; i < GetParam(); ++i)
    rig.sequencers[i]->disk().options.unreadable = {"metalog-1", 5 * i * kBlockBytes,
                                                    (5 * i + 2) * kBlockBytes};
  ASSERT_TRUE(go_on());
  stop();
  for (Host* sequencer : rig.sequencers) sequencer->disk().options.unreadable.reset();
  EXPECT_TRUE(go_on());
}

TEST_P(DamageOnEverySequencer, BadSectorsInOnePlaceCostNothingOnceTheyPass) {
  for (const size_t from_end : {1, 2, 8}) {
    for (size_t i = 0; i < GetParam(); ++i) {
      const uint64_t begin = (chunks_of(i) - from_end) * kBlockBytes;
      rig.sequencers[i]->disk().options.unreadable = {"metalog-1", begin, begin + 3 * kBlockBytes};
    }
    stop();
    EXPECT_FALSE(go_on()) << from_end;
  }
  for (Host* sequencer : rig.sequencers) sequencer->disk().options.unreadable.reset();
  EXPECT_TRUE(go_on());
}

// The bits of each mask say which sequencers have lost that chunk.
TEST(DamageInTheLastChunks, LosesNothingWhileEachHasOneCopy) {
  for (unsigned last = 0; last < 7; ++last) {
    for (unsigned previous = 0; previous < 7; ++previous) {
      Damage damage(3, 4);
      damage.rig.world.run_for(20ms);
      damage.stop();
      for (size_t i = 0; i < 3; ++i) {
        if ((last >> i & 1) != 0) damage.flip(i, damage.chunks_of(i) - 1);
        if ((previous >> i & 1) != 0) damage.flip(i, damage.chunks_of(i) - 2);
      }
      EXPECT_TRUE(damage.go_on()) << last << ' ' << previous;
    }
  }
}

// A known issue: see journal/bugs/ordering/bad-sectors-on-every-sequencer.md.
TEST(DamageInTheLastChunks, BadSectorsInDifferentPlacesAreExpectedToWaitForAnOperator) {
  Damage damage(2, 4);
  damage.rig.world.run_for(20ms);
  damage.stop();
  for (size_t i = 0; i < 2; ++i) {
    const uint64_t begin = (damage.chunks_of(i) - 1 - i) * kBlockBytes;
    damage.rig.sequencers[i]->disk().options.unreadable = {"metalog-1", begin, begin + kBlockBytes};
  }
  const bool goes_on = damage.go_on();
  EXPECT_TRUE_ONCE_FIXED(goes_on);
}

// Its log is the longest, and ends in entries that the others have replaced.
class DamageAndADeposedLeader : public testing::Test, protected Damage {
 protected:
  DamageAndADeposedLeader() : Damage(3, 2), deposed(&rig.leader()) {
    rig.world.network().partition({deposed}, rig.followers());
    const std::string trim = encoded(wire::Command(wire::TrimCommand{SeqNum(1)}));
    for (uint64_t token = 1000; token < 1012; ++token) {
      rig.probe->send(deposed->address(), wire::AdminRequest{token, trim});
      rig.world.run_for(2ms);
    }
    // On the others, a vote's chunk comes before the new term's first entry.
    for (size_t i = 0; i < rig.sequencers.size(); ++i)
      places_.push_back(rig.sequencers[i] == deposed ? chunks_of(i) - 1 : chunks_of(i) + 1);
    EXPECT_TRUE(rig.world.run_until([&] { return !leads(deposed); }));
    commit(3);
  }

  // The last of the replaced entries, and the others' copies of the first new one.
  void flip_all() {
    for (size_t i = 0; i < places_.size(); ++i) flip(i, places_[i]);
  }

  Host* const deposed;

 private:
  std::vector<size_t> places_;
};

TEST_F(DamageAndADeposedLeader, ItsEntriesDoNotPassForTheLostOnes) {
  stop();
  rig.world.network().heal();
  flip_all();
  EXPECT_FALSE(go_on());
  EXPECT_EQ(rig.find_leader(), nullptr);
  stop();
  flip_all();
  EXPECT_TRUE(go_on());
}

TEST_F(DamageAndADeposedLeader, SalvagedEntriesReplaceItsOwn) {
  rig.world.network().heal();
  ASSERT_TRUE(
      rig.world.run_until([&] { return deposed->metric("sequencer_commit_index") >= committed.value; }));
  commit(3);
  stop();
  flip_all();
  EXPECT_TRUE(go_on());
}

// Two have the first leader's last entry, and only the second leader has its own first. A third leader
// commits the former, with one of its own. Each of the two then keeps a sound copy of only one of those.
TEST(DamageAfterTwoDeposedLeaders, LosesNoEntryThatContinuesOnlyAnOlderLog) {
  Damage damage(5, 2);
  Rig& rig = damage.rig;
  rig.world.run_for(200ms);
  std::vector<Host*> rest = rig.followers();
  const std::vector<Host*> two{&rig.leader(), rest.back()};
  rest.pop_back();
  const Host* candidate = nullptr;
  bool is_elected = false;
  bool drops_entries = false;
  rig.world.network().add_filter([&](const Host& from, const Host&, const Message& message) {
    const bool is_append = message.type == raft::AppendEntries::kType;
    is_elected |= is_append && &from == candidate;
    const bool drops =
        is_append ? drops_entries : message.type == raft::VoteRequest::kType && &from != candidate;
    return drops ? sim::Treatment::kDrop : sim::Treatment::kDeliver;
  });
  const auto elect = [&](const Host* host) {
    candidate = host;
    is_elected = false;
    EXPECT_TRUE(rig.world.run_until([&] { return is_elected; }));
    rig.world.run_for(10ms);
  };
  const size_t third = std::ranges::find(rig.sequencers, two[1]) - rig.sequencers.begin();
  const size_t older_entry = damage.chunks_of(third);
  rig.world.network().partition(two, rest);
  rig.probe->send(two[0]->address(),
                  wire::AdminRequest{1000, encoded(wire::Command(wire::TrimCommand{SeqNum(1)}))});
  rig.world.run_for(10ms);
  drops_entries = true;
  elect(rest[0]);
  rest[0]->power_loss();
  rig.world.network().heal();
  elect(two[1]);

  std::vector<size_t> sound_chunks(rig.sequencers.size());
  for (size_t i = 0; i < sound_chunks.size(); ++i) sound_chunks[i] = damage.chunks_of(i);
  drops_entries = false;
  ASSERT_TRUE(rig.world.run_until([&] { return rig.highest_commit() >= damage.committed + 2; }));
  damage.committed = rig.highest_commit();
  damage.stop();
  damage.flip(third, older_entry);
  for (size_t i = 0; i < sound_chunks.size(); ++i) {
    const size_t with_those_in_flight = damage.chunks_of(i) + 4;
    for (size_t chunk = sound_chunks[i]; chunk < with_those_in_flight; ++chunk) damage.flip(i, chunk);
  }
  candidate = rest[0];
  EXPECT_TRUE(damage.go_on());
}

}  // namespace
}  // namespace metalog::test

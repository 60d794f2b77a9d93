// A tag's hold may have changed any number of times. Looking it up must still take little of a loop's turn.
#include "index/rig.h"
#include "server/storage/holds/holds.h"

namespace metalog::storage {
namespace {

enum class Change : uint8_t { kHold, kRelease, kEnd, kGiveUp };
constexpr size_t kChanges = 200'000;

// The parameter has the changes that are drawn.
class ABusyHold : public testing::TestWithParam<std::vector<Change>> {
 protected:
  void change(Change kind) {
    const wire::Holder holder = with_renewing(wire::Holder::kProgram, true);
    ++last;
    if (kind == Change::kHold) {
      holds->add_hold(tag, holder, last, trimmed_before, {}, true, {});
      expected.on_hold(last, trimmed_before, {}, holder);
    } else if (kind == Change::kGiveUp) {
      holds->add_command(tag, {HoldCommand::Kind::kGiveUp, last, trimmed_before}, trimmed_before, {}, last);
      expected.on_give_up(last + 1, last);
    } else {
      kind == Change::kRelease ? holds->add_release(tag, last)
                               : holds->add_command(tag, {HoldCommand::Kind::kEnd, last, trimmed_before},
                                                    trimmed_before, {}, last);
      expected.on_release(last);
    }
    if (random.chance(0.01)) trimmed_before = last;
    if (rig.index->wants_checkpoint()) rig.checkpoint();
  }
  void change_often(size_t count) {
    for (size_t i = 0; i < count; ++i) change(GetParam()[random.below(GetParam().size())]);
  }

  void restart() {
    const SavedHolds saved = holds->save();
    rig.checkpoint();
    rig.settle();
    holds.reset();
    rig.restart();
    disk.emplace(rig.host.env(), 0);
    holds.emplace(rig.host.env(), *rig.index, *disk, 0, saved);
  }

  double bytes_asked_for() const { return rig.metric("index_cache_bytes"); }
  uint64_t loads_finished() const { return rig.index->loads_finished() + disk->loads_finished(); }

  // Returns the most that one try has asked of the disk.
  double expect_the_hold() {
    double most_bytes = 0;
    Hold found;
    for (std::vector<Forgetting> crossed;;) {
      const double bytes = bytes_asked_for();
      const uint64_t loads = loads_finished();
      const Lookup lookup = holds->add_events({tag}, trimmed_before, found, crossed);
      most_bytes = std::max(most_bytes, bytes_asked_for() - bytes);
      if (lookup != Lookup::kWait) break;
      CHECK(rig.world.run_until([&] { return loads_finished() != loads; }));
    }
    Hold now = expected;
    now.on_trim(trimmed_before);
    EXPECT_TRUE(found == now) << "after " << last;
    return most_bytes;
  }

  IndexRig rig{{.table_postings = 16'384}};
  std::optional<HeldDisk> disk{std::in_place, rig.host.env(), 0};
  std::optional<Holds> holds{std::in_place, rig.host.env(), *rig.index, *disk, 0, SavedHolds()};
  const TagKey tag = tag_number(7);
  Random random{1};
  SeqNum last;
  SeqNum trimmed_before{1};
  Hold expected;
};

TEST_P(ABusyHold, IsReadInSmallStepsAndOnlyOnce) {
  change(Change::kHold);
  change_often(kChanges);
  restart();
  const double in_one_try = expect_the_hold();
  EXPECT_LT(in_one_try, bytes_asked_for() / 4);
  drop_from_index(*rig.index, 0);
  expect_the_hold();
}

TEST_P(ABusyHold, FollowsItsChanges) {
  change(Change::kHold);
  for (int round = 0; round < 300; ++round) {
    change_often(round % 100 == 50 ? kChanges / 10 : random.below(4));
    expect_the_hold();
  }
}

using enum Change;
INSTANTIATE_TEST_SUITE_P(Changes, ABusyHold,
                         testing::Values(std::vector{kHold}, std::vector{kGiveUp},
                                         std::vector{kHold, kRelease}, std::vector{kHold, kEnd},
                                         std::vector{kHold, kHold, kRelease, kEnd, kGiveUp}),
                         [](const auto& changes) { return text(changes.index); });

}  // namespace
}  // namespace metalog::storage

// A list of held tags is exact, and no page of it is more than a short turn's work.
#include <set>

#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class HeldLists : public Story {
 protected:
  HeldLists() : Story({.log = {}, .index = {}}) {}
};

TEST_F(HeldLists, ALongTagIsCountedOverSeveralFetches) {
  const SeqNum first = append(tag, "first", {.hold = wire::HoldChange::kHold});
  for (int batch = 0; batch < 70; ++batch) {
    Append call{tag};
    for (int i = 0; i < 1000; ++i) call.records.push_back({text(batch, '/', i)});
    ASSERT_TRUE(engine(0).insist(call).ok());
  }
  std::map<std::string, uint64_t> expected{{tag, 70'001}};
  for (int i = 0; i < 20; ++i) {
    const std::string small = cluster.tag_on(0, text("small/", i, '/'));
    append(small, "first", {.hold = wire::HoldChange::kHold});
    expected[small] = 1;
  }

  uint64_t most_at_once = 0;
  network().add_filter([&](const Host&, const Host&, const Message& message) {
    message.for_each<wire::FetchReply>([&](const wire::FetchReply& reply) {
      for (const wire::HeldTag& held : decode<wire::HeldPage>(reply.items).value_or(wire::HeldPage()).tags)
        most_at_once = std::max(most_at_once, held.records);
    });
    return Treatment::kDeliver;
  });
  std::map<std::string, uint64_t> listed;
  for (const wire::HeldTag& held : engine(0).held()) {
    EXPECT_TRUE(listed.emplace(held.tag, held.records).second);
    EXPECT_EQ(held.tag == tag, held.first == first);
  }
  EXPECT_EQ(listed, expected);
  EXPECT_THAT(most_at_once, testing::AllOf(testing::Gt(1), testing::Lt(40'000)));
}

TEST_F(HeldLists, APageHasTheTagsThatWereHeldAfterTheLastPage) {
  for (int i = 0; i < 600; ++i)
    append(cluster.tag_on(0, text(i, '/')), "first", {.hold = wire::HoldChange::kHold});
  const std::string cursor = decode<wire::HeldPage>(engine(0).insist(ListHeld{}).text)->cursor;
  const TagKey from = wire::HeldPlace::of(cursor)->tag;
  std::string late;
  for (int i = 0; late.empty() || cluster.key_of(late).high - from.high > UINT64_MAX / 100; ++i)
    late = cluster.tag_on(0, text("late/", i, '/'));
  append(late, "first", {.hold = wire::HoldChange::kHold});
  EXPECT_THAT(decode<wire::HeldPage>(engine(0).insist(ListHeld{"", cursor}).text)->tags,
              testing::Contains(testing::Field(&wire::HeldTag::tag, late)));
}

struct SparedTags : Story {
  SparedTags() : Story({.id_window = 20s}) {}

  std::set<std::string> spared_before(SeqNum before) {
    std::set<std::string> names;
    for (ListHeld list{.cursor = wire::SparedPlace{.before = before}.cursor()}; !list.cursor.empty();) {
      const auto page = decode<wire::HeldPage>(engine(0).insist(list).text).value();
      for (const wire::HeldTag& spared : page.tags) names.insert(spared.tag);
      list.cursor = page.cursor;
    }
    return names;
  }
  void forget(SeqNum before) {
    trim(before, true);
    carry_out(cluster, wire::TrimCommand{before, true});
  }
  // The replicas then rewrite their held files.
  void fill() {
    for (int i = 0; i < 400; ++i)
      append(i % 2 == 0 ? tag : other_tag, text(cluster.state().tail()), {.data = std::string(1000, 'd')});
    cluster.run_for(16s);
  }
};

TEST_F(SparedTags, AreExactlyThoseThatAForgettingLeavesThoughNobodyHoldsThem) {
  std::set<std::string> late;
  for (int i = 0; i < 600; ++i) late.insert(text("late/", i));
  for (const char* name : {"early", "held", "used again"})
    append(name, "open", {.hold = wire::HoldChange::kHold});
  for (const std::string& name : late) append(name, "open", {.hold = wire::HoldChange::kHold});
  ASSERT_TRUE(engine(0).insist(Release{"early"}).ok());
  fill();
  const SeqNum point = engine(0).tail() + 1;
  trim(point);
  cluster.run_for(16s);
  for (const std::string& name : late) ASSERT_TRUE(engine(0).insist(Release{name}).ok());
  ASSERT_TRUE(engine(0).insist(Release{"used again"}).ok());
  append("used again", "more");
  forget(point);
  EXPECT_EQ(spared_before(point), late);
  EXPECT_TRUE(engine(0).read("early").ok());
  EXPECT_EQ(engine(0).read("late/0").error, wire::ErrorCode::kTrimmed);

  fill();
  const SeqNum next = engine(0).tail() + 1;
  trim(next);
  cluster.run_for(16s);
  cluster.power_cycle_all();
  EXPECT_EQ(spared_before(point), late) << "once the held files have the releases";
  forget(next);
  EXPECT_THAT(spared_before(next), testing::IsEmpty());
  EXPECT_TRUE(engine(0).read("late/0").ok());
}

TEST_F(HeldLists, APrefixsLongTagsAreCountedExactlyToo) {
  std::map<std::string, uint64_t> expected;
  for (int i = 0; i < 300; ++i) {
    const std::string held = cluster.tag_on(0, text(i < 6 ? "shop/" : "other/", i, '/'));
    append(held, "first", {.hold = wire::HoldChange::kHold});
    for (int batch = 0; i < 3 && batch < 40; ++batch) {
      Append call{held};
      for (int record = 0; record < 1000; ++record) call.records.push_back({text(batch, '/', record)});
      ASSERT_TRUE(engine(0).insist(call).ok());
    }
    if (i < 6) expected[held] = i < 3 ? 40'001 : 1;
  }
  std::map<std::string, uint64_t> listed;
  for (const wire::HeldTag& held : engine(0).held("shop/"))
    EXPECT_TRUE(listed.emplace(held.tag, held.records).second);
  EXPECT_EQ(listed, expected);
}

class ColdHeldLists : public Story {
 protected:
  // No pass takes their records out of the log.
  explicit ColdHeldLists(ShardId shards = 1) : Story({.shards = shards, .cheap_pass_bytes = 0}) {}
};

TEST_F(ColdHeldLists, PagesThatWaitForTheDiskAgainAndAgainAreExact) {
  std::map<std::string, uint64_t> expected;
  for (size_t i = 0; i < 900; ++i) {
    const std::string name = text("shipment/", i);
    append(name, "first", {.data = std::string(8000, 'd'), .hold = wire::HoldChange::kHold});
    if (i % 3 != 0)
      append(name, "second", {.hold = i % 3 == 1 ? wire::HoldChange::kRelease : wire::HoldChange::kNone});
    if (i % 3 != 1) expected[name] = i % 3 == 0 ? 1 : 2;
  }
  std::map<std::string, uint64_t> listed;
  for (const wire::HeldTag& held : engine(0).held())
    EXPECT_TRUE(listed.emplace(held.tag, held.records).second);
  EXPECT_EQ(listed, expected);
  EXPECT_GT(cluster.primary(0).host().metric("log_disk_reads_total"), 0);
}

class NamesOfColdTags : public ColdHeldLists {
 protected:
  explicit NamesOfColdTags(ShardId shards = 1) : ColdHeldLists(shards) {
    for (size_t i = 0; i < 600; ++i) hold(text(i % 100 == 0 ? "rare/" : "shop/", i % 3, "/", i));
    for (const char* name : {"r", "rare", "rarer/0", "shop", "$workflow"}) hold(name);
  }

  void hold(const std::string& name) {
    append(name, "first", {.data = std::string(5000, 'd'), .hold = wire::HoldChange::kHold});
    names.insert(name);
  }
  double reads() { return cluster.primary(0).host().metric("log_disk_reads_total"); }
  void expect_listed(const std::string& prefix) {
    std::set<std::string> listed;
    for (const wire::HeldTag& held : engine(0).held(prefix)) listed.insert(held.tag);
    std::set<std::string> expected = names;
    std::erase_if(expected, [&](const std::string& name) { return !name.starts_with(prefix); });
    EXPECT_EQ(listed, expected) << prefix;
  }
  void expect_counted(const std::vector<std::string>& prefixes) {
    const wire::Quota quota{.tenant = "shop", .stored_bytes = 1024 * kMiB, .prefixes = prefixes};
    ASSERT_TRUE(engine(0).insist(wire::QuotaCommand{quota}).ok());
    cluster.run_for(3s);
    uint64_t expected = 0;
    for (const wire::HeldTag& held : engine(0).held()) {
      const auto begins = [&](const std::string& prefix) { return held.tag.starts_with(prefix); };
      expected += std::ranges::any_of(prefixes, begins) ? held.bytes : 0;
    }
    const auto list = decode<wire::QuotaList>(engine(0).insist(wire::QuotaCommand{}).text);
    EXPECT_EQ(list.value().quotas.at(0).held_bytes, expected) << prefixes[0];
  }

  std::set<std::string> names;
};

TEST_F(NamesOfColdTags, AreReadOnlyOnceForListsOfOtherPrefixes) {
  expect_listed("rare/");
  const double before = reads();
  for (const char* prefix : {"rare/", "r", "rare/1/", "rarer/", "$workflows/"}) expect_listed(prefix);
  EXPECT_LT(reads() - before, 100);
  hold("rare/late");
  for (const char* prefix : {"rare/", "s", "shop/2/"}) expect_listed(prefix);
}

TEST_F(NamesOfColdTags, AreReadOnlyOnceForTheCensusUntilAQuotaHasANewPrefix) {
  trim(cluster.state().tail() + 1);
  expect_counted({"shop/"});
  const auto disk_reads = [&] { return cluster.primary(0).disk().counts().reads; };
  const double fetches_before = cluster.primary(0).host().metric("storage_fetches_total");
  const uint64_t before = disk_reads();
  cluster.run_for(3s);
  EXPECT_GT(cluster.primary(0).host().metric("storage_fetches_total"), fetches_before + 4);
  EXPECT_LT(disk_reads() - before, 300);
  expect_counted({"shop/1/", "rare"});
  expect_counted({"rare"});
  expect_counted({""});
}

struct CensusOfManyShards : NamesOfColdTags {
  CensusOfManyShards() : NamesOfColdTags(24) {}
};

TEST_F(CensusOfManyShards, CountsEachOnceThoughItWalksSeveralAtATime) {
  trim(cluster.state().tail() + 1);
  cluster.run_for(20s);
  expect_counted({"shop/", "rare/1"});
}

// With the parameter, all keys lie in one slice, which then takes several fetches and pages.
class SharedHeldLists : public Story, public testing::WithParamInterface<bool> {
 protected:
  SharedHeldLists() : Story({.shards = 1, .log = {}, .index = {}}) {
    for (int i = 0; own.size() < 300 || foreign.size() < 700; ++i) {
      const std::string name = text(own.size() < 300 ? "shop/" : "patient/", i);
      if (GetParam() && cluster.key_of(name).high >> 56 != 0) continue;
      append(name, "first", {.hold = wire::HoldChange::kHold});
      own.size() < 300 ? void(own.insert(name)) : void(foreign.insert(cluster.key_of(name)));
    }
  }

  wire::HeldPage page_at(const std::string& cursor) {
    return *decode<wire::HeldPage>(engine(0).insist(ListHeld{"shop/", cursor}).text);
  }

  std::set<std::string> own;
  std::set<TagKey> foreign;
};

TEST_P(SharedHeldLists, APrefixsCursorsHaveNoKeyOfAnothersTag) {
  std::vector<std::string> listed;
  for (wire::HeldPage page = page_at("");; page = page_at(page.cursor)) {
    for (const wire::HeldTag& held : page.tags) listed.push_back(held.tag);
    if (page.cursor.empty()) break;
    EXPECT_FALSE(foreign.contains(wire::HeldPlace::of(page.cursor)->tag));
  }
  EXPECT_THAT(listed, testing::UnorderedElementsAreArray(own));
}

TEST_P(SharedHeldLists, NorDoesAPageShowWhetherItsCursorHasPassedOne) {
  for (const TagKey& key : foreign) {
    const wire::HeldPage at = page_at(wire::HeldPlace{0, key}.cursor());
    const wire::HeldPage past = page_at(wire::HeldPlace{0, {key.high, key.low + 1}}.cursor());
    ASSERT_EQ(encoded(at), encoded(past));
  }
}

INSTANTIATE_TEST_SUITE_P(InOneSlice, SharedHeldLists, testing::Bool());

}  // namespace
}  // namespace metalog::sim

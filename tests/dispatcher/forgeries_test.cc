// Clients write what only dispatchers or SDKs should, or use those request IDs by chance.
#include "dispatcher/stories.h"
#include "server/workflows/roster/roster.h"

namespace metalog::sim {
namespace {

using client::ErrorCode;
using client::Hold;
using testing::IsEmpty;
using testing::SizeIs;

class Forgeries : public Undispatched {
 protected:
  client::Reply<client::Appended> try_append(Bytes tag, Bytes id, std::vector<Bytes> also = {},
                                             Bytes data = "") {
    const std::array<client::Batch::Entry, 2> entries{{{"", "first"}, {data, id, also}}};
    return await<client::Appended>([&](WireLog& log, auto done) { log.append({tag, entries}, done); });
  }
  void release_before_last(const std::string& tag) {
    const client::Release earlier{.tag = tag, .before = history(tag).back().seq};
    EXPECT_TRUE(await<std::string>([&](WireLog& log, auto done) { log.release(earlier, done); }));
  }
  static std::string round_with_parent(Bytes parent, Bytes note) {
    return text(R"({"workflow_format":2,"round":1,"started":true,"parent":{"id":")", parent, R"(","note":")",
                note, "\"}}");
  }
};

TEST_F(Forgeries, OnlyADispatcherAppendsToItsTagsAndNobodyATombstone) {
  EXPECT_EQ(try_append("$workflows/notes/0/table", "signal/1").error().code, ErrorCode::kForbidden);
  EXPECT_EQ(try_append("a", "b", {"c", dispatcher::kRosterTag}).error().code, ErrorCode::kForbidden);
  EXPECT_EQ(try_append("a", kErasedId).error().code, ErrorCode::kInvalid);
  EXPECT_TRUE(try_append("$workflows", "erased"));
}

// An earlier release has accepted the record.
class StoredForgery : public Forgeries, public testing::WithParamInterface<int> {};

TEST_P(StoredForgery, InATablesTagEndsNoWorkflowAndStopsNone) {
  open_own_tags();
  start("ship/1", {.signals = 1});
  await_acknowledgements();
  const auto piece = [&](Bytes parents) {
    return encoded(uint8_t{2}) + encoded(cluster.state().tail()) + std::string(16, '\xff') +
           encoded(uint64_t{0}) + encoded(true) + encoded(ShortBytes(Bytes("ship/1"))) +
           encoded(dispatcher::Phase::kLost) + encoded(uint64_t{0}) + encoded(uint32_t{1}) +
           std::string(5, '\0') + encoded(parents);
  };
  const std::array<std::pair<Bytes, std::string>, 3> forgeries{
      {{"plain", "hello"}, {"signal/1", piece("")}, {"piece/1", piece("\xffx")}}};
  const auto& [id, data] = forgeries.at(GetParam());
  append({.tag = note_tags().at(cluster.home_of("ship/1")) + "/table", .data = data, .id = id});
  boot_all();
  ASSERT_TRUE(await_waiting(1));
  cluster.run_for(3s);
  restart_all();
  signal("ship/1");
  EXPECT_TRUE(await_end("ship/1"));
}

INSTANTIATE_TEST_SUITE_P(Kinds, StoredForgery, testing::Range(0, 3));

TEST_F(Forgeries, AForcedCancellationReleasesNoTagThatIsNoWorkflow) {
  append({.tag = "trimmed", .id = "old", .hold = Hold::kHold});
  append({.tag = "trimmed", .id = "summary"});
  release_before_last("trimmed");
  trim_all();
  append({.tag = "erased", .id = "old", .hold = Hold::kHold});
  erase("erased");
  append({.tag = "form", .data = R"({"name":"Ada"})", .id = "input", .hold = Hold::kHold});
  append({.tag = "game", .data = R"({"round":3})", .id = "checkpoint", .hold = Hold::kHold});
  for (const char* tag : {"trimmed", "erased", "form", "game"}) EXPECT_FALSE(cancel(tag, true).ok()) << tag;
  EXPECT_THAT(cluster.engine(0).held(""), SizeIs(4));
}

TEST_F(Forgeries, AParentThatDidNotStartTheWorkflowGetsNothingFromAForcedCancellation) {
  start("billing/1");
  start_child("ship/real", "billing/1", {});
  await_acknowledgements();
  const size_t records = history("billing/1").size();
  append({.tag = "ship/1", .data = round_with_parent("billing/1", "result"), .id = "input"});
  append({.tag = "ship/2", .data = round_with_parent("billing/1", "workflow/child/k"), .id = "input"});
  append({.tag = "ship/3", .data = round_with_parent("billing/1", "workflow/child/k"), .id = "checkpoint"});
  append({.tag = "ship/real",
          .data = round_with_parent("billing/1", "workflow/child/other"),
          .id = "checkpoint"});
  for (const char* id : {"ship/1", "ship/2", "ship/3", "ship/real"}) EXPECT_TRUE(*cancel(id, true));
  EXPECT_THAT(history("billing/1"), SizeIs(records));
}

TEST_F(Forgeries, ARealParentIsToldThoughItsChildsStartIsTrimmed) {
  start("billing/1");
  start_child("ship/1", "billing/1", {});
  await_acknowledgements();
  append({.tag = "ship/1", .data = round_with_parent("billing/1", "workflow/child/k"), .id = "checkpoint"});
  release_before_last("ship/1");
  trim_all();
  EXPECT_TRUE(*cancel("ship/1", true));
  EXPECT_EQ(history("billing/1").back().id, "workflow/child/k");
}

TEST_F(Forgeries, ACensusFindsTheRealParentOfAChildThatHasMadeACheckpoint) {
  // Which of the two the census meets first depends on their names.
  for (int i = 0; i < 8; ++i) {
    start(text("ship/parent", i), {.signals = 1});
    await_acknowledgements();
    start_child(text("ship/child", i), text("ship/parent", i), {.signals = 1});
    await_acknowledgements();
    append({.tag = text("ship/child", i),
            .data = round_with_parent(text("ship/parent", i), "workflow/child/k"),
            .id = "checkpoint"});
  }
  trim_all();
  boot_all();
  ASSERT_TRUE(await_waiting(16));
  // Their tables must keep what the census has found.
  cluster.run_for(5s);
  restart_all();
  for (int i = 0; i < 8; ++i) erase(text("ship/child", i));
  cluster.run_for(5s);
  for (int i = 0; i < 8; ++i) {
    EXPECT_THAT(
        history(text("ship/parent", i)),
        testing::Contains(testing::Field(&client::Record::id, testing::StartsWith("workflow/lost/"))));
  }
}

TEST_F(Forgeries, ACensusDoesNotBelieveAParentThatOnlyTheChildNames) {
  append({.tag = "ship/1",
          .data = round_with_parent("billing/1", "workflow/child/k"),
          .id = "checkpoint",
          .hold = Hold::kHold});
  append({.tag = "ship/1", .data = "{}", .id = "input"});
  fate = [](const std::string& /*id*/) { return Fate::kHangs; };
  boot_all();
  await_seats();
  erase("ship/1");
  cluster.run_for(5s);
  EXPECT_THAT(calls, SizeIs(1));
  EXPECT_THAT(history("billing/1"), IsEmpty());
}

TEST_F(Forgeries, ATableKeepsOneOfAStartsFurtherTags) {
  boot_all();
  await_seats();
  std::vector<std::string> tags;
  tags.reserve(kMaxAlsoTags);
  for (size_t i = 0; i < kMaxAlsoTags; ++i) tags.push_back(text(i, std::string(250, 'x')));
  for (int i = 0; i < 200; ++i)
    ASSERT_TRUE(try_append(text("a/", 100 + i), dispatcher::kStartId, {tags.begin(), tags.end()}));
  cluster.run_for(1s);
  EXPECT_EQ(total("dispatcher_running_workflows"), 200);
  EXPECT_LT(total("dispatcher_table_bytes"), 200 * kKiB);
}

}  // namespace
}  // namespace metalog::sim

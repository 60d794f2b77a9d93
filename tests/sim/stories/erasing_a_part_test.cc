// An erasure takes a tag's older records, and leaves however many later ones.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

constexpr const char* kSecret = "a person's address";
constexpr const char* kKept = "a scan";

class ErasingAPart : public Story {
 protected:
  ErasingAPart()
      : Story({.metalog_file_bytes = kMiB,
               .log = {.segment_bytes = kMiB, .recent_bytes = kMiB},
               .index = {.table_postings = 16'384}}) {}

  SeqNum append_secret(const std::string& id = "secret") {
    return append(tag, id, {.data = kSecret, .also = {other_tag}});
  }

  // Returns the last one's number.
  SeqNum fill(size_t count, size_t in_an_append, const std::vector<std::string>& also = {}) {
    for (size_t left = count; left > 0;) {
      std::vector<Pending> calls;
      for (size_t sent = 0; left > 0 && sent < 200; sent += in_an_append, left -= in_an_append) {
        Append call{tag};
        for (size_t i = 0; i < in_an_append; ++i)
          call.records.push_back({.id = text(++ids), .data = kKept, .also = also});
        calls.push_back(engine(0).start(call));
      }
      for (const Pending& call : calls) EXPECT_TRUE(engine(0).await(call).ok());
    }
    return engine(0).tail();
  }

  void expect_kept(const std::string& name, SeqNum after, size_t count) {
    for (size_t left = count; left > 0;) {
      const Answer page = engine(0).read(name, after);
      ASSERT_TRUE(page.ok() && !page.records.empty()) << page;
      for (const ReadRecord& record : page.records) ASSERT_NE(record.id, kErasedId);
      left -= page.records.size();
      after = page.records.back().seq;
    }
  }

  void erase(SeqNum upto) {
    engine(0).erase_and_wait({tag, upto});
    EXPECT_EQ(cluster.find_on_disks(kSecret), "");
  }
  void trim_all() {
    trim(cluster.state().tail() + 1);
    cluster.run_for(17s);
  }
  void expect_to_read_on_from(SeqNum after, SeqNum first_kept) {
    const Answer answer = engine(0).read(tag, after);
    EXPECT_EQ(answer.error, ErrorCode::kTrimmed);
    EXPECT_EQ(answer.seq, first_kept);
  }

  size_t ids = 0;
};

TEST_F(ErasingAPart, ListsFewOfManyLaterRecords) {
  const SeqNum upto = append_secret();
  fill(17'000, 1000);
  erase(upto);
  expect_kept(tag, upto, 17'000);
  EXPECT_LE(cluster.state().erasures().at(1).spared.size(), 1000);
}

TEST_F(ErasingAPart, ReachesTheTrimmedPartOfABatch) {
  Append batch = append_of(tag, "secret", {.data = kSecret});
  batch.records.push_back({.id = "later", .data = kKept});
  const SeqNum upto = engine(0).insist(batch).seq;
  trim(upto + 1);
  fill(17'000, 1000);
  erase(upto);
  expect_kept(tag, upto, 17'001);
}

TEST_F(ErasingAPart, LeavesTheLinksOfManyLaterRecords) {
  append_secret("of an earlier epoch");
  fail_over(0);
  const SeqNum upto = append_secret();
  fill(10'000, 1000, {other_tag});
  fail_over(0);
  fill(7000, 1000, {other_tag});
  erase(upto);
  for (const std::string& name : {tag, other_tag}) expect_kept(name, upto, 17'000);
}

TEST_F(ErasingAPart, ReachesTheLinksOfABusyTagsTrimmedRecords) {
  const SeqNum upto = append_secret();
  fill(17'000, 1, {other_tag});
  trim(upto + 1);
  erase(upto);
  for (const std::string& name : {tag, other_tag}) expect_kept(name, upto, 17'000);
}

// The flags: a trim passes the record, a rival for its place is refused, and the epoch ends soon.
class ErasingAPartWithFewLinks : public ErasingAPart,
                                 public testing::WithParamInterface<std::tuple<bool, bool, bool>> {};

TEST_P(ErasingAPartWithFewLinks, ReachesAttemptsThatNoKeptRecordShows) {
  const auto [is_trimmed, has_rival, fails_over] = GetParam();
  std::vector<Pending> calls;
  calls.reserve(2);
  for (size_t i = 0; i < (has_rival ? 2 : 1); ++i)
    calls.push_back(engine(0).start(
        append_of(tag, text("secret ", i), {.data = kSecret, .also = {other_tag}, .if_last = SeqNum()})));
  for (const Pending& call : calls) engine(0).await(call);
  const SeqNum upto = engine(0).tail();
  if (is_trimmed) trim(upto + 1);
  fill(1000, 1000);
  if (fails_over) fail_over(0);
  fill(16'000, 1000);
  erase(upto);
  expect_kept(tag, upto, 17'000);
  append(tag, "next", {.also = {other_tag}});
  expect_kept(other_tag, upto, 1);
}

INSTANTIATE_TEST_SUITE_P(Ways, ErasingAPartWithFewLinks,
                         testing::Combine(testing::Bool(), testing::Bool(), testing::Bool()));

TEST_F(ErasingAPart, ReadsNoLaterRecordThatHasItAsAFurtherTag) {
  const SeqNum upto = append(other_tag, "secret", {.data = kSecret});
  for (int i = 0; i < 200; ++i) append(tag, text(i), {.data = std::string(20'000, 'd'), .also = {other_tag}});
  cluster.run_for(1s);
  const auto bytes_read = [&] { return cluster.primary(1).host().metric("log_disk_read_bytes_total"); };
  const auto before = bytes_read();
  ASSERT_TRUE(engine(0).insist(wire::EraseCommand{other_tag, upto}).ok());
  EXPECT_LT(bytes_read(), before + 100 * kKiB);
}

// The replica that was down still has the later records only in its log.
TEST_F(ErasingAPart, LeavesHeldRecordsThatATrimHasPassed) {
  for (const std::string& name : {tag, other_tag}) append(name, "hold", {.hold = wire::HoldChange::kHold});
  const SeqNum upto = append_secret();
  fill(2, 1, {other_tag});
  fill(2, 1);
  const Node& late = *cluster.followers(0)[0];
  cluster.run_for(1s);
  late.crash();
  trim_all();
  ASSERT_TRUE(engine(0).insist(wire::EraseCommand{tag, upto}).ok());
  late.boot();
  erase(upto);
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    for (const ShardId id : {0, 1}) make_primary(id, *node);
    restart_engine(0);
    expect_kept(tag, upto, 4);
    expect_kept(other_tag, upto, 2);
  }
}

TEST_F(ErasingAPart, IsRefusedIfAHeldTagHasGivenUpALaterRecord) {
  for (const std::string& name : {tag, other_tag}) append(name, "hold", {.hold = wire::HoldChange::kHold});
  const SeqNum upto = append_secret();
  EXPECT_TRUE(engine(0).insist(Release{tag, fill(2, 1, {other_tag})}).ok());
  trim_all();
  EXPECT_EQ(engine(0).call(wire::EraseCommand{tag, upto}).error, ErrorCode::kConflict);
  expect_kept(other_tag, upto, 2);
}

TEST_F(ErasingAPart, LetsAReaderGoOnFromTheNumberThatItIsTold) {
  append(tag, "hold", {.hold = wire::HoldChange::kHold});
  fill(40'000, 1000);
  const SeqNum bystander = append(other_tag, "bystander", {.also = {tag}});
  const SeqNum upto = fill(3000, 1000);
  fill(1000, 1000);
  erase(upto);
  for (const bool is_copied : {false, true}) {
    if (is_copied) trim_all();
    expect_to_read_on_from({}, bystander);
    expect_to_read_on_from(bystander, upto + 1);
  }
}

}  // namespace
}  // namespace metalog::sim

// Calls of every kind meet a few tags whose records leave memory at once. Storage compares each answer from a
// page with the general path's, and the checker judges the history.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

ClusterOptions options_for(uint64_t seed) {
  return {.seed = seed,
          .id_window = seed % 2 * 100ms,
          .log = {.segment_bytes = 64 * kKiB, .recent_bytes = 4 * kKiB, .cache_bytes = 16 * kKiB},
          .index = {.table_postings = 64, .cache_bytes = 16 * kKiB},
          .id_grace_records = 0,
          .pages = {.memory_bytes = seed % 3 * 8 * kKiB + 1,
                    .head_bytes = 600,
                    .stripe_bytes = 32 * kKiB,
                    .most_bytes = seed % 4 == 3 ? 512 * kKiB : UINT64_MAX,
                    .write_delay = 5ms,
                    .checks_every_answer = true}};
}

class PagesUnderAnyCalls : public Story, public testing::WithParamInterface<uint64_t> {
 protected:
  struct Tag {
    std::string name;
    std::vector<SeqNum> seqs{SeqNum()};
  };

  PagesUnderAnyCalls() : Story(options_for(GetParam())) {
    for (Tag& one : tags) one.name = text("flow", ++names);
  }

  // The first few grow long.
  Tag& any_tag() { return tags[random.below(1 + random.below(tags.size()))]; }
  // Mostly a late one.
  SeqNum near_a_record(const Tag& of) {
    const SeqNum seq = of.seqs[of.seqs.size() - 1 - random.below(1 + random.below(of.seqs.size()))];
    return seq == SeqNum() ? seq : seq - random.below(2);
  }

  void append_to(Tag& to) {
    using enum wire::HoldChange;
    AppendOptions options{.data = std::string(random.chance(0.02) ? 20 * kKiB : random.below(400), 'd')};
    if (random.chance(0.08)) options.also = {any_tag().name};
    if (random.chance(0.3)) options.if_last = to.seqs.back();
    if (random.chance(to.seqs.size() == 1 ? 0.7 : 0.03))
      options.hold = random.chance(0.8) ? kHold : kHoldIfNew;
    if (random.chance(0.01)) options.hold = kRelease;
    start(append_of(to.name, text("id", ++names), options), [&to](const Answer& answer) {
      if (answer.ok()) to.seqs.push_back(answer.seq);
    });
  }

  void read_from(const Tag& of) {
    Read read{.tag = of.name, .backward = random.chance(0.4)};
    if (random.chance(0.6)) read.after = near_a_record(of);
    if (random.chance(0.15)) read.upto = std::max(read.after, near_a_record(of));
    if (random.chance(0.4)) read.limit = static_cast<uint32_t>(1 + random.below(random.chance(0.7) ? 4 : 40));
    start(read);
  }

  void call_at_random() {
    Tag& one = any_tag();
    const uint64_t draw = random.below(1000);
    const SeqNum tail = cluster.state().tail();
    if (draw < 400) return append_to(one);
    if (draw < 450)
      return start(append_of(text("filler", ++names), "id", {.data = std::string(8 * kKiB, 'f')}));
    if (draw < 456)
      return start(Trim{SeqNum(tail.value - random.below(tail.value / 2 + 1)) + 1, random.chance(0.5)});
    if (draw < 463) return start(Release{one.name, near_a_record(one) + 1, tail});
    if (draw < 466) return start(Release{one.name, std::nullopt, tail});
    if (draw < 468) return start(wire::Command(wire::EraseCommand{one.name, near_a_record(one)}));
    if (draw < 472) return void(one = {text("flow", ++names)});
    read_from(one);
  }

  void start(
      const Request& request, const std::function<void(const Answer&)>& then = [](const Answer&) {}) {
    ++in_flight;
    engine(random.below(2)).start(request, 5s, [this, then](const Answer& answer) {
      --in_flight;
      then(answer);
    });
  }

  Random random{cluster.options().seed};
  std::array<Tag, 12> tags;
  size_t names = 0;
  size_t in_flight = 0;
};

TEST_P(PagesUnderAnyCalls, AnswerAsTheLogDoes) {
  double answers = 0;
  for (int round = 0; round < 4; ++round) {
    for (int calls = 0; calls < 600; ++calls) {
      ASSERT_TRUE(cluster.run_until("room for a call", [&] { return in_flight < 6; }));
      call_at_random();
    }
    ASSERT_TRUE(cluster.run_until("the answers", [&] { return in_flight == 0; }));
    const Node& primary = cluster.primary(0);
    answers += primary.host().metric("storage_page_answers_total");
    cluster.run_for(random.between(0s, 1500ms));
    primary.restart();
    ASSERT_TRUE(cluster.settle());
  }
  EXPECT_GT(answers, 20);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PagesUnderAnyCalls, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace metalog::sim

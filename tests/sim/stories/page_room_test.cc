// Pages that are short of room stay useful.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

class TightPages : public Story {
 protected:
  static constexpr size_t kFlows = 1200;
  static constexpr size_t kMostRecords = 40;
  // About what their pages take, once the workflows have all ages.
  static constexpr double kLiveBytes = kFlows * 4250;

  struct Flow {
    std::string tag;
    size_t length = 0;
    std::vector<SeqNum> seqs;
  };

  explicit TightPages(double room)
      : Story({.shards = 1,
               .log = {.segment_bytes = kMiB,
                       .recent_bytes = 128 * kKiB,
                       .cache_bytes = 16 * kKiB,
                       .scrub_bytes_per_second = 0},
               .pages = {.memory_bytes = 256 * kKiB,
                         .stripe_bytes = 128 * kKiB,
                         .most_bytes = static_cast<uint64_t>(room * kLiveBytes),
                         .is_checked = false}}) {
    for (Flow& flow : flows) begin(flow);
  }

  double metric(const std::string& name) { return cluster.primary(0).host().metric(name); }
  void begin(Flow& flow) { flow = {text("flow", ++names), 2 + random.below(kMostRecords), {}}; }

  // Some dozens of workflows at a time read their newest record, and then append one.
  void take_steps() {
    for (size_t taken = 0; taken < kFlows * kMostRecords * 3 / 4;) {
      std::set<Flow*> some;
      while (some.size() < 50) some.insert(&flows[random.below(kFlows)]);
      size_t left = some.size();
      taken += left;
      for (Flow* flow : some) {
        engine(1).start(Read{.tag = flow->tag, .limit = 1, .backward = true}, 5s,
                        [this, flow, &left](const Answer&) { start_append(*flow, left); });
      }
      ASSERT_TRUE(cluster.run_until("the steps", [&] { return left == 0; }));
      cluster.run_for(20ms);
    }
  }

  void start_append(Flow& flow, size_t& left) {
    using enum wire::HoldChange;
    const bool ends = flow.seqs.size() + 1 == flow.length;
    AppendOptions options{.data = std::string(256, 'd'), .hold = ends ? kRelease : kNone};
    if (flow.seqs.empty()) options.hold = kHold;
    engine(0).start(append_of(flow.tag, text("step", flow.seqs.size()), options), 5s,
                    [this, &flow, &left, ends](const Answer& answer) {
                      ends ? begin(flow) : flow.seqs.push_back(answer.seq);
                      --left;
                    });
  }

  // The share of the workflows whose replay reads nothing from the log.
  double replay_all() {
    double from_pages = 0;
    for (const Flow& flow : flows) from_pages += is_replayed_from_page(flow) ? 1 : 0;
    return from_pages / kFlows;
  }
  bool is_replayed_from_page(const Flow& flow) {
    const double before = metric("log_disk_reads_total");
    EXPECT_EQ(engine(1).read(flow.tag).seqs(), flow.seqs);
    return metric("log_disk_reads_total") == before;
  }

  Random random{cluster.options().seed};
  std::array<Flow, kFlows> flows;
  size_t names = 0;
};

struct PagesWithHalfToSpare : TightPages {
  PagesWithHalfToSpare() : TightPages(1.5) {}
};

TEST_F(PagesWithHalfToSpare, AnswerNineResumesInTen) {
  take_steps();
  EXPECT_GE(replay_all(), 0.9);
}

struct PagesThatDoNotFit : TightPages {
  PagesThatDoNotFit() : TightPages(0.8) {}
};

TEST_F(PagesThatDoNotFit, OutlastAScanAndYieldToAHistoryThatIsReplayedAgain) {
  take_steps();
  const double pages = metric("storage_pages");
  const double written_bytes = metric("storage_page_written_bytes_total");
  EXPECT_GE(replay_all(), 0.4);
  EXPECT_GE(metric("storage_pages"), 0.9 * pages);
  EXPECT_LT(metric("storage_page_written_bytes_total") - written_bytes, kLiveBytes / 2);

  const Flow& lost =
      *std::ranges::find_if(flows, [&](const Flow& flow) { return !is_replayed_from_page(flow); });
  for (int replays = 0; replays < 2; ++replays) {
    append_many("filler", 40, 4 * kKiB);
    is_replayed_from_page(lost);
  }
  append_many("filler", 40, 4 * kKiB);
  EXPECT_TRUE(is_replayed_from_page(lost));
}

}  // namespace
}  // namespace metalog::sim

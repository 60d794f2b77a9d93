// Every short sequence of changes to a hold, with trims, passes and rebuilds between them, is compared with a
// plain model of docs/lifetime.md.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

enum class Step : uint8_t { kAppend, kHold, kReleaseWithRecord, kRelease, kGiveUpAll, kGiveUpOlder, kCount };
constexpr size_t kSteps = 4;
constexpr size_t kKinds = static_cast<size_t>(Step::kCount);

struct ModelTag {
  SeqNum kept_from(SeqNum trimmed_before) const { return std::min(floor, trimmed_before); }
  void hold(SeqNum trimmed_before) {
    if (!std::exchange(is_held, true)) floor = kept_from(trimmed_before);
  }
  void release() {
    if (std::exchange(is_held, false)) released_at = records.back();
  }
  void give_up(SeqNum before) { floor = std::max(floor, before); }
  void follow(SeqNum trimmed_before) {
    if (!is_held && released_at < trimmed_before) floor = SeqNum::max();
  }

  std::string name;
  size_t steps = 0;  // Those that are left, as digits.
  std::vector<SeqNum> records;
  bool is_held = false;
  SeqNum floor = SeqNum::max();
  SeqNum released_at;
};

// The parameter chooses what happens between the steps.
class HoldModel : public Story, public testing::WithParamInterface<int> {
 protected:
  HoldModel()
      : Story({.seed = static_cast<uint64_t>(GetParam()),
               .shards = 1,
               .index = {.table_postings = 4096},
               .id_grace_records = 0}) {
    for (size_t steps = 0; steps < kKinds * kKinds * kKinds * kKinds; ++steps)
      tags.push_back({text("t", steps), steps});
  }

  Request request_for(const ModelTag& model, Step step) const {
    using enum wire::HoldChange;
    if (step == Step::kRelease) return Release{model.name};
    if (step > Step::kRelease)
      return Release{model.name, model.records.back() + (step == Step::kGiveUpAll ? 1 : 0)};
    return append_of(model.name, text(model.records.size()),
                     {.hold = std::array{kNone, kHold, kRelease}.at(static_cast<size_t>(step))});
  }

  void take(const std::function<Step(ModelTag&)>& next) {
    std::vector<std::tuple<Step, Request, Pending>> calls;
    for (ModelTag& model : tags) {
      const Step step = next(model);
      const Request request = request_for(model, step);
      calls.emplace_back(step, request, engine(0).start(request));
    }
    for (size_t i = 0; i < tags.size(); ++i) {
      const auto& [step, request, pending] = calls[i];
      const Answer answer = engine(0).await(pending);
      ASSERT_TRUE(answer.ok()) << answer;
      if (step < Step::kRelease) tags[i].records.push_back(answer.seq);
      if (step == Step::kHold) tags[i].hold(trimmed_before());
      if (step == Step::kRelease || step == Step::kReleaseWithRecord) tags[i].release();
      if (step > Step::kRelease) tags[i].give_up(*std::get<Release>(request).before);
      tags[i].follow(trimmed_before());
    }
    ends.push_back(cluster.state().tail() + 1);
  }

  SeqNum trimmed_before() const { return cluster.state().trims().before; }
  void trim_to(SeqNum before) {
    trim(before);
    for (ModelTag& model : tags) model.follow(trimmed_before());
  }

  void disturb() {
    if (random.chance(0.7)) trim_to(ends[ends.size() - 1 - random.below(std::min<size_t>(ends.size(), 3))]);
    if (random.chance(0.7)) cluster.run_for(2s);
    const Node& node = cluster.storage(random.below(3));
    if (random.chance(0.5)) random.chance(0.5) ? node.wipe() : node.crash();
    node.boot();
    cluster.settle();
  }

  void expect_the_model_on(const Node& node) {
    make_primary(0, node);
    restart_engine(1);
    for (const ModelTag& model : tags) {
      const auto kept = std::ranges::lower_bound(model.records, model.kept_from(trimmed_before()));
      const SeqNum lost = kept == model.records.begin() ? SeqNum() : kept[-1];
      const Answer answer = engine(1).read(model.name, lost);
      ASSERT_TRUE(answer.ok()) << model.name << ": " << answer;
      ASSERT_EQ(answer.seqs(), std::vector(kept, model.records.end())) << model.name;
      if (lost == SeqNum()) continue;
      ASSERT_EQ(engine(1).read(model.name, lost - 1).error, ErrorCode::kTrimmed) << model.name;
    }
  }

  Random random{cluster.options().seed};
  std::vector<ModelTag> tags;
  std::vector<SeqNum> ends;  // Of the log, after each step.
};

TEST_P(HoldModel, KeepsWhatTheManualSays) {
  take([](ModelTag&) { return Step::kHold; });
  take([](ModelTag&) { return Step::kAppend; });
  for (size_t step = 0; step < kSteps; ++step) {
    disturb();
    take([](ModelTag& model) {
      return static_cast<Step>(std::exchange(model.steps, model.steps / kKinds) % kKinds);
    });
  }
  disturb();
  trim_to(ends.back());
  expect_the_model_on(cluster.primary(0));
  cluster.run_for(20s);
  for (const Node* node : cluster.nodes(Role::kStorage)) expect_the_model_on(*node);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HoldModel, testing::Range(1, 7));

}  // namespace
}  // namespace metalog::sim

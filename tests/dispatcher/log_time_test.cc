// Idle times count up to the log's time, whatever an engine's clock says.
#include "server/workflows/base/log_time.h"

#include "dispatcher/stories.h"

namespace metalog::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LogTime : public Undispatched {
 protected:
  LogTime() {
    open_own_tags();
    start("ship/old");
    await_acknowledgements();
    cluster.run_for(60s);
    start("ship/new");
    await_acknowledgements();
    cluster.run_for(20s);
  }
  uint64_t tail() { return cluster.state().tail().value; }
};

TEST_F(LogTime, GoesOnWhileNothingIsAppendedAndNoEnginesClockMovesIt) {
  for (const std::chrono::milliseconds jump : {0h, 1h, -2h}) {
    cluster.engine(0).host().jump_wall_clock(jump);
    EXPECT_THAT(find({.idle_for_ms = 10'000}), ElementsAre("ship/new", "ship/old"));
    EXPECT_THAT(find({.idle_for_ms = 70'000}), ElementsAre("ship/old"));
    EXPECT_THAT(find({.idle_for_ms = 100'000}), IsEmpty());
  }
}

TEST_F(LogTime, OfABulkCallIsTheSameForItsRepeats) {
  const uint64_t date = tail();
  for (int attempt = 0; attempt < 3; ++attempt, cluster.run_for(60s))
    EXPECT_THAT(find({.idle_for_ms = 70'000, .upto = date}), ElementsAre("ship/old"));
  EXPECT_EQ(tail(), date + 1);
}

TEST_F(LogTime, IsKnownAfterATrimOfEverything) {
  trim_all();
  EXPECT_THAT(find({.idle_for_ms = 70'000}), ElementsAre("ship/old"));
}

TEST_F(LogTime, CountsForWorkflowsThatHaveEnded) {
  append({.tag = "ship/old", .data = "{}", .id = wire::kResultId, .hold = client::Hold::kEndWorkflow});
  cluster.run_for(20s);
  EXPECT_THAT(find({.state = "ended", .idle_for_ms = 10'000}), ElementsAre("ship/old"));
  EXPECT_THAT(find({.state = "ended", .idle_for_ms = 30'000}), IsEmpty());
}

}  // namespace
}  // namespace metalog::sim

// A released record's ID stops the repeats of calls that may have found it, and no other append.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using enum wire::HoldChange;

class ReleasedIds : public Story {
 protected:
  void hold(const std::string& id) { append(tag, id, {.hold = kHold}); }
  void trim_all() { trim(cluster.state().tail() + 1); }

  // Has the replicas copy what is held, and drop the rest.
  void lap() {
    append_many(cluster.tag_on(0, "filler"), 60, 4000);
    trim_all();
    cluster.run_for(17s);
  }

  Append dated(const std::string& id) {
    Append call = append_of(tag, id);
    call.since = cluster.state().trims().before;
    return call;
  }
};

// The pass for the trim before goes by the newest, which has only just ended the hold.
TEST_F(ReleasedIds, IdsOutlastAPassThatComesRightAfterTheReleasingRecordsTrim) {
  for (const bool holds_again : {false, true}) {
    tag = cluster.tag_on(0, text("again-", holds_again));
    hold("charge");
    lap();
    lap();
    append(other_tag, text("filler-", holds_again));
    trim_all();
    cluster.run_for(14500ms);
    const Append repeat = dated("charge");
    const Append unused = dated("unused");
    append(tag, "paid", {.hold = kRelease});
    trim_all();
    if (holds_again) hold("anew");
    cluster.run_for(1s);
    const Answer answer = engine(0).call(repeat);
    EXPECT_TRUE(answer.error == ErrorCode::kTrimmed && !answer.retry) << answer;
    EXPECT_TRUE(engine(0).call(unused).ok());
    EXPECT_TRUE(engine(0).call(dated("charge")).ok());
  }
}

TEST_F(ReleasedIds, ARecordThatReleasesAnUnheldTagTakesNoId) {
  append(cluster.tag_on(0, "held"), "hold", {.hold = kHold});
  append(tag, "charge");
  trim_all();
  const Append call = dated("charge");
  append(tag, "last", {.hold = kRelease});
  trim_all();
  EXPECT_TRUE(engine(0).call(call).ok());
}

TEST_F(ReleasedIds, AnIdThatATrimHasFreedStaysFreeOnAReplicaThatHearsOfBothLate) {
  hold("open");
  trim_all();
  append(other_tag, "filler");
  cluster.settle();
  const Node& away = *cluster.followers(0)[0];
  away.crash();
  EXPECT_TRUE(engine(0).insist(Release{tag, {}, cluster.state().tail()}).ok());
  trim_all();
  away.boot();
  cluster.settle();
  make_primary(0, away);
  EXPECT_TRUE(engine(0).call(dated("open")).ok());
}

}  // namespace
}  // namespace metalog::sim

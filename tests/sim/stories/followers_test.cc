// A follower misses no record of its tag, though the tag is forgotten, and isn't stopped by others' losses.
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using enum wire::HoldChange;

class Followers : public Story {
 protected:
  Followers() : Story({.id_grace_records = 10}) {}

  void trim_all(bool forget) { trim(cluster.state().tail() + 1, forget); }

  bool is_stopped(const std::string& name, SeqNum after, std::optional<SeqNum> upto = {}) {
    ++clients_;
    Host& client =
        cluster.world().add_host(text("follower", clients_), make_address(Role::kClient, clients_));
    std::optional<bool> is_trimmed;
    client.on_receive = [&](Address, const Message& message) {
      const auto error = message.as<wire::Error>();
      is_trimmed = error.has_value();
      EXPECT_TRUE(!error || error->code == ErrorCode::kTrimmed);
    };
    client.send(engine(0).host().address(),
                wire::Follow{{.request = 1, .after = after, .upto = upto, .limit = 10, .tag = Bytes(name)}});
    EXPECT_TRUE(cluster.world().run_until([&] { return is_trimmed.has_value(); }));
    return is_trimmed.value_or(false);
  }

  // Has the index drop what it may.
  void pass_time() {
    cluster.run_for(35s);
    append_many(cluster.tag_on(0, "filler"), 3000);
    cluster.run_for(1s);
  }

 private:
  uint64_t clients_ = 1000;
};

TEST_F(Followers, AreStoppedJustIfTheyHaveMissedARecord) {
  const SeqNum first = append(tag, "a");
  const SeqNum last = append(tag, "b");
  append(other_tag, "filler");
  trim_all(true);
  append(tag, "c");
  EXPECT_TRUE(is_stopped(tag, first));
  EXPECT_FALSE(is_stopped(tag, last));
  EXPECT_FALSE(is_stopped(cluster.tag_on(0, "unused"), first));
}

TEST_F(Followers, AreStoppedWhenTheMarkerIsGoneUnlessTheirTagWasNotForgotten) {
  const std::string held = cluster.tag_on(0, "held");
  const std::string busy = cluster.tag_on(0, "busy");
  append(held, "a", {.hold = kHold});
  append(busy, "a");
  const SeqNum first = append(tag, "a");
  const SeqNum last = append(tag, "b");
  append(busy, "b");
  trim(last + 1, true);
  pass_time();
  EXPECT_TRUE(is_stopped(tag, first));
  EXPECT_FALSE(is_stopped(tag, last));
  EXPECT_FALSE(is_stopped(held, first));
  EXPECT_FALSE(is_stopped(busy, first));
  EXPECT_FALSE(is_stopped(tag, first, cluster.state().tail()));
}

TEST_F(Followers, AreStoppedThoughAHeldRecordHasTakenTheMarkersPlace) {
  const SeqNum first = append(tag, "a");
  append(tag, "b");
  trim_all(true);
  append(tag, "c", {.hold = kHold});
  trim_all(false);
  append_many(cluster.tag_on(0, "filler"), 3000);
  cluster.run_for(16s);
  EXPECT_TRUE(is_stopped(tag, first));
}

TEST_F(Followers, AreStoppedByAReleaseThatLetsAnOldForgettingTakeTheirTag) {
  const SeqNum first = append(tag, "a", {.hold = kHold});
  append(tag, "b");
  trim_all(true);
  pass_time();
  const SeqNum snapshot = cluster.state().tail();
  EXPECT_FALSE(is_stopped(tag, first, snapshot));
  EXPECT_TRUE(engine(0).insist(Release{tag, {}, snapshot}).ok());
  EXPECT_TRUE(is_stopped(tag, first));
  EXPECT_TRUE(is_stopped(tag, first, snapshot));
}

}  // namespace
}  // namespace metalog::sim

// No number of long delays holds up a shorter one.
#include "objects/stories.h"

namespace metalog::objects {
namespace {

class Delays : public ObjectStories {
 protected:
  // Their bodies count from 0.
  void put_many(size_t count, Milliseconds delay) {
    for (; count > 0; count -= std::min<size_t>(count, 500)) {
      std::vector<std::string> items;
      while (items.size() < std::min<size_t>(count, 500)) {
        items.push_back(item_for(text(jobs.size()), delay));
        jobs.push_back({now(), delay});
      }
      std::vector<client::Batch::Entry> entries(items.size());
      for (size_t i = 0; i < items.size(); ++i) entries[i].data = items[i];
      second.log().append({.tag = items_of("jobs"), .entries = entries, .hold = client::Hold::kHold},
                          kSucceeds);
      cluster.run_for(20ms);
    }
  }

  void finish_all_that_are_due(ObjectServer& server) {
    for (bool goes_on = true; goes_on;) {
      const Reply<Answer> taken = result_of(cluster, take(server, {100, 1h, 1}));
      ASSERT_TRUE(taken);
      std::vector<Task<Reply<Answer>>> acks;
      json_in(taken)["jobs"].for_each_element([&](const json::View& given) {
        Job& job = jobs.at(given["body"].count());
        EXPECT_FALSE(std::exchange(job.is_done, true));
        EXPECT_GE(now() + 100ms, job.put_at + job.delay);
        const Settle ack{Receipt::parse(given["receipt"].text()).value()};
        acks.push_back(server.ask(
            [ack](Objects& objects, const Caller& caller) { objects.use_queue(caller, "jobs", ack); }));
      });
      for (const auto& ack : acks) EXPECT_TRUE(result_of(cluster, ack));
      goes_on = !acks.empty();
    }
  }

  int stored_format() {
    int format = 0;
    first.log().read(client::Read::latest("jobs"),
                     [&](const auto& page) { format = static_cast<uint8_t>(page->begin()->data[0]); });
    cluster.run_for(100ms);
    return format;
  }

  // Delays go by the sequencers' clock and the engine's.
  void SetUp() override {
    first.log().append_one({.tag = "clock"}, kSucceeds);
    cluster.run_for(20ms);
    first.log().read(client::Read::latest("clock"), [&](const Reply<client::Page>& page) {
      for (Host* host : {&first.host(), &second.host()})
        host->jump_wall_clock(Milliseconds(page->begin()->time_ms) -
                              Milliseconds(host->env().wall_clock_ms()));
    });
    cluster.run_for(20ms);
  }

  struct Job {
    Time put_at;
    Milliseconds delay;
    bool is_done = false;
  };
  std::vector<Job> jobs;
};

TEST_F(Delays, EachJobComesOnceAndWithinTwiceItsDelay) {
  Random& random = cluster.world().random();
  const auto is_left = [](const Job& job) { return !job.is_done; };
  for (int step = 0; step < 30 || std::ranges::any_of(jobs, is_left); ++step) {
    if (step < 30)
      put_many(step % 3 == 0 ? 1100 : random.below(5),
               Milliseconds(step == 0 ? 100'000 : random.below(256 << random.below(9))));
    finish_all_that_are_due(step % 2 == 0 ? first : second);
    for (const Job& job : jobs) ASSERT_TRUE(job.is_done || now() < job.put_at + 2 * job.delay + 2s) << step;
    ASSERT_EQ(json_in(call(first, &Objects::measure_queue, "jobs"))["depth"].count(),
              std::ranges::count_if(jobs, is_left));
    if (step % 7 == 0) trim_all();
    cluster.run_for(1s);
  }
  finish_all_that_are_due(first);
  EXPECT_EQ(stored_format(), 1) << "the lanes are merged again";
}

TEST_F(Delays, FallingOnesHoldUpNoShortOne) {
  for (int count = 0; count < 22; ++count) put_many(100, 24h - 1min * count);
  put("1", 1s);
  EXPECT_EQ(bodies_of(take(first, {1, 1h, 1}, 3s)), "1");
}

TEST_F(Delays, ASplitLaneHasAsManyPlacesAsTheFirst) {
  put_many(kMaxOpenDelayedJobs, 1h);
  put_many(kMaxOpenDelayedJobs, 1s);
  cluster.run_for(2s);
  for (int takes = 0; takes < 11; ++takes) EXPECT_NE(bodies_of(take(first, {100, 1h, 1})), "");
}

TEST_F(Delays, ErasedJobsKeepNoLaneFull) {
  put_many(kMaxOpenDelayedJobs, 1h);
  EXPECT_EQ(bodies_of(take(first, {1, 1h, 1})), "");
  second.log().erase({items_of("jobs"), tail()}, kSucceeds);
  cluster.run_for(1s);
  put("1", 1s);
  EXPECT_EQ(bodies_of(take(first, {1, 1h, 1}, 3s)), "1");
  EXPECT_EQ(stored_format(), 1);
}

}  // namespace
}  // namespace metalog::objects

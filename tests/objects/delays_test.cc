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

// The parameter is the delay with which the jobs are put.
class Retries : public Delays, public testing::WithParamInterface<Milliseconds> {
 protected:
  Retries() { first.cluster_version = second.cluster_version = kThirdClusterVersion; }

  // Gives back all that are due, each for a time of its own.
  std::vector<Receipt> give_back_all() {
    std::vector<Receipt> receipts;
    for (size_t known = SIZE_MAX; std::exchange(known, receipts.size()) != receipts.size();) {
      std::vector<Task<Reply<Answer>>> retries;
      const Reply<Answer> taken = result_of(cluster, take(first, {100, 1h, 5}));
      json_in(taken)["jobs"].for_each_element([&](const json::View& given) {
        const auto delay = std::chrono::ceil<Milliseconds>(cluster.world().random().between(30s, 50s));
        jobs.at(given["body"].count()) = {now(), delay};
        receipts.push_back(Receipt::parse(given["receipt"].text()).value());
        const Settle retry{receipts.back(), Settle::Action::kRetry, delay};
        retries.push_back(first.ask(
            [retry](Objects& objects, const Caller& caller) { objects.use_queue(caller, "jobs", retry); }));
      });
      for (const auto& retry : retries) EXPECT_TRUE(result_of(cluster, retry));
    }
    return receipts;
  }
  void put_and_await(size_t count) {
    put_many(count, GetParam());
    cluster.run_for(GetParam());
  }
  uint64_t measured(const char* field) {
    return json_in(call(second, &Objects::measure_queue, "jobs"))[field].count();
  }
};

TEST_P(Retries, HoldUpNoOtherJobAndEachComesOnTime) {
  constexpr size_t kCount = 2 * kMaxOpenJobs + 100;
  put_and_await(kCount);
  const std::vector<Receipt> receipts = give_back_all();
  ASSERT_THAT(receipts, testing::SizeIs(kCount));
  EXPECT_EQ(measured("depth"), kCount);
  EXPECT_EQ(measured("delayed"), kCount);
  put_and_await(1);
  finish_all_that_are_due(second);
  EXPECT_TRUE(jobs.back().is_done);

  for (size_t late = 0; late < kCount; late += 1000) {
    EXPECT_TRUE(call(second, &Objects::use_queue, "jobs", Settle{receipts[late]}));
    jobs[late].is_done = true;
  }
  trim_all();
  first.crash();
  for (int step = 0; step < 18; ++step) {
    cluster.run_for(3s);
    const Time due = now() - 1s;
    finish_all_that_are_due(second);
    ASSERT_TRUE(std::ranges::all_of(
        jobs, [&](const Job& job) { return job.is_done || job.put_at + job.delay > due; }));
  }
  EXPECT_TRUE(std::ranges::all_of(jobs, &Job::is_done));
  EXPECT_EQ(measured("depth"), 0);
}

TEST_P(Retries, ThatAreErasedDoNotComeAgain) {
  put_and_await(kMaxOpenJobs + 1);
  ASSERT_THAT(give_back_all(), testing::SizeIs(kMaxOpenJobs + 1));
  cluster.engine(0).erase({items_of("jobs"), SeqNum(tail())});
  cluster.run_for(51s);
  EXPECT_EQ(bodies_of(take(second, {100, 1h, 5})), "");
  EXPECT_EQ(measured("depth"), 0);
}

INSTANTIATE_TEST_SUITE_P(Lanes, Retries, testing::Values(0ms, 100ms));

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

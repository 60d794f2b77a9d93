// Whoever may append to an object's tags can write values that are well formed, and point at what isn't
// there. Erasures and trims do the same to honest values. That may spoil the object, and nothing else.
// METALOG_SEEDS=FIRST,COUNT runs other seeds.
#include "objects/stories.h"
#include "sim/random_run/faults.h"

namespace metalog::objects {
namespace {

using Phase = OpenJob::Phase;

class Forgeries : public ObjectStories {
 protected:
  void append(const std::string& tag, const std::string& id, const std::string& data) {
    second.log().append_one({.tag = tag, .data = data, .id = id}, [](const auto& /*reply*/) {});
    cluster.run_for(20ms);
  }
  void forge(const std::string& tag, Bytes kind, const std::string& value) {
    append(tag, text(kind, ++forged, "/0"), value);
  }

  // Mostly near the log's records.
  uint64_t any_number() {
    return random.chance(0.9) ? random.below(tail() + 3)
                              : one_of<uint64_t>(random, {0, UINT32_MAX, UINT64_MAX});
  }
  std::vector<OpenJob> any_jobs(size_t most) {
    std::set<uint64_t> seqs;
    const auto count = one_of<size_t>(random, {0, 3, most / 2, most, most + 1});
    for (uint64_t seq = 1 + random.below(tail()); seqs.size() < count; seq += 1 + random.below(2))
      seqs.insert(seq);
    std::vector<OpenJob> jobs;
    const auto usual = static_cast<Phase>(random.below(4));
    for (const uint64_t seq : seqs) {
      const auto small = [&] {
        return static_cast<uint32_t>(random.chance(0.99) ? random.below(3) : UINT32_MAX);
      };
      jobs.push_back({seq, random.chance(0.9) ? usual : static_cast<Phase>(random.below(4)), small(), small(),
                      random.chance(0.1), small(), random.chance(0.9) ? 0 : any_number()});
    }
    return jobs;
  }
  void forge_queue() {
    QueueLanes value;
    if (random.chance(0.3)) {
      value.lanes.insert(value.lanes.begin() + 1, Lane{{1, 4096}});
      value.lanes[2].delays.least_ms = 4096;
    }
    for (Lane& lane : value.lanes) {
      lane.jobs = {any_number(), any_number(), any_jobs(random.chance(0.7) ? kMaxOpenDelayedJobs : 8)};
      if (!lane.jobs.open.empty()) lane.jobs.cursor = std::max(lane.jobs.cursor, lane.jobs.open.back().seq);
      const auto entry = std::ranges::find(lane.jobs.open, Phase::kParked, &OpenJob::phase);
      if (entry != lane.jobs.open.end())
        append(items_of("jobs"), text("$parked/", entry->seq, '/', entry->renewals),
               "$parked/" + encoded(any_jobs(kMaxOpenDelayedJobs)));
    }
    forge(random.chance(0.8) ? "jobs" : dead_letters_of("jobs"), kQueueKind, stored_form_of(value));
  }
  void forge_lock() {
    LockValue value{.phase = static_cast<LockValue::Phase>(random.below(4)),
                    .holder = one_of<std::string>(random, {"", "call", "\xff"}),
                    .fence = any_number(),
                    .lease_ms = static_cast<uint32_t>(any_number())};
    value.line.resize(one_of<size_t>(random, {0, 2, 5000}),
                      one_of<std::string>(random, {"", "call", "\xff",
                                                   "\xff"
                                                   "18446744073709551615 call"}));
    forge("lock", kLockKind, encoded(value));
  }
  void forge_key() {
    const Offer offer{
        {one_of<std::string>(random, {"", "key", "jobs", "nothing"}), "$mark/1"}, any_number(), {1, "2"}};
    forge("key", kStateKind, value_of({any_number(), "1"}, random.chance(0.7) ? &offer : nullptr));
  }
  void forge_position() {
    const Followed followed{.tag = one_of<std::string>(random, {"", "jobs"}),
                            .prefix = one_of<std::string>(random, {"", "j"}),
                            .share = static_cast<uint32_t>(any_number()),
                            .shares = static_cast<uint32_t>(random.below(3))};
    forge("position", kPositionKind, encoded(PositionValue{.seq = any_number(), .followed = followed}));
  }
  void lose_records() {
    const auto ignore = [](const auto& /*reply*/) {};
    const std::string tag = one_of<std::string>(random, {"jobs", items_of("jobs"), "lock"});
    if (random.chance(0.6)) return second.log().erase({tag, random.below(tail() + 1)}, ignore);
    second.log().release({.tag = tag, .upto = tail()}, ignore);
    second.log().trim({random.below(tail() + 1)}, ignore);
  }

  Task<Reply<Answer>> any_call() {
    const Receipt receipt{std::max<uint64_t>(any_number(), 1), static_cast<uint32_t>(1 + random.below(2))};
    const auto action = static_cast<Settle::Action>(random.below(4));
    const std::string id = text("call", random.below(4));
    return first.ask([=, which = random.below(12)](Objects& objects, const Caller& caller) {
      if (which <= 3) objects.use_queue(caller, "jobs", Take{which == 0 ? 1U : 100U, 1s, 1 + which % 2});
      if (which == 4) objects.use_queue(caller, "jobs", Settle{receipt, action, 2s});
      if (which == 5) objects.use_queue(caller, "jobs", AckMany{{receipt, {receipt.seq / 2 + 1, 1}}});
      if (which == 6) objects.measure_queue(caller, "jobs");
      if (which == 7) objects.put_back(caller, {"jobs", id, "1", {}, client::Appended{receipt.seq, true}});
      if (which == 8) objects.use_lock(caller, "lock", Acquire{id, 1s});
      if (which == 9) objects.apply(caller, "key", {{id, "1"}, 1, {}, kNever});
      if (which == 10) objects.get(caller, {"key", "other"});
      if (which == 11) objects.get_position(caller, "position", std::nullopt);
    });
  }

  void expect_honest_queue_to_work() {
    second.log().append_one(
        {.tag = items_of("honest"), .data = item_for("7", 0ms), .hold = client::Hold::kHold}, kSucceeds);
    cluster.run_for(50ms);
    EXPECT_EQ(bodies_of(first.ask([](Objects& objects, const Caller& caller) {
                objects.use_queue(caller, "honest", Take{1, 1h, 1});
              })),
              "7");
  }

  Random random{0};
  size_t forged = 0;
};

TEST_F(Forgeries, AFullLaneWhoseLastJobIsMissingDeliversNoClosedJob) {
  put("1", 1ms);
  QueueValue value;
  for (uint64_t seq = tail(); value.delayed.open.size() < kMaxOpenDelayedJobs; ++seq)
    value.delayed.open.push_back({.seq = value.delayed.cursor = seq});
  const std::vector<client::Batch::Entry> filler(600);
  for (int batch = 0; batch < 2; ++batch)
    second.log().append({.tag = "filler", .entries = filler}, kSucceeds);
  forge("jobs", kQueueKind, encoded(value));
  EXPECT_EQ(bodies_of(take(first, {1, 1h, 1})), "");
  expect_honest_queue_to_work();
}

TEST_F(Forgeries, SpoilOnlyTheirOwnObjects) {
  first.cluster_version = kThirdClusterVersion;
  const auto [first_seed, count] = chosen_seeds({1, 3});
  for (uint64_t seed = first_seed; seed < first_seed + count; ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    random = Random(seed);
    for (int round = 0; round < 25; ++round) {
      const std::string item = item_for("1", one_of<Milliseconds>(random, {0ms, 1ms, 1h}));
      const std::vector<client::Batch::Entry> items(1 + random.below(300), {item});
      second.log().append({.tag = items_of("jobs"), .entries = items, .hold = client::Hold::kHold},
                          kSucceeds);
      cluster.run_for(20ms);
      if (random.chance(0.7)) forge_queue();
      forge_lock();
      forge_key();
      forge_position();
      std::vector<Task<Reply<Answer>>> calls;
      while (calls.size() < 6) {
        calls.push_back(any_call());
        if (random.chance(0.15)) lose_records();
        cluster.run_for(any_scale(random, 10us, 10ms));
      }
      for (const auto& call : calls) std::ignore = result_of(cluster, call);
      expect_honest_queue_to_work();
    }
  }
}

}  // namespace
}  // namespace metalog::objects

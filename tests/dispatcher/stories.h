// What the stories about dispatchers begin with.
#pragma once

#include "dispatcher/rig.h"
#include "server/workflows/history/notes.h"
#include "server/workflows/history/requests.h"
#include "support/seeds.h"

namespace metalog::sim {

// The dispatchers are down at first.
class Undispatched : public testing::Test, protected Rig {
 protected:
  explicit Undispatched(size_t count = 2, const SoftwareRelease& release = this_release())
      : Rig({.seed = story_seed(ClusterOptions().seed), .shards = 4, .release = release}, count) {}
  void TearDown() override { EXPECT_EQ(cluster.verdict(), ""); }

  void start_many(const std::string& stem, size_t count, const Plan& plan = {}) {
    for (size_t i = 0; i < count; ++i) start(text(stem, i), plan);
  }
  void signal_many(const std::string& stem, size_t count) {
    for (size_t i = 0; i < count; ++i) signal(text(stem, i));
  }
  bool await_ends(size_t count, Duration limit = 10s) {
    return cluster.world().run_until([&] { return ended.size() >= count; }, limit);
  }
  void await_acknowledgements() {
    cluster.run_until("all is acknowledged", [&] { return unacknowledged() == 0; });
  }
  void append(const client::Append& append) {
    EXPECT_TRUE(await<client::Appended>([&](WireLog& log, auto done) { log.append_one(append, done); }));
  }
  void claim_limited_step(const std::string& id) {
    log().append_one({.tag = id, .data = R"({"step":"step/limited","run":"1"})", .id = "call/k/1"},
                     [](const auto& /*reply*/) {});
  }
  void release(const std::string& tag) {
    EXPECT_TRUE(await<std::string>([&](WireLog& log, auto done) { log.release({.tag = tag}, done); }));
  }
  std::vector<std::string> failures_of(const std::string& id) {
    std::vector<std::string> failures;
    for (const client::Record& record : history(id)) {
      if (record.id.starts_with(dispatcher::kFailurePrefix)) failures.emplace_back(record.data);
    }
    return failures;
  }
  client::Reply<bool> cancel(const char* id, bool force) {
    return await<bool>([&](WireLog& log, auto done) {
      dispatcher::cancel_workflow(log, {id}, "",
                                  force ? dispatcher::Cancel::kForce : dispatcher::Cancel::kAsk, done);
    });
  }
  client::Reply<client::Appended> send(const char* id, const char* signal_id) {
    return await<client::Appended>(
        [&](WireLog& log, auto done) { dispatcher::signal_workflow(log, {id}, "go", "", signal_id, done); });
  }
  client::Reply<bool> retry(const char* id) {
    return await<bool>([&](WireLog& log, auto done) { dispatcher::retry_workflow(log, {id}, done); });
  }
  void erase(const std::string& tag) {
    Rig::erase(tag);
    await_acknowledgements();
  }
  void restart_all() {
    for (DispatcherProcess& process : dispatchers) process.crash();
    boot_all();
    await_seats();
  }
  Time now() { return cluster.world().now(); }
};

class Dispatched : public Undispatched {
 protected:
  void SetUp() override {
    boot_all();
    await_seats();
  }
};

// The parent ends once it is told.
class Family : public Undispatched {
 protected:
  void begin() {
    boot_all();
    start("ship/parent", {.signals = 1});
    ASSERT_TRUE(await_waiting(1));
  }
  void start_child() {
    Rig::start_child("ship/child", "ship/parent", {.signals = 2});
    await_acknowledgements();
  }
  void crash_all() {
    for (DispatcherProcess& process : dispatchers) process.crash();
  }
  void expect_both_to_go() {
    EXPECT_TRUE(await_end("ship/parent"));
    cluster.run_for(5s);
    EXPECT_THAT(list(), testing::IsEmpty());
  }
};

}  // namespace metalog::sim

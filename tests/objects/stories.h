// Two engines' objects on a simulated cluster, and the steps that stories about them share.
#pragma once

#include "objects/rig.h"
#include "support/seeds.h"

namespace metalog::objects {

class ObjectStories : public testing::Test {
 protected:
  explicit ObjectStories(const SoftwareRelease& release = this_release())
      : cluster({.seed = chosen_seeds({1, 1}).first, .release = release}) {
    cluster.settle();
  }

  Task<Reply<Answer>> acquire(ObjectServer& server, const std::string& id, Duration wait) {
    return server.ask(
        [id](Objects& objects, const auto& caller) {
          objects.use_lock(caller, "lock", Acquire{id, 10s});
        },
        wait);
  }
  uint64_t fence_of(const Task<Reply<Answer>>& acquiring) {
    return json_in(result_of(cluster, acquiring))["fence"].count();
  }

  Task<Reply<Answer>> apply(const std::string& id, const std::string& reducer = "the only one") {
    return first.ask([id, reducer](Objects& objects, const auto& caller) {
      objects.apply(caller, "key", {{id, "1"}, 1, {}, kNever, reducer});
    });
  }

  static Task<Reply<Answer>> set_both_to_one(ObjectServer& server, const std::vector<std::string>& new_keys) {
    return server.ask([=](Objects& objects, const auto& caller) {
      objects.commit(caller, {new_keys, 1, {0, {0, 0}}},
                     R"({"states":[1,1],"operations":[{"id":"t","op":0,"answer":0}]})");
    });
  }

  static Task<Done> set_both_to_two(ObjectServer& server, std::vector<std::string> keys) {
    const ObjectServer::Start begin = [=](Objects& objects, const auto& caller) {
      objects.transact(caller, {keys, "u", 1});
    };
    for (;;) {
      const Reply<Answer> begun = co_await server.ask(begin);
      const Commit head{keys, 1, KeyTurn::parse(json_in(begun)["turn"].text()).value()};
      const ObjectServer::Start commit = [=](Objects& objects, const auto& caller) {
        objects.commit(caller, head, R"({"states":[2,2],"operations":[{"id":"u","op":0,"answer":0}]})");
      };
      const Reply<Answer> committed = co_await server.ask(commit);
      if (!failed_with(committed, ErrorCode::kConflict)) co_return Done();
    }
  }

  // Its next offer lands, and it doesn't hear of that.
  void freeze_at_offer(ObjectServer& server) {
    const size_t before = server.offers_sent;
    CHECK(cluster.run_until(
        "an offer is sent", [&] { return server.offers_sent > before; }, 1s));
    const SeqNum tail = cluster.state().tail();
    CHECK(cluster.run_until(
        "it lands", [&] { return cluster.state().tail() > tail; }, 1s));
    server.host().pause();
  }

  Task<Done> consume(std::string queue, size_t& done) {
    const ObjectServer::Start take = [=](Objects& objects, const auto& caller) {
      objects.use_queue(caller, queue, Take{1, 1h, 1});
    };
    for (;; ++done) {
      const Reply<Answer> taken = co_await first.ask(take);
      Settle settle;
      json_in(taken)["jobs"].for_each_element(
          [&](const json::View& job) { settle.receipt = Receipt::parse(job["receipt"].text()).value(); });
      if (settle.receipt.seq == 0) co_return Done();
      const ObjectServer::Start ack = [=](Objects& objects, const auto& caller) {
        objects.use_queue(caller, queue, settle);
      };
      co_await pause(cluster, cluster.world().random().between(0us, 500us));
      std::ignore = co_await first.ask(ack);
    }
  }

  size_t jobs_done_by(size_t count) {
    const std::string queue = text("for ", count);
    const std::string item = item_for("1", 0ms);
    const std::vector<client::Batch::Entry> items(100, {item});
    for (size_t batches = 0; batches < count; ++batches) {
      first.log().append({.tag = items_of(queue), .entries = items},
                         [](const auto& appended) { EXPECT_TRUE(appended); });
      cluster.run_for(20ms);
    }
    size_t done = 0;
    std::vector<Task<Done>> consumers;
    while (consumers.size() < count) consumers.push_back(consume(queue, done));
    cluster.run_for(200ms);
    return done;
  }

  // Makes the call, and runs the cluster until it has ended.
  template <class Method, class... Arguments>
  Reply<Answer> call(ObjectServer& server, Method method, const Arguments&... arguments) {
    return result_of(cluster, server.ask([=](Objects& objects, const Caller& caller) {
      (objects.*method)(caller, arguments...);
    }));
  }
  std::string states_of(const std::vector<std::string>& keys) {
    const Reply<Answer> states = call(second, &Objects::get, keys);
    if (!states) return describe(states.error());
    std::string out;
    json_in(states)["states"].for_each_element(
        [&](const json::View& key) { out += text(out.empty() ? "" : " ", key["state"].spelling()); });
    return out;
  }

  // These two are for the queue "jobs".
  void put(const std::string& body, Milliseconds delay = 0ms) {
    second.log().append_one(
        {.tag = items_of("jobs"), .data = item_for(body, delay), .hold = client::Hold::kHold}, kSucceeds);
    cluster.run_for(50ms);
  }
  static Task<Reply<Answer>> take(ObjectServer& server, const Take& take, Duration wait = {}) {
    return server.ask(
        [=](Objects& objects, const Caller& caller) { objects.use_queue(caller, "jobs", take); }, wait);
  }
  std::string bodies_of(const Task<Reply<Answer>>& taking) {
    const Reply<Answer> taken = result_of(cluster, taking);
    if (!taken) return describe(taken.error());
    std::string bodies;
    json_in(taken)["jobs"].for_each_element([&](const json::View& job) { bodies += job["body"].spelling(); });
    return bodies;
  }

  uint64_t tail() { return cluster.state().tail().value; }
  void release(const std::string& tag) {
    second.log().release({.tag = tag, .upto = tail()}, kSucceeds);
    cluster.run_for(200ms);
  }
  void trim_all(bool forget = false) {
    second.log().trim({tail() + 1, forget}, kSucceeds);
    cluster.run_for(forget ? Duration(4min) : 200ms);
  }

  static constexpr auto kSucceeds = [](const auto& reply) { EXPECT_TRUE(reply); };

  Time now() { return cluster.world().now(); }

  SimCluster cluster;
  ObjectServer first{cluster, 0};
  ObjectServer second{cluster, 1};
};

}  // namespace metalog::objects

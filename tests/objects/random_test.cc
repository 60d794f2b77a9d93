// Keys, transactions, a queue and a lock under the simulator's random faults. Their servers crash and pause
// at any step, callers freeze in their turns, and the log is trimmed. METALOG_SEEDS=FIRST,COUNT runs other
// seeds.
#include "objects/rig.h"
#include "sim/random_run/faults.h"
#include "support/seeds.h"

namespace metalog::objects {
namespace {

using Keys = std::vector<std::string>;

class RandomRun {
 public:
  explicit RandomRun(uint64_t seed)
      : random_(seed),
        cluster_({.seed = seed, .shards = one_of<ShardId>(random_, {1, 2, 5}), .rebuild_after = 1s}),
        faults_(cluster_, random_.next(), false) {
    cluster_.settle();
    for (size_t count = 1 + random_.below(3); servers_.size() < count;)
      servers_.emplace_back(cluster_, servers_.size());
  }

  void run() {
    std::vector<Task<Done>> callers;
    for (size_t count = any_scale(random_, 2, 12); callers.size() < count;)
      callers.push_back(call_until_healed());
    for (size_t rounds = any_scale(random_, 10, 40); rounds > 0; --rounds) {
      if (random_.chance(0.3)) faults_.inject();
      if (random_.chance(0.6)) disturb(pick(random_, servers_));
      if (random_.chance(0.3)) trim();
      cluster_.run_for(any_scale(random_, 5ms, 500ms));
    }
    healed_ = true;
    faults_.heal();
    for (const Task<Done>& caller : callers) result_of(cluster_, caller);
    cluster_.settle();
    result_of(cluster_, check_the_end());
    EXPECT_EQ(cluster_.verdict(), "");
  }

 private:
  struct Account {
    std::set<uint64_t> answered;  // The numbers of its changes.
    uint64_t newest_seen = 0;
    uint64_t in_doubt = 0;
  };

  void disturb(ObjectServer& server) {
    if (random_.chance(0.6)) {
      server.crash();
    } else if (server.host().up()) {
      server.host().pause();
    }
    cluster_.world().scheduler().after(any_scale(random_, 1ms, 1s), [&server] { server.boot(); });
  }

  void trim() {
    user_.trim({cluster_.state().tail().value + 1, random_.chance(0.5)},
               [](const Reply<std::string>& /*reply*/) {});
  }

  template <class Method, class... Arguments>
  Task<Reply<Answer>> ask(ObjectServer& server, Duration wait, Method method, const Arguments&... arguments) {
    return server.ask(
        [=](Objects& objects, const Caller& caller) { (objects.*method)(caller, arguments...); }, wait);
  }
  ObjectServer& any() { return pick(random_, servers_); }

  Task<Done> call_until_healed() {
    static constexpr std::array kDeeds{&RandomRun::change,   &RandomRun::change, &RandomRun::change,
                                       &RandomRun::audit,    &RandomRun::put,    &RandomRun::consume,
                                       &RandomRun::hold_lock};
    while (!healed_) {
      co_await (this->*kDeeds[random_.below(kDeeds.size())])();
      co_await pause(cluster_, any_scale(random_, 100us, 100ms));
    }
    co_return Done();
  }

  // A state is the number of its changes and a balance. The answer has each key's new number.
  static std::string commit_for(const json::View& turn, std::string& own_answer) {
    std::vector<std::pair<uint64_t, double>> states;
    turn["states"].for_each_element([&](const json::View& key) {
      states.emplace_back(key["state"]["changes"].count(), key["state"]["balance"].number().value_or(0));
    });
    states.front().second -= 5;
    states.back().second += 5;
    std::string operations;
    turn["operations"].for_each_element([&](const json::View& operation) {
      std::string answer;
      for (auto& state : states) answer += text(answer.empty() ? '[' : ',', ++state.first);
      answer += ']';
      if (operations.empty()) own_answer = answer;
      operations += text(operations.empty() ? '[' : ',', R"({"id":)", operation["id"].spelling(), R"(,"op":)",
                         operation["op"].spelling(), R"(,"answer":)", answer, '}');
    });
    std::string list;
    for (const auto& [changes, balance] : states)
      list += text(list.empty() ? '[' : ',', R"({"changes":)", changes, R"(,"balance":)", balance, '}');
    return text(R"({"states":)", list, R"(],"operations":)", operations, "]}");
  }

  Task<Done> change() {
    Keys keys{"a"};
    if (random_.chance(0.5)) {
      keys = all_keys_;
      std::swap(keys[0], pick(random_, keys));
      std::swap(keys[1], pick(random_, keys));
      keys.resize(2 + random_.below(2));
    }
    Transact transact{keys, text(++ids_), 1, cluster_.state().tail().value};
    for (std::string answer;; ++transact.losses) {
      ObjectServer& server = any();
      const Apply apply{{transact.id, "1"}, 1, transact.after, kNever, random_.chance(0.7) ? "new" : "old"};
      const Task<Reply<Answer>> asking = keys.size() == 1 ? ask(server, 0s, &Objects::apply, keys[0], apply)
                                                          : ask(server, 0s, &Objects::transact, transact);
      Reply<Answer> reply = co_await asking;
      answer = json_in(reply)["answer"].spelling();
      if (reply && reply->status == 202) {
        const Commit commit{keys, 1, KeyTurn::parse(json_in(reply)["turn"].text()).value()};
        const std::string body = commit_for(json_in(reply), answer);
        if (random_.chance(0.05)) co_await pause(cluster_, any_scale(random_, 1ms, 2s));
        ObjectServer& committer = random_.chance(0.1) ? any() : server;
        reply = co_await ask(committer, 0s, &Objects::commit, commit, body);
      }
      if (reply) {
        note_answer(keys, answer);
        co_return Done();
      }
      if (failed_with(reply, ErrorCode::kTrimmed)) break;
      EXPECT_TRUE(reply.error().retry || failed_with(reply, ErrorCode::kConflict)) << describe(reply.error());
      if (testing::Test::HasFailure()) break;
      co_await pause(cluster_, random_.between(0ms, 20ms));
    }
    for (const std::string& key : keys) ++accounts_[key].in_doubt;
    co_return Done();
  }

  void note_answer(const Keys& keys, const std::string& answer) {
    auto key = keys.begin();
    json::View::of(answer).for_each_element([&](const json::View& number) {
      Account& account = accounts_[*key++];
      EXPECT_TRUE(account.answered.insert(number.count()).second) << "a lost update";
      account.newest_seen = std::max(account.newest_seen, number.count());
    });
  }

  Task<Done> audit() {
    std::map<std::string, uint64_t> least;
    for (const auto& [key, account] : accounts_) least[key] = account.newest_seen;
    const Reply<Answer> reply = co_await ask(any(), 0s, &Objects::get, all_keys_);
    double sum = 0;
    json_in(reply)["states"].for_each_element([&](const json::View& stored) {
      const std::string key = stored["key"].text();
      const uint64_t changes = stored["state"]["changes"].count();
      EXPECT_GE(changes, least[key]) << "a stale read of " << key;
      accounts_[key].newest_seen = std::max(accounts_[key].newest_seen, changes);
      sum += stored["state"]["balance"].number().value_or(0);
    });
    EXPECT_EQ(sum, 0);
    audits_ += reply ? 1 : 0;
    co_return Done();
  }

  Task<Done> put() {
    const uint64_t job = ++ids_;
    user_.append_one({.tag = items_of(queue_),
                      .data = item_for(text(job), one_of(random_, {0ms, 0ms, 300ms})),
                      .id = text(job),
                      .hold = client::Hold::kHold},
                     [this, job](const Reply<client::Appended>& appended) {
                       if (appended) put_.insert(job);
                     });
    co_return Done();
  }

  Task<Done> consume() { return consume_from(queue_); }

  Task<Done> consume_from(const std::string& queue) {
    const Take take{3, 200ms, 2};
    const std::set<uint64_t> finished = finished_;
    const Reply<Answer> taken = co_await ask(any(), 20ms, &Objects::use_queue, queue, take);
    std::vector<json::View> jobs;
    json_in(taken)["jobs"].for_each_element([&](const json::View& job) { jobs.push_back(job); });
    const bool acks_together = random_.chance(0.3);
    std::map<std::string, uint64_t> together;  // By receipt.
    for (const json::View& job : jobs) {
      const uint64_t number = job["body"].count();
      EXPECT_TRUE(receipts_.insert(job["receipt"].text()).second) << "one delivery to two consumers";
      EXPECT_FALSE(queue == queue_ && finished.contains(number)) << "a delivery after its acknowledgement";
      if (acks_together) {
        together[job["receipt"].text()] = number;
        continue;
      }
      using enum Settle::Action;
      const Settle settle{Receipt::parse(job["receipt"].text()).value(),
                          healed_ ? kAck : one_of(random_, {kAck, kRetry, kExtend}), 50ms};
      if (settle.action == kAck) handled_.insert(number);
      const Reply<Answer> settled = co_await ask(any(), 0s, &Objects::use_queue, queue, settle);
      if (settled && settle.action == kAck) finished_.insert(number);
    }
    if (acks_together) co_await acknowledge_together(queue, together);
    co_return Done();
  }

  Task<Done> acknowledge_together(const std::string& queue, std::map<std::string, uint64_t> jobs) {
    AckMany acks;
    for (const auto& [receipt, number] : jobs) {
      acks.receipts.push_back(Receipt::parse(receipt).value());
      handled_.insert(number);
    }
    const Reply<Answer> answer = co_await ask(any(), 0s, &Objects::use_queue, queue, acks);
    if (!answer) co_return Done();
    json_in(answer)["dead"].for_each_element([&](const json::View& receipt) { jobs.erase(receipt.text()); });
    for (const auto& [receipt, number] : jobs) finished_.insert(number);
    co_return Done();
  }

  Task<Done> hold_lock() {
    const Acquire acquire{text(++ids_), 100ms};
    const uint64_t earlier = highest_fence_;
    const Reply<Answer> granted = co_await ask(any(), 50ms, &Objects::use_lock, lock_, acquire);
    const Unlock unlock{json_in(granted)["fence"].count()};
    if (unlock.fence == 0) co_return Done();
    EXPECT_GT(unlock.fence, earlier);
    EXPECT_TRUE(fences_.insert(unlock.fence).second);
    highest_fence_ = std::max(highest_fence_, unlock.fence);
    if (random_.chance(0.8)) std::ignore = co_await ask(any(), 0s, &Objects::use_lock, lock_, unlock);
    co_return Done();
  }

  Task<Done> check_the_end() {
    for (const uint64_t before = audits_; audits_ == before;) co_await audit();
    for (const auto& [key, account] : accounts_)
      EXPECT_LE(account.newest_seen, account.answered.size() + account.in_doubt)
          << "a change of " << key << " counted twice";
    const std::string dead_letters = dead_letters_of(queue_);
    for (int tries = 0; tries < 1000 && !std::ranges::includes(handled_, put_); ++tries) {
      co_await consume_from(queue_);
      co_await consume_from(dead_letters);
    }
    EXPECT_TRUE(std::ranges::includes(handled_, put_)) << "a lost job";
    for (const uint64_t before = highest_fence_; highest_fence_ == before;) co_await hold_lock();
    co_return Done();
  }

  const Keys all_keys_{"a", "b", "c", "d"};
  const std::string queue_ = "jobs";
  const std::string lock_ = "lock";
  Random random_;
  SimCluster cluster_;
  Faults faults_;
  WireLog user_{
      cluster_,
      cluster_.world().add_host("user", make_address(Role::kClient, 0), nullptr, {.fresh_address = true}),
      cluster_.engine(0).host()};
  std::deque<ObjectServer> servers_;
  bool healed_ = false;
  uint64_t ids_ = 0;
  uint64_t audits_ = 0;
  std::map<std::string, Account> accounts_;
  std::set<uint64_t> put_;
  std::set<uint64_t> handled_;   // A consumer has tried to acknowledge these,
  std::set<uint64_t> finished_;  // and has succeeded with these.
  std::set<std::string> receipts_;
  std::set<uint64_t> fences_;
  uint64_t highest_fence_ = 0;
};

TEST(RandomObjects, KeepTheirPromises) {
  const Seeds seeds = chosen_seeds({1, 12});
  for (uint64_t seed = seeds.first; seed < seeds.end() && !HasFailure(); ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    RandomRun(seed).run();
  }
}

}  // namespace
}  // namespace metalog::objects

// More work is offered than storage can do.
#include "client/backlog.h"
#include "client/window.h"
#include "common/wire/watermark.h"
#include "sim/stories/load.h"
#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

struct Ends {
  size_t all = 0;
  size_t timely = 0;
};

// A connection that runs steps of three reads, under the C++ client's window and backlog.
class Stepper {
 public:
  Stepper(World& world, const Host& engine, Ends& ends)
      : world_(world),
        engine_(engine.address()),
        socket_(world.add_host("stepper", make_address(Role::kClient, 0), nullptr, {.fresh_address = true})),
        ends_(ends) {
    socket_.send(engine_, wire::Resume{.wishes = wire::Resume::kTellCrowded});
    socket_.on_receive = [this](Address /*from*/, const Message& message) { receive(message); };
  }
  Stepper(const Stepper&) = delete;
  ~Stepper() { socket_.crash(); }

  void start(std::string tag) {
    steps_.push_back({std::move(tag), world_.now()});
    call(steps_.size() - 1, false);
  }

 private:
  struct Step {
    std::string tag;
    Time began;
    Time sent_at;
    int calls_left = 3;
  };

  void call(uint64_t step, bool follows) {
    follows&& backlog_.take_pass() ? send(step) : backlog_.add(step, world_.now(), world_.now() + 4s);
    send_waiting();
  }

  void send_waiting() {
    while (const std::optional<uint64_t> step = backlog_.take_next(world_.now())) send(*step);
  }

  void send(uint64_t step) {
    window_.enter();
    steps_[step].sent_at = world_.now();
    socket_.send(engine_, wire::Read{.request = step, .limit = 1, .tag = Bytes(steps_[step].tag)});
  }

  void receive(const Message& message) {
    if (const auto crowded = message.as<wire::Crowded>())
      window_.on_crowded(1ms * crowded->queued_ms, world_.now());
    if (message.type == wire::Error::kType) window_.leave();
    const auto page = message.as<wire::Page>();
    if (!page) return;
    Step& step = steps_[page->request];
    window_.on_answer(step.sent_at, world_.now());
    window_.leave();
    if (--step.calls_left > 0) return call(page->request, true);
    ++ends_.all;
    ends_.timely += world_.now() - step.began < 1s ? 1 : 0;
    backlog_.on_end_of_chain();
    send_waiting();
  }

  World& world_;
  const Address engine_;
  Host& socket_;
  Ends& ends_;
  client::Window window_;
  client::Backlog backlog_{window_};
  std::vector<Step> steps_;
};

ClusterOptions with_ample_memory(ClusterOptions options) {
  options.engine_memory_bytes = 256 * kMiB;
  return options;
}

class Floods : public Story {
 protected:
  static constexpr TenantId kLoud{1};
  static constexpr TenantId kQuiet{2};
  // So the six storage nodes take 12 requests in a millisecond.
  static constexpr Duration kCost = 500us;

  Floods() : Story(with_ample_memory(large_cluster(3, 0))) {
    for (Host* host : cluster.hosts(Role::kStorage)) {
      for (const uint8_t type : {wire::ShardAppend::kType, wire::Fetch::kType, storage::AddLink::kType})
        host->options.cost_by_type[type] = kCost;
    }
    loud.shape = [](size_t step) { return append_of(text("loud/", step), "only"); };
  }

  uint64_t epochs() {
    uint64_t sum = 0;
    for (ShardId id = 0; id < cluster.state().shard_count(); ++id) sum += shard(id).epoch.value;
    return sum;
  }

  void connect(Load& load, TenantId tenant, std::initializer_list<size_t> engines) {
    for (const size_t index : engines) {
      Host& host = engine(index).host();
      load.clients.push_back(
          &clients.emplace_back(cluster.world(), cluster.evidence(), cluster.state(), host));
      host.tenants[clients.back().address()] = tenant;
    }
  }

  // The quiet one offers a tenth of the peak. Returns its p99 once the flood has been found out.
  Duration quiet_beside_flood() {
    const Time began = cluster.world().now();
    while (cluster.world().now() < began + 3s) {
      loud.start(2000 - loud.unfinished());
      quiet.run_for(1ms, 0.6);
    }
    loud.finish();
    quiet.finish();
    return quiet.p99(began + 2s);
  }

  std::deque<Client> clients;
  Load loud{cluster};
  Load quiet{cluster};
};

TEST_F(Floods, ThreeTimesThePeakLeavesThePeakAndCalmReturnsAtOnce) {
  Ends ends;
  std::deque<Stepper> steppers;
  while (steppers.size() < 12)
    steppers.emplace_back(cluster.world(), engine(steppers.size() % 3).host(), ends);
  size_t started = 0;
  const auto offer = [&](size_t steps_per_ms, Duration duration) {
    for (; duration > 0s; duration -= 1ms, cluster.run_for(1ms)) {
      for (const size_t end = started + steps_per_ms; started < end; ++started)
        steppers[started % steppers.size()].start(text("step/", started));
    }
    return std::exchange(ends, {});
  };
  offer(2, 500ms);
  EXPECT_GE(offer(12, 5s).all, 4 * 5000 * 8 / 10);
  offer(2, 500ms);
  EXPECT_GE(offer(2, 1s).timely, 2000 * 9 / 10);
}

TEST_F(Floods, AClientThatDoesNotSlowDownIsRefusedBeforeItsRequestsRunOutOfTime) {
  std::vector<Pending> reads;
  for (; reads.size() < 8000; cluster.run_for(1ms)) {
    for (int i = 0; i < 4; ++i)
      reads.push_back(engine(0).start(Read{.tag = cluster.tag_on(0, text(reads.size(), '/'))}, 1500ms));
  }
  EXPECT_TRUE(engine(0).latest(other_tag).ok());
  cluster.run_until("all answers", [&] { return engine(0).in_flight() == 0; });
  cluster.run_for(1ms);
  size_t served = 0;
  for (const Pending& read : reads) {
    served += read->ok() ? 1 : 0;
    ASSERT_TRUE(read->ok() || read->error == ErrorCode::kOverloaded) << *read;
  }
  EXPECT_GE(served, 4000 * 8 / 10);
}

class BusyDisks : public Story {
 protected:
  BusyDisks() : Story(large_cluster(1, 0)) {}
};

// Other work keeps a queue at the disks, which now and then is empty. An append with links meets it twice.
TEST_F(BusyDisks, AppendsWithLinksKeepTheirCredit) {
  Load load(cluster);
  load.shape = [&](size_t step) {
    Append append = append_of(cluster.tag_on(0, text(step, '/')), "only");
    append.records[0].also = {cluster.tag_on(1, text("depot", step, '/'))};
    return append;
  };
  for (int second = 0; second < 10; ++second) {
    for (const auto& [latency, duration] : {std::pair(1ms, 200ms), std::pair(35ms, 800ms)}) {
      for (Host* host : cluster.hosts(Role::kStorage))
        host->disk().options.min_latency = host->disk().options.max_latency = latency;
      load.run_for(duration, 1);
    }
  }
  EXPECT_LT(load.finish() / 1ms, 2000);
}

TEST_F(Floods, AQuietTenantWithAnEngineOfItsOwnKeepsItsCredit) {
  connect(loud, kLoud, {1, 2});
  connect(quiet, kQuiet, {0});
  // The least credit has room for only one of these, which is too little for its load.
  quiet.shape = [](size_t step) {
    return append_of(text("quiet/", step), "only", {.data = std::string(3 * kRequestCost, 'd')});
  };
  EXPECT_LT(quiet_beside_flood(), 150ms);
}

TEST_F(Floods, SoDoesOneThatSharesItsEngineWithAFloodOfLinks) {
  connect(loud, kLoud, {0, 1, 2});
  connect(quiet, kQuiet, {0});
  loud.shape = [](size_t step) {
    return append_of(text("loud/", step), "only", {.also = {text("also/", step)}});
  };
  const uint64_t calm_epochs = epochs();
  EXPECT_LT(quiet_beside_flood(), 150ms);
  EXPECT_EQ(epochs(), calm_epochs) << "load alone has cost a shard its primary";
}

TEST_F(Floods, ASteadyTenantKeepsItsRateThoughThatIsOverHalfOfThePeak) {
  Load& large = quiet;
  connect(loud, kLoud, {0, 1, 2});
  connect(large, kQuiet, {0, 1, 2});
  constexpr double kStepsPerMs = 3.3;
  large.run_for(3s, kStepsPerMs);
  const Time began = cluster.world().now();
  while (cluster.world().now() < began + 6s) {
    loud.start(500 - loud.unfinished());
    large.run_for(1ms, kStepsPerMs);
  }
  EXPECT_GT(loud.started(), 500 + 6000 / 2);
  loud.finish();
  large.finish();
  EXPECT_LT(large.p99(began + 5s), 250ms);
}

TEST_F(Floods, MoreEnginesBuyATenantLittle) {
  Load& rival = quiet;
  connect(loud, kLoud, {0, 1, 2});
  connect(rival, kQuiet, {0});
  for (int ms = 0; ms < 3000; ++ms, cluster.run_for(1ms)) {
    for (Load* load : {&loud, &rival}) load->start(900 - load->unfinished());
  }
  EXPECT_LT(loud.started() - 900, (rival.started() - 900) * 3 / 2);
  loud.finish();
  rival.finish();
}

}  // namespace
}  // namespace metalog::sim

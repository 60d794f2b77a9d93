// The search for queues that nobody has used since the engine started.
#include "objects/rig.h"

namespace metalog::objects {
namespace {

TEST(QueueSearch, CostsStorageLittleAmongManyHeldTagsAndStillEnds) {
  SimCluster cluster({.index = {}});
  cluster.settle();
  Host& host =
      cluster.world().add_host("objects", make_address(Role::kClient, 0), nullptr, {.fresh_address = true});
  auto log = std::make_shared<WireLog>(cluster, host, cluster.engine(0).host());
  const auto sizes = std::make_shared<QueueSizes>();
  Objects objects({.clock = {[&] { return host.env().now; }, [&] { return host.env().wall_clock_ms(); },
                             [](Time /*time*/) {}},
                   .connect = [&](const std::string& /*token*/) { return log; },
                   .queue_sizes = sizes});
  host.on_poll = [&] {
    const Time next = log->poll();
    return std::min(next, objects.poll());
  };
  const auto hold = [&](const std::string& tag) {
    log->append_one({.tag = tag, .data = item_for("1", 0ms), .hold = client::Hold::kHold},
                    [](const auto& reply) { EXPECT_TRUE(reply); });
    cluster.run_for(100us);
  };
  for (int i = 0; i < 4000; ++i) hold(text("shipment/", i));
  for (int i = 0; i < 10; ++i) hold(items_of(text("queue/", i)));
  cluster.run_for(1s);

  size_t pages = 0;
  cluster.network().add_filter([&](const Host& /*from*/, const Host& /*to*/, const Message& message) {
    pages += message.type == wire::ListHeld::kType ? 1 : 0;
    return Treatment::kDeliver;
  });
  objects.search_for_queues();
  cluster.run_for(2500ms);
  EXPECT_EQ(pages, 3);
  cluster.run_for(20s);
  EXPECT_EQ(sizes->all().size(), 10);
}

}  // namespace
}  // namespace metalog::objects

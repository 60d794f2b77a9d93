#include "sim/random_run/full_laggard.h"

#include "sim/random_run/draw.h"
#include "sim/random_run/lasting_fault.h"

namespace metalog::sim {

void refill_a_full_laggard(SimCluster& cluster, Random& random) {
  if (!cluster.settle() || count_spare_replicas(cluster.state()) == 0) return;
  Client& client = cluster.engine(0);
  size_t appends = 0;
  const auto fill = [&](size_t count, size_t size_bytes) {
    SeqNum last;
    for (; count > 0 && cluster.evidence().problems().empty(); --count)
      last = client
                 .insist(append_of(cluster.tag_on(0, "laggard"), text(++appends),
                                   {.data = std::string(size_bytes, 'f')}))
                 .seq;
    return last;
  };
  client.insist(append_of(cluster.tag_on(0, "laggard's hold"), "hold", {.hold = wire::HoldChange::kHold}));
  const SeqNum trimmed = fill(24, 50'000);
  fill(2, 1000);
  Host& laggard = cluster.host_at(pick(random, cluster.state().shard(0).replicas));
  Host& victim =
      *pick(random, cluster.hosts(one_of(random, {Role::kStorage, Role::kStorage, Role::kSequencer})));
  // The loop gives up its spare files first.
  for (int i = 0; i < 2; ++i) {
    laggard.disk().options.capacity_bytes =
        laggard.disk().folder().used_bytes() + any_scale(random, 1, 32 * kKiB);
    cluster.run_for(1200ms);
  }
  fill(2, 1000);
  client.insist(Trim{trimmed});
  fill(24, 10);

  bool told = false;
  const size_t filter = cluster.network().add_filter([&](const Host&, const Host&, const Message& message) {
    told |= message.type == wire::Refill::kType;
    return Treatment::kDeliver;
  });
  if (cluster.world().run_until([&] { return told; }, 9s) && victim.up()) {
    cluster.run_for(any_scale(random, 100us, 300ms));
    cluster.world().trace("FAULT", "power loss amid a refill ", victim.name());
    victim.power_loss();
    cluster.run_for(any_scale(random, 1ms, 1s));
    victim.boot();
  }
  cluster.network().remove_filter(filter);
  laggard.disk().options.capacity_bytes = DiskOptions().capacity_bytes;
}

}  // namespace metalog::sim

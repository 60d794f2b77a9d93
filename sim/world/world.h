// A simulated world of hosts, disks and a network, on one thread. The same seed and the same calls give
// the same run. Set METALOG_SIM_TRACE=1 to see events and logs, or 2 to see every message too.
//
//   World world(seed);
//   Host& node = world.add_host("seq0", address, [](Env& env) { return make_sequencer(env, options); });
//   world.run_for(100ms);
//   node.power_loss();
//   node.boot();
//
// A host without an actor lends its Env to any code, or plays a scripted peer:
//
//   Host& host = world.add_host("disk", address);
//   auto log = Log::open(host.env(), options);
//   host.on_poll = [&] { return (*log)->poll(); };
#pragma once

#include "sim/world/host.h"
#include "sim/world/network.h"
#include "sim/world/scheduler.h"

namespace metalog::sim {

enum class Tracing { kOff, kEvents, kMessages };

class World {
 public:
  // The seed draws the cluster's ID, unless one is given.
  explicit World(uint64_t seed, std::optional<ClusterId> cluster = std::nullopt);

  // The host boots at once.
  Host& add_host(std::string name, Address address, ActorFactory factory = nullptr, HostOptions options = {});
  const std::vector<Host*>& hosts() const { return hosts_; }

  // Hosts without an actor get a turn at the start of each of these, for what the test did to them.
  void run_for(Duration duration);
  // Asks `done` after every event. False if the limit passed first.
  [[nodiscard]] bool run_until(const std::function<bool()>& done, Duration limit = 10s);

  Time now() const { return scheduler_.now(); }
  ClusterId cluster() const { return cluster_; }
  Random& random() { return random_; }
  Scheduler& scheduler() { return scheduler_; }
  Network& network() { return network_; }

  uint64_t turns(Role role) const { return turns_[static_cast<size_t>(role)]; }
  // A hash of every byte sent and its time. Two runs of one seed must agree on it.
  uint64_t digest() const { return digest_; }

  template <class... Parts>
  void trace(Bytes who, const Parts&... parts) {
    if (tracing != Tracing::kOff) print(who, text(parts...));
  }

  // For hosts and the network.
  void trace_message(const Host& from, const Host& to, const Message& message, const char* verb);
  void digest(Bytes sent) { digest_ = hash64(sent, digest_ + now().time_since_epoch().count()); }
  void count_turn(const Host& host) { ++turns_[static_cast<size_t>(role_of(host.address()))]; }

  Tracing tracing = Tracing::kOff;
  std::function<std::string(const Message&)> describe_message;  // For traces.

 private:
  void print(Bytes who, const std::string& line) const;

  Scheduler scheduler_;
  Random random_;
  ClusterId cluster_;
  Network network_;
  std::vector<std::unique_ptr<Host>> owned_hosts_;
  std::vector<Host*> hosts_;
  std::array<uint64_t, kRoles> turns_{};
  uint64_t digest_ = 0;
};

}  // namespace metalog::sim

// The benchmark's steps, less the replays, conditions and repeated appends. Nothing is recorded for the
// checker, so that a large cluster can be given a large load.
#pragma once

#include "bench/load/contents.h"
#include "bench/load/histogram.h"
#include "sim/cluster/cluster.h"

namespace metalog::sim {

struct Steps {
  uint64_t finished = 0;
  uint64_t errors = 0;  // Each call that fails is made again.
  bench::Histogram whole;
  bench::Histogram appends;
  bench::Histogram spanning_appends;  // Those of them that have a further tag.
  bench::Histogram reads;
};

class Functions {
 public:
  // Each engine gets a client on its machine. The cluster must not run after this is gone.
  Functions(SimCluster& cluster, double several_tags, size_t shared_tags);

  // Steps arrive evenly, each at a random engine, except while `most` are under way.
  void run_for(Duration duration, double steps_per_second, size_t most);
  // Those that have ended since the last call.
  Steps take() { return std::exchange(steps_, {}); }
  // The age of the oldest that hasn't ended.
  Duration longest_wait() const;

 private:
  struct Step {
    size_t engine = 0;
    int reads_left = 0;
    bool has_depot = false;
    Time began;
    Time called;
  };

  std::string some_depot() { return text("depot/", depots_.draw(world_.random())); }
  void begin_step();
  void call(uint64_t number, const Step& step);
  void receive(const Message& message);

  World& world_;
  const std::vector<Host*> engines_;
  const double several_tags_;
  std::vector<Host*> sockets_;
  const bench::Zipf depots_;
  const std::string data_ = std::string(256, 'x');
  boost::unordered_flat_map<uint64_t, Step> under_way_;
  uint64_t begun_ = 0;
  double owed_ = 0;
  Steps steps_;
};

}  // namespace metalog::sim

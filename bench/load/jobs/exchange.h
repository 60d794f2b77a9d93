// Hands shipments to the other processes of a run, so that each step runs on a random machine.
#pragma once

#include "bench/load/jobs/pool.h"

namespace metalog::bench {

// Every few milliseconds all the shipments that finished a step go, in one message, to one process. Processes
// take their turns in an order that is shuffled for each round, so each gets an even share.
class Exchange {
 public:
  // Listens for the others. The loop must not run once the exchange is gone.
  static Result<std::shared_ptr<Exchange>> start(boost::asio::io_context& context, const Plan& plan,
                                                 ShipmentRules& rules, Pool& pool);
  virtual ~Exchange() = default;

  virtual uint64_t received() const = 0;
};

}  // namespace metalog::bench

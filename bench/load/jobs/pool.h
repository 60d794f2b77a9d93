// The shipments that are between steps.
#pragma once

#include <mutex>

#include "bench/load/jobs/shipment.h"

namespace metalog::bench {

// Shared by threads, which take and give in batches.
class Pool {
 public:
  // With `hands_off`, what threads give back waits to be sent to some process's pool.
  // It begins with `earlier`, and with new ones up to `live`.
  Pool(const ShipmentRules& rules, std::span<const Shipment> earlier, size_t live, bool hands_off,
       uint64_t seed);

  // Adds `count` shipments, drawn at random by their paces.
  void take(std::vector<Shipment>& into, size_t count);
  // These empty `from`.
  void give_back(std::vector<Shipment>& from);
  void add(std::vector<Shipment>& from);
  std::vector<Shipment> take_outgoing();
  // Adds every shipment that it has, once no thread uses it.
  void copy_all(std::vector<Shipment>& into) const;
  // Other processes hand over more than this one gets through.
  bool is_crowded();

 private:
  void insert(const Shipment& shipment);
  std::vector<Shipment>& draw_pace(Random& random);

  const ShipmentRules& rules_;
  size_t live_;
  bool hands_off_;
  std::mutex mutex_;
  Random random_;
  std::array<std::vector<Shipment>, ShipmentRules::kPaces> idle_;  // By pace.
  size_t idle_count_ = 0;
  std::vector<Shipment> outgoing_;
};

// One thread's access to a pool.
class alignas(64) Hand {
 public:
  Hand(Pool& pool, size_t batch) : pool_(&pool), batch_(batch) {}

  Shipment take();
  void give_back(const Shipment& shipment);
  void copy_all(std::vector<Shipment>& into) const;

 private:
  Pool* pool_;
  size_t batch_;
  std::vector<Shipment> taken_;
  std::vector<Shipment> finished_;
};

}  // namespace metalog::bench

#include "bench/load/jobs/pool.h"

#include "common/base/memory.h"

namespace metalog::bench {

Pool::Pool(const ShipmentRules& rules, size_t live, bool hands_off, uint64_t seed)
    : rules_(rules), live_(live), hands_off_(hands_off), random_(seed) {
  while (idle_.size() < live) idle_.push_back(rules_.give_birth(random_));
}

void Pool::take(std::vector<Shipment>& into, size_t count) {
  const std::scoped_lock lock(mutex_);
  // Shipments go missing when functions are stuck or a process is lost. New ones make up for them.
  while (idle_.size() < count + live_ / 4) idle_.push_back(rules_.give_birth(random_));
  Random preview = random_;
  for (size_t i = 0; i < count; ++i)
    prefetch_memory(&idle_[preview.below(idle_.size() - i)], sizeof(Shipment));
  for (size_t i = 0; i < count; ++i) {
    Shipment& drawn = idle_[random_.below(idle_.size())];
    into.push_back(std::exchange(drawn, idle_.back()));
    idle_.pop_back();
  }
}

void Pool::give_back(std::vector<Shipment>& from) {
  if (!hands_off_) return add(from);
  const std::scoped_lock lock(mutex_);
  outgoing_.insert(outgoing_.end(), from.begin(), from.end());
  from.clear();
}

void Pool::add(std::vector<Shipment>& from) {
  const std::scoped_lock lock(mutex_);
  for (const Shipment& shipment : from) {
    // Holding back births undoes the growth after a stall. Far beyond that, shipments are left unfinished.
    const size_t most = shipment.written.count == 0 ? live_ + live_ / 4 : 100 * live_;
    if (idle_.size() < most) idle_.push_back(shipment);
  }
  from.clear();
}

std::vector<Shipment> Pool::take_outgoing() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(outgoing_, {});
}

bool Pool::is_crowded() {
  const std::scoped_lock lock(mutex_);
  return idle_.size() > live_ + live_ / 4;
}

Shipment Hand::take() {
  if (taken_.empty()) pool_->take(taken_, batch_);
  const Shipment shipment = taken_.back();
  taken_.pop_back();
  return shipment;
}

void Hand::give_back(const Shipment& shipment) {
  finished_.push_back(shipment);
  if (finished_.size() >= batch_) pool_->give_back(finished_);
}

}  // namespace metalog::bench

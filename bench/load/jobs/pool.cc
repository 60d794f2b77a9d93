#include "bench/load/jobs/pool.h"

#include "common/base/memory.h"

namespace metalog::bench {

Pool::Pool(const ShipmentRules& rules, std::span<const Shipment> earlier, size_t live, bool hands_off,
           uint64_t seed)
    : rules_(rules), live_(live), hands_off_(hands_off), random_(seed) {
  for (const Shipment& shipment : earlier) insert(shipment);
  while (idle_count_ < live) insert(rules_.give_birth(random_));
}

void Pool::insert(const Shipment& shipment) {
  idle_.at(rules_.pace_of(shipment)).push_back(shipment);
  ++idle_count_;
}

// A shipment is half as likely to be drawn as one of the pace before.
std::vector<Shipment>& Pool::draw_pace(Random& random) {
  if (idle_.front().size() == idle_count_) return idle_.front();
  const auto weight_of = [&](size_t pace) { return idle_.at(pace).size() << (idle_.size() - 1 - pace); };
  uint64_t total = 0;
  for (size_t pace = 0; pace < idle_.size(); ++pace) total += weight_of(pace);
  size_t pace = 0;
  for (uint64_t point = random.below(total); point >= weight_of(pace); ++pace) point -= weight_of(pace);
  return idle_.at(pace);
}

void Pool::take(std::vector<Shipment>& into, size_t count) {
  const std::scoped_lock lock(mutex_);
  // Shipments go missing when functions are stuck or a process is lost. New ones make up for them.
  while (idle_count_ < count + live_ / 4) insert(rules_.give_birth(random_));
  if (const std::vector<Shipment>& all = idle_.front(); all.size() == idle_count_) {
    Random preview = random_;
    for (size_t i = 0; i < count; ++i) prefetch_memory(&all[preview.below(all.size() - i)], sizeof(Shipment));
  }
  for (size_t i = 0; i < count; ++i) {
    std::vector<Shipment>& alike = draw_pace(random_);
    into.push_back(std::exchange(alike[random_.below(alike.size())], alike.back()));
    alike.pop_back();
    --idle_count_;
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
    if (idle_count_ < most) insert(shipment);
  }
  from.clear();
}

std::vector<Shipment> Pool::take_outgoing() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(outgoing_, {});
}

void Pool::copy_all(std::vector<Shipment>& into) const {
  for (const std::vector<Shipment>& alike : idle_) into.insert(into.end(), alike.begin(), alike.end());
  into.insert(into.end(), outgoing_.begin(), outgoing_.end());
}

bool Pool::is_crowded() {
  const std::scoped_lock lock(mutex_);
  return idle_count_ > live_ + live_ / 4;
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

void Hand::copy_all(std::vector<Shipment>& into) const {
  into.insert(into.end(), taken_.begin(), taken_.end());
  into.insert(into.end(), finished_.begin(), finished_.end());
}

}  // namespace metalog::bench

#include "bench/load/jobs/shipment.h"

#include <cmath>

#include "common/base/hash.h"

namespace metalog::bench {
namespace {

constexpr size_t kDepots = 1000;
constexpr double kMeanLength = 20;
// The quickest pace is the mean one, halved so many times.
constexpr double kQuickerPaces = 4;

}  // namespace

ShipmentRules::ShipmentRules(const Plan& plan)
    : plan_(plan),
      prefix_(text(kTagPrefix, "shipment/")),
      salt_(hash64(plan.run_name)),
      depots_(plan, text(kTagPrefix, "depot/", plan.run_name, '/'), kDepots) {}

Shipment ShipmentRules::give_birth(Random& random) const {
  const uint64_t id = random.next() ^ salt_;
  const double length = std::round(kMeanLength * draw(plan_.settings.lengths, random));
  return {.id = id, .length = static_cast<uint32_t>(std::max(1.0, length))};
}

size_t ShipmentRules::pace_of(const Shipment& shipment) const {
  if (plan_.settings.paces == Spread::kFixed) return 0;
  Random random(~shipment.id);
  const double pace = std::round(std::log2(draw(plan_.settings.paces, random))) + kQuickerPaces;
  return static_cast<size_t>(std::clamp<double>(pace, 0, kPaces - 1));
}

Flaw ShipmentRules::check_record(Bytes tag, uint32_t index, const client::Record& record,
                                 uint64_t seed) const {
  if (record.tag != tag) return "a record has another tag";
  if (record.id != id_of(index).view()) return "a record is missing, repeated or out of place";
  const auto depot = depot_of(seed);
  const bool right =
      depot ? has_only_further_tag(record, depots_.name(*depot).view()) : record.packed_also.empty();
  return right ? nullptr : "a record has the wrong further tags";
}

Flaw ShipmentRules::check_latest(const Shipment& shipment, Bytes tag, const client::Record& record,
                                 uint64_t seed) const {
  if (shipment.written.count == 0) return "a new tag has a record";
  if (record.seq != shipment.last_seq) return "latest isn't the last acknowledged record";
  return check_record(tag, shipment.written.count - 1, record, seed);
}

Flaw ShipmentRules::check_latest(const Shipment& shipment, const client::Page& page) {
  return shipment.written.count == 0 || page.size() == 1 ? nullptr : "latest didn't give one record";
}

Flaw ShipmentRules::check_range(Shipment& shipment, Bytes tag, const client::Page& page,
                                const client::Record& record, uint64_t seed) const {
  if (const Flaw flaw = check_record(tag, shipment.seen.count, record, seed)) return flaw;
  if (record.seq > page.next) return "the cursor would repeat a record";
  shipment.seen = shipment.seen.with(record.seq);
  return nullptr;
}

Flaw ShipmentRules::check_range(const Shipment& shipment, const client::Page& page) {
  const Prefix& read = shipment.seen;
  if (page.next > page.upto) return "the cursor lies beyond the snapshot";
  if (read.count > shipment.written.count) return "the tag has a record that was never appended";
  if (page.more) return page.next > shipment.cursor ? nullptr : "the cursor doesn't advance";
  if (read.count < shipment.written.count) return "an acknowledged record is missing";
  return read == shipment.written ? nullptr : "a record's number isn't the acknowledged one";
}

void ShipmentRules::note_last_record(const Shipment& shipment) {
  if (shipment.written.count == 0) return;
  note_last_record(shipment,
                   depot_of(seed_of(tag_of(shipment).view(), id_of(shipment.written.count - 1).view())));
}

}  // namespace metalog::bench

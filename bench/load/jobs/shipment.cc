#include "bench/load/jobs/shipment.h"

#include <cmath>
#include <numbers>

#include "common/base/hash.h"

namespace metalog::bench {
namespace {

constexpr size_t kDepots = 1000;
constexpr double kMeanLength = 20;

// Log-normal with a sigma of 1: half have at most 12 records, and one in a hundred has over 120.
uint32_t draw_length(Random& random) {
  const double radius = std::sqrt(-2 * std::log(1 - random.fraction()));
  const double normal = radius * std::cos(2 * std::numbers::pi * random.fraction());
  return static_cast<uint32_t>(std::max(1.0, std::round(kMeanLength * std::exp(normal - 0.5))));
}

}  // namespace

ShipmentRules::ShipmentRules(const Plan& plan)
    : plan_(plan),
      prefix_(text(kTagPrefix, "shipment/")),
      salt_(hash64(plan.run_name)),
      depots_(plan, text(kTagPrefix, "depot/", plan.run_name, '/'), kDepots) {}

Shipment ShipmentRules::give_birth(Random& random) const {
  return {.id = random.next() ^ salt_, .length = draw_length(random)};
}

std::optional<size_t> ShipmentRules::depot_of(Bytes tag, Bytes id) const {
  Random random(~seed_of(tag, id));
  if (!random.chance(plan_.settings.several_tag_share)) return std::nullopt;
  return depots_.draw(random);
}

Flaw ShipmentRules::check_record(Bytes tag, uint32_t index, const client::Record& record) const {
  if (record.tag != tag) return "a record has another tag";
  if (record.id != id_of(index).view()) return "a record is missing, repeated or out of place";
  const auto depot = depot_of(tag, record.id);
  const Name further = depot ? depots_.name(*depot) : Name();
  return has_only_further_tag(record, further.view()) ? nullptr : "a record has the wrong further tags";
}

Flaw ShipmentRules::check_latest(const Shipment& shipment, Bytes tag, const client::Page& page) const {
  if (shipment.written.count == 0) return page.empty() ? nullptr : "a new tag has a record";
  if (page.size() != 1) return "latest didn't give one record";
  const client::Record record = *page.begin();
  if (record.seq != shipment.last_seq) return "latest isn't the last acknowledged record";
  return check_record(tag, shipment.written.count - 1, record);
}

Flaw ShipmentRules::check_range(const Shipment& shipment, Bytes tag, const client::Page& page,
                                Prefix& read) const {
  for (const client::Record& record : page) {
    if (const Flaw flaw = check_record(tag, read.count, record)) return flaw;
    if (record.seq > page.next) return "the cursor would repeat a record";
    read = read.with(record.seq);
  }
  if (page.next > page.upto) return "the cursor lies beyond the snapshot";
  if (read.count > shipment.written.count) return "the tag has a record that was never appended";
  if (page.more) return nullptr;
  if (read.count < shipment.written.count) return "an acknowledged record is missing";
  return read == shipment.written ? nullptr : "a record's number isn't the acknowledged one";
}

void ShipmentRules::note_last_record(const Shipment& shipment) {
  if (shipment.written.count == 0) return;
  if (const auto depot = depot_of(tag_of(shipment).view(), id_of(shipment.written.count - 1).view())) {
    depots_.note(*depot, {shipment.last_seq, shipment.last_sent_unix_ms});
  }
}

}  // namespace metalog::bench

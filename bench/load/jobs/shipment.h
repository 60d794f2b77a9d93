// A shipment's expected history, in few enough bytes to travel with it, and the checks against it.
#pragma once

#include "bench/load/shared_tags.h"

namespace metalog::bench {

// Some first records of a shipment.
struct Prefix {
  bool operator==(const Prefix&) const = default;
  Prefix with(uint64_t seq) const { return {count + 1, Random(digest ^ seq).next()}; }

  uint32_t count = 0;
  uint64_t digest = 0;  // Of their sequence numbers.
};

struct Shipment {
  uint64_t id = 0;
  uint32_t length = 0;  // How many records it will have.
  uint64_t born_unix_ms = 0;
  Prefix written;
  uint64_t last_seq = 0;
  uint64_t last_sent_unix_ms = 0;
  Prefix seen;  // The records up to `cursor`, where its functions last looked.
  uint64_t cursor = 0;
};

class ShipmentRules {
 public:
  // A shipment of one pace waits twice as long between its steps as one of the pace before.
  static constexpr size_t kPaces = 13;

  explicit ShipmentRules(const Plan& plan);

  Shipment give_birth(Random& random) const;
  Name tag_of(const Shipment& shipment) const { return {prefix_, shipment.id}; }
  size_t pace_of(const Shipment& shipment) const;
  // Whether it has a history that is taken to have left the servers' memory.
  bool is_cold(const Shipment& shipment, uint64_t tail) const {
    const uint64_t used_at = std::max(shipment.last_seq, shipment.cursor);
    return shipment.written.count > 0 && tail > used_at && tail - used_at > plan_.settings.cold_after_records;
  }
  static Name id_of(uint32_t record) { return {"step-", record}; }
  // The depot whose tag the record with this seed carries too, if any.
  std::optional<size_t> depot_of(uint64_t seed) const {
    Random random(~seed);
    if (!random.chance(plan_.settings.several_tag_fraction)) return std::nullopt;
    return depots_.draw(random);
  }
  SharedTags& depots() { return depots_; }

  // Of each pair, the first checks each record of a page, and the second then checks the page.
  Flaw check_latest(const Shipment& shipment, Bytes tag, const client::Record& record, uint64_t seed) const;
  static Flaw check_latest(const Shipment& shipment, const client::Page& page);
  // The read began at the shipment's cursor. The records must go on from what it has seen, and are added to
  // that.
  Flaw check_range(Shipment& shipment, Bytes tag, const client::Page& page, const client::Record& record,
                   uint64_t seed) const;
  static Flaw check_range(const Shipment& shipment, const client::Page& page);
  // Tells `depots` of the shipment's last record.
  void note_last_record(const Shipment& shipment);
  void note_last_record(const Shipment& shipment, std::optional<size_t> its_depot) {
    if (its_depot) depots_.note(*its_depot, {shipment.last_seq, shipment.last_sent_unix_ms});
  }

 private:
  Flaw check_record(Bytes tag, uint32_t index, const client::Record& record, uint64_t seed) const;

  const Plan& plan_;
  std::string prefix_;
  uint64_t salt_;
  SharedTags depots_;
};

}  // namespace metalog::bench

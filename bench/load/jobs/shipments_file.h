// Carries the live shipments from one run to the next, so that a log is aged once and measured many times.
#pragma once

#include "bench/load/jobs/shipment.h"

namespace metalog::bench {

struct ShipmentsFile {
  // Reads the settings' file, and gives `rules` what it knows of the depots. It fails for a file that doesn't
  // describe this cluster's log.
  static Result<std::vector<Shipment>> load(const Plan& plan, ShipmentRules& rules);
  // Empties the file before a run that appends. If that is cut short, the next must not expect old histories.
  static Status withdraw(const Plan& plan);
  static Status save(const Plan& plan, ShipmentRules& rules, std::vector<Shipment> shipments);

  ClusterId cluster{};
  uint64_t several_tags_bits = 0;  // The fraction of records with a depot's tag, which says which have one.
  SharedTags::Known depots;
  std::vector<Shipment> shipments;
};

}  // namespace metalog::bench

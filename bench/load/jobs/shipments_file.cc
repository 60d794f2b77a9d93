#include "bench/load/jobs/shipments_file.h"

#include <bit>
#include <filesystem>
#include <fstream>

#include "bench/load/checked_file.h"

namespace metalog::bench {
namespace {

constexpr Bytes kHeader = "metalog-shipments 1\n";

}  // namespace

Result<std::vector<Shipment>> ShipmentsFile::load(const Plan& plan, ShipmentRules& rules) {
  const std::string& path = plan.settings.shipments_path;
  std::error_code error;
  if (!std::filesystem::exists(path, error)) {
    if (plan.settings.job == JobKind::kAge) return std::vector<Shipment>();
    return Failure{text("there is no ", path, "; `bench age` makes it")};
  }
  if (std::filesystem::file_size(path, error) == 0)
    return Failure{text(path, " is in use, or was lost by a run that was cut short; remove it to age anew")};
  auto file = load_checked<ShipmentsFile>(path, kHeader, "a file of shipments");
  if (!file) return file.failure();
  if (file->cluster != plan.cluster) return Failure{text(path, " has another cluster's shipments")};
  const auto several_tags = std::bit_cast<double>(file->several_tags_bits);
  if (several_tags != plan.settings.several_tag_fraction)
    return Failure{text("the shipments of ", path, " need --several-tags ", several_tags)};
  if (!rules.depots().adopt(file->depots)) return Failure{text(path, " has other depots than this version")};
  return std::move(file->shipments);
}

Status ShipmentsFile::withdraw(const Plan& plan) {
  const std::string& path = plan.settings.shipments_path;
  if (!std::ofstream(path, std::ios::trunc)) return Failure{text("cannot write ", path)};
  return {};
}

Status ShipmentsFile::save(const Plan& plan, ShipmentRules& rules, std::vector<Shipment> shipments) {
  const ShipmentsFile file{.cluster = plan.cluster,
                           .several_tags_bits = std::bit_cast<uint64_t>(plan.settings.several_tag_fraction),
                           .depots = rules.depots().known(),
                           .shipments = std::move(shipments)};
  return save_checked(plan.settings.shipments_path, kHeader, encoded(file));
}

}  // namespace metalog::bench

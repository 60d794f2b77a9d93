// The records that `fill` writes. They follow from the settings, so a later run knows what to expect.
#pragma once

#include <algorithm>
#include <charconv>

#include "bench/load/contents.h"
#include "bench/load/settings.h"
#include "common/base/text.h"

namespace metalog::bench {

class DataSet {
 public:
  struct Place {
    uint64_t tag = 0;
    uint64_t index = 0;
  };

  // The count of records is rounded up to whole tags.
  explicit DataSet(const Settings& settings)
      : prefix_(text(kTagPrefix, "fill/", settings.name, '/')),
        common_tag_(settings.common_tag ? text(kTagPrefix, "all/", settings.name) : ""),
        per_tag_(std::min(settings.records_per_tag, settings.records)),
        tags_((settings.records + per_tag_ - 1) / per_tag_) {}

  const std::string& prefix() const { return prefix_; }
  // The further tag of every record, or empty.
  Bytes common_tag() const { return common_tag_; }
  uint64_t tags() const { return tags_; }
  uint64_t records_per_tag() const { return per_tag_; }
  uint64_t records() const { return tags_ * per_tag_; }
  Name tag_name(uint64_t tag) const { return {prefix_, tag}; }
  static Name id_of(uint64_t index) { return {kIdPrefix, index}; }
  static std::optional<uint64_t> index_of(Bytes id) {
    uint64_t index = 0;
    if (!id.starts_with(kIdPrefix)) return std::nullopt;
    const auto error = std::from_chars(id.data() + kIdPrefix.size(), id.data() + id.size(), index, 16).ec;
    return error == std::errc() ? std::optional(index) : std::nullopt;
  }

  // Many tags are written in turn, so that each one's records lie scattered as a shipment's do.
  Place place_of(uint64_t record) const {
    const uint64_t first_tag = record / (kTagsInTurn * per_tag_) * kTagsInTurn;
    const uint64_t width = std::min(kTagsInTurn, tags_ - first_tag);
    const uint64_t within = record - first_tag * per_tag_;
    return {first_tag + within % width, within / width};
  }

 private:
  static constexpr Bytes kIdPrefix = "record-";
  static constexpr uint64_t kTagsInTurn = 100'000;

  std::string prefix_;
  std::string common_tag_;
  uint64_t per_tag_;
  uint64_t tags_;
};

}  // namespace metalog::bench

// The postings of the benchmark. Each follows from its sequence number, so every answer can be checked.
#pragma once

#include <string>

#include "common/base/random.h"
#include "server/storage/index/index.h"

namespace metalog::bench {

inline constexpr uint64_t kLongTagPostings = 100'000;
inline constexpr uint64_t kLongTag = uint64_t{1} << 60;

struct Target {
  ShardId shard;
  TagKey key;
};

struct Workload {
  enum class Shape { kShipments, kSingles, kOneTag };
  static constexpr uint64_t kShipmentRecords = 20;
  static constexpr uint64_t kStride = 4096;
  // A shipment's records are spread over this many: about 4 s of a loop at full load.
  static constexpr uint64_t kShipmentSpan = kShipmentRecords * kShipmentRecords * kStride;

  uint64_t tag_of(uint64_t seq) const {
    if (shape != Shape::kShipments) return shape == Shape::kSingles ? seq : 0;
    const uint64_t step = seq % kShipmentRecords;
    const uint64_t rank = seq / kShipmentRecords + (kShipmentRecords - step) * kStride;
    // Each step visits its shipments in another order.
    return rank / kStride * kStride + rank * (Random(step).next() | 1) % kStride;
  }
  static Target target(uint64_t tag) {
    Random random(tag);
    return {static_cast<ShardId>(tag % 5), {random.next(), random.next()}};
  }
  // A loop has about a fifth of the cluster's records. Its log here takes 300 bytes for each.
  static Posting posting(uint64_t seq) {
    return {SeqNum(5 * seq),
            1'700'000'000'000 + seq / 400,
            {seq * 300, 290},
            static_cast<uint32_t>(Random(seq).next()) | 1};
  }
  bool holds(uint64_t tag, const Posting& found) const {
    const uint64_t seq = found.seq.value / 5;
    return tag_of(seq) == tag && found.id_hash == posting(seq).id_hash &&
           found.location.position == posting(seq).location.position;
  }

  Shape shape = Shape::kShipments;
  uint64_t postings = 10'000'000;
  uint64_t rate = 1'000'000;
  uint64_t keep = 0;  // If set, it trims and forgets all but this many, every 400,000.
};

}  // namespace metalog::bench

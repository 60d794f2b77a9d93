// Finds a life's whole points: those for which every stream has its shards' bases and their logs. All calls
// block, and it remembers what it has read.
#pragma once

#include <map>
#include <span>

#include "server/backup/continuous/layout.h"

namespace metalog::backup {

struct WholePoint {
  // One stream's.
  struct Part {
    Head based;  // The last from before the point. Its bases are the point's.
    uint64_t last_object = 0;
  };

  // Its writer's clock may have been slow. That of the log is agreed on by a majority.
  uint64_t time_ms() const { return std::max(name.time_ms, state.time_ms()); }

  Life life;
  PointName name;
  State state;
  std::vector<Part> parts;
};

class LifeReader {
 public:
  using Test = std::function<bool(const State&)>;

  LifeReader(Bucket& bucket, const Life& life) : bucket_(bucket), life_(life) {}

  // These are null if there is none, and pass over what is damaged.
  Result<const Head*> newest_head(uint32_t stream) { return head_upto(stream, UINT64_MAX); }
  // The test must hold for the older heads, and then never again.
  Result<const Head*> last_head_where(uint32_t stream, const std::function<bool(const Head&)>& holds);

  // The points are in order, newest first. `fits` must hold for the older ones, and then never again.
  Result<std::optional<WholePoint>> newest_whole(std::span<const PointName> points,
                                                 const Test& fits = nullptr);
  Result<std::optional<WholePoint>> if_whole(const PointName& point);

 private:
  Result<const Head*> head_upto(uint32_t stream, uint64_t number);
  bool reaches(uint32_t stream, const Head& head, const State& state) const;
  Result<bool> is_too_new(const PointName& point, const Test& fits);
  Result<std::optional<WholePoint::Part>> part_of(uint32_t stream, const State& state);

  Bucket& bucket_;
  const Life life_;
  std::map<std::pair<uint32_t, uint64_t>, std::optional<Head>> heads_;  // The answers of `head_upto`.
};

}  // namespace metalog::backup

// The digests of the texts that a loop's primaries have lately found their keys to have.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "common/wire/record.h"
#include "common/wire/tag.h"

namespace metalog::storage {

class KnownOwners {
 public:
  // In another epoch, another primary may have given the key to another text.
  std::optional<uint64_t> find(const TagKey& key, Epoch epoch) {
    if (const auto found = newer_.find(key); found != newer_.end() && found->second.epoch == epoch)
      return found->second.digest;
    const auto found = older_.find(key);
    if (found == older_.end() || found->second.epoch != epoch) return std::nullopt;
    const uint64_t digest = found->second.digest;
    add(key, epoch, digest);
    return digest;
  }
  void add(const TagKey& key, Epoch epoch, uint64_t digest) {
    if (newer_.size() == kGeneration) older_ = std::exchange(newer_, {});
    newer_[key] = {epoch, digest};
  }

 private:
  struct Owner {
    Epoch epoch;
    uint64_t digest = 0;
  };
  using Owners = boost::unordered_flat_map<TagKey, Owner>;

  // An append needs all its keys known at once, while those of others are read too.
  static constexpr size_t kGeneration = 3 * kMaxAppendRecords * (kMaxAlsoTags + 1);

  Owners newer_;
  Owners older_;
};

}  // namespace metalog::storage

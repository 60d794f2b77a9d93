#include "server/sequencer/raft/salvage.h"

namespace metalog::raft {
namespace {

constexpr size_t kEnoughBytes = 256 * kKiB;

}  // namespace

std::vector<Bytes> Salvage::sequel(MetaIndex last, uint64_t last_hash) const {
  std::vector<Bytes> sequel;
  for (size_t size_bytes = 0; size_bytes < kEnoughBytes; size_bytes += sequel.back().size()) {
    Bytes next;
    for (auto [one, end] = entries_.equal_range(++last); one != end; ++one) {
      // Of two that fit, the later term's has replaced the other.
      const std::optional<EntryHeader> header = verify_entry(one->second, last_hash);
      if (header && (next.empty() || header->term > header_of(next).term)) next = one->second;
    }
    if (next.empty()) break;
    sequel.push_back(next);
    last_hash = header_of(next).hash;
  }
  return sequel;
}

}  // namespace metalog::raft

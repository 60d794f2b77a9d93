#include "server/sequencer/raft/salvage.h"

namespace metalog::raft {

// Whichever entry was committed in a salvaged one's place, a leader of that term or a later one did it.
bool Salvage::proves_loss(MetaIndex last, Term last_term) const {
  return last < commit_ || !rivals(commit_, last_term).empty();
}

std::vector<Bytes> Salvage::rivals(MetaIndex last, Term last_term) const {
  std::vector<Bytes> rivals;
  size_t size_bytes = 0;
  for (const auto& [index, entry] : entries_) {
    if (index > last || size_bytes >= kEnoughSalvageBytes) break;
    if (header_of(entry).term > last_term) size_bytes += rivals.emplace_back(entry).size();
  }
  return rivals;
}

std::vector<Bytes> Salvage::newest(MetaIndex after) const {
  std::vector<Bytes> newest;
  size_t size_bytes = 0;
  for (auto one = entries_.rbegin();
       one != entries_.rend() && one->first > after && size_bytes < kEnoughSalvageBytes; ++one)
    size_bytes += newest.emplace_back(one->second).size();
  return newest;
}

std::vector<Bytes> Salvage::sequel(MetaIndex last, uint64_t last_hash) const {
  std::vector<Bytes> sequel;
  for (size_t size_bytes = 0; size_bytes < kEnoughSalvageBytes; size_bytes += sequel.back().size()) {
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

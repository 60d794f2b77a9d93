#include "server/ordering/completions.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/varint.h"
#include "common/wire/record.h"

namespace metalog {
namespace {

// So that a small step back is as short as a small step forward.
uint64_t fold_sign(uint64_t change) { return change << 1 ^ (0 - (change >> 63)); }
uint64_t unfold_sign(uint64_t folded) { return folded >> 1 ^ (0 - (folded & 1)); }

}  // namespace

void append_linked_records(std::string& out, std::span<const LinkedRecords> list) {
  LinkedRecords previous;
  for (const LinkedRecords& next : list) {
    CHECK(next.first >= previous.first);
    char bytes[4 * kMaxVarintBytes];
    char* end = bytes;
    for (const uint64_t number : {next.first - previous.first, fold_sign(next.attempt - previous.attempt),
                                  uint64_t{next.count}, uint64_t{next.shard}}) {
      end = write_varint(end, number);
    }
    out.append(bytes, end);
    previous = next;
  }
}

bool take_linked_records(Bytes in, std::vector<LinkedRecords>& list) {
  constexpr uint64_t kMaxFirst = uint64_t{1} << 62;
  for (LinkedRecords next; !in.empty(); list.push_back(next)) {
    uint64_t growth = 0;
    uint64_t change = 0;
    uint64_t count = 0;
    uint64_t shard = 0;
    if (!take_varint(in, growth) || !take_varint(in, change) || !take_varint(in, count) ||
        !take_varint(in, shard) || growth > kMaxFirst - next.first || count == 0 ||
        count > kMaxAppendRecords || shard > std::numeric_limits<ShardId>::max()) {
      return false;
    }
    next = {next.first + growth, next.attempt + unfold_sign(change), static_cast<uint16_t>(count),
            static_cast<ShardId>(shard)};
  }
  return true;
}

bool ShardLinks::is_advanced_by(const wire::ClosedLinks& closed) const {
  return (closed.unlisted && !unlisted_closed) ||
         (!completions.empty() && completions.front().last() <= closed.through);
}

void ShardLinks::close(const wire::ClosedLinks& closed) {
  closed_through = std::max(closed_through, closed.through);
  unlisted_closed |= closed.unlisted;
  completions.erase(completions.begin(), completions.end() - std::ssize(completions_after(closed_through)));
  // A flood's memory goes back.
  constexpr size_t kKeptRoom = 1024;
  if (completions.capacity() > kKeptRoom + 8 * completions.size()) completions.shrink_to_fit();
}

std::span<const Completion> ShardLinks::completions_after(SeqNum seq) const {
  const std::span all(completions);
  return {std::ranges::upper_bound(all, seq, {}, &Completion::last), all.end()};
}

}  // namespace metalog

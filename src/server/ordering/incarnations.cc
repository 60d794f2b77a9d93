#include "server/ordering/incarnations.h"

#include <charconv>
#include <iomanip>

#include "common/base/text.h"

namespace metalog {
namespace {

constexpr int kRestoreIdDigits = 16;

bool begins_with_restore(const Incarnations::Incarnation& one) {
  return Lineage{one.id, one.first}.restore().has_value();
}

}  // namespace

std::string format_restore_id(IncarnationId id) {
  return text(std::hex, std::setfill('0'), std::setw(kRestoreIdDigits), static_cast<uint64_t>(id));
}

std::optional<IncarnationId> parse_restore_id(std::string_view digits) {
  uint64_t bits = 0;
  const char* end = digits.data() + digits.size();
  if (digits.size() != kRestoreIdDigits || std::from_chars(digits.data(), end, bits, 16).ptr != end)
    return std::nullopt;
  return IncarnationId{bits};
}

std::optional<IncarnationId> Incarnations::last_restore() const {
  const auto found = std::find_if(kept.rbegin(), kept.rend(), begins_with_restore);
  return found == kept.rend() ? std::nullopt : std::optional(found->id);
}

std::optional<SeqNum> Incarnations::last_loss() const {
  const auto found = std::find_if(kept.rbegin(), kept.rend(), [](const Incarnation& one) {
    return begins_with_restore(one) && !is_lossless(one.id);
  });
  return found == kept.rend() ? std::nullopt : std::optional(found->tail_before);
}

void Incarnations::begin(const Incarnation& incarnation) {
  kept.push_back(incarnation);
  if (kept.size() <= kMaxKept) return;
  const auto old = kept.end() - kMaxKept - 1;
  if (old->tail_before == std::next(old)->tail_before && !is_of_restore(old->id)) {
    old->id = IncarnationId{};
    if (old != kept.begin() && std::prev(old)->id == IncarnationId{}) kept.erase(old);
  }
  if (kept.size() > 2 * kMaxKept) kept.erase(kept.begin());
}

bool Incarnations::continues(IncarnationId id, MetaIndex index, SeqNum tail) const {
  if (knows(id)) return reaches(id, index);
  const auto next = std::ranges::upper_bound(kept, index, {}, &Incarnation::first);
  return next != kept.begin() && std::prev(next)->id == IncarnationId{} &&
         std::prev(next)->tail_before == tail;
}

}  // namespace metalog

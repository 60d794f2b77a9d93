// The incarnations of the log. One begins whenever all the sequencers have started again, since their disks
// may then be copies from a backup. Nobody can tell that from inside. But whoever has seen a later part of
// the log can: it names an incarnation, and how far it has seen that incarnation go, and a restored metalog
// lacks the incarnation or ended it sooner.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "common/base/types.h"

namespace metalog {

// A restore's incarnation has an even ID, and that of an election by all an odd one.
inline IncarnationId id_for_restore(uint64_t bits) { return IncarnationId{(bits | 2) & ~uint64_t{1}}; }
inline IncarnationId id_for_election(uint64_t bits) { return IncarnationId{bits | 1}; }

inline bool is_of_restore(IncarnationId id) { return id == id_for_restore(static_cast<uint64_t>(id)); }

// Up to release 0.4.0, a restore paused only registered functions, and an upgrade must not pause the others
// afterwards. So the IDs of later restores begin with these 16 bits.
inline constexpr uint64_t kPausingRestoreBits = uint64_t{0x5e57} << 48;
// That of a handover with no loss begins with these. No number is given out twice after it.
inline constexpr uint64_t kLosslessRestoreBits = uint64_t{0x5e56} << 48;
inline bool is_lossless(IncarnationId restore) {
  return static_cast<uint64_t>(restore) >> 48 == kLosslessRestoreBits >> 48;
}
inline bool pauses_every_function(uint64_t restore) {
  return restore >> 48 == kPausingRestoreBits >> 48 || is_lossless(IncarnationId{restore});
}

// As `metalog restore --join` takes it.
std::string format_restore_id(IncarnationId id);
std::optional<IncarnationId> parse_restore_id(std::string_view digits);

// Which history a node has applied, and how far. All zero before the founding.
struct Lineage {
  // The restore that began this incarnation, if one did. The founding's ID is a hash, which may look like
  // one.
  std::optional<IncarnationId> restore() const {
    return first > MetaIndex(1) && is_of_restore(incarnation) ? std::optional(incarnation) : std::nullopt;
  }

  IncarnationId incarnation{};
  MetaIndex first;  // The entry that began it.
  MetaIndex newest;
};

struct Incarnations {
  struct Incarnation {
    IncarnationId id{};  // Zero for a run of old ones in which no record was ordered.
    MetaIndex first;     // The entry that began it.
    SeqNum tail_before;  // Where the incarnation before it ended.
  };

  // So many of the newest are kept whole, and as many older ones. Among those, a run of idle ones counts as
  // one, so that sequencers which keep restarting while storage is down push out none that it has seen.
  static constexpr size_t kMaxKept = 1024;

  void begin(const Incarnation& incarnation);

  // Zero before the founding.
  IncarnationId current() const { return kept.empty() ? IncarnationId{} : kept.back().id; }
  // Enough of it to tell two incarnations apart, for messages that are sent by the million.
  uint32_t current_in_short() const { return static_cast<uint32_t>(current()); }
  bool knows(IncarnationId id) const { return find(id) != kept.end(); }

  // Whether that incarnation is known, and didn't end before this entry or record.
  bool reaches(IncarnationId id, MetaIndex index) const {
    return knows(id) && (id == current() || index < std::next(find(id))->first);
  }
  bool reaches(IncarnationId id, SeqNum seq) const {
    return knows(id) && (id == current() || seq <= std::next(find(id))->tail_before);
  }

  // The same for one who has seen that entry and no later record, though its incarnation may be in an idle
  // run.
  bool continues(IncarnationId id, MetaIndex index, SeqNum tail) const;

  // Whether that entry, which has been applied here, is known to be of another incarnation.
  bool contradicts(IncarnationId id, MetaIndex index) const {
    return id != IncarnationId{} && at(index).value_or(id) != id;
  }
  // Whether `metalog restore` began an incarnation after this entry.
  bool restored_after(MetaIndex index) const {
    return std::any_of(std::ranges::upper_bound(kept, index, {}, &Incarnation::first), kept.end(),
                       [](const Incarnation& one) { return is_of_restore(one.id); });
  }
  std::optional<IncarnationId> last_restore() const;
  // Where the last restore that may have lost records cut the log.
  std::optional<SeqNum> last_loss() const;

  // The incarnation of an entry that has been applied. Empty if it is compacted.
  std::optional<IncarnationId> at(MetaIndex index) const {
    if (!kept.empty() && index >= kept.back().first) return current();
    const auto next = std::ranges::upper_bound(kept, index, {}, &Incarnation::first);
    if (next == kept.begin() || std::prev(next)->id == IncarnationId{}) return std::nullopt;
    return std::prev(next)->id;
  }

  std::vector<Incarnation>::const_iterator find(IncarnationId id) const {
    return id == IncarnationId{} ? kept.end() : std::ranges::find(kept, id, &Incarnation::id);
  }

  std::vector<Incarnation> kept;  // Oldest first.
};

}  // namespace metalog

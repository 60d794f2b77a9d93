// What sequencers say to the witnesses of their panel. See server/sequencer/raft/panel.h. All of it is sent
// from the third cluster version on. A `history` is that of the sender's WitnessPanel.
#pragma once

#include "common/wire/address.h"
#include "common/wire/message.h"

namespace metalog::wire {

// Of two logs, the one with the greater end is the newer.
struct LogEnd {
  auto operator<=>(const LogEnd&) const = default;

  Term term;
  MetaIndex index;
};

// The leader's newest entries. With none, it only asks for an answer.
struct Keep {
  static constexpr uint8_t kType = 120;
  Address leader{};  // These two are for a relay that passes it on.
  Address witness{};
  uint64_t history = 0;
  MetaIndex commit;
  MetaIndex first;
  std::vector<Bytes> entries;
  bool is_whole = false;  // They reach as far back as a witness keeps entries, or as the leader has them.
};

// The witness has synced this end, and every entry before it that the leader hadn't committed. It goes back
// the way that the Keep came.
struct Kept {
  static constexpr uint8_t kType = 121;
  Address leader{};
  Address witness{};
  LogEnd end;
  bool is_blank = false;  // It may have lost what it had synced before.
};

// In place of a Kept's end: the witness is in the middle of a slow write, and will answer when that ends.
inline constexpr LogEnd kStillWriting{Term::max(), MetaIndex::max()};
// The same, for one whose last read or write has failed. Release 0.6.0 ignores it, as any end past its own.
inline constexpr LogEnd kCannotWrite{Term::max(), MetaIndex()};

// From the candidate of an election by all. The witness first raises its era to this one.
struct AskKept {
  static constexpr uint8_t kType = 126;
  BootId asker{};
  uint64_t round = 0;
  uint64_t history = 0;
  LogEnd end;
  uint64_t era = 0;
};

// All of it is synced.
struct TellKept {
  static constexpr uint8_t kType = 127;
  BootId asker{};
  uint64_t round = 0;
  bool is_blank = false;
  uint64_t era = 0;
  LogEnd end;
  std::vector<Bytes> entries;  // The last ones, if its end is greater than the asker's.
};

// A witness keeps committed entries too, up to so many bytes in all. They mend a loss on every sequencer.
inline constexpr size_t kWitnessedBytes = 7 * kKiB;

// Each election by all begins a new era of terms.
inline constexpr uint64_t kTermsInEra = 1'000'000'000;
inline uint64_t era_of(Term term) { return term.value / kTermsInEra; }

}  // namespace metalog::wire

// The layout of a piece of a dispatcher's saved table. The engine knows it too, since it shows the pieces to
// tokens that may only list workflows.
#pragma once

#include <optional>

#include "common/wire/codec.h"
#include "common/wire/tag.h"

namespace metalog::dispatcher {

// What a workflow's last note says. Saved tables have these values.
enum class Phase : uint8_t {
  kRunning,
  kWaiting,
  kRetrying,
  kLost,  // Its history is gone. It stays until its parent has been told.
  kEnded,
  kSelfRun,  // Its own process runs it, so only lists need it. No note but a start or a result changes that.
};

// Hashes of the name that a step gives its limit.
struct LimitName {
  static LimitName of(Bytes name, const TagHasher& hasher);

  uint64_t whole = 0;
  uint64_t stem = 0;  // What precedes its first slash.
};

// What a workflow's last suspension says of the limit that its next steps have.
struct LimitWait {
  LimitName name;
  uint64_t suspension = 0;
  uint16_t places = 0;
};

namespace table_piece {

inline constexpr uint8_t kVersion = 3;
// From cluster version 3 on. It adds rows for departures, which have only a start, with the phase kEnded, and
// ends each other row with a RowOrigin.
inline constexpr uint8_t kVersionWithDepartures = 4;
inline constexpr Bytes kPiecePrefix = "piece/";

// Version 1 has only these parts of a header and of a row.
struct HeaderStart {
  uint8_t version = kVersion;
  uint64_t as_of = 0;
  uint64_t first = 0;
  uint64_t last = 0;
};

struct RowStart {
  ShortBytes id;
  Phase phase{};
  uint64_t due_ms = 0;
  uint32_t started_low = 0;
  uint16_t failures = 0;
  std::optional<uint64_t> wall_due_ms;
};

struct HeaderEnd {
  uint64_t erasures = 0;
  bool has_parents = false;
};

struct RowEnd {
  uint16_t started_high = 0;
  Bytes parents;
};

// Since version 3. So many hashes of labels follow it.
struct RowTraits {
  bool is_new = false;
  uint32_t active_s = 0;
  uint32_t fair_key = 0;
  std::optional<LimitWait> limit;
  uint8_t labels = 0;
};

struct RowOrigin {
  ShortBytes version;
  ShortBytes traceparent;
};

template <class Start, class End>
struct Parts {
  Start start;
  End end;
};
using PieceHeader = Parts<HeaderStart, HeaderEnd>;  // Rows follow it.

[[nodiscard]] bool take_header(Bytes& piece, PieceHeader& header);
// The same rows with no version and no trace. Empty if the piece is malformed.
Buffer without_origins(Bytes piece);

}  // namespace table_piece
}  // namespace metalog::dispatcher

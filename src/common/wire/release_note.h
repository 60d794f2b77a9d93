// A queue's value alone says which of its items are done. So before a release lets a trim take the value, the
// engine appends a note to the items, which has the number of the value's record. It is no job.
#pragma once

#include <charconv>

#include "common/base/text.h"

namespace metalog::wire {

// The first note has just this as its request ID, so one lookup shows that a queue has never had any.
inline constexpr Bytes kReleaseNoteKind = "$released/";
// No item of a job begins so.
inline constexpr Bytes kReleaseNoteStart = R"({"released":)";

inline std::string release_note_for(uint64_t value) { return text(kReleaseNoteStart, value, '}'); }

// Zero if the record is no such note.
inline uint64_t released_value_in(Bytes id, Bytes data) {
  uint64_t value = 0;
  if (id.starts_with(kReleaseNoteKind) && data.starts_with(kReleaseNoteStart))
    std::from_chars(data.begin() + kReleaseNoteStart.size(), data.end(), value);
  return value;
}

}  // namespace metalog::wire

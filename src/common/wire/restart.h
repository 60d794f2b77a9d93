// How a failed workflow and the copy that restarts it name each other. Neither record is a note.
#pragma once

#include <string>

#include "common/base/buffer.h"

namespace metalog::wire {

// It follows the failed workflow's result, and has the copy's ID as `as`. The last one counts.
inline constexpr Bytes kRestartedPrefix = "restarted/";
// It ends the batch that begins the copy, and has the failed workflow's ID as `of`.
inline constexpr Bytes kCopyId = "restart";
// Either has a tag and a step's name, which JSON may have escaped.
inline constexpr size_t kMostRestartBytes = 4096;

constexpr bool names_a_restart(Bytes id) { return id.starts_with(kRestartedPrefix) || id == kCopyId; }

// The default IDs of a copy: `ship~2` for `ship`, and `ship~3` for `ship~2` if that is a copy itself.
std::string first_copy_of(Bytes workflow);
std::string next_copy_after(Bytes copy);

}  // namespace metalog::wire

// How a failed workflow and the copy that restarts it name each other. Neither record is a note.
#pragma once

#include <functional>
#include <string>

#include "common/base/buffer.h"
#include "common/base/types.h"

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

// The held tag that lists a workflow's restarts, and so outlives it. It is in the workflow's shard, so that
// an erasure needs no other. Each restart adds a record with kRestartedPrefix and `as` before it makes its
// copy, and one that also has `copied` once it knows whether it has.
inline constexpr Bytes kRestartsInfix = "~restarts-";
std::string restarts_tag_of(Bytes workflow, const std::function<ShardId(Bytes tag)>& home_of);

// Whoever may append to a workflow can write its list. So each record there has this as a further tag, which
// takes the right to append to the copy as well. Release 0.6.0 wrote them without this seal.
std::string seal_of(Bytes copy);

}  // namespace metalog::wire

// How objects' request IDs begin, and their tags end. See docs/protocol/objects.md.
#pragma once

#include "common/base/buffer.h"
#include "common/wire/workflow.h"

namespace metalog {

inline constexpr Bytes kStateKind = "$state/";
inline constexpr Bytes kOperationKind = "$op/";
inline constexpr Bytes kMarkKind = "$mark/";
inline constexpr Bytes kPriorityKind = "$priority/";
inline constexpr Bytes kLeaseKind = "$lease/";
inline constexpr Bytes kFenceKind = "$fence/";
inline constexpr Bytes kQueueKind = "$queue/";

// Such a record leaves an object's value as it is. A token that may only signal can send those to any name,
// and must not spoil an object with them.
inline bool is_note_of_an_object(Bytes id) {
  return id.starts_with(kPriorityKind) || id.starts_with(kFenceKind) || id.starts_with(wire::kSignalPrefix);
}

// Only a queue's consumers can give its room back, so these records pass where a new hold is refused.
inline bool serves_a_take(Bytes id) { return id.starts_with(kQueueKind) || id.starts_with(kLeaseKind); }

// Of the tag that has a queue's jobs. Every record there is one, whatever its ID, but for a release's note.
inline constexpr Bytes kItemsEnding = "/$items";
inline constexpr Bytes kDeadLettersEnding = "/$dead";

// A take must be able to move a job there, or its room would never come back either.
inline bool has_dead_letters(Bytes tag) {
  return tag.ends_with(kItemsEnding) &&
         tag.substr(0, tag.size() - kItemsEnding.size()).ends_with(kDeadLettersEnding);
}

}  // namespace metalog

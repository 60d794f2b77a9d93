// How objects' request IDs begin, and their tags end. See docs/protocol/objects.md.
#pragma once

#include "common/base/buffer.h"

namespace metalog {

inline constexpr Bytes kStateKind = "$state/";
inline constexpr Bytes kOperationKind = "$op/";
inline constexpr Bytes kMarkKind = "$mark/";
inline constexpr Bytes kPriorityKind = "$priority/";
inline constexpr Bytes kLeaseKind = "$lease/";
inline constexpr Bytes kFenceKind = "$fence/";
inline constexpr Bytes kQueueKind = "$queue/";

// Of the tag that has a queue's jobs. Every record there is one, whatever its ID.
inline constexpr Bytes kItemsEnding = "/$items";
inline constexpr Bytes kDeadLettersEnding = "/$dead";

}  // namespace metalog

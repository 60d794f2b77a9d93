#include "server/engine/query.h"

namespace metalog::engine {

Refusal Query::beyond(SeqNum tail) const {
  return {
      wire::ErrorCode::kBeyondTail,
      text(furthest() == after ? "`after`" : "`upto`", " is ", furthest(), ", but the log ends at ", tail),
      tail};
}

Refusal trimmed(SeqNum before) {
  return {wire::ErrorCode::kTrimmed,
          text("the answer would include trimmed records; those below ", before, " are gone"), before};
}

}  // namespace metalog::engine

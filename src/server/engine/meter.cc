#include "server/engine/meter.h"

#include "common/wire/object_ids.h"
#include "common/wire/workflow.h"

namespace metalog::engine {

// No trim frees a waiting job or a workflow's signal, so those must leave room for the appends that finish
// them. A signal may be what its workflow needs to end, so signals get half of the reserve.
wire::QuotaRoom Meter::room_for(const RecordView& first, uint64_t size_bytes, uint64_t doubtful_bytes) const {
  using enum wire::QuotaRoom;
  const uint64_t limit = quota_.stored_bytes;
  if (limit == 0) return kSome;
  const uint64_t stored = stored_bytes() + doubtful_bytes;
  const uint64_t reserve = limit / 4;
  if (stored >= limit + reserve) return kNone;
  const bool is_job = first.tag.ends_with(kItemsEnding);
  if (serves_a_take(first.id)) return kSome;
  // A take needs the dead letters too. They leave room for the values that drop their jobs.
  if (has_dead_letters(first.tag))
    return stored + size_bytes <= limit + reserve - reserve / 8 ? kSome : kNone;
  if ((is_job || first.id.starts_with(wire::kSignalPrefix)) && stored + size_bytes > limit + reserve / 2)
    return kNone;
  return stored < limit ? kSome : is_job ? kNone : kReserve;
}

}  // namespace metalog::engine

#include "server/objects/fence_offset.h"

#include "common/wire/workflow.h"
#include "server/objects/ledger.h"
#include "server/ordering/incarnations.h"

namespace metalog::objects {
namespace {

constexpr Bytes kOffsetKind = "$offset/";
// The clock must outrun the lost log's records. At this pace, fences fit a double until the year 2112.
constexpr uint64_t kFencesPerMs = 2000;

}  // namespace

Task<Reply<uint64_t>> FenceOffset::get(const World& world) {
  World engines = world.as_engine();
  const Task<Reply<std::string>> asking =
      from_callback<Reply<std::string>>([&](const auto& done) { engines.log->erasures(UINT64_MAX, done); });
  const Reply<std::string> told = co_await asking;
  if (!told) co_return told.error();
  const auto restore = static_cast<uint64_t>(decode<wire::ErasedTags>(*told).value().last_restore);
  // Any other restore was at cluster version 1, where an engine that knows of no offset may grant the next
  // lease.
  if (!pauses_every_function(restore)) co_return 0;
  Cell cell(engines, kOffsetKind, text(wire::kDispatchersPrefix, "fences"));
  while (known_.restore != restore) {
    const Reply<Snapshot> snapshot = co_await cell.open();
    if (!snapshot) co_return snapshot.error();
    const Reply<FenceOffsetValue> stored = value_in<FenceOffsetValue>(*snapshot);
    if (!stored) co_return stored.error();
    if (stored->restore == restore) {
      known_ = *stored;
      break;
    }
    const uint64_t next_fence =
        std::max(engines.timers.unix_ms() * kFencesPerMs, stored->offset + snapshot->tail);
    const Task<Reply<uint64_t>> writing = cell.write(
        snapshot->last, encoded(FenceOffsetValue{.restore = restore, .offset = next_fence - snapshot->tail}));
    const Reply<uint64_t> written = co_await writing;
    if (!written && !failed_with(written, ErrorCode::kConflict)) co_return written.error();
  }
  co_return known_.offset;
}

}  // namespace metalog::objects

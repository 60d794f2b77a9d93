#include "server/engine/foreign_notes.h"

#include "common/wire/record.h"
#include "common/wire/workflow.h"

namespace metalog::engine {
namespace {

// Such as "signal/", "workflow/suspend/" or "workflow/start".
Bytes kind_of(Bytes id) {
  const size_t slash = id.find('/', id.starts_with(wire::kWorkflowPrefix) ? wire::kWorkflowPrefix.size() : 0);
  return slash == Bytes::npos ? id : id.substr(0, slash + 1);
}

}  // namespace

Buffer without_foreign_data(Bytes items, const Env& env, Address client) {
  Buffer shown;
  Buffer blank;
  for (Item item; take_item(items, item);) {
    const RecordView& record = item.record;
    const bool is_foreign = !wire::is_dispatchers(record.tag) && !env.may_read(client, record.tag);
    blank.clear();
    if (is_foreign)
      append_record(blank, record.tag, kind_of(record.id), {}, is_tombstone(record) ? "" : "{}");
    append_item(shown, item.seq, item.time_ms, is_foreign ? blank.view() : record.bytes);
  }
  return shown;
}

}  // namespace metalog::engine

#include "server/engine/foreign_notes.h"

#include "common/base/json_view.h"
#include "common/base/text.h"
#include "common/wire/record.h"
#include "common/wire/workflow.h"

namespace metalog::engine {
namespace {

// Such as "signal/", "workflow/suspend/" or "workflow/start".
Bytes kind_of(Bytes id) {
  const size_t slash = id.find('/', id.starts_with(wire::kWorkflowPrefix) ? wire::kWorkflowPrefix.size() : 0);
  return slash == Bytes::npos ? id : id.substr(0, slash + 1);
}

std::string timer_of(const RecordView& note) {
  if (is_tombstone(note)) return "";
  const json::View until =
      note.id.starts_with(wire::kSuspendPrefix) ? json::View::of(note.data)["until"] : json::View();
  return until.number() ? text(R"({"until":)", until.spelling(), '}') : "{}";
}

}  // namespace

Buffer without_foreign_data(Bytes items, const Env& env, Address client) {
  Buffer shown;
  Buffer blank;
  for (Item item; take_item(items, item);) {
    const RecordView& record = item.record;
    const bool is_foreign = !wire::is_dispatchers(record.tag) && !env.may_read(client, record.tag);
    blank.clear();
    if (is_foreign) append_record(blank, record.tag, kind_of(record.id), {}, timer_of(record));
    append_item(shown, item.seq, item.time_ms, is_foreign ? blank.view() : record.bytes);
  }
  return shown;
}

}  // namespace metalog::engine

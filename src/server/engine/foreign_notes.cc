#include "server/engine/foreign_notes.h"

#include <algorithm>

#include "common/base/json_view.h"
#include "common/base/text.h"
#include "common/wire/record.h"
#include "common/wire/table_piece.h"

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

// The dispatchers' own records in these have only IDs, states, timers, counts and hashes, but for the
// origins in a table's pieces. Any other tag of theirs is hidden.
bool is_for_lists(Bytes tag) {
  constexpr std::array<Bytes, 5> kKinds{"notes", "dispatchers", "completed", "failed", "cancelled"};
  if (!wire::is_dispatchers(tag)) return false;
  tag.remove_prefix(wire::kDispatchersPrefix.size());
  return std::ranges::count(kKinds, tag.substr(0, tag.find('/'))) > 0;
}

bool may_see_whole(const RecordView& record, const Env& env, Address client) {
  bool is_allowed = is_for_lists(record.tag);
  const auto consider = [&](Bytes tag) {
    is_allowed |= !wire::is_dispatchers(tag) && env.may_read(client, tag);
  };
  consider(record.tag);
  record.for_each_also(consider);
  return is_allowed;
}

}  // namespace

Buffer without_foreign_data(Bytes items, const Env& env, Address client) {
  Buffer shown;
  Buffer blank;
  for (Item item; take_item(items, item);) {
    const RecordView& record = item.record;
    blank.clear();
    if (!may_see_whole(record, env, client)) {
      append_record(blank, record.tag, kind_of(record.id), {}, timer_of(record));
    } else if (is_for_lists(record.tag) && record.id.starts_with(dispatcher::table_piece::kPiecePrefix)) {
      append_record(blank, record.tag, record.id, {},
                    dispatcher::table_piece::without_origins(record.data).view());
    }
    append_item(shown, item.seq, item.time_ms | (item.batch_continues ? kBatchContinues : 0),
                blank.empty() ? record.bytes : blank.view());
  }
  return shown;
}

}  // namespace metalog::engine

#include "common/wire/chosen_ids.h"

#include "common/base/json_view.h"
#include "common/wire/object_ids.h"

namespace metalog::wire {
namespace {

constexpr size_t kStepKeyDigits = 32;

// A second workflow with this ID would give its steps the same keys, unless its caller gives it a key.
bool starts_without_own_key(Bytes input) {
  bool is_workflows = false;
  std::string key;
  json::View::of(input).for_each_member([&](const json::View& name, const json::View& value) {
    is_workflows |= name.spelling() == R"("workflow_format")";
    if (name.spelling() == R"("key")") key = value.text();
  });
  return is_workflows && (key.empty() || (key.starts_with(kClusterKeyPrefix) &&
                                          key.find('/', kClusterKeyPrefix.size()) == Bytes::npos));
}

// A workflow's own signal carries its sender's tag, whose history shows that it was sent. A caller's may have
// a further tag and such an ID too, but it names no life of a sender.
bool is_sent_by_a_workflow(const RecordView& signal) {
  if (signal.also.empty() || signal.id.size() != kSignalPrefix.size() + kStepKeyDigits) return false;
  bool names_life = false;
  json::View::of(signal.data).for_each_member([&](const json::View& name, const json::View& value) {
    names_life |= name.spelling().starts_with(R"("life_)") && value.spelling() == "null";
  });
  return names_life;
}

}  // namespace

bool has_chosen_id(const RecordView& record, bool is_erased) {
  const Bytes id = record.id;
  if (id.starts_with(kOperationKind)) return !id.substr(kOperationKind.size()).starts_with(kDrawnIdPrefix);
  if (id == kInputId) return is_erased || starts_without_own_key(record.data);
  if (!id.starts_with(kSignalPrefix)) return false;
  return !id.substr(kSignalPrefix.size()).starts_with(kDrawnIdPrefix) && !is_sent_by_a_workflow(record);
}

}  // namespace metalog::wire

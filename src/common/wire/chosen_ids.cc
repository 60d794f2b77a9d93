#include "common/wire/chosen_ids.h"

#include "common/base/json_view.h"
#include "common/wire/object_ids.h"

namespace metalog::wire {
namespace {

constexpr size_t kStepKeyDigits = 32;

std::optional<std::string> id_of_start(Bytes input) {
  bool is_workflows = false;
  std::string key;
  json::View::of(input).for_each_member([&](const json::View& name, const json::View& value) {
    is_workflows |= name.spelling() == R"("workflow_format")";
    if (name.spelling() == R"("key")") key = value.text();
  });
  if (!is_workflows) return {};
  const bool is_only_clusters =
      key.starts_with(kClusterKeyPrefix) && key.find('/', kClusterKeyPrefix.size()) == Bytes::npos;
  return std::string(kInputId) + (key.empty() || is_only_clusters ? "" : '\n' + key);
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

bool is_chosen(const RecordView& record) {
  const Bytes id = record.id;
  if (id.starts_with(kOperationKind)) return !id.substr(kOperationKind.size()).starts_with(kDrawnIdPrefix);
  if (!id.starts_with(kSignalPrefix)) return false;
  return !id.substr(kSignalPrefix.size()).starts_with(kDrawnIdPrefix) && !is_sent_by_a_workflow(record);
}

}  // namespace

std::optional<std::string> chosen_id_of(const RecordView& record, bool is_erased) {
  if (record.id == kInputId) return is_erased ? std::string(kInputId) : id_of_start(record.data);
  return is_chosen(record) ? std::optional(std::string(record.id)) : std::nullopt;
}

}  // namespace metalog::wire

#include "server/workflows/notes.h"

#include <nlohmann/json.hpp>

#include "common/base/backoff.h"
#include "common/base/random.h"
#include "common/wire/record.h"
#include "common/wire/workflow.h"

namespace metalog::dispatcher {
namespace {

using Json = nlohmann::json;

constexpr Duration kFirstBackoff = 100ms;
constexpr Duration kLongestBackoff = 60s;

// Anyone who may append could have written a note, so a field may be missing or of any type.
Json object_in(Bytes data) {
  Json json = Json::parse(data, nullptr, false);
  return json.is_object() ? std::move(json) : Json::object();
}

uint64_t number_in(const Json& value, uint64_t most) {
  const double number = value.is_number() ? value.get<double>() : 0;
  return static_cast<uint64_t>(std::clamp(number, 0.0, static_cast<double>(most)));
}

std::string text_in(const Json& value) { return value.is_string() ? value.get<std::string>() : ""; }

void apply_gone(Table& table, Bytes data) {
  Json gone = object_in(data);
  const auto handle = table.find(text_in(gone["id"]));
  if (handle && table.at(*handle).started == number_in(gone["started"], UINT32_MAX)) table.erase(*handle);
}

}  // namespace

// A call too many is harmless, so what can't be understood means "at once".
Suspension Suspension::parse(Bytes data) {
  Json json = Json::parse(data, nullptr, false);
  if (!json.is_object()) return {.until_ms = 0};
  Suspension suspension;
  if (const Json& until = json["until"]; !until.is_null())
    suspension.until_ms = number_in(until, Workflow::kNoTime);
  if (const Json& until = json["until_wall"]; until.is_number())
    suspension.until_wall_ms = number_in(until, Workflow::kNoTime);
  for (const Json& event : json["events"]) suspension.events.push_back(text_in(event));
  return suspension;
}

FailedCall FailedCall::parse(Bytes data) {
  Json json = object_in(data);
  return {text_in(json["error"]), static_cast<uint16_t>(number_in(json["attempt"], UINT16_MAX))};
}

std::string FailedCall::data() const {
  return Json{{"error", error}, {"attempt", attempt}}.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string gone_data(Bytes id, uint32_t started) {
  return Json{{"id", id}, {"started", started}}.dump(-1, ' ', false, Json::error_handler_t::replace);
}

uint64_t retry_at_ms(uint64_t failed_at_ms, unsigned failures, uint64_t salt) {
  const Duration longest = std::min(doubled(kFirstBackoff, std::max(failures, 1U) - 1, 10), kLongestBackoff);
  return failed_at_ms + Random(salt).between(longest * 3 / 4, longest) / 1ms;
}

void make_running(Table& table, Table::Handle handle) {
  table.set_phase(handle, Phase::kRunning);
  table.set_timer(handle, Workflow::kNoTime);
}

std::optional<Table::Handle> apply_note(Table& table, Bytes note_tag, const client::Record& note) {
  if (note.tag == note_tag && note.id.starts_with(kGonePrefix)) apply_gone(table, note.data);
  // An erased note may have been the result, and a call finds that out.
  if (!wire::is_note(note.id) && note.id != kErasedId) return std::nullopt;
  const auto handle = note.id == kStartId ? table.add(note.tag) : table.find(note.tag);
  if (!handle) return std::nullopt;
  Workflow& workflow = table.at(*handle);
  if (note.id == wire::kResultId) {
    table.erase(*handle);
    return std::nullopt;
  }
  if (note.id.starts_with(kSuspendPrefix)) {
    table.set_phase(*handle, Phase::kWaiting);
    const Suspension suspension = Suspension::parse(note.data);
    table.set_timer(*handle, suspension.until_ms);
    table.set_wall_timer(*handle, suspension.until_wall_ms);
    workflow.failures = 0;
  } else if (note.id.starts_with(kFailurePrefix)) {
    workflow.failures = std::max(uint16_t{workflow.failures}, FailedCall::parse(note.data).attempt);
    table.set_phase(*handle, Phase::kRetrying);
    table.set_timer(*handle, retry_at_ms(note.time_ms, workflow.failures, note.seq));
  } else {
    if (note.id == kStartId) workflow.started = static_cast<uint32_t>(note.seq);
    make_running(table, *handle);
  }
  return handle;
}

}  // namespace metalog::dispatcher

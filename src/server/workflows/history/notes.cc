#include "server/workflows/history/notes.h"

#include "client/json/answers.h"
#include "common/base/backoff.h"
#include "common/base/json_view.h"
#include "common/base/random.h"
#include "common/base/text.h"
#include "common/wire/record.h"
#include "common/wire/workflow.h"
#include "server/workflows/history/traits.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kFirstBackoff = 100ms;
constexpr Duration kLongestBackoff = 60s;
constexpr uint16_t kMostPlaces = 1000;
constexpr size_t kMostParentBytes = 16 * kKiB;

// Anyone who may append could have written a note, so a field may be missing or of any type.
uint64_t number_in(const json::View& value, uint64_t most) {
  return static_cast<uint64_t>(std::clamp(value.number().value_or(0), 0.0, static_cast<double>(most)));
}

void apply_gone(Table& table, Bytes data) {
  const auto gone = json::View::of(data);
  const auto handle = table.find(gone["id"].text());
  if (!handle) return;
  const Workflow& workflow = table.at(*handle);
  const auto differing =
      static_cast<uint32_t>(workflow.started ^ number_in(gone["started"], Workflow::kNoTime));
  if (workflow.phase == Phase::kLost || differing == 0) table.erase(*handle);
}

// It may have been a start, which carries the tag of a child's parent. A signal carries its sender's, and
// looks the same.
Table::Handle apply_tombstone(Table& table, const client::Record& note) {
  const Table::Handle handle = table.add(note.tag);
  const Bytes parents = table.parents(handle);
  if (table.at(handle).started == 0 && parents.size() < kMostParentBytes &&
      !parents.ends_with(note.packed_also))
    table.set_parents(handle, text(parents, note.packed_also));
  make_lost(table, handle);
  return handle;
}

std::optional<Table::Handle> apply_schedule(Table& table, const client::Record& note) {
  const Table::Handle handle = table.add(note.tag);
  if (note.data.empty() || !note.id.starts_with(kScheduleNotePrefix)) {
    table.erase(handle);
    return std::nullopt;
  }
  add_started(table, note.tag, note.seq, "");
  table.set_phase(handle, Phase::kWaiting);
  table.set_timer(handle, Suspension::parse(note.data).until_ms);
  return handle;
}

}  // namespace

// A call too many is harmless, so what can't be understood means "at once".
Suspension Suspension::parse(Bytes data) {
  json::View until;
  json::View until_wall;
  json::View limit;
  json::View places;
  json::View version;
  bool has_failure = false;
  const bool sound =
      json::View::of(data).for_each_member([&](const json::View& name, const json::View& value) {
        if (name.spelling() == R"("until")") until = value;
        if (name.spelling() == R"("until_wall")") until_wall = value;
        if (name.spelling() == R"("limit")") limit = value;
        if (name.spelling() == R"("places")") places = value;
        if (name.spelling() == R"("version")") version = value;
        if (name.spelling() == R"("failure")") has_failure = value.is_object();
      });
  if (!sound) return {.until_ms = 0};
  return {until.exists() && !until.is_null() ? number_in(until, Workflow::kNoTime) : Workflow::kNoTime,
          until_wall.number() ? number_in(until_wall, Workflow::kNoTime) : Workflow::kNoTime,
          limit.text().substr(0, kMaxTagBytes),
          std::max<uint16_t>(number_in(places, kMostPlaces), 1),
          version_in(version),
          has_failure};
}

FailedCall FailedCall::parse(Bytes data) {
  const auto call = json::View::of(data);
  FailedCall failure{call["error"].text(), static_cast<uint16_t>(number_in(call["attempt"], UINT16_MAX)),
                     call["step"].text()};
  call["claims"].for_each_element([&](const json::View& end) { add_claim(failure.claims, end.text()); });
  return failure;
}

std::string FailedCall::data() const {
  std::string out = text(R"({"attempt":)", attempt, R"(,"error":)", json::quoted(error));
  if (!step.empty()) out += R"(,"step":)" + json::quoted(step);
  for (const std::string& end : claims)
    out += (&end == claims.data() ? R"(,"claims":[)" : ",") + json::quoted(end);
  return out + (claims.empty() ? "}" : "]}");
}

void FailedCall::add_claim(std::vector<std::string>& claims, Bytes end) {
  if (claims.size() < kMostClaims && without_round(end).starts_with(kClaimEndPrefix) && !broken_id_limit(end))
    claims.emplace_back(end);
}

Bytes name_of(Outcome outcome) {
  constexpr std::array<Bytes, 3> kNames{"completed", "failed", "cancelled"};
  return kNames.at(static_cast<size_t>(outcome));
}

Outcome outcome_of(Bytes result) {
  // Most have no error, and a search is far quicker than a walk through a large value.
  if (result.find(R"("error")") == Bytes::npos) return Outcome::kCompleted;
  const auto content = json::View::of(result);
  if (!content["error"].exists()) return Outcome::kCompleted;
  bool is_cancelled = false;
  content["classes"].for_each_element(
      [&](const json::View& name) { is_cancelled |= name.text() == "Cancelled"; });
  return is_cancelled ? Outcome::kCancelled : Outcome::kFailed;
}

Bytes without_round(Bytes id) {
  const size_t end = id.find_first_not_of("0123456789");
  return end > 0 && end != Bytes::npos && id[end] == '/' ? id.substr(end + 1) : id;
}

Phase phase_after(Bytes note_id) {
  if (note_id == wire::kResultId) return Phase::kEnded;
  if (note_id.starts_with(kSuspendPrefix)) return Phase::kWaiting;
  return note_id.starts_with(kFailurePrefix) ? Phase::kRetrying : Phase::kRunning;
}

std::string version_of(const client::Record& note) {
  return note.id.starts_with(kVersionPrefix) ? version_in(json::View::of(note.data)["version"]) : "";
}

std::string version_data(Bytes version) { return text(R"({"version":)", json::quoted(version), '}'); }

std::string gone_data(Bytes id, uint64_t started) {
  return text(R"({"id":)", json::quoted(id), R"(,"started":)", started, '}');
}

uint64_t retry_at_ms(uint64_t failed_at_ms, unsigned failures, uint64_t salt) {
  const Duration longest = std::min(doubled(kFirstBackoff, std::max(failures, 1U) - 1, 10), kLongestBackoff);
  return failed_at_ms + Random(salt).between(longest * 3 / 4, longest) / 1ms;
}

Table::Handle add_started(Table& table, Bytes id, uint64_t started, Bytes parent) {
  const Table::Handle handle = table.add(id);
  if (table.at(handle).phase >= Phase::kLost) {
    table.set_phase(handle, Phase::kRunning);
    table.set_activity(handle, Activity::kIdle);
  }
  table.at(handle).started = started;
  table.set_parents(handle, parent.empty() ? "" : encoded(ShortBytes(parent)));
  return handle;
}

void add_self_run(Table& table, Bytes id, uint64_t began) {
  const auto known = table.find(id);
  if (!known || table.at(*known).phase >= Phase::kLost)
    table.set_phase(add_started(table, id, began, ""), Phase::kSelfRun);
}

Bytes parent_among(Bytes packed_also) {
  ShortBytes first;
  return take(packed_also, first) ? first : Bytes();
}

void make_running(Table& table, Table::Handle handle) {
  if (table.at(handle).phase < Phase::kLost) table.set_phase(handle, Phase::kRunning);
  table.set_timer(handle, Workflow::kNoTime);
}

void make_lost(Table& table, Table::Handle handle) {
  // Without a start, it isn't the cluster's to end.
  if (table.at(handle).phase == Phase::kSelfRun) table.at(handle).started = 0;
  table.set_phase(handle, Phase::kLost);
  table.set_timer(handle, Workflow::kNoTime);
}

std::optional<Table::Handle> apply_note(Table& table, Bytes note_tag, const client::Record& note) {
  if (note.tag == note_tag && note.id.starts_with(kGonePrefix)) apply_gone(table, note.data);
  if (is_schedule(note.tag)) return apply_schedule(table, note);
  if (note.tag == note_tag || wire::is_dispatchers(note.tag)) return std::nullopt;
  if (is_tombstone(note)) return apply_tombstone(table, note);
  if (!wire::is_note(note.id)) return std::nullopt;
  if (note.id == kSelfRunId) add_self_run(table, note.tag, note.seq);
  auto handle = table.find(note.tag);
  const bool is_self_run = handle && table.at(*handle).phase == Phase::kSelfRun;
  // An operator's retry also brings back a workflow that the table lacks.
  if (note.id == kStartId || ((!handle || is_self_run) && note.id.starts_with(kRetryPrefix))) {
    // One that is handed over keeps its age.
    const bool has_begun = is_self_run && !json::View::of(note.data)["nonce"].exists();
    handle = add_started(table, note.tag, has_begun ? uint64_t{table.at(*handle).started} : note.seq,
                         parent_among(note.packed_also));
    table.at(*handle).is_new = true;
    Traits::parse(note.data).store(table, *handle);
  } else if (is_self_run) {
    if (note.id == wire::kResultId) table.erase(*handle);
    return std::nullopt;
  }
  if (!handle || table.at(*handle).phase == Phase::kLost) return std::nullopt;
  Workflow& workflow = table.at(*handle);
  const bool is_suspension = note.id.starts_with(kSuspendPrefix);
  const Suspension suspension = is_suspension ? Suspension::parse(note.data) : Suspension();
  // Only the history shows whether a run has done anything, and a table may give candidates too many.
  const bool leaves_limit =
      is_suspension && table.limit_wait(*handle) != nullptr &&
      LimitName::of(suspension.limit, table.hasher()).whole != table.limit_wait(*handle)->name.whole;
  const bool may_be_same_wait = is_suspension && !leaves_limit &&
                                (workflow.phase != Phase::kWaiting || workflow.due_ms >= note.time_ms);
  // After its pause, a step that has failed waits for its limit again. A workflow that goes on to another
  // limit is no departure, so only this time leads a search for orphans to it.
  const bool may_only_fail = suspension.limit.empty() ? suspension.has_failure : !leaves_limit;
  if (shows_activity(note.id) && !may_be_same_wait && !may_only_fail) workflow.active_s = note.time_ms / 1000;
  // Whoever ends a workflow without its history can't know its parent.
  if (note.id == wire::kResultId && note.data == kLostResult) {
    make_lost(table, *handle);
    return handle;
  }
  if (note.id == wire::kResultId) {
    table.erase(*handle);
    return std::nullopt;
  }
  if (is_suspension) {
    table.set_phase(*handle, Phase::kWaiting);
    table.set_timer(*handle, suspension.until_ms);
    table.set_wall_timer(*handle, suspension.until_wall_ms);
    table.set_limit_wait(*handle, std::nullopt);
    if (!suspension.limit.empty())
      table.set_limit_wait(*handle,
                           {{LimitName::of(suspension.limit, table.hasher()), note.seq, suspension.places}});
    if (!suspension.version.empty()) table.set_version(*handle, suspension.version);
    table.set_handed_on(*handle, !suspension.version.empty());
    workflow.failures = 0;
    workflow.is_new = false;
  } else if (note.id.starts_with(kFailurePrefix)) {
    workflow.failures = std::max(uint16_t{workflow.failures}, FailedCall::parse(note.data).attempt);
    table.set_phase(*handle, Phase::kRetrying);
    table.set_timer(*handle, retry_at_ms(note.time_ms, workflow.failures, note.seq));
  } else {
    if (const std::string version = version_of(note); !version.empty()) {
      table.set_version(*handle, version);
      table.set_handed_on(*handle, false);
    }
    make_running(table, *handle);
  }
  return handle;
}

}  // namespace metalog::dispatcher

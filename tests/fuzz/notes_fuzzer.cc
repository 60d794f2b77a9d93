// What a dispatcher reads from the log: a piece of a saved table, and then notes.
#include <nlohmann/json.hpp>

#include "common/wire/record.h"
#include "common/wire/workflow.h"
#include "fuzz.h"
#include "server/workflows/history/history_copy.h"
#include "server/workflows/history/summary.h"
#include "server/workflows/schedules/cron.h"
#include "server/workflows/schedules/schedule.h"
#include "server/workflows/tables/saved_table.h"

namespace metalog::fuzz {
namespace {

using namespace dispatcher;

constexpr Bytes kNoteTag = "notes";

void check_counts(const Table& table) {
  size_t counted = 0;
  for (const Phase phase :
       {Phase::kRunning, Phase::kWaiting, Phase::kRetrying, Phase::kLost, Phase::kSelfRun})
    counted += table.count(phase);
  size_t walked = 0;
  table.for_each([&](Table::Handle handle) {
    CHECK(table.find(table.at(handle).id()) == handle);
    ++walked;
    counted += is_schedule(table.at(handle).id()) ? 1 : 0;
  });
  CHECK(counted == table.size() && walked == table.size());
}

void check_timers(Table& table) {
  for (uint64_t last_ms = 0; table.first_due_ms() != Workflow::kNoTime;) {
    const uint64_t due_ms = table.at(table.take_first_timer()).due_ms;
    CHECK(std::exchange(last_ms, due_ms) <= due_ms);
  }
}

void check_times(const Schedule& schedule) {
  const Result<Cron> cron = Cron::parse(schedule.cron, schedule.time_zone);
  CHECK(!cron || cron->next_after(schedule.last_s).value_or(INT64_MAX) > schedule.last_s);
}

}  // namespace

std::vector<std::string> seeds() {
  Buffer notes;
  const Bytes parent = "p";
  const auto add = [&](Bytes tag, Bytes id, Bytes data) {
    append_record(notes, tag, id, {&parent, 1}, data);
  };
  for (const Bytes tag : {"a", "b", "c"}) {
    add(tag, kStartId, R"({"fair_key":"k","labels":{"a":"b"}})");
    add(tag, kSuspendPrefix, R"({"events":["x"],"until":5000,"until_wall":6000})");
  }
  add("a", kSuspendPrefix, R"({"events":["\ud83c",)" + std::string(1000, '[') + std::string(1001, ']') + '}');
  add("a", kFailurePrefix, R"({"error":"\ud83c\udf82\ud83c\n","attempt":1e30})");
  add("a", kFailurePrefix, FailedCall{"down", 3, "pay", {"called/k/1"}}.data());
  add("a", "call/k/1", R"({"step":"step/pay","run":"1"})");
  add("a", wire::kInputId, R"({"value":[1],"labels":{"a":"b"}})");
  add("a", "sleep/1", R"({"ms":0,"value":1})");
  add("a", "step/pay", R"({"error":"no","within":"step/all"})");
  add("a", "step/$undo pay", "{}");
  add("a", kSuspendPrefix, R"({"limit":"dhl/1","places":2})");
  add("$workflows/schedules/a", kScheduleNotePrefix,
      Schedule{"*/5 1-3,7 * jan mon-sun", "Europe/London", "1"}.data());
  add("a", wire::kResultId, R"({"error":"no","step":"pay"})");
  add("b", wire::kResultId, kLostResult);
  add("c", kErasedId, "");
  add("d", kSelfRunId, "{}");
  add("d", kRetryPrefix, "");
  add(kNoteTag, kGonePrefix, gone_data("b", 3));
  // A header of version 2, and one row: its ID, phase, timer, start, failures, wall timer and parents.
  const std::string piece = encoded(uint8_t{2}) + std::string(33, '\0') + encoded(ShortBytes(parent)) +
                            encoded(Phase::kWaiting) + encoded(uint64_t{7000}) + std::string(13, '\0');
  Table table;
  CHECK(load_piece(table, piece) && table.count(Phase::kWaiting) == 1);
  return {encoded(piece) + std::string(notes.view())};
}

void run(Bytes input) {
  Table table;
  (void)load_piece(table, take_piece(input));
  uint64_t seq = 0;
  std::deque<client::Record> history;
  Summarizer summarizer("a");
  for (RecordView record; take_record(input, record) && !broken_limit(record);) {
    history.push_back({++seq, 1000, record.tag, record.id, record.data, record.also});
    apply_note(table, kNoteTag, history.back());
    if (const auto schedule = Schedule::parse(history.back())) check_times(*schedule);
    const client::Record older{UINT32_MAX - seq, 1000, record.tag, record.id, record.data};
    summarizer.take(older);
    IndexEntry::parse(older);
  }
  const std::string shown = '{' + full_fields(summarizer.summary()) + '}';
  CHECK(shown.find("\\u") != std::string::npos || nlohmann::json::accept(shown));
  std::ignore = copy_history("a", history, "", seq % 2 == 0);
  check_counts(table);
  check_timers(table);
}

}  // namespace metalog::fuzz

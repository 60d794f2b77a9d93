// What callers send about keys and queues, and what anyone may append to the tags of those and of locks.
#include <nlohmann/json.hpp>

#include "fuzz.h"
#include "server/objects/lock.h"
#include "server/objects/queue.h"
#include "server/objects/state.h"

namespace metalog::fuzz {

using namespace objects;

std::vector<std::string> seeds() {
  const Offer offer{{"home", "$mark/1"}, 7, {2, R"({"a":[1.5,"\u00e9"]})"}};
  const QueueValue queue{.prompt = {9, 2, {{3}, {5, OpenJob::Phase::kLeased}}}};
  const LockValue lock{.holder = "a", .line = {"b"}};
  return {"5-7-9",
          "12-1",
          encoded(queue),
          encoded(QueueLanes()),
          encoded(lock),
          item_for("[1]", 5ms),
          value_of({1, "3"}, &offer),
          R"({"states":[[1]],"operations":[{"id":"a","op":{"b":1e5},"answer":null}]})"};
}

void run(Bytes input) {
  if (const std::optional<KeyTurn> turn = KeyTurn::parse(input)) CHECK(turn->lasts.size() <= kMaxKeys);
  if (const std::optional<Receipt> receipt = Receipt::parse(input)) CHECK(receipt->text() == input);
  if (!fault_in_value("", input)) CHECK(is_same_value(input, std::string(input) + " "));

  const Snapshot snapshot{.value = std::string(input)};
  if (const auto lock = value_in<LockValue>(snapshot)) CHECK(decode<LockValue>(encoded(*lock)));
  if (const auto queue = value_in<QueueLanes>(snapshot)) {
    QueueLanes merged = *queue;
    merged.merge();
    LaneValue& lane = merged.lanes[0].jobs;
    for (const OpenJob& job : lane.open) CHECK(lane.find(job.seq) == &job);
  }
  std::string job = "{";
  append_job(job, {1, 1000, "items", "id", input});
  CHECK(nlohmann::json::accept(job + '}'));

  Timers timers({}, 0);
  LeaseTimes lease_times;
  World world{nullptr, timers, lease_times};
  const Cell cell(world, kStateKind, "key");
  for (const char* marker : {"home", "another"}) {
    const Reply<KeyState> key = state_in(cell, {.value = std::string(input), .marks = {{marker, "$mark/1"}}});
    if (key) CHECK(nlohmann::json::accept(answer_with_turn({}, {}, {&*key, 1}, {}).body));
  }
  Commit commit{{"key"}, 1, {0, {0}}};
  if (commit.fill(input) || commit.states.empty()) return;
  for (const Companion& record : records_of(commit.operations)) CHECK(nlohmann::json::accept(record.data));
  CHECK(state_in(cell, {.value = value_of({1, commit.states[0]})})->state.json == commit.states[0]);
}

}  // namespace metalog::fuzz

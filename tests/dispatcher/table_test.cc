#include "server/workflows/history/table.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "server/workflows/history/notes.h"
#include "server/workflows/roster/roster.h"

namespace metalog::dispatcher {
namespace {

TEST(Table, AgreesWithAMap) {
  Random random(1);
  Table table;
  std::map<std::string, uint64_t> model;
  for (int step = 0; step < 30'000; ++step) {
    const uint64_t number = random.below(600);
    const std::string id = text(number, std::string(number % 250, 'x'));
    ASSERT_EQ(table.find(id).has_value(), model.contains(id));
    const Table::Handle handle = table.add(id);
    if (random.chance(0.3)) {
      table.erase(handle);
      model.erase(id);
    } else {
      table.set_timer(handle, model[id] = random.chance(0.2) ? Workflow::kNoTime : random.below(10'000));
    }
    if (step % 1000 > 0) continue;
    std::map<std::string, uint64_t> walked;
    std::multiset<uint64_t> timers;
    table.for_each(
        [&](Table::Handle each) { walked.emplace(table.at(each).id(), uint64_t{table.at(each).due_ms}); });
    ASSERT_EQ(walked, model);
    for (const auto& [other, due_ms] : model) timers.insert(due_ms);
    for (size_t left = random.below(100); left > 0 && table.first_due_ms() != Workflow::kNoTime; --left) {
      const Table::Handle first = table.take_first_timer();
      ASSERT_EQ(uint64_t{table.at(first).due_ms}, timers.extract(timers.begin()).value());
      table.set_timer(first, model[std::string(table.at(first).id())] = Workflow::kNoTime);
    }
  }
}

TEST(Table, AWorkflowWithATimerAndAUuidTakesUnderAHundredBytes) {
  Table table;
  for (uint64_t count = 1; count <= 100'000; ++count) {
    table.set_timer(table.add(text("shipment/123e4567-e89b-12d3-a456-", 426614174000 + count)), count);
    if (count > 10'000) {
      ASSERT_LT(table.memory_bytes(), 100 * count);
    }
  }
}

TEST(Notes, ASuspensionThatMakesNoSenseMeansAtOnce) {
  for (const Bytes data : {"", "[]", "{", R"({"until":"soon"})", R"({"until":-1})"})
    EXPECT_EQ(Suspension::parse(data).until_ms, 0) << data;
  for (const Bytes data : {"{}", R"({"until":null,"events":7})", R"({"until":1e300})"})
    EXPECT_EQ(Suspension::parse(data).until_ms, Workflow::kNoTime) << data;
}

TEST(Partitions, AreSharedEvenlyAndMostStayWhenADispatcherGoes) {
  const std::vector<std::string> before{"a", "b", "c", "d", "e"};
  const std::vector<std::string> after{"a", "b", "d", "e"};
  const std::vector<size_t> old_owners = assign_partitions(103, before);
  const std::vector<size_t> new_owners = assign_partitions(103, after);
  size_t moved = 0;
  for (size_t i = 0; i < 103; ++i) moved += before[old_owners[i]] == after[new_owners[i]] ? 0 : 1;
  EXPECT_LT(moved, 40);
  for (size_t seat = 0; seat < 5; ++seat) EXPECT_EQ(std::ranges::count(old_owners, seat), seat < 3 ? 21 : 20);
}

}  // namespace
}  // namespace metalog::dispatcher

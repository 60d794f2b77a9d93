// A bulk move whose answer was lost is repeated with the same date.
#include "dispatcher/stories.h"
#include "server/workflows/roster/routing.h"
#include "server/workflows/roster/version_changes.h"

namespace metalog::sim {
namespace {

using testing::ElementsAre;

class RepeatedMove : public Undispatched {
 protected:
  uint64_t tail() { return cluster.state().tail().value; }
  void move(const char* id, Bytes version) {
    EXPECT_TRUE(*await<bool>([&](WireLog& log, auto done) {
      dispatcher::move_workflow(log, {id, {}, tail()}, version, done);
    }));
  }
};

TEST_F(RepeatedMove, NamesWhatItsEarlierAttemptHasMoved) {
  options.defaults = options.functions.front();
  dispatcher::Registry registry;
  for (const std::string version : {"40", "41", "42"})
    ASSERT_FALSE(register_version(options, registry, "ship/", version, {"http://shop/" + version}, {}));
  const std::vector<std::pair<const char*, Bytes>> versions{
      {"ship/moved", "41"},     {"ship/ended", "41"},      {"ship/left", "41"},
      {"ship/elsewhere", "41"}, {"ship/of-another", "40"}, {"ship/there", "42"}};
  for (const auto& [id, version] : versions) {
    start(id);
    await_acknowledgements();
    move(id, version);
  }
  const uint64_t date = tail();
  for (const char* id : {"ship/moved", "ship/ended", "ship/of-another"}) move(id, "42");
  move("ship/elsewhere", "40");
  append({.tag = "ship/ended", .data = "{}", .id = wire::kResultId, .hold = client::Hold::kEndWorkflow});

  EXPECT_THAT(find({.version = "41",
                    .move_to = "42",
                    .routing = std::make_shared<dispatcher::Routing>(functions_in_force(options, registry)),
                    .upto = date,
                    .action = dispatcher::BulkAction::kMove,
                    .limit = 2}),
              ElementsAre("ship/ended", "ship/left", "ship/moved"));
}

}  // namespace
}  // namespace metalog::sim

// A workflow can't be erased while a restart's copy has its data.
#include "dispatcher/stories.h"
#include "server/workflows/history/restart.h"

namespace metalog::sim {
namespace {

using client::Hold;
using testing::HasSubstr;

class ErasedRestarts : public Undispatched {
 protected:
  void fail(const std::string& id) {
    const Bytes failure = R"({"error":"no","step":"label"})";
    append({.tag = id, .data = failure, .id = "step/label"});
    append({.tag = id, .data = failure, .id = "result", .hold = Hold::kEndWorkflow});
  }
  void start_and_fail(const std::string& id) {
    start(id, {});
    await_acknowledgements();
    fail(id);
  }
  std::string restart(const std::string& id, const std::string& new_id = "") {
    return *await<std::string>([&](WireLog& log, auto done) {
      dispatcher::restart_workflow(log, {id}, {.new_id = new_id, .force = true}, done);
    });
  }
  // Gives the refusal.
  std::string try_to_erase(const std::string& id, std::optional<uint64_t> upto = {}) {
    const client::Erase erase{.tag = id, .upto = upto.value_or(cluster.state().tail().value)};
    const auto reply = await<std::string>([&](WireLog& log, auto done) { log.erase(erase, done); });
    EXPECT_TRUE(reply || reply.error().outcome == client::Outcome::kNotApplied);
    return reply ? "" : reply.error().message;
  }
};

TEST_F(ErasedRestarts, GoFromTheLastCopyBackToTheOriginal) {
  start_and_fail("ship/1");
  const uint64_t before_restart = cluster.state().tail().value;
  fail(restart("ship/1", "other/\"id"));
  restart("other/\"id");
  for (const Bytes id : {"own/1", "restarted/own", "own/2"}) append({.tag = "ship/1", .id = id});
  const std::array<Bytes, 1> further{"ship/1"};
  append({.tag = "depot", .id = "result", .also = further});

  EXPECT_THAT(try_to_erase("ship/1"), HasSubstr("as other/\"id, "));
  EXPECT_THAT(try_to_erase("ship/1", before_restart), HasSubstr("as other/\"id, "));
  EXPECT_THAT(try_to_erase("other/\"id"), HasSubstr("as other/\"id~2, "));
  for (const char* id : {"other/\"id~2", "other/\"id", "ship/1", "ship/1"})
    EXPECT_EQ(try_to_erase(id), "") << id;
}

TEST_F(ErasedRestarts, AreFoundByTheirDefaultIdsOnceTheOriginalIsGone) {
  start_and_fail("ship/1");
  fail(restart("ship/1"));
  restart("ship/1~2");
  trim_all();
  for (const char* id : {"ship/1", "ship/1~2"})
    EXPECT_THAT(try_to_erase(id), HasSubstr("as ship/1~3, ")) << id;
  for (const char* id : {"ship/1~3", "ship/1~2", "ship/1"}) EXPECT_EQ(try_to_erase(id), "") << id;
}

TEST_F(ErasedRestarts, AreNoOtherWorkflowsWithSuchIds) {
  start_and_fail("ship/1");
  start_and_fail("ship/2");
  append({.tag = "ship/1", .data = R"({"as":"ship/3~2"})", .id = "restarted/1"});
  restart("ship/2", "ship/3~2");
  for (const char* id : {"ship/1", "ship/3"}) EXPECT_EQ(try_to_erase(id), "") << id;
}

TEST_F(ErasedRestarts, CannotBeForgedSoThatNoTagCanGoFirst) {
  append({.tag = "a", .data = R"({"as":"b"})", .id = "restarted/1"});
  append({.tag = "b", .data = R"({"of":"a"})", .id = "restart"});
  append({.tag = "a", .data = R"({"of":"b"})", .id = "restart"});
  append({.tag = "b", .data = R"({"as":"a"})", .id = "restarted/1"});
  append({.tag = "a", .data = R"({"as":"b"})", .id = "restarted/2"});
  for (const char* tag : {"a", "b"}) EXPECT_EQ(try_to_erase(tag), "") << tag;
}

}  // namespace
}  // namespace metalog::sim

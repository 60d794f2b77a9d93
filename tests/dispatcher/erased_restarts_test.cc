// A workflow can't be erased while a restart's copy has its data.
#include "dispatcher/meddler.h"
#include "dispatcher/stories.h"
#include "server/workflows/history/old_restarts.h"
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
  bool has_input(const std::string& id) {
    return std::ranges::count(history(id), "input", &client::Record::id) > 0;
  }
  dispatcher::OldCopies search(const std::vector<std::string>& tenants = {}) {
    return *await<dispatcher::OldCopies>(
        [&](WireLog& log, auto done) { dispatcher::list_old_restarts(log, tenants, done); });
  }
  // As release 0.6.0 wrote it, and as any tenant can for its own tags. The list's number depends on the
  // shard.
  void list_unsealed(const std::string& original, const std::string& copy,
                     const std::string& id = "restarted/1/end") {
    const std::string data = text(R"({"as":")", copy, R"(","copied":true})");
    for (int number = 0; number < 40; ++number)
      append({.tag = text(original, "~restarts-", number), .data = data, .id = id, .hold = Hold::kHold});
  }
  void claim_to_be_copy(const std::string& copy, const std::string& original) {
    append(
        {.tag = copy, .data = text(R"({"of":")", original, R"("})"), .id = "restart", .hold = Hold::kHold});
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

TEST_F(ErasedRestarts, WithNoListAreFoundByTheirDefaultIdsOnceTheOriginalIsGone) {
  start_and_fail("ship/1");
  fail(restart("ship/1"));
  restart("ship/1~2");
  for (const wire::HeldTag& held : cluster.engine(0).held("ship/")) {
    if (held.tag != "ship/1~3") release(held.tag);
  }
  trim_all();
  for (const char* id : {"ship/1", "ship/1~2"})
    EXPECT_THAT(try_to_erase(id), HasSubstr("as ship/1~3, ")) << id;
  for (const char* id : {"ship/1~3", "ship/1~2", "ship/1"}) EXPECT_EQ(try_to_erase(id), "") << id;
}

// One copy is older than the trim point and held, one has ended, and one is erased.
TEST_F(ErasedRestarts, WithNoListAreListedFromTheirCopiesUnderAnyIds) {
  for (const char* id : {"ship/1", "ship/2", "ship/3"}) start_and_fail(id);
  start("no/copy", {});
  append({.tag = "no/copy", .data = "not JSON", .id = "restart"});
  restart("ship/1", "held/\"copy");
  const uint64_t trim_point = cluster.state().tail().value + 1;
  fail(restart("ship/2", "ended/copy"));
  restart("ship/3", "erased/copy");
  EXPECT_EQ(try_to_erase("erased/copy"), "");
  for (const char* id : {"ship/1", "ship/2", "ship/3"}) {
    for (const wire::HeldTag& list : cluster.engine(0).held(text(id, "~restarts"))) {
      EXPECT_EQ(try_to_erase(list.tag), "");
      release(list.tag);
    }
  }
  EXPECT_TRUE(await<std::string>([&](WireLog& log, auto done) { log.trim({trim_point}, done); }).ok());

  for (int repeat = 0; repeat < 2; ++repeat) EXPECT_EQ(search({""}).listed.size(), 2);
  trim_all();
  EXPECT_THAT(try_to_erase("ship/1"), HasSubstr("as held/\"copy, "));
  EXPECT_THAT(try_to_erase("ship/2"), HasSubstr("as ended/copy, "));
  for (const char* id : {"ship/3", "held/\"copy", "ship/1", "ended/copy", "ship/2"})
    EXPECT_EQ(try_to_erase(id), "") << id;
}

TEST_F(ErasedRestarts, WithNoListAreListedAfterAForgettingButNeverInACircle) {
  append({.tag = "copy", .data = R"({"of":"gone"})", .id = "restart", .hold = Hold::kHold});
  append({.tag = "egg", .data = R"({"of":"hen"})", .id = "restart", .hold = Hold::kHold});
  append({.tag = "hen", .data = R"({"of":"egg"})", .id = "restart", .hold = Hold::kHold});
  trim_all(true);

  EXPECT_EQ(search({""}).listed.size(), 2);
  EXPECT_THAT(try_to_erase("gone"), HasSubstr("as copy, "));
  for (const char* id : {"hen", "egg"}) EXPECT_EQ(try_to_erase(id), "") << id;
}

TEST_F(ErasedRestarts, WithNoListAreListedIfTheyEndedAfterTheirStartsWereTrimmed) {
  start("ship/again", {});
  await_acknowledgements();
  claim_to_be_copy("ship/again", "ship/1");
  trim_all();
  fail("ship/again");
  EXPECT_THAT(search().listed, testing::ElementsAre(testing::Pair("ship/again", "ship/1")));
  EXPECT_THAT(try_to_erase("ship/1"), HasSubstr("as ship/again, "));
}

TEST_F(ErasedRestarts, WithNoListAreListedForAnotherPrefixOnlyIfThatOrTheOperatorAgrees) {
  append({.tag = "acme/customer", .hold = Hold::kHold});
  claim_to_be_copy("evil/copy", "acme/customer");
  claim_to_be_copy("shop/new/1", "shop/old/1");
  append({.tag = "kept/1", .data = R"({"as":"moved/1"})", .id = "restarted/1", .hold = Hold::kHold});
  claim_to_be_copy("moved/1", "kept/1");
  trim_all();
  using testing::ElementsAre, testing::Key;
  EXPECT_THAT(search().doubted, ElementsAre(Key("evil/copy"), Key("shop/new/1")));
  EXPECT_THAT(search({"shop/", "evil/"}).listed, ElementsAre(Key("moved/1"), Key("shop/new/1")));
  EXPECT_EQ(cluster.engine(0).held("acme/").size(), 1);
  EXPECT_EQ(try_to_erase("acme/customer"), "");
}

TEST_F(ErasedRestarts, ThatTheirOriginalsListsNameAreNotDoubted) {
  start_and_fail("ship/1");
  restart("ship/1", "other/1");
  claim_to_be_copy("other/2", "ship/2");
  list_unsealed("ship/2", "other/2");
  claim_to_be_copy("evil/copy", "ship/1");
  trim_all();
  using testing::ElementsAre, testing::Key;
  const dispatcher::OldCopies found = search();
  EXPECT_THAT(found.listed, ElementsAre(Key("other/1"), Key("other/2")));
  EXPECT_THAT(found.doubted, ElementsAre(Key("evil/copy")));
}

TEST_F(ErasedRestarts, WithNoListAreListedThoughAnotherListIsSpoilt) {
  claim_to_be_copy("evil/copy", "evil/original");
  list_unsealed("evil/original", "x", text("restarted/sealed/", history("evil/copy").at(0).seq, "/end"));
  claim_to_be_copy("ship/again", "ship/1");
  trim_all();
  const dispatcher::OldCopies found = search();
  EXPECT_THAT(found.refused, testing::ElementsAre(testing::Key("evil/copy")));
  EXPECT_THAT(found.listed, testing::ElementsAre(testing::Key("ship/again")));
}

TEST_F(ErasedRestarts, AreNoWholeTagsThatAnUnsealedListNames) {
  append({.tag = "acme/old", .hold = Hold::kHold});
  append({.tag = "acme/cut"});
  trim_all();
  for (const char* tag : {"acme/new", "acme/cut"}) append({.tag = tag});
  for (const std::string name : {"old", "new", "cut"}) list_unsealed("evil/" + name, "acme/" + name);
  for (const char* tag : {"evil/old", "evil/new"}) EXPECT_EQ(try_to_erase(tag), "") << tag;
  EXPECT_THAT(try_to_erase("evil/cut"), testing::AllOf(HasSubstr("has no seal"), HasSubstr("as acme/cut, ")));

  start_and_fail("ship/1");
  fail(restart("ship/1", "other/1"));
  trim_all();
  EXPECT_THAT(try_to_erase("ship/1"), testing::StartsWith("the workflow was restarted as other/1, "));
}

// A trim leaves the bytes on disk.
TEST_F(ErasedRestarts, GoFromTheLastCopyBackUnderAnyIdsThoughTheyAreTrimmedOrForgotten) {
  std::vector<std::string> chain{"ship/1"};
  while (chain[0].size() < kMaxTagBytes - 1) chain[0] += "é";
  start_and_fail(chain[0]);
  while (chain.size() < 70) {
    chain.push_back(restart(chain.back(), chain.size() % 3 == 1 ? text("ship/", chain.size()) : ""));
    fail(chain.back());
  }
  EXPECT_THAT(list(), testing::Each(testing::Key(testing::Not(HasSubstr("restarts")))));
  for (const bool forget : {false, true}) {
    trim_all(forget);
    for (size_t i = 0; i + 1 < chain.size(); ++i)
      EXPECT_THAT(try_to_erase(chain[i]), HasSubstr(text("as ", chain[i + 1], ", "))) << i;
  }
  for (; !chain.empty(); chain.pop_back()) EXPECT_EQ(try_to_erase(chain.back()), "") << chain.back();
}

// The restart stalls before each of its appends in turn, for as long as an erasure takes.
TEST_F(ErasedRestarts, NeverOutliveAnErasureThatOvertakesThem) {
  for (int round = 0; round < 10; ++round) {
    const std::string id = text("ship/", round);
    start_and_fail(id);
    Meddler stalling(log());
    int appends_left = round / 2;
    stalling.holds_append = [&] { return appends_left-- == 0; };
    std::optional<client::Reply<std::string>> copy;
    dispatcher::restart_workflow(stalling, {id}, {.force = true}, [&](const auto& reply) { copy = reply; });
    cluster.run_until("it stalls", [&] { return stalling.resume || copy; });
    if (round % 2 == 1) trim_all();
    const bool is_erased = try_to_erase(id).empty();
    if (!copy) stalling.resume();
    cluster.run_until("it ends", [&] { return copy.has_value(); });

    EXPECT_NE(is_erased, copy->ok()) << round;
    EXPECT_NE(is_erased, has_input(id + "~2")) << round;
    EXPECT_EQ(try_to_erase(id + "~2"), "") << round;
    EXPECT_EQ(try_to_erase(id), "") << round;
  }
}

TEST_F(ErasedRestarts, AreNamedByAnErasureThatTheyOvertake) {
  start_and_fail("ship/1");
  // The erasure passes its checks, and is then held up on its way to the leader.
  const size_t slow = cluster.drop({.types = {wire::AdminRequest::kType}});
  const client::Erase erase{.tag = "ship/1", .upto = cluster.state().tail().value};
  std::optional<client::Reply<std::string>> erased;
  log().erase(erase, [&](const auto& reply) { erased = reply; });
  cluster.run_for(200ms);
  restart("ship/1", "ship/2");
  cluster.world().network().remove_filter(slow);
  cluster.run_until("it ends", [&] { return erased.has_value(); });

  const auto repeat = [&] {
    return await<std::string>([&](WireLog& log, auto done) { log.erase(erase, done); });
  };
  for (const auto& reply : {*erased, repeat()}) {
    ASSERT_FALSE(reply);
    EXPECT_THAT(reply.error().message, HasSubstr("as ship/2, "));
    EXPECT_EQ(reply.error().outcome, client::Outcome::kUnknown);
  }
  EXPECT_EQ(try_to_erase("ship/2"), "");
  EXPECT_TRUE(repeat());
}

TEST_F(ErasedRestarts, ThatWereInterruptedCanBeStoppedByAnyRecord) {
  start_and_fail("ship/1");
  Meddler failing(log());
  int copies = 0;  // The first only tries the ID.
  failing.on_append = [&](Bytes tag) {
    return tag == "ship/2" && ++copies == 2 ? Meddler::Verdict(client::Error()) : std::nullopt;
  };
  EXPECT_FALSE(await<std::string>([&](WireLog& /*log*/, auto done) {
    dispatcher::restart_workflow(failing, {"ship/1"}, {.new_id = "ship/2", .force = true}, done);
  }));
  EXPECT_THAT(try_to_erase("ship/1"), HasSubstr("is being restarted as ship/2."));
  append({.tag = "ship/2", .id = "any"});
  EXPECT_EQ(try_to_erase("ship/1"), "");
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

TEST_F(ErasedRestarts, WhoseListsFormACircleAreErasedFromItsNewestRecordOn) {
  const auto erase = [this](Bytes id) {
    const client::Erase call{.tag = id, .upto = cluster.state().tail().value};
    const auto reply = await<std::string>([&](WireLog& log, auto done) { log.erase(call, done); });
    return reply ? "" : reply.error().message;
  };
  const std::vector<std::pair<std::string, std::string>> copies{
      {"a", "b"}, {"b", "c"}, {"c", "a"}, {"d", "d"}};
  for (const auto& [original, copy] : copies) {
    claim_to_be_copy(copy, original);
    list_unsealed(original, copy);
  }
  EXPECT_THAT(try_to_erase("a"), HasSubstr("as b, "));
  EXPECT_THAT(try_to_erase("b"), HasSubstr("as c, "));
  EXPECT_THAT(erase("c"), testing::AllOf(HasSubstr("as a, "), HasSubstr("Erase that too")));
  for (const char* id : {"b", "a", "c", "d"}) EXPECT_EQ(erase(id), "") << id;
}

}  // namespace
}  // namespace metalog::sim

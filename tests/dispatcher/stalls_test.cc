// A workflow that can go on is called.
#include "dispatcher/stories.h"
#include "server/workflows/retirement.h"

namespace metalog::sim {
namespace {

using dispatcher::Waited;

TEST_F(Dispatched, ACallTimesOutThoughAnOlderOneHasALongerTimeout) {
  const auto set_timeout = [&](Duration timeout) {
    options.functions[0].timeout = timeout;
    dispatchers[0].take_functions();
  };
  dispatchers[1].stop();
  cluster.run_for(2s);
  fate = [&](const std::string& id) { return calls[id].size() == 1 ? Fate::kHangs : Fate::kRuns; };
  set_timeout(1h);
  start("ship/old");
  cluster.run_for(1s);
  set_timeout(1s);
  start("ship/new");
  EXPECT_TRUE(await_end("ship/new", 2s));
}

TEST_F(Family, BothEndIfOnlyTheChildsInputIsErased) {
  begin();
  start_child();
  ASSERT_TRUE(await_waiting(2));
  const client::Erase input{.tag = "ship/child", .upto = history("ship/child").front().seq};
  EXPECT_TRUE(await<std::string>([&](WireLog& log, auto done) { log.erase(input, done); }));
  expect_both_to_go();
}

class Retiring : public Undispatched {};

TEST_F(Retiring, GivesUpOnAnEngineThatStaysSilent) {
  const auto retire = [&](Waited waited, const char* name = "dispatcher0") {
    return await<dispatcher::Retired>(
               [&](WireLog& log, auto done) { dispatcher::retire(log, name, done, waited); })
        ->released_tags;
  };
  open_own_tags();
  boot_all();
  await_seats();
  cluster.run_for(5s);
  for (DispatcherProcess& process : dispatchers) process.crash();
  EXPECT_EQ(retire(Waited::kLongEnough, "standby"), 0) << "an idle dispatcher is silent too";
  EXPECT_EQ(retire(Waited::kNot), 0);
  trim_all();
  EXPECT_GT(retire(Waited::kLongEnough), 0);
}

}  // namespace
}  // namespace metalog::sim

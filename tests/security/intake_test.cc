// What a call must have before its handler runs.
#include "server/http/intake.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

#include "common/security/token.h"

namespace metalog::http {
namespace {

class HttpIntake : public testing::Test {
 protected:
  struct Handled {
    std::string tenant;
    Respond respond;
  };

  // Each call has a token of its own.
  void call(const std::string& tenant, const std::string& path, const std::string& query = "timeout=3000") {
    const Request request{.method = "GET",
                          .path = path,
                          .query = query,
                          .token = *mint_token(secret_, {}, calls.size(), tenant),
                          .body = tenant};
    calls.push_back(
        intake_.serve(request, [this](const Response& response) { statuses.push_back(response.status); }));
    poll();
  }
  void answer(size_t index) {
    Respond(handled.at(index).respond)({});
    poll();
  }
  void poll() {
    context.restart();
    context.poll();
  }

  Budgets budgets{120, 4 * 64 * kMiB, 10s};
  boost::asio::io_context context;
  std::vector<Handled> handled;
  std::vector<unsigned> statuses;
  std::vector<Call> calls;

 private:
  const Secret secret_ = *Secret::from_text(Secret::generate());
  Sessions sessions_{context, {.endpoints = {"unix:/nonexistent/engine"}}};
  Intake intake_{sessions_, budgets, true,
                 [this](const Request& request, const QueryString& /*query*/, const Respond& respond) {
                   handled.push_back({request.body, respond});
                   return Call();
                 }};
};

constexpr const char* kRestart = "/v1/workflows/restart";

TEST_F(HttpIntake, LargeCallsWaitBehindTheirTenantsAndHoldUpNoOthers) {
  for (int i = 0; i < 100; ++i) call("flood", kRestart);
  ASSERT_EQ(handled.size(), 3);
  call("other", kRestart);
  call("flood", "/v1/state", "key=a&key=b&timeout=3000");
  call("flood", "/v1/records");
  ASSERT_EQ(handled.size(), 6);
  for (size_t i = 0; i < handled.size(); ++i) answer(i);
  EXPECT_EQ(statuses, std::vector<unsigned>(103, 200));
}

TEST_F(HttpIntake, ManyTenantsTakeTurnsWithinABound) {
  for (int i = 0; i < 100; ++i) call("flood", kRestart);
  for (int i = 0; i < 100; ++i) call(std::to_string(i), kRestart);
  ASSERT_EQ(handled.size(), 8);
  answer(0);
  ASSERT_EQ(handled.size(), 9);
  EXPECT_EQ(handled.back().tenant, "5");
}

TEST_F(HttpIntake, StuckCommitsHoldUpNeitherReadsNorAnotherTenant) {
  std::string query = "timeout=3000";
  for (int i = 0; i < 32; ++i) query += "&key=" + std::to_string(i);
  for (int i = 0; i < 300; ++i) call(std::to_string(i / 60), "/v1/state/commit", query);
  const size_t stuck = handled.size();
  call("0", "/v1/state", query);
  call("other", "/v1/state/commit", query);
  EXPECT_EQ(handled.size(), stuck + 2);
}

TEST_F(HttpIntake, NoNumberOfTenantsWithStuckLargeCommitsHoldsUpASmallOne) {
  std::string query = "timeout=3000";
  for (int i = 0; i < 32; ++i) query += "&key=" + std::to_string(i);
  for (int i = 0; i < 400; ++i) call(std::to_string(i / 2), "/v1/state/commit", query);
  call("other", "/v1/state/commit", "key=a&key=b&timeout=3000");
  EXPECT_EQ(handled.back().tenant, "other");
}

TEST_F(HttpIntake, SmallCallsOfManyTenantsHaveABoundToo) {
  for (int i = 0; i < 2000; ++i) call(std::to_string(i), "/v1/state/commit", "key=a&key=b&timeout=3000");
  EXPECT_LE(handled.size() * 128 * kKiB, 3 * budgets.work_bytes);
}

TEST_F(HttpIntake, AnAbandonedCallLeavesTheLineButKeepsTheMemoryThatItsHandlerUses) {
  for (int i = 0; i < 100; ++i) call("flood", kRestart);
  calls.clear();
  call("flood", kRestart);
  ASSERT_EQ(handled.size(), 3);
  for (size_t i = 0; i < handled.size(); ++i) answer(i);
  EXPECT_EQ(handled.size(), 4);
}

TEST_F(HttpIntake, ACallThatGetsNoTurnIsRefusedAndNeverRuns) {
  for (int i = 0; i < 3; ++i) call("flood", kRestart);
  call("flood", kRestart, "timeout=0.01");
  while (statuses.empty()) context.run_one();
  EXPECT_EQ(statuses.front(), 429);
  answer(0);
  EXPECT_EQ(handled.size(), 3);
}

TEST_F(HttpIntake, MarksTakeTheirTenantsFiles) {
  for (int i = 0; i < 100; ++i) call("flood", "/v1/records", "mark=1-1");
  EXPECT_LT(handled.size(), 55);
  EXPECT_EQ(statuses, std::vector<unsigned>(100 - handled.size(), 429));
  call("other", "/v1/records", "mark=1-1");
  EXPECT_EQ(handled.back().tenant, "other");
  calls.clear();
  EXPECT_EQ(budgets.connections.held(), 0);
}

TEST_F(HttpIntake, AnUnknownPathIsNotServedBeforeItsTenantIsCharged) {
  call("any", "/v1/new", "timeout=0.01");
  while (statuses.empty()) context.run_one();
  EXPECT_EQ(statuses.front(), 503);
  EXPECT_TRUE(handled.empty());
}

}  // namespace
}  // namespace metalog::http

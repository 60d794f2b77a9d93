// A crowd without tokens, and a tenant, on one HTTP thread.
#include <gtest/gtest.h>
#include <sys/socket.h>

#include "server/http/connection.h"

namespace metalog::http {
namespace {

namespace asio = boost::asio;

// It answers at once, and counts.
struct CountingService : Service {
  Admission admit(const Request& request) override {
    if (request.path == "/healthz") return Anyone();
    if (request.path == "/call") return TenantId{1};
    ++strangers_served;
    return refusal(401, "unauthenticated", "no token");
  }
  Call serve(const Request& request, const Respond& respond) override {
    ++(request.path == "/call" ? calls_served : strangers_served);
    respond({});
    return {};
  }

  size_t strangers_served = 0;
  size_t calls_served = 0;
};

class Strangers : public testing::TestWithParam<const char*> {
 protected:
  static constexpr size_t kCrowd = 300;
  static constexpr size_t kRequestsEach = 20;

  // It sends all its requests at once, and then closes its side.
  void connect(Bytes path) {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    callers.emplace_back(ends[0]);
    std::string requests;
    for (size_t i = 0; i < kRequestsEach; ++i) requests += text("GET ", path, " HTTP/1.1\r\n\r\n");
    ASSERT_EQ(send(ends[0], requests.data(), requests.size(), 0), requests.size());
    shutdown(ends[0], SHUT_WR);
    serve_connection({context, asio::ip::tcp::v4(), ends[1]}, nullptr, service, budgets,
                     {clock, monotonic_now()}, listener);
  }

  CountingService service;
  Budgets budgets{10'000, 32 * kMiB, 1h};
  asio::io_context context{1};
  PollClock clock{context};
  ListenerWatch listener{-1};
  std::vector<Fd> callers;
};

TEST_P(Strangers, TakeFewTurnsBetweenATenantsCalls) {
  for (size_t i = 0; i < kCrowd; ++i) connect(GetParam());
  connect("/call");
  while (service.calls_served < kRequestsEach) ASSERT_EQ(context.run_one_for(1min), 1);
  EXPECT_LT(service.strangers_served, kCrowd * kRequestsEach / 4);
  while (service.strangers_served < kCrowd * kRequestsEach) ASSERT_EQ(context.run_one_for(1min), 1);
}

INSTANTIATE_TEST_SUITE_P(Paths, Strangers, testing::Values("/healthz", "/refused"));

}  // namespace
}  // namespace metalog::http

// The bytes of an HTTP connection, through the parser, QueryString and Api, to a fake engine.
#include <sys/socket.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <nlohmann/json.hpp>

#include "client/fake/fake_cluster.h"
#include "fuzz.h"
#include "server/http/api.h"
#include "server/http/connection.h"

namespace metalog::fuzz {
namespace {

using boost::asio::ip::tcp;

Secret secret() { return *Secret::from_text(std::string(Secret::kMinBytes, 's')); }

// Checks that every answer is JSON.
class CheckedApi final : public http::Service {
 public:
  CheckedApi(client::Loop& loop, const std::string& engine, const Security* security, http::Budgets& budgets)
      : options_{.security = security, .engine = engine}, api_(loop.context(), options_, budgets) {}

  Admission admit(const http::Request& request) override {
    Admission admission = api_.admit(request, options_.security == nullptr);
    if (const auto* refused = std::get_if<http::Response>(&admission))
      CHECK(nlohmann::json::accept(refused->body));
    return admission;
  }

  http::Call serve(const http::Request& request, const http::Respond& respond) override {
    return api_.serve(request, [respond](http::Response response) {
      CHECK(nlohmann::json::accept(response.body));
      respond(std::move(response));
    });
  }

 private:
  const http::ServerOptions options_;
  http::Api api_;
};

class Gateway {
 public:
  void serve(Bytes input, bool guarded) {
    std::array<int, 2> ends{};
    CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
    send(ends[0], input.data(), input.size(), 0);
    shutdown(ends[0], SHUT_WR);
    const size_t others = budgets_.connections.held();
    http::serve_connection(tcp::socket(loop_.context(), tcp::v4(), ends[1]), nullptr,
                           guarded ? guarded_ : open_, budgets_, {poll_clock_, Time()}, listener_);
    for (int turns = 0; budgets_.connections.held() > others && turns < 100; ++turns) loop_.poll(100us);
    close(ends[0]);
  }

 private:
  const Security security_{secret(), {}};
  fake::FakeCluster engine_{1};
  http::Budgets budgets_{1000, 32 * kMiB, 10s};
  client::Loop loop_;
  http::PollClock poll_clock_{loop_.context()};
  http::ListenerWatch listener_{-1};
  CheckedApi open_{loop_, engine_.endpoints()[0], nullptr, budgets_};
  CheckedApi guarded_{loop_, engine_.endpoints()[0], &security_, budgets_};
};

}  // namespace

std::vector<std::string> seeds() {
  const std::string token = *mint_token(secret(), {.read = {"a"}, .append = {"a"}});
  const std::string headers = " HTTP/1.1\r\nHost: localhost:80\r\nAuthorization: Bearer " + token + "\r\n";
  return {
      "POST /v1/records?tag=a%2F1&also=ab&if_last=0" + headers +
          "Idempotency-Key: k\r\nContent-Length: 2\r\n\r\nhi",
      "POST /v1/records?tag=a" + headers +
          "Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n",
      "GET /v1/records?tag=a&after=0&upto=1&limit=5&backward=true&id=k" + headers + "\r\n",
      "GET /v1/records?wait=0.001&timeout=1.5" + headers + "Origin: null\r\nSec-Fetch-Site: none\r\n\r\n",
      "GET /v1/records/latest?tag=a" + headers + "\r\nHEAD /v1/tail" + headers + "Connection: close\r\n\r\n",
      "POST /v1/trim?before=1&forget=false" + headers + "\r\nGET /v1/tail HTTP/1.0\r\n\r\n"};
}

void run(Bytes input) {
  static Gateway gateway;
  for (const bool guarded : {false, true}) gateway.serve(input, guarded);
}

}  // namespace metalog::fuzz

// A node speaks HTTPS only off the loopback, so the tests of whole clusters never get here.
#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <thread>

#include "server/http/monitoring.h"
#include "server/http/server.h"
#include "server/runtime/socket.h"

namespace metalog::http {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;

auto request_with(std::string body) {
  beast::http::request<beast::http::string_body> request{beast::http::verb::get, "/healthz", 11,
                                                         std::move(body)};
  request.prepare_payload();
  return request;
}

class Https : public testing::Test {
 protected:
  Https() {
    const Fd listener = std::move(*listen_on({"127.0.0.1", 0}, 0s));
    const uint16_t port = near_end(listener).port;
    server_ = std::move(
        *Server::start({.health = [this] { return health; }, .security = &security_, .https = true}));
    CHECK(server_->listen(listener));
    trust_.add_certificate_authority(asio::buffer(authority_certificate(security_.secrets().current)));
    stream.set_verify_mode(asio::ssl::verify_peer);
    stream.next_layer().connect({asio::ip::address_v4::loopback(), port});
    stream.handshake(asio::ssl::stream_base::client);
  }

  beast::error_code get_health(bool keep_alive, std::string& body) {
    auto request = request_with("");
    request.keep_alive(keep_alive);
    beast::http::write(stream, request);
    beast::http::response<beast::http::string_body> response;
    beast::error_code error;
    beast::http::read(stream, buffer_, response, error);
    body = response.body();
    return error;
  }

 private:
  const Security security_{*Secret::from_text(std::string(32, 'a')), {"127.0.0.1"}};
  asio::io_context context_;
  asio::ssl::context trust_{asio::ssl::context::tlsv13_client};
  beast::flat_buffer buffer_;

 protected:
  NodeHealth health;
  asio::ssl::stream<asio::ip::tcp::socket> stream{context_, trust_};

 private:
  std::unique_ptr<Server> server_;
};

TEST_F(Https, AnAnswerOfManyRecordsArrivesWhole) {
  health.problem.assign(kMiB, 'p');
  std::string body;
  EXPECT_FALSE(get_health(false, body));
  EXPECT_TRUE(body == render_health(health).body) << body.size();
}

TEST_F(Https, AnswersAroundTheSizeOfARecordShareAConnection) {
  for (const size_t size_bytes : {1, 8'000, 8'200, 16'000, 16'300, 16'400, 70'000, 1}) {
    health.problem.assign(size_bytes, 'p');
    std::string body;
    ASSERT_FALSE(get_health(true, body)) << size_bytes;
    EXPECT_TRUE(body == render_health(health).body) << size_bytes;
  }
}

TEST_F(Https, ABodyThatIsTooLargeIsRefusedWithTheReason) {
  beast::http::write(stream, request_with(std::string(8 * kMiB, 'd')));
  std::string answer(12, ' ');
  asio::read(stream, asio::buffer(answer));
  EXPECT_EQ(answer, "HTTP/1.1 413");
}

TEST_F(Https, SoIsOneThatIsSlowToCome) {
  asio::write(stream, asio::buffer(Bytes("POST /healthz HTTP/1.1\r\nContent-Length: 8388608\r\n\r\n")));
  std::this_thread::sleep_for(2500ms);
  asio::write(stream, asio::buffer(std::string(8 * kMiB, 'd')));
  std::string answer(12, ' ');
  asio::read(stream, asio::buffer(answer));
  EXPECT_EQ(answer, "HTTP/1.1 413");
}

TEST_F(Https, TheServerSaysThatItCloses) {
  std::string body;
  ASSERT_FALSE(get_health(false, body));
  beast::error_code error;
  stream.read_some(asio::buffer(body), error);
  EXPECT_EQ(error, asio::error::eof) << error.message();
}

}  // namespace
}  // namespace metalog::http

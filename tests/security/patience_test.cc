// How long an HTTP caller may take.
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "server/http/server.h"
#include "server/runtime/socket.h"

namespace metalog::http {
namespace {

namespace asio = boost::asio;

TEST(Patience, ARequestsTimeBeginsWithItsFirstByte) {
  constexpr Duration kPatience = 10s;
  const Fd listener = std::move(*listen_on({"127.0.0.1", 0}, 0s));
  const auto server = Server::start({.health = [] { return NodeHealth(); }, .patience = kPatience});
  ASSERT_TRUE((*server)->listen(listener));
  asio::io_context context;
  asio::ip::tcp::socket caller(context);
  const Time began = monotonic_now();
  caller.connect({asio::ip::address_v4::loopback(), near_end(listener).port});
  std::this_thread::sleep_for(kPatience / 2);
  asio::write(caller, asio::buffer(Bytes("GET /healthz HTTP/1.1\r\n")));
  std::this_thread::sleep_until(began + kPatience * 11 / 10);
  boost::system::error_code error;
  asio::write(caller, asio::buffer(Bytes("\r\n")), error);
  std::string answer(12, ' ');
  asio::read(caller, asio::buffer(answer), error);
  EXPECT_EQ(answer, "HTTP/1.1 200");
}

}  // namespace
}  // namespace metalog::http

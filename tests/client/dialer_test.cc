#include "client/dialer.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

namespace metalog::client {
namespace {

namespace asio = boost::asio;

// Both descriptors are ready at once, so the second's event is queued when the first's handler closes it.
TEST(ClientDialer, TakesNoEventOfAClosedSocketForItsLookupsEnd) {
  asio::io_context context;
  const asio::ip::tcp::acceptor server(context, {asio::ip::address_v4::loopback(), 0});
  const Endpoint name{.host = "localhost", .port = server.local_endpoint().port()};
  for (int round = 0; round < 20; ++round) {
    asio::posix::stream_descriptor first(context, eventfd(1, EFD_CLOEXEC));
    asio::posix::stream_descriptor second(context, eventfd(1, EFD_CLOEXEC));
    bool is_connected = false;
    const auto on_dialled = [&](const Result<int>& socket) { is_connected = socket && close(*socket) == 0; };
    first.async_wait(asio::posix::stream_descriptor::wait_read, [&](const boost::system::error_code&) {
      second.close();
      Dialer::start(
          context, name, Dialer::kUsualStagger, [] {}, on_dialled);
    });
    context.restart();
    context.run();
    EXPECT_TRUE(is_connected);
  }
}

}  // namespace
}  // namespace metalog::client

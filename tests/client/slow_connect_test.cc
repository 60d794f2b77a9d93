// What is queued behind a connection that takes long to establish.
#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>

#include "common/base/text.h"
#include "common/wire/client.h"
#include "common/wire/watermark.h"
#include "metalog/client.h"

namespace metalog::client {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

uint8_t type_of_next_message(tcp::socket& socket) {
  uint32_t size = 0;
  asio::read(socket, asio::buffer(&size, sizeof size));
  std::vector<uint8_t> message(size);
  asio::read(socket, asio::buffer(message));
  // A read may bring a question for the date, which is an append without one.
  const Message whole{message.at(0), Bytes(reinterpret_cast<const char*>(message.data()), size).substr(1)};
  const auto append = whole.as<wire::DatedAppend>();
  return append && append->since == SeqNum() ? type_of_next_message(socket) : whole.type;
}

TEST(Outcome, Rule18AnAppendGivenUpAsNotAppliedIsNeverSent) {
  // While its backlog is full, a listener lets no connection through.
  asio::io_context context;
  tcp::acceptor listener(context, tcp::v4());
  listener.bind({asio::ip::address_v4::loopback(), 0});
  listener.listen(0);
  tcp::socket blocker(context);
  blocker.connect(listener.local_endpoint());

  Client client({.endpoints = {text(listener.local_endpoint())}, .timeout = 1h, .silence_limit = 1h});
  const auto patient = client.read_async(Read::tail());
  EXPECT_EQ(client.append(Append{.tag = "t", .timeout = 50ms}).error().outcome, Outcome::kNotApplied);
  // That append was still waiting for its date. A trim needs none, so it waits for the connection itself.
  EXPECT_EQ(client.trim({.before = 1, .timeout = 50ms}).error().outcome, Outcome::kNotApplied);
  const auto later = client.read_async(Read::tail());

  listener.accept();
  tcp::socket engine = listener.accept();
  EXPECT_EQ(type_of_next_message(engine), wire::Hello::kType);
  EXPECT_EQ(type_of_next_message(engine), wire::Resume::kType);
  EXPECT_EQ(type_of_next_message(engine), wire::Read::kType);
  EXPECT_EQ(type_of_next_message(engine), wire::Read::kType);
}

}  // namespace
}  // namespace metalog::client

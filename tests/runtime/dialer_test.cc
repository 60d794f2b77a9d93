// Names with several addresses, and name servers that are slow.
#include <gmock/gmock.h>

#include "runtime/await_readable.h"
#include "runtime/rig.h"
#include "support/open_sockets.h"

namespace metalog {
namespace {

using Addresses = std::vector<SocketAddress>;

SocketAddress socket_address(const Endpoint& endpoint) { return resolve(endpoint)->front(); }
SocketAddress socket_address(const TestNode& node) {
  return socket_address(*Endpoint::parse(node.member().endpoint));
}

Dialer dialer_that_finds(const Addresses& addresses) {
  return Dialer(nullptr, std::nullopt, [addresses](const Endpoint& /*name*/) { return addresses; });
}

// A listener whose queue is full, so that the kernel drops further SYNs.
class SilentPort {
 public:
  SilentPort() {
    CHECK(listen(listener_.get(), 0) == 0);
    filler_ = std::move(*start_connecting(address()));
    CHECK(await_readable(listener_));
  }

  SocketAddress address() const { return socket_address(near_end(listener_)); }

 private:
  Fd listener_ = std::move(*listen_on({"127.0.0.1", 0}));
  Fd filler_;
};

TEST(Dialer, PassesOverAddressesThatAreSilentOrRefuse) {
  const TestNode node({.name = "a"});
  const SilentPort silent;
  const SocketAddress closed = SilentPort().address();
  Dialer dialer = dialer_that_finds({silent.address(), closed, silent.address(), socket_address(node)});
  EXPECT_TRUE(dialer.dial_and_wait({"a.test:1"}));
}

TEST(Dialer, OneAddressThatRefusesDoesNotEndTheWaitForAnotherAndNoSocketIsLeft) {
  const SilentPort slow;
  Dialer dialer = dialer_that_finds({SilentPort().address(), slow.address()});
  const ptrdiff_t before = count_open_sockets();
  const Result<Dialed> outcome = dialer.dial_and_wait({"a.test:1"});
  ASSERT_FALSE(outcome);
  EXPECT_EQ(outcome.failure().error_number, ETIMEDOUT);
  EXPECT_TRUE(eventually([&] { return count_open_sockets() == before; }));
}

TEST(Dialer, TheTimeThatItWasStalledDoesNotCount) {
  const TestNode node({.name = "a"});
  const SilentPort silent;
  // An address that needs no look-up is resolved on the dialer's own thread.
  Dialer dialer(nullptr, std::nullopt, [&](const Endpoint& name) {
    if (name.port == 2) std::this_thread::sleep_for(1500ms);
    return Addresses{silent.address(), silent.address(), silent.address(), socket_address(node)};
  });
  std::promise<bool> reached;
  dialer.dial({.endpoint = "127.0.0.1:1",
               .done = [&](const Result<Dialed>& dialed) { reached.set_value(dialed.ok()); }});
  dialer.dial({.endpoint = "127.0.0.1:2", .done = [](const Result<Dialed>&) {}});
  EXPECT_TRUE(reached.get_future().get());
}

TEST(Dialer, AnAddressAtWhichAnotherNodeAnswersIsTriedLastNextTime) {
  const TestNode other({.name = "other"});
  const TestNode node({.name = "a"});
  Dialer dialer = dialer_that_finds({socket_address(other), socket_address(node)});
  const Dial dial{
      "a.test:1",
      {.cluster = kCluster, .from = make_address(Role::kEngine, 1), .to = node.member().address()}};
  EXPECT_FALSE(dialer.dial_and_wait(dial));
  EXPECT_TRUE(dialer.dial_and_wait(dial));
  EXPECT_TRUE(dialer.dial_and_wait(dial));
}

class SlowNames : public testing::Test {
 protected:
  SlowNames() {
    dialer_.emplace(nullptr, std::nullopt,
                    [answered = answer_.get_future().share(), found = socket_address(node_),
                     silent = silent_.address()](const Endpoint& name) {
                      if (name.host == "slow.test") answered.wait();
                      return Addresses{name.host == "silent.test" ? silent : found};
                    });
  }

  void dial_slow_names(int count) {
    for (int port = 1; port <= count; ++port) {
      dialer_->dial({.endpoint = text("slow.test:", port),
                     .done = [this](const Result<Dialed>& dialed) { reached_ += dialed ? 1 : 0; }});
    }
  }

  const TestNode node_{{.name = "a"}};
  const SilentPort silent_;
  std::atomic<int> reached_ = 0;
  std::promise<void> answer_;
  std::optional<Dialer> dialer_;
};

TEST_F(SlowNames, DelayNoOtherDialAndAreWaitedFor) {
  dial_slow_names(30);
  EXPECT_TRUE(dialer_->dial_and_wait({"quick.test:1"}));
  // So the slow names have taken longer than a dial may.
  EXPECT_FALSE(dialer_->dial_and_wait({"silent.test:1"}));
  answer_.set_value();
  EXPECT_TRUE(eventually([&] { return reached_ == 30; }));
}

TEST_F(SlowNames, DoNotKeepANodeFromStopping) {
  dial_slow_names(1);
  EXPECT_TRUE(dialer_->dial_and_wait({"quick.test:1"}));
  dialer_.reset();
  answer_.set_value();
  EXPECT_EQ(reached_, 0);
}

}  // namespace
}  // namespace metalog

// Requests that reach an engine's driver through shared memory, from the real client and from bad ones.
#include "common/wire/inbox.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "metalog/session.h"
#include "runtime/rig.h"
#include "runtime/scratch_folder.h"

namespace metalog {
namespace {

using wire::Inbox;

// Its turns take so long that it counts as busy, however fast the machine is. It answers a command with the
// command, and a read with the date of its arrival.
class BusyEngine {
 public:
  BusyEngine() {
    std::vector<Fd> listeners;
    listeners.push_back(std::move(*listen_on_path(path, 0s)));
    listeners.push_back(std::move(*listen_on({"127.0.0.1", 0})));
    member.endpoint = near_end(listeners[1]).text();
    server_ = std::move(
        *Server::start({.cluster = kCluster,
                        .self = member,
                        .make_actor = [this](Env& env) { return std::make_unique<Echo>(*this, env); },
                        .on_loop_end = [](const Status&) {}},
                       std::move(listeners)));
    CHECK(eventually([&] { return server_->health(60s).problem.empty(); }));
  }

  double metric(Bytes name) {
    const std::vector<Metric> metrics = server_->health(60s).loops.at(0);
    return std::ranges::find(metrics, name, &Metric::name)->value;
  }

  // The loop stands still in the middle of a turn while this runs.
  void while_stalled(const std::function<void()>& action) {
    stall_ = Stall::kAsked;
    CHECK(eventually([&] { return stall_ == Stall::kBegun; }));
    action();
    stall_ = Stall::kNone;
  }

  const ScratchFolder folder;
  const std::string path = folder.path + "/engine.sock";
  Member member{.name = "engine", .role = Role::kEngine, .loops = 1};
  std::atomic<bool> busy = true;
  std::atomic<int> commands = 0;

 private:
  enum class Stall { kNone, kAsked, kBegun };

  class Echo final : public Actor {
   public:
    Echo(BusyEngine& engine, Env& env) : engine_(engine), env_(env) {}

    void receive(Address from, const Message& message) override {
      if (const auto admin = message.as<wire::Admin>()) {
        ++engine_.commands;
        env_.send(from, wire::Done{.request = admin->request, .result = admin->command});
      } else if (const auto read = message.as<wire::Read>()) {
        env_.send(from, wire::Page{.request = read->request,
                                   .upto = SeqNum(env_.arrived_after.time_since_epoch().count()),
                                   .items = std::string(read->limit, 'x')});
      }
    }

    Time poll() override {
      if (engine_.stall_ == Stall::kAsked) engine_.stall_ = Stall::kBegun;
      CHECK(eventually([&] { return engine_.stall_ != Stall::kBegun; }));
      if (!engine_.busy) return kNever;
      std::this_thread::sleep_for(200us);
      return env_.now;
    }

    void describe(Health& /*health*/) const override {}

   private:
    BusyEngine& engine_;
    Env& env_;
  };

  std::atomic<Stall> stall_ = Stall::kNone;
  std::unique_ptr<Server> server_;
};

// Follows docs/formats/wire.md by itself, and can break its rules.
class InboxClient {
 public:
  explicit InboxClient(const BusyEngine& engine)
      : socket_(std::move(*start_connecting(*SocketAddress::of_path(engine.path)))) {
    send(wire::Hello{});
    EXPECT_TRUE(next<wire::Welcome>());
    send(wire::AskInbox{1});
    EXPECT_TRUE(next<wire::Done>());
    CHECK(file);
    inbox_ = Inbox::map(file.get());
    page_ = static_cast<char*>(
        mmap(nullptr, Inbox::kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
  }
  InboxClient(const InboxClient&) = delete;
  ~InboxClient() { munmap(page_, Inbox::kFileBytes); }

  static std::string bytes_of(const auto& message) {
    Buffer stream;
    append_message(stream, message);
    return std::string(stream.view());
  }

  void send_bytes(Bytes bytes) {
    socket_bytes_ += std::max<ssize_t>(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), 0);
  }
  void send(const auto& message) { send_bytes(bytes_of(message)); }
  bool put_bytes(Bytes bytes) { return inbox_->put(bytes, socket_bytes_); }
  bool put(const auto& message) { return put_bytes(bytes_of(message)); }
  void hang_up() { shutdown(socket_.get(), SHUT_WR); }

  // An inbox opens upon a request through the socket, and soon closes again. So this tries until `action` can
  // run with the inbox open and the loop stalled. Returns false if the engine closes the connection.
  bool with_open_inbox(BusyEngine& engine, const std::function<void()>& action) {
    for (bool done = false; !done;) {
      send(wire::Read{.request = 2});
      if (!next<wire::Page>()) return false;
      engine.while_stalled([&] {
        done = put_bytes({});
        if (done) action();
      });
    }
    return true;
  }

  std::atomic_ref<uint64_t> state() { return std::atomic_ref(*reinterpret_cast<uint64_t*>(page_)); }
  char* data() { return page_ + sizeof(uint64_t); }

  // Empty if the next message is another, or the connection closes. It is valid until the next call.
  template <class T>
  std::optional<T> next() {
    input_.erase(0, std::exchange(taken_bytes_, 0));
    Message message;
    EXPECT_TRUE(eventually([&] {
      const bool open = receive();
      Bytes rest = input_;
      if (take_message(rest, message) == Framing::kWhole) taken_bytes_ = input_.size() - rest.size();
      return taken_bytes_ > 0 || !open;
    }));
    return message.as<T>();
  }

  Fd file;

 private:
  bool receive() {
    std::string room(kMiB, '\0');
    iovec part{room.data(), room.size()};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
    msghdr header{
        .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    const ssize_t count = recvmsg(socket_.get(), &header, 0);
    if (count <= 0) return count < 0 && errno == EAGAIN;
    if (const cmsghdr* rights = CMSG_FIRSTHDR(&header))
      file = Fd(load<int>(reinterpret_cast<const char*>(CMSG_DATA(rights))));
    input_.append(room, 0, count);
    return true;
  }

  Fd socket_;
  std::shared_ptr<Inbox> inbox_;
  char* page_ = nullptr;
  uint64_t socket_bytes_ = 0;
  std::string input_;
  size_t taken_bytes_ = 0;
};

class Inboxes : public testing::Test {
 protected:
  double inbox_requests() { return engine_.metric("client_inbox_messages_total"); }

  void expect_service() {
    InboxClient client(engine_);
    ASSERT_TRUE(client.with_open_inbox(engine_, [&] { EXPECT_TRUE(client.put(wire::Read{.request = 7})); }));
    EXPECT_EQ(client.next<wire::Page>().value().request, 7U);
  }

  BusyEngine engine_;
};

TEST_F(Inboxes, TheSocketAndTheInboxCarryOneStream) {
  InboxClient client(engine_);
  Random random(1);
  uint64_t request = 10;
  for (size_t pieces_put = 0; pieces_put < 200;) {
    const uint64_t first = request;
    std::string stream;
    for (uint64_t left = 1 + random.below(20); left > 0; --left)
      stream += InboxClient::bytes_of(wire::Read{.request = request++});
    for (Bytes rest = stream; !rest.empty();) {
      const Bytes piece = rest.substr(0, 1 + random.below(100));
      rest.remove_prefix(piece.size());
      const bool put = random.chance(0.8) && client.put_bytes(piece);
      if (!put) client.send_bytes(piece);
      pieces_put += put ? 1 : 0;
      if (random.chance(0.1)) std::this_thread::sleep_for(300us);
    }
    for (uint64_t i = first; i < request; ++i) ASSERT_EQ(client.next<wire::Page>().value().request, i);
  }
}

TEST_F(Inboxes, ARequestThatWaitedThroughAStallIsDatedBeforeIt) {
  InboxClient client(engine_);
  Time before_put;
  ASSERT_TRUE(client.with_open_inbox(engine_, [&] {
    before_put = monotonic_now();
    EXPECT_TRUE(client.put(wire::Read{.request = 3}));
    std::this_thread::sleep_for(20ms);
  }));
  EXPECT_LE(Time(Duration(client.next<wire::Page>().value().upto.value)), before_put);
  EXPECT_EQ(inbox_requests(), 1);
}

TEST_F(Inboxes, WhatIsPutBeforeTheEngineFallsIdleIsServed) {
  InboxClient client(engine_);
  ASSERT_TRUE(client.with_open_inbox(engine_, [&] {
    engine_.busy = false;
    EXPECT_TRUE(client.put(wire::Read{.request = 3}));
  }));
  EXPECT_EQ(client.next<wire::Page>().value().request, 3U);
  EXPECT_TRUE(eventually([&] { return client.state() == 0; }));
}

TEST_F(Inboxes, AClientsLastRequestsCountThoughItHangsUp) {
  InboxClient client(engine_);
  ASSERT_TRUE(client.with_open_inbox(engine_, [&] {
    EXPECT_TRUE(client.put(wire::Admin{.request = 3}));
    client.hang_up();
  }));
  EXPECT_TRUE(eventually([&] { return engine_.commands == 1; }));
}

TEST_F(Inboxes, AClientThatStopsHalfwayThroughAPutHoldsUpNobody) {
  InboxClient paused(engine_);
  const std::string request = InboxClient::bytes_of(wire::Read{.request = 3});
  uint64_t seen = 0;
  ASSERT_TRUE(paused.with_open_inbox(engine_, [&] {
    seen = paused.state();
    request.copy(paused.data(), request.size());
  }));
  expect_service();
  ASSERT_TRUE(eventually([&] { return paused.state() == 0; }));
  EXPECT_FALSE(paused.state().compare_exchange_strong(seen, seen + request.size()));
  paused.send(wire::Read{.request = 4});
  EXPECT_EQ(paused.next<wire::Page>().value().request, 4U);
}

TEST_F(Inboxes, ScribblingHarmsOnlyTheScribbler) {
  Random random(2);
  for (int round = 0; round < 30; ++round) {
    InboxClient client(engine_);
    EXPECT_NE(ftruncate(client.file.get(), 0), 0);
    ASSERT_TRUE(client.with_open_inbox(engine_, [&] { client.state() += round % 2 == 0 ? UINT16_MAX : 0; }));
    const std::string request = InboxClient::bytes_of(wire::Admin{.request = 3, .command = "hello"});
    for (int i = 0; i < 20'000; ++i) {
      request.copy(client.data(), request.size());
      client.state() = random.chance(0.9) ? request.size() : random.next();
      client.data()[random.below(request.size())] = static_cast<char>(random.next());
    }
  }
  expect_service();
  EXPECT_TRUE(eventually([&] { return engine_.metric("client_connections") == 0; }));
}

TEST_F(Inboxes, OneThatTakesNoAnswersGetsNoMoreIn) {
  InboxClient client(engine_);
  ASSERT_TRUE(client.with_open_inbox(
      engine_, [&] { EXPECT_TRUE(client.put(wire::Read{.request = 3, .limit = 12 * kMiB})); }));
  ASSERT_TRUE(eventually([&] { return engine_.metric("client_buffered_bytes") > 4 * kMiB; }));
  std::ignore = client.put(wire::Read{.request = 4});
  ASSERT_TRUE(eventually([&] { return client.state() == 0; }));
  const double taken = engine_.metric("client_messages_total");
  const std::string request = InboxClient::bytes_of(wire::Read{.request = 5});
  request.copy(client.data(), request.size());
  client.state() = request.size();
  engine_.while_stalled([] {});
  EXPECT_EQ(engine_.metric("client_messages_total"), taken);
}

TEST_F(Inboxes, AConnectionGetsOneAndOnlyOverAUnixSocket) {
  InboxClient client(engine_);
  client.file = Fd();
  client.send(wire::AskInbox{5});
  EXPECT_EQ(client.next<wire::Done>().value().request, 5U);
  EXPECT_FALSE(client.file);

  RawClient distant(engine_.member);
  distant.send(wire::Hello{});
  ASSERT_TRUE(distant.next<wire::Welcome>());
  distant.send(wire::AskInbox{6});
  EXPECT_EQ(distant.next<wire::Done>().value().request, 6U);
}

class RealClient : public Inboxes {
 protected:
  bool gets_own_answer(size_t padding_bytes = 0) {
    const std::string mine = text(getpid(), ' ', ++commands_, std::string(padding_bytes, '.'));
    client::Reply<std::string> answer = client::Error{};
    session_.admin(mine, [&](const client::Reply<std::string>& reply) { answer = reply; });
    while (session_.pending() > 0) loop_.poll(1s);
    return answer && *answer == mine;
  }

  void use_inbox() {
    const double before = inbox_requests();
    EXPECT_TRUE(eventually([&] { return !gets_own_answer() || inbox_requests() > before; }));
    EXPECT_GT(inbox_requests(), before);
  }

  client::Loop loop_;
  client::Session session_{
      loop_, {.endpoints = {"unix:" + engine_.path}, .timeout = 60s, .silence_limit = 60s, .retry = false}};
  int commands_ = 0;
};

TEST_F(RealClient, TakesAnInboxByItselfAndSendsLargeRequestsPastIt) {
  use_inbox();
  for (size_t size_bytes = 4000; size_bytes < 4100; ++size_bytes) ASSERT_TRUE(gets_own_answer(size_bytes));
  use_inbox();
}

TEST_F(RealClient, GoesOnWithoutOneWhenThereAreTooMany) {
  const Fd file = memory_file(Inbox::kFileBytes);
  std::vector<std::shared_ptr<Inbox>> all;
  while (auto inbox = Inbox::map(file.get())) all.push_back(std::move(inbox));
  EXPECT_EQ(all.size(), Inbox::kMaxInboxes);
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(gets_own_answer());
  EXPECT_EQ(inbox_requests(), 0);
}

TEST_F(RealClient, AForkedChildLeavesItsParentsInboxAlone) {
  use_inbox();
  pid_t child = 0;
  // A sanitizer's allocator may stay locked if the engine's thread is at work during the fork.
  engine_.while_stalled([&] {
    child = fork();
    if (child != 0) return;
    alarm(120);
    bool right = true;
    for (int i = 0; i < 100; ++i) right &= gets_own_answer();
    _exit(right ? 0 : 1);
  });
  for (int i = 0; i < 100; ++i) EXPECT_TRUE(gets_own_answer());
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  use_inbox();
}

}  // namespace
}  // namespace metalog

#include "client/fake/fake_cluster.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "client/connection.h"
#include "common/base/text.h"
#include "common/wire/date.h"
#include "common/wire/watermark.h"

namespace metalog::fake {

namespace asio = boost::asio;
using asio::ip::tcp;

class FakeCluster::Server final : public client::Connection::Listener,
                                  public std::enable_shared_from_this<Server> {
 public:
  struct Engine {
    tcp::acceptor acceptor;
    Mood mood = Mood::kServes;
    uint64_t appends = 0;
  };

  Server(Lie lie, uint64_t cluster_id) : log(lie), cluster_{cluster_id} {}

  void start(size_t count, bool share_a_port = false) {
    for (tcp::endpoint address(asio::ip::address_v4::loopback(), 0); engines.size() < count;) {
      engines.push_back({tcp::acceptor(context_, address)});
      if (!share_a_port) continue;
      address = {asio::ip::address_v4(address.address().to_v4().to_uint() + 1),
                 engines.back().acceptor.local_endpoint().port()};
    }
    for (Engine& engine : engines) accept(engine);
    thread_ = std::thread([this] { context_.run(); });
  }

  void stop() {
    context_.stop();
    thread_.join();
    engines.clear();
  }

  std::mutex mutex;
  FakeLog log;
  std::vector<Engine> engines;

 private:
  struct Peer {
    Engine* engine = nullptr;
    std::shared_ptr<client::Connection> connection;
  };

  struct Waiter {
    size_t label = 0;
    std::string read;
  };

  void accept(Engine& engine) {
    engine.acceptor.async_accept([this, &engine](const boost::system::error_code& error, tcp::socket socket) {
      if (error) return;
      ++labels_;
      peers_[labels_] = {&engine,
                         client::Connection::adopt(context_, socket.release(), weak_from_this(), labels_)};
      accept(engine);
    });
  }

  void on_lost(size_t label, const std::string& /*reason*/) override { peers_.erase(label); }

  void on_message(size_t label, const Message& message) override {
    const std::scoped_lock lock(mutex);
    const Peer& peer = peers_.at(label);
    const auto append = message.as<wire::DatedAppend>();
    const bool asks_for_date = append && append->since == SeqNum();
    Mood& mood = peer.engine->mood;
    if (append && !asks_for_date) {
      ++peer.engine->appends;
      if (mood == Mood::kFreezesAtAnAppend) mood = Mood::kFrozen;
    }
    if (mood == Mood::kFrozen || message.type == wire::Resume::kType) return;
    Buffer& out = peer.connection->output();
    if (message.type == wire::Hello::kType) {
      if (mood != Mood::kRejectsToken) return append_message(out, wire::Welcome{.cluster = cluster_});
      return append_message(out,
                            wire::Error{.code = wire::ErrorCode::kUnauthenticated, .message = "bad token"});
    }
    if (const auto ask = message.as<wire::AskProgress>())
      return append_message(out, wire::Done{.request = ask->request});
    if (asks_for_date) {
      return append_message(out, wire::Error{.request = append->request,
                                             .code = wire::ErrorCode::kTrimmed,
                                             .retry = true,
                                             .seq = SeqNum(log.trimmed_before())});
    }
    if (mood == Mood::kFindsTheDateTooOld && append && append->since < SeqNum(2))
      return append_message(out,
                            wire::Error{append->request, wire::ErrorCode::kTrimmed, true, true, SeqNum(2)});
    if (mood == Mood::kServes || mood == Mood::kFreezesAtAnAppend || mood == Mood::kFindsTheDateTooOld)
      return serve(label, message, out);
    if (mood == Mood::kReachesNoStorage) {
      if (!append) return serve(label, message, out);
      std::this_thread::sleep_for(kStorageWait);
    }
    const bool applies = mood == Mood::kAppliesAndDoubts || mood == Mood::kAppliesAndHangsUp;
    if (Buffer unsent; applies) serve(label, message, unsent);
    if (mood == Mood::kAppliesAndHangsUp) {
      peer.connection->close();
      peers_.erase(label);
    } else if (mood == Mood::kBabbles) {
      append_message(out, Message{wire::Appended::kType, message.body.substr(0, 9)});
    } else if (mood != Mood::kRejectsToken) {
      append_message(out, wire::Error{.request = load<uint64_t>(message.body.data()),
                                      .code = mood == Mood::kIsOverloaded ? wire::ErrorCode::kOverloaded
                                                                          : wire::ErrorCode::kUnavailable,
                                      .maybe_applied = applies,
                                      .retry = true,
                                      .message = "no quorum"});
    }
  }

  void serve(size_t label, const Message& message, Buffer& out) {
    if (const auto append = message.as<wire::DatedAppend>()) {
      log.answer(*append, out);
      std::erase_if(waiters_, [&](const Waiter& waiter) { return wake(waiter); });
    } else if (const auto releasing = message.as<wire::ReleasingAppend>()) {
      log.answer(releasing->append, out);
    } else if (const auto passed = message.as<wire::PassedAppend>()) {
      log.answer({.request = passed->request, .if_last = passed->if_last, .records = passed->records}, out);
    } else if (message.type == wire::Follow::kType) {
      serve(label, {wire::Read::kType, message.body}, out);
    } else if (const auto read = message.as<wire::Read>()) {
      if (!log.answer(*read, out)) waiters_.push_back({label, std::string(message.body)});
    } else if (const auto trim = message.as<wire::Trim>()) {
      log.answer(*trim, out);
    } else if (const auto ask = message.as<wire::AskDate>()) {
      append_message(out, wire::Done{ask->request,
                                     encoded(wire::Date{SeqNum(log.tail()), SeqNum(log.tail()), SeqNum(1)})});
    } else if (const auto admin = message.as<wire::Admin>()) {
      append_message(out, wire::Done{admin->request, admin->command});
    }
  }

  bool wake(const Waiter& waiter) {
    const auto peer = peers_.find(waiter.label);
    if (peer == peers_.end()) return true;
    const auto read = decode<wire::Read>(waiter.read);
    return read && peer->second.engine->mood == Mood::kServes &&
           log.answer(*read, peer->second.connection->output());
  }

  ClusterId cluster_;
  asio::io_context context_{1};
  std::map<size_t, Peer> peers_;
  size_t labels_ = 0;
  std::vector<Waiter> waiters_;
  std::thread thread_;
};

FakeCluster::FakeCluster(size_t engines, Lie lie, uint64_t cluster_id)
    : server_(std::make_shared<Server>(lie, cluster_id)) {
  server_->start(engines);
}

FakeCluster::FakeCluster(size_t engines, BehindOneName /*tag*/)
    : server_(std::make_shared<Server>(Lie::kNone, 1)) {
  server_->start(engines, true);
}

FakeCluster::~FakeCluster() { server_->stop(); }

std::vector<std::string> FakeCluster::endpoints() const {
  std::vector<std::string> endpoints;
  endpoints.reserve(server_->engines.size());
  for (const auto& engine : server_->engines) endpoints.push_back(text(engine.acceptor.local_endpoint()));
  return endpoints;
}

void FakeCluster::set_mood(size_t engine, Mood mood) {
  const std::scoped_lock lock(server_->mutex);
  server_->engines.at(engine).mood = mood;
}

uint64_t FakeCluster::appends_at(size_t engine) const {
  const std::scoped_lock lock(server_->mutex);
  return server_->engines.at(engine).appends;
}

uint64_t FakeCluster::tail() const {
  const std::scoped_lock lock(server_->mutex);
  return server_->log.tail();
}

uint64_t FakeCluster::trimmed_before() const {
  const std::scoped_lock lock(server_->mutex);
  return server_->log.trimmed_before();
}

ClosedPort::ClosedPort() {
  asio::io_context context;
  tcp::socket socket(context, tcp::v4());
  socket.set_option(tcp::socket::reuse_address(true));
  socket.bind({asio::ip::address_v4::loopback(), 0});
  endpoint_ = text(socket.local_endpoint());
  socket_ = socket.release();
}

ClosedPort::~ClosedPort() { close(socket_); }

}  // namespace metalog::fake

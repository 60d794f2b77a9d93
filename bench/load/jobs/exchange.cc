#include "bench/load/jobs/exchange.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <numeric>

#include "client/connection.h"

namespace metalog::bench {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using client::Connection;

constexpr Duration kPeriod = 5ms;
constexpr Duration kReconnectAfter = 1s;
constexpr size_t kMostInHandoff = 100'000;

struct Handoff {
  static constexpr uint8_t kType = 1;
  std::string run_name;
  uint64_t from = 0;
  bool crowded = false;
  std::vector<Shipment> shipments;
};

class SocketExchange final : public Exchange,
                             public Connection::Listener,
                             public std::enable_shared_from_this<SocketExchange> {
 public:
  SocketExchange(asio::io_context& context, const Plan& plan, ShipmentRules& rules, Pool& pool)
      : context_(context),
        plan_(plan),
        rules_(rules),
        pool_(pool),
        random_(plan.settings.seed + plan.settings.index),
        acceptor_(context),
        alarm_(context, [this] { on_alarm(); }),
        next_label_(plan.processes()) {}

  Status start() {
    const Settings& settings = plan_.settings;
    for (const std::string& spelling : settings.generators) {
      auto endpoint = client::Endpoint::parse(spelling);
      if (!endpoint) return endpoint.failure();
      if (endpoint->kind != client::Endpoint::Kind::kTcp) return Failure{text(spelling, " is not host:port")};
      peers_.push_back({.endpoint = *endpoint});
    }
    const auto own = client::Endpoint::parse(settings.listen.empty() ? settings.generators[settings.index]
                                                                     : settings.listen);
    if (!own) return own.failure();
    try {
      const auto addresses = tcp::resolver(context_).resolve(own->host, std::to_string(own->port));
      acceptor_ = tcp::acceptor(context_, addresses.begin()->endpoint());
    } catch (const boost::system::system_error& error) {
      return Failure{text("cannot listen on ", own->spelling, ": ", error.code().message())};
    }
    accept();
    alarm_.ring_by(plan_.start);
    return {};
  }

  uint64_t received() const override { return received_; }

 private:
  struct Peer {
    client::Endpoint endpoint;
    std::shared_ptr<Connection> connection;
    Time connect_after;
    bool crowded = false;
  };

  void accept() {
    acceptor_.async_accept([this](const boost::system::error_code& error, tcp::socket socket) {
      if (error == asio::error::operation_aborted) return;
      if (!error && accepted_.size() < 4 * peers_.size()) {
        const size_t label = next_label_++;
        accepted_[label] = Connection::adopt(context_, socket.release(), weak_from_this(), label);
      }
      accept();
    });
  }

  void on_message(size_t /*label*/, const Message& message) override {
    auto handoff = message.as<Handoff>();
    if (!handoff || handoff->run_name != plan_.run_name || handoff->from >= peers_.size()) return;
    peers_[handoff->from].crowded = handoff->crowded;
    received_ += handoff->shipments.size();
    for (const Shipment& shipment : handoff->shipments) rules_.note_last_record(shipment);
    pool_.add(handoff->shipments);
  }

  void on_lost(size_t label, const std::string& /*reason*/) override {
    accepted_.erase(label);
    if (label >= peers_.size()) return;
    peers_[label].connection = nullptr;
    peers_[label].connect_after = clock_now() + kReconnectAfter;
  }

  size_t next_turn() {
    if (turns_.empty()) {
      turns_.resize(peers_.size());
      std::iota(turns_.begin(), turns_.end(), 0);
    }
    const size_t turn = std::exchange(turns_[random_.below(turns_.size())], turns_.back());
    turns_.pop_back();
    return turn;
  }

  bool is_ready(size_t index, Time now) {
    Peer& peer = peers_[index];
    if (!peer.connection && now >= peer.connect_after) {
      peer.connection = Connection::open(context_, peer.endpoint, nullptr, weak_from_this(), index);
    }
    // A crowded peer misses one turn for each time that it says so.
    return peer.connection && peer.connection->was_established() && peer.connection->unsent_bytes() == 0 &&
           !std::exchange(peer.crowded, false);
  }

  void on_alarm() {
    const Time now = clock_now();
    alarm_.ring_by(now + kPeriod);
    Handoff handoff{plan_.run_name, plan_.settings.index, pool_.is_crowded(), pool_.take_outgoing()};
    if (handoff.shipments.empty()) return;
    // This process has a turn in every round, so the search ends.
    size_t turn = next_turn();
    while (turn != plan_.settings.index && !is_ready(turn, now)) turn = next_turn();
    if (turn == plan_.settings.index || handoff.shipments.size() > kMostInHandoff)
      return pool_.add(handoff.shipments);
    append_message(peers_[turn].connection->output(), handoff);
  }

  asio::io_context& context_;
  const Plan& plan_;
  ShipmentRules& rules_;
  Pool& pool_;
  Random random_;
  tcp::acceptor acceptor_;
  client::Alarm alarm_;
  std::vector<Peer> peers_;  // A connection to one is labelled with its index.
  std::map<size_t, std::shared_ptr<Connection>> accepted_;
  size_t next_label_;
  std::vector<size_t> turns_;  // Those left in this round.
  uint64_t received_ = 0;
};

}  // namespace

Result<std::shared_ptr<Exchange>> Exchange::start(asio::io_context& context, const Plan& plan,
                                                  ShipmentRules& rules, Pool& pool) {
  auto exchange = std::make_shared<SocketExchange>(context, plan, rules, pool);
  if (const Status started = exchange->start(); !started) return started.failure();
  return std::shared_ptr<Exchange>(exchange);
}

}  // namespace metalog::bench

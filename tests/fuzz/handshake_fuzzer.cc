// The first bytes of a connection, sent to a real acceptor without a secret and to one with it.
#include <poll.h>
#include <unistd.h>

#include "fuzz.h"
#include "server/runtime/acceptor.h"
#include "server/runtime/socket.h"

namespace metalog::fuzz {
namespace {

constexpr ClusterId kCluster{42};

Member engine() { return {"engine0", Role::kEngine, "host:1", "host", 2}; }

const Security& security() {
  static const Security kSecurity(*Secret::from_text(std::string(Secret::kMinBytes, 's')), {"localhost"});
  return kSecurity;
}

class Gateway {
 public:
  explicit Gateway(const Security* security) {
    std::vector<Fd> listeners;
    listeners.push_back(std::move(*listen_on_path(text('\0', "metalog-fuzz-", random_id()), 0s)));
    CHECK(getsockname(listeners[0].get(), reinterpret_cast<sockaddr*>(&address_), &address_size_) == 0);
    const auto on_peer = [security](PeerArrival peer) {
      // No input holds the secret.
      CHECK(security == nullptr && peer.hello.cluster == kCluster && loop_of(peer.hello.to) < engine().loops);
    };
    // Nor a token with more rights than the seed's.
    const auto on_client = [security](ClientArrival client) {
      CHECK(security == nullptr ||
            (client.grant && !client.grant->rights.admin && client.grant->rights.append.empty()));
    };
    acceptor_.emplace(AcceptorOptions{kCluster, engine(), &seeds_, security, on_peer, on_client},
                      std::move(listeners));
  }

  // Returns when the acceptor has let the connection go.
  void knock(Bytes input) {
    const Fd visitor(socket(AF_UNIX, SOCK_STREAM, 0));
    CHECK(connect(visitor.get(), reinterpret_cast<const sockaddr*>(&address_), address_size_) == 0);
    send(visitor.get(), input.data(), input.size(), MSG_NOSIGNAL);
    shutdown(visitor.get(), SHUT_WR);
    pollfd hang_up{visitor.get()};
    while (poll(&hang_up, 1, -1) != 1) CHECK(errno == EINTR);
  }

 private:
  sockaddr_storage address_{};
  socklen_t address_size_ = sizeof address_;
  const Seeds seeds_{{engine()}};
  std::optional<Acceptor> acceptor_;
};

}  // namespace

std::vector<std::string> seeds() {
  const std::string token = *mint_token(security().secrets().current, {.read = {"shipment/"}});
  return {stream_of(wire::Hello{.token = token}, wire::Read{}), stream_of(wire::PeerHello{}),
          stream_of(wire::PeerHello{
              .cluster = kCluster, .from = address_of(Role::kRelay, "r"), .to = engine().address(1)}),
          std::string("\x16\x03\x01\x00\x04\x01\x00\x00\x00", 9)};
}

void run(Bytes input) {
  set_log_level(Severity::kError);
  static Gateway open(nullptr);
  static Gateway guarded(&security());
  open.knock(input);
  guarded.knock(input);
}

}  // namespace metalog::fuzz

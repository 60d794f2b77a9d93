#include "network.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <stdexcept>
#include <thread>

namespace metalog::skeleton {
namespace {

constexpr size_t kReadBytes = size_t{1} << 20;
constexpr double kLongestWait = 10;
constexpr double kRetrySendAfter = 0.2;
constexpr int kOn = 1;

int listen_at(int port) {
  const sockaddr_in any{.sin_family = AF_INET, .sin_port = htons(port)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &kOn, sizeof kOn);
  if (bind(listener, reinterpret_cast<const sockaddr*>(&any), sizeof any) != 0 ||
      listen(listener, 1024) != 0) {
    throw std::runtime_error("can't listen at port " + std::to_string(port));
  }
  return listener;
}

int dial(const std::string& host, int port) {
  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found) != 0) {
    throw std::runtime_error("can't resolve " + host);
  }
  for (;;) {
    const int connection = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(connection, found->ai_addr, found->ai_addrlen) == 0) {
      freeaddrinfo(found);
      return connection;
    }
    close(connection);
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

}  // namespace

double now() {
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now().time_since_epoch())
      .count();
}

// The later node of a pair dials, and says who it is.
Network::Network(const Options& options, const std::vector<std::string>& hosts, int self)
    : options_(options), self_(self), poller_(epoll_create1(0)), peers_(hosts.size()), buffer_(kReadBytes) {
  const int listener = listen_at(options.port + self);
  for (int node = 0; node < self; ++node) {
    if (!are_linked(node, self)) continue;
    const int connection = dial(hosts[node], options.port + node);
    send(connection, &self, sizeof self, 0);
    adopt(connection, node);
  }
  for (int node = self + 1; node < size(); ++node) {
    if (!are_linked(self, node)) continue;
    const int connection = accept(listener, nullptr, nullptr);
    int caller = -1;
    recv(connection, &caller, sizeof caller, MSG_WAITALL);
    if (caller <= self || caller >= size()) throw std::runtime_error("a caller isn't a node of the list");
    adopt(connection, caller);
  }
  close(listener);
}

// Sequencers talk with everyone, and storage nodes with their group and the relays.
bool Network::are_linked(int lower, int higher) const {
  if (lower < options_.first_storage()) return true;
  const auto group_of = [&](int node) { return (node - options_.first_storage()) / kGroupSize; };
  return lower < options_.first_relay() &&
         (higher >= options_.first_relay() || group_of(lower) == group_of(higher));
}

void Network::adopt(int socket, int node) {
  setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &kOn, sizeof kOn);
  if (options_.reno) setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  peers_[node].socket = socket;
  epoll_event event{EPOLLIN, {.u32 = static_cast<uint32_t>(node)}};
  epoll_ctl(poller_, EPOLL_CTL_ADD, socket, &event);
}

double Network::flush() {
  double due = kNever;
  const double time = now();
  for (Peer& peer : peers_) {
    if (!peer.items.empty() && time >= peer.next_frame_at) {
      const size_t items_bytes = peer.items.size() * sizeof(Item);
      const Header header{static_cast<uint32_t>(sizeof(Header) + items_bytes + peer.padding_bytes),
                          static_cast<uint32_t>(peer.items.size())};
      peer.unsent.append(reinterpret_cast<const char*>(&header), sizeof header)
          .append(reinterpret_cast<const char*>(peer.items.data()), items_bytes)
          .append(peer.padding_bytes, 'x');
      peer.items.clear();
      peer.padding_bytes = 0;
      peer.next_frame_at = time + peer.gap;
    }
    if (!peer.unsent.empty()) {
      const ssize_t sent =
          send(peer.socket, peer.unsent.data(), peer.unsent.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
      peer.unsent.erase(0, std::max<ssize_t>(sent, 0));
    }
    if (!peer.items.empty()) due = std::min(due, peer.next_frame_at);
    if (!peer.unsent.empty()) due = std::min(due, time + kRetrySendAfter);
  }
  return due;
}

std::span<const epoll_event> Network::wait(double until) {
  const timespec timeout{0, static_cast<int64_t>(1e6 * std::clamp(until - now(), 0.0, kLongestWait))};
  const int count =
      epoll_pwait2(poller_, events_.data(), static_cast<int>(events_.size()), &timeout, nullptr);
  return std::span(events_).first(std::max(count, 0));
}

bool Network::read_from(Peer& peer) {
  const ssize_t got = recv(peer.socket, buffer_.data(), buffer_.size(), MSG_DONTWAIT);
  if (got > 0) {
    peer.received.append(buffer_.data(), got);
  } else if (got == 0 || errno != EAGAIN) {
    epoll_ctl(poller_, EPOLL_CTL_DEL, peer.socket, nullptr);
  }
  return got > 0;
}

}  // namespace metalog::skeleton

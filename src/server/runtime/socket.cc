#include "server/runtime/socket.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <thread>

#include "common/base/text.h"

namespace metalog {
namespace {

// The kernel lowers it to net.core.somaxconn.
constexpr int kListenBacklog = 65535;

Fd open_socket(int family) { return Fd(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)); }

// An option only tunes, and some don't apply to Unix sockets, so a failure doesn't matter.
void set_option(const Fd& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

int get_option(const Fd& socket, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  getsockopt(socket.get(), SOL_SOCKET, name, &value, &size);
  return value;
}

void keep_alive(const Fd& socket, int idle_seconds, int interval_seconds) {
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, idle_seconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, interval_seconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 3);
}

bool bind_and_listen(const Fd& socket, const SocketAddress& address) {
  return bind(socket.get(), address.get(), address.size) == 0 && listen(socket.get(), kListenBacklog) == 0;
}

// Unlike TCP's, a Unix socket's buffer doesn't grow by itself.
void tune_for_messages(const Fd& socket) {
  if (is_unix(socket)) set_option(socket, SOL_SOCKET, SO_SNDBUF, static_cast<int>(kMiB));
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
}

Result<Fd> listen_at(const SocketAddress& address, const std::string& failing) {
  Fd socket = open_socket(address.storage.ss_family);
  if (!socket) return system_failure(failing);
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  if (!bind_and_listen(socket, address)) return system_failure(failing);
  return socket;
}

// A name's first address may be another machine's, or of a family that this kernel lacks.
Result<Fd> listen_once(const Endpoint& endpoint) {
  auto addresses = resolve(endpoint);
  if (!addresses) return addresses.failure();
  if (endpoint.host == "::") addresses->push_back(resolve({"0.0.0.0", endpoint.port})->front());
  const std::string failing = "can't listen on " + endpoint.text();
  for (const SocketAddress& address : *addresses) {
    Result<Fd> socket = listen_at(address, failing);
    if (socket || &address == &addresses->back()) return socket;
    const int error_number = socket.failure().error_number;
    if (error_number != EAFNOSUPPORT && error_number != EADDRNOTAVAIL) return socket;
  }
  return Failure{failing};
}

bool is_abandoned_socket(const std::string& path, const SocketAddress& address) {
  struct stat facts {};
  if (lstat(path.c_str(), &facts) != 0 || !S_ISSOCK(facts.st_mode)) return false;
  const Result<Fd> probe = start_connecting(address);
  return !probe && probe.failure().error_number == ECONNREFUSED;
}

Result<Fd> listen_once(const std::string& path) {
  const std::optional<SocketAddress> address = SocketAddress::of_path(path);
  if (!address) {
    // A socket's address is short, but one that goes through its open folder fits.
    const std::filesystem::path whole(path);
    const Fd folder(open(whole.parent_path().c_str(), O_PATH | O_CLOEXEC));
    const std::string shorter = text("/proc/self/fd/", folder.get(), '/', whole.filename().string());
    if (folder && SocketAddress::of_path(shorter)) return listen_once(shorter);
    return Failure{"can't listen on " + path + ": it is too long"};
  }
  if (is_abandoned_socket(path, *address)) unlink(path.c_str());
  Fd socket = open_socket(AF_UNIX);
  if (!socket || !bind_and_listen(socket, *address)) return system_failure("can't listen on " + path);
  // As open as the loopback port is. The folder's permissions can narrow that.
  chmod(path.c_str(), 0666);
  return socket;
}

Result<Fd> listen_patiently(const auto& place, Duration patience) {
  const Time deadline = monotonic_now() + patience;
  while (true) {
    Result<Fd> socket = listen_once(place);
    if (socket || socket.failure().error_number != EADDRINUSE || monotonic_now() >= deadline) return socket;
    std::this_thread::sleep_for(5ms);
  }
}

}  // namespace

Result<Fd> listen_on(const Endpoint& endpoint, Duration patience) {
  return listen_patiently(endpoint, patience);
}

Result<Fd> listen_on_path(const std::string& path, Duration patience) {
  return listen_patiently(path, patience);
}

Result<Fd> start_connecting(const SocketAddress& address) {
  Fd socket = open_socket(address.storage.ss_family);
  if (!socket) return system_failure("can't make a socket");
  // Lets a node listen on a port that this connection happens to draw.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (connect(socket.get(), address.get(), address.size) != 0 && errno != EINPROGRESS) {
    return system_failure("can't connect");
  }
  return socket;
}

Status connect_outcome(const Fd& socket) {
  const int error_number = get_option(socket, SO_ERROR);
  if (error_number != 0) return system_failure("can't connect", error_number);
  return {};
}

void tune_for_node(const Fd& socket) {
  tune_for_messages(socket);
  // TCP doubles its wait with each retransmission, so a connection that lived through a partition could
  // stay silent for as long again after it. Giving it up early leaves the healing to the dialer.
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 1000);
  set_option(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  keep_alive(socket, 5, 1);
}

void tune_for_client(const Fd& socket) {
  tune_for_messages(socket);
  keep_alive(socket, 30, 10);
}

Endpoint near_end(const Fd& socket) {
  SocketAddress address;
  getsockname(socket.get(), address.get(), &address.size);
  return address.endpoint();
}

Endpoint far_end(const Fd& socket) {
  SocketAddress address;
  getpeername(socket.get(), address.get(), &address.size);
  return address.endpoint();
}

bool is_unix(const Fd& socket) { return get_option(socket, SO_DOMAIN) == AF_UNIX; }

size_t send_with_file(const Fd& socket, Bytes bytes, const Fd& file) {
  iovec part{const_cast<char*>(bytes.data()), bytes.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  const msghdr message{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  *header = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  store(reinterpret_cast<char*>(CMSG_DATA(header)), file.get());
  return std::max<ssize_t>(sendmsg(socket.get(), &message, MSG_NOSIGNAL), 0);
}

ssize_t receive_with_file(const Fd& socket, std::span<char> into, Fd& file) {
  iovec part{into.data(), into.size()};
  // The kernel closes the files that don't fit.
  alignas(cmsghdr) std::array<char, CMSG_LEN(sizeof(int))> control{};
  msghdr message{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t count = recvmsg(socket.get(), &message, MSG_CMSG_CLOEXEC);
  const cmsghdr* header = count > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (header != nullptr && header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_RIGHTS &&
      header->cmsg_len == control.size()) {
    file = Fd(load<int>(reinterpret_cast<const char*>(CMSG_DATA(header))));
  }
  return count;
}

bool stays_on_machine(const Fd& socket) {
  if (is_unix(socket)) return true;
  const std::string host = far_end(socket).host;
  return is_loopback(host) || (!host.empty() && host == near_end(socket).host);
}

uint64_t raise_file_limit() {
  rlimit limit{};
  CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  const rlimit raised{limit.rlim_max, limit.rlim_max};
  return setrlimit(RLIMIT_NOFILE, &raised) == 0 ? raised.rlim_cur : limit.rlim_cur;
}

bool is_readable(int socket) {
  pollfd watched{.fd = socket, .events = POLLIN};
  return poll(&watched, 1, 0) != 0;
}

// The age is in whole ticks, and the coarse clock moves with those. Read first, it can only err on the early
// side.
Time before_last_receipt(int socket) {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  return Time(now.tv_sec * 1s + now.tv_nsec * 1ns - int64_t{info.tcpi_last_data_recv} * 1ms);
}

}  // namespace metalog

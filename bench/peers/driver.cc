#include "driver.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <stdexcept>
#include <vector>

#include "common/base/random.h"
#include "common/base/text.h"

namespace metalog::peers {
namespace {

constexpr Bytes kRecordMark = "rec:";

}  // namespace

uint64_t leading_number(Bytes digits) {
  uint64_t number = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), number);
  return number;
}

std::string make_record(uint64_t request_id) {
  constexpr size_t kRecordBytes = 256;
  constexpr size_t kPlaces = 1 << 22;
  static const std::string kLetters = [] {
    Random random(1);
    std::string letters(kPlaces + kRecordBytes, ' ');
    for (char& letter : letters)
      letter = static_cast<char>((random.chance(0.5) ? 'a' : 'A') + random.below(26));
    return letters;
  }();
  std::string record = std::string(kRecordMark) + std::to_string(request_id) + ':';
  return record.append(kLetters, request_id * 2654435761U % kPlaces, kRecordBytes - record.size());
}

uint64_t request_of(Bytes reply) {
  const size_t at = reply.find(kRecordMark);
  return at == Bytes::npos ? 0 : leading_number(reply.substr(at + kRecordMark.size()));
}

Connection::Connection(uint16_t port) : fd_(socket(AF_INET, SOCK_STREAM, 0)) {
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  if (connect(fd_, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    close(fd_);
    throw std::runtime_error(text("can't connect to port ", port));
  }
  const int on = 1;
  setsockopt(fd_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

Connection::~Connection() { close(fd_); }

void Connection::write() {
  if (output.empty()) return;
  const ssize_t sent = send(fd_, output.data(), output.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  if (sent > 0) output.erase(0, sent);
}

void Connection::read() {
  std::array<char, 1 << 18> chunk;
  const ssize_t received = recv(fd_, chunk.data(), chunk.size(), MSG_DONTWAIT);
  if (received == 0 || (received < 0 && errno != EAGAIN)) throw std::runtime_error("the server hung up");
  if (received > 0) input.append(chunk.data(), received);
}

void Driver::pump() {
  constexpr int kWaitMs = 10;
  flush();
  std::vector<pollfd> events;
  for (Connection& connection : connections_) {
    connection.write();
    events.push_back(
        {connection.fd(), static_cast<short>(POLLIN | (connection.output.empty() ? 0 : POLLOUT))});
  }
  poll(events.data(), events.size(), kWaitMs);
  for (size_t i = 0; i < events.size(); ++i) {
    if ((events[i].revents & ~POLLOUT) == 0) continue;
    connections_[i].read();
    parse(i);
  }
}

}  // namespace metalog::peers

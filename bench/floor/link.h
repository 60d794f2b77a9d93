// Sockets with their buffers, and the pace of a loop's turns.
#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <ctime>
#include <deque>
#include <utility>
#include <vector>

#include "basics.h"

namespace yardstick {

class Buffer {
 public:
  char* begin() { return bytes_.data() + begin_; }
  size_t size() const { return end_ - begin_; }
  char* room(size_t size) {
    if (end_ + size > bytes_.size()) [[unlikely]]
      make_room(size);
    return bytes_.data() + end_;
  }
  char* extend(size_t size) {
    char* at = room(size);
    end_ += size;
    return at;
  }
  void append(const void* from, size_t size) { memcpy(extend(size), from, size); }
  void append(Bytes bytes) { append(bytes.data(), bytes.size()); }
  template <class T>
  void put(const T& value) {
    append(&value, sizeof value);
  }
  template <class T>
  T& at(size_t offset) {
    return *reinterpret_cast<T*>(begin() + offset);
  }
  void drop(size_t size) {
    if ((begin_ += size) == end_) begin_ = end_ = 0;
  }
  void clear() { begin_ = end_ = 0; }
  void compact() {
    if (begin_ <= size()) return;
    memmove(bytes_.data(), begin(), size());
    end_ -= std::exchange(begin_, 0);
  }

 private:
  void make_room(size_t size) {
    compact();
    if (end_ + size > bytes_.size()) bytes_.resize(2 * (end_ + size));
  }
  std::vector<char> bytes_;
  size_t begin_ = 0, end_ = 0;
};

inline size_t transferred(ssize_t result) {
  require(result >= 0 || errno == EAGAIN, "a socket failed");
  return std::max<ssize_t>(result, 0);
}

struct Socket {
  size_t read(char* to, size_t size) {
    return std::exchange(readable, false) ? transferred(recv(fd, to, size, MSG_DONTWAIT)) : 0;
  }
  size_t write(const char* from, size_t size) {
    const size_t sent = size ? transferred(send(fd, from, size, MSG_DONTWAIT)) : 0;
    blocked = sent < size;
    return sent;
  }
  int fd = -1;
  bool readable = false, blocked = false;
};

struct Link : Socket {
  explicit Link(int descriptor) { fd = descriptor; }
  void receive() {
    if (!readable) return;
    in.compact();
    in.extend(read(in.room(2 * kMiB), 2 * kMiB));
  }
  void flush() { out.drop(write(out.begin(), out.size())); }
  // The whole message at this offset, if it has come. Each begins with its size.
  template <class T>
  T* peek(size_t offset = 0) {
    const size_t left = in.size() - offset;
    return left >= sizeof(T) && left >= in.at<T>(offset).size ? &in.at<T>(offset) : nullptr;
  }
  Buffer in, out;
};

// A busy loop takes one turn in each period, and sleeps off its sockets between them, so no sender has to
// wake it.
class Pacer {
 public:
  explicit Pacer(long period_us) : period_(period_us * 1000) {}
  void watch(Socket& socket) { sockets_.push_back(&socket); }
  void watch(std::deque<Link>& links) {
    for (Link& link : links) watch(link);
  }
  void await_turn(Nanos patience = 1'000'000) {
    sleep_until(last_ + period_);
    polls_.clear();
    for (Socket* socket : sockets_)
      polls_.push_back({socket->fd, short(POLLIN | (socket->blocked ? POLLOUT : 0)), 0});
    const timespec timeout = to_timespec(period_ > 0 && empty_turns_ < 16 ? 0 : patience);
    empty_turns_ = ppoll(polls_.data(), polls_.size(), &timeout, nullptr) > 0 ? 0 : empty_turns_ + 1;
    for (size_t i = 0; i < polls_.size(); ++i) sockets_[i]->readable = polls_[i].revents & POLLIN;
    last_ = read_clock();
  }

 private:
  Nanos period_, last_ = 0, empty_turns_ = 0;
  std::vector<Socket*> sockets_;
  std::vector<pollfd> polls_;
};

}  // namespace yardstick

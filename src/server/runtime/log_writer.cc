#include "server/runtime/log_writer.h"

#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>

#include "common/base/buffer.h"
#include "server/runtime/system.h"

namespace metalog {
namespace {

// A line is written by itself, so that the lines of processes that share a pipe don't mix. If the reader is
// gone or the disk is full, the line is lost.
void write_whole(int fd, Bytes line) {
  while (!line.empty()) {
    const ssize_t count = ::write(fd, line.data(), line.size());
    if (count >= 0) {
      line.remove_prefix(count);
    } else if (errno == EAGAIN) {
      pollfd watched{.fd = fd, .events = POLLOUT};
      poll(&watched, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

}  // namespace

class LogWriter::Queue {
 public:
  Queue(size_t max_bytes, DropNotice notice) : max_bytes_(max_bytes), notice_(std::move(notice)) {}

  void offer(std::string line) {
    const std::lock_guard lock(mutex_);
    if (dropped_ > 0 || bytes_ >= max_bytes_) {
      ++dropped_;
    } else {
      add(std::move(line));
    }
  }

  bool await_empty(Duration timeout) {
    std::unique_lock lock(mutex_);
    return changed_.wait_for(lock, timeout, [this] { return lines_.empty(); });
  }

  void close() {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    changed_.notify_all();
  }

  void drain_into(int fd) {
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return closed_ || !lines_.empty(); });
      if (lines_.empty()) return;
      const Bytes line = lines_.front();  // Adding to a deque moves nothing.
      lock.unlock();
      write_whole(fd, line);
      lock.lock();
      bytes_ -= line.size();
      lines_.pop_front();
      if (lines_.empty() && dropped_ > 0) add(notice_(std::exchange(dropped_, 0)));
      changed_.notify_all();
    }
  }

 private:
  void add(std::string line) {
    bytes_ += line.size();
    lines_.push_back(std::move(line));
    changed_.notify_all();
  }

  const size_t max_bytes_;
  const DropNotice notice_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> lines_;  // The first may be partly written.
  size_t bytes_ = 0;
  uint64_t dropped_ = 0;
  bool closed_ = false;
};

LogWriter::LogWriter(int fd, size_t max_unwritten_bytes, DropNotice notice)
    : queue_(std::make_shared<Queue>(max_unwritten_bytes, std::move(notice))) {
  CHECK(max_unwritten_bytes > 0);  // Dropping ends when the last line is written, so there must be one.
  start_background_thread("log", [queue = queue_, fd] { queue->drain_into(fd); });
}

LogWriter::~LogWriter() { queue_->close(); }

void LogWriter::write(std::string line) { queue_->offer(std::move(line)); }

bool LogWriter::flush(Duration timeout) { return queue_->await_empty(timeout); }

}  // namespace metalog

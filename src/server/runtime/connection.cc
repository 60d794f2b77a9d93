#include "server/runtime/connection.h"

#include <sys/socket.h>

#include "server/runtime/socket.h"

namespace metalog {
namespace {

bool is_passing(int error_number) { return error_number == EAGAIN || error_number == EINTR; }

}  // namespace

// A short leftover moves to the shared buffer. A long one stays put, or it would be copied at every read.
Buffer& Connection::gather_in(Workspace& space) {
  if (unread_.size() > 64 * kKiB) return unread_;
  space.plain.clear();
  space.plain.append(unread_.view());
  return space.plain;
}

void Connection::keep(const Buffer& input, Bytes rest) {
  if (&input == &unread_ && rest.size() == unread_.size()) return;
  Buffer kept;
  kept.append(rest);
  unread_ = std::move(kept);
}

Status Connection::read(Workspace& space, Buffer& input, size_t limit_bytes) {
  if (inbox_) inbox_->close(input);
  if (limit_bytes == 0) return {};
  if (!tls_) return read_socket(space, input, limit_bytes);
  space.sealed.clear();
  if (Status status = read_socket(space, space.sealed, limit_bytes); !status) return status;
  Buffer reply;
  const Status opened = tls_->open(space.sealed.view(), input, reply);
  const Status replied = write_or_queue(space, reply.view());
  return opened ? replied : opened;
}

Status Connection::read_socket(Workspace& space, Buffer& into, size_t limit_bytes) {
  const size_t before = into.size();
  const ssize_t count = recv(socket_.get(), into.extend(limit_bytes), limit_bytes, 0);
  into.shrink_to(before + std::max<ssize_t>(count, 0));
  ++space.reads;
  if (count == 0) return Failure{"the connection was closed", ECONNRESET};
  if (count < 0) return is_passing(errno) ? Status() : system_failure("can't receive");
  space.received_bytes += count;
  socket_bytes_ += count;
  read_to_limit_ = static_cast<size_t>(count) == limit_bytes;
  space.input_left |= read_to_limit_;
  return {};
}

Status Connection::send(Workspace& space, Bytes messages) {
  if (!tls_) return write_or_queue(space, messages);
  space.sealed.clear();
  if (Status status = tls_->seal(messages, space.sealed); !status) return status;
  return write_or_queue(space, space.sealed.view());
}

bool Connection::grant_inbox(Workspace& space, Bytes messages) {
  if (inbox_ || tls_ || !queued_.empty() || !is_unix(socket_)) return false;
  const Fd file = memory_file(wire::Inbox::kFileBytes);
  auto inbox = file ? wire::Inbox::map(file.get()) : nullptr;
  const size_t count = inbox ? send_with_file(socket_, messages, file) : 0;
  if (count == 0) return false;
  ++space.writes;
  space.sent_bytes += count;
  queued_.append(messages.substr(count));
  inbox_ = std::move(inbox);
  return true;
}

Status Connection::write_or_queue(Workspace& space, Bytes bytes) {
  if (queued_.empty() && !bytes.empty()) {
    const Result<size_t> count = write_socket(space, bytes);
    if (!count) return count.failure();
    bytes.remove_prefix(*count);
  }
  queued_.append(bytes);
  return {};
}

Status Connection::flush(Workspace& space) {
  if (queued_.empty()) return {};
  const Result<size_t> count = write_socket(space, queued_.view().substr(flushed_bytes_));
  if (!count) return count.failure();
  space.output_left = true;
  flushed_bytes_ += *count;
  if (flushed_bytes_ >= backlog_bytes()) queued_.drop_front(std::exchange(flushed_bytes_, 0));
  if (queued_.empty()) queued_ = Buffer();
  return {};
}

Result<size_t> Connection::write_socket(Workspace& space, Bytes bytes) {
  const ssize_t count = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  ++space.writes;
  if (count < 0) return is_passing(errno) ? Result<size_t>(0) : system_failure("can't send");
  space.sent_bytes += count;
  return static_cast<size_t>(count);
}

Status Connection::watch(Workspace& space, uint64_t key, bool reading) {
  const uint32_t events = EPOLLERR | (reading ? EPOLLIN : 0U) | (queued_.empty() ? 0U : EPOLLOUT);
  if (std::exchange(watched_events_, events) == events) return {};
  return space.poller.watch(socket_.get(), key, events);
}

void Connection::unwatch(Workspace& space) {
  if (std::exchange(watched_events_, 0) != 0) space.poller.forget(socket_.get());
}

}  // namespace metalog

#include "server/runtime/connection.h"

#include <sys/socket.h>

#include "server/runtime/socket.h"

namespace metalog {
namespace {

bool is_passing(int error_number) { return error_number == EAGAIN || error_number == EINTR; }

}  // namespace

void Workspace::wake_readers() {
  for (wire::Rings* rings : written_rings) writes += rings->wake_reader() ? 1 : 0;
  written_rings.clear();
}

Connection::~Connection() {
  if (rings_) rings_->close();
  if (home_ != nullptr) std::erase(home_->written_rings, rings_.get());
}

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

Status Connection::read(Workspace& space, Buffer& input, size_t limit_bytes, uint32_t events) {
  if (inbox_) inbox_->close(input);
  if (limit_bytes == 0) return {};
  if (!tls_) return read_stream(space, input, limit_bytes, events);
  space.sealed.clear();
  if (Status status = read_stream(space, space.sealed, limit_bytes, events); !status) return status;
  Buffer reply;
  const Status opened = tls_->open(space.sealed.view(), input, reply);
  const Status replied = write_or_queue(space, reply.view());
  return opened ? replied : opened;
}

Status Connection::read_stream(Workspace& space, Buffer& into, size_t limit_bytes, uint32_t events) {
  const size_t before = into.size();
  Status status = events == Poller::kRingEvent ? Status() : read_socket(space, into, limit_bytes);
  if (reads_ring_) {
    into.shrink_to(before);  // Those were bells.
  } else if (rings_) {
    follow_move(into, before);
  }
  if (reads_ring_) {
    rings_->read(into, limit_bytes);
    heard_in_ring_ = true;
    space.input_left |= into.size() - before >= std::min(limit_bytes, wire::Rings::kCapacityBytes);
  }
  space.received_bytes += into.size() - before;
  // A closed socket is reported again, once the ring has given all that was sent before.
  if (!status && into.size() == before) return status;
  return uses_rings() ? flush(space) : Status();
}

// The maker moves as soon as the taker has, and so before it reads the ring.
void Connection::follow_move(Buffer& input, size_t before) {
  const std::optional<uint64_t> moved_after = rings_->peer_moved_after();
  if (!moved_after) return;
  if (!rings_->has_moved()) rings_->move_after(written_socket_bytes_);
  if (socket_bytes_ < *moved_after) return;
  input.shrink_to(input.size() - std::min<uint64_t>(socket_bytes_ - *moved_after, input.size() - before));
  reads_ring_ = true;
}

Status Connection::read_socket(Workspace& space, Buffer& into, size_t limit_bytes) {
  const size_t before = into.size();
  const std::span room(into.extend(limit_bytes), limit_bytes);
  Fd file;
  const Time began = monotonic_now();
  const ssize_t count = awaits_rings_ == wire::Rings::Side::kTaker
                            ? receive_with_file(socket_, room, file)
                            : recv(socket_.get(), room.data(), room.size(), 0);
  space.reading += monotonic_now() - began;
  into.shrink_to(before + std::max<ssize_t>(count, 0));
  if (file) {
    rings_ = wire::Rings::map(file.get(), *std::exchange(awaits_rings_, std::nullopt), socket_.get());
    if (rings_) rings_->move_after(written_socket_bytes_);
  }
  ++space.reads;
  if (count == 0) return Failure{"the connection was closed", ECONNRESET};
  if (count < 0) return is_passing(errno) ? Status() : system_failure("can't receive");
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
  written_socket_bytes_ += count;
  queued_.append(messages.substr(count));
  inbox_ = std::move(inbox);
  return true;
}

Status Connection::write_or_queue(Workspace& space, Bytes bytes) {
  if (queued_.empty() && !bytes.empty()) {
    const Result<size_t> count = write_stream(space, bytes);
    if (!count) return count.failure();
    bytes.remove_prefix(*count);
  }
  queued_.append(bytes);
  return {};
}

Status Connection::flush(Workspace& space) {
  for (bool takes_more = true; takes_more && !queued_.empty();) {
    const Result<size_t> count = write_stream(space, queued_.front());
    if (!count) return count.failure();
    space.output_left |= *count > 0;
    takes_more = *count == queued_.front().size();
    queued_.drop_front(*count);
  }
  return {};
}

Result<size_t> Connection::write_stream(Workspace& space, Bytes bytes) {
  if (uses_rings()) {
    const size_t size_bytes = rings_->write(bytes);
    space.written_rings.push_back(rings_.get());
    home_ = &space;
    space.sent_bytes += size_bytes;
    return size_bytes;
  }
  const Time began = monotonic_now();
  auto count = static_cast<ssize_t>(awaits_rings_ == wire::Rings::Side::kMaker ? offer_rings(bytes) : 0);
  if (count == 0) count = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  space.writing += monotonic_now() - began;
  ++space.writes;
  if (count < 0) return is_passing(errno) ? Result<size_t>(0) : system_failure("can't send");
  space.sent_bytes += count;
  written_socket_bytes_ += count;
  return static_cast<size_t>(count);
}

void Connection::allow_rings(wire::Rings::Side side) {
  CHECK(!rings_ && !inbox_);
  if (is_unix(socket_)) awaits_rings_ = side;
}

size_t Connection::offer_rings(Bytes bytes) {
  const wire::Rings::Side side = *std::exchange(awaits_rings_, std::nullopt);
  const Fd file = memory_file(wire::Rings::kFileBytes);
  auto rings = file ? wire::Rings::map(file.get(), side, socket_.get()) : nullptr;
  const size_t count = rings ? send_with_file(socket_, bytes, file) : 0;
  if (count > 0) rings_ = std::move(rings);
  return count;
}

bool Connection::ask_for_bell() { return !reads_ring_ || rings_->may_await_bell(); }

Status Connection::watch(Workspace& space, uint64_t key, bool reading) {
  // A bell is used up, so after a read the rings must be followed, or no later write would be noticed.
  if (std::exchange(heard_in_ring_, false)) space.poller.follow(rings_, key);
  const uint32_t events =
      EPOLLERR | (reading ? EPOLLIN : 0U) | (queued_.empty() || uses_rings() ? 0U : EPOLLOUT);
  if (std::exchange(watched_events_, events) == events) return {};
  return space.poller.watch(socket_.get(), key, events);
}

void Connection::unwatch(Workspace& space) {
  if (std::exchange(watched_events_, 0) != 0) space.poller.forget(socket_.get());
}

}  // namespace metalog

// A connected socket that carries messages, with or without TLS. One thread uses it at a time.
#pragma once

#include <memory>

#include "common/security/tls.h"
#include "common/wire/inbox.h"
#include "server/runtime/poller.h"
#include "server/runtime/send_queue.h"

namespace metalog {

// What a thread's connections share, so that an idle connection holds no buffer.
struct Workspace {
  // It must follow the sends of a turn.
  void wake_readers();

  std::vector<wire::Rings*> written_rings;  // Counting references would wait for each write.
  Poller poller;
  Buffer plain;
  Buffer sealed;
  // A socket had more to read than this turn took, or is being written a backlog.
  bool input_left = false;
  bool output_left = false;
  uint64_t reads = 0;
  uint64_t writes = 0;
  uint64_t received_bytes = 0;
  uint64_t sent_bytes = 0;
  // In the system calls.
  Duration reading{};
  Duration writing{};
};

// After any failure, destroy it.
class Connection {
 public:
  explicit Connection(Fd socket) : socket_(std::move(socket)) {}
  Connection(const Connection&) = delete;
  ~Connection();

  void secure(std::unique_ptr<TlsChannel> tls) { tls_ = std::move(tls); }
  const TlsChannel* tls() const { return tls_.get(); }
  TlsChannel* tls() { return tls_.get(); }
  const Fd& socket() const { return socket_; }

  // Reads once, and calls `deliver(const Message&)` for each whole message, until that returns false. The
  // rest is kept for the next call. The inbox is emptied and closed first, and a limit of zero ends there.
  // `events` are the poller's.
  template <class Deliver>
  Status receive(Workspace& space, size_t limit_bytes, Deliver deliver, uint32_t events = EPOLLIN) {
    Buffer& input = gather_in(space);
    Status status = read(space, input, limit_bytes, events);
    Bytes rest = input.view();
    Message message;
    Framing framing = Framing::kWhole;
    do {
      framing = take_message(rest, message);
    } while (framing == Framing::kWhole && deliver(message));
    keep(input, rest);
    if (framing == Framing::kMalformed) return Failure{"a message's size is out of range", EBADMSG};
    return status;
  }

  // Writes once, and queues what the socket doesn't take.
  Status send(Workspace& space, Bytes messages);
  template <class T>
  Status send_one(Workspace& space, const T& message) {
    Buffer stream;
    append_message(stream, message);
    return send(space, stream.view());
  }
  // For when the socket is writable again.
  Status flush(Workspace& space);

  // Sends the messages together with a new inbox. Where that can't be done, it returns false and sends
  // nothing.
  [[nodiscard]] bool grant_inbox(Workspace& space, Bytes messages);
  // Null unless one was granted.
  const std::shared_ptr<wire::Inbox>& inbox() const { return inbox_; }
  void open_inbox() { inbox_->open(socket_bytes_); }

  // Between loops, lets a Unix socket's streams move to rings. The maker's next write offers them. If
  // anything fails on either side, the socket stays in use. From now on the connection stays with this
  // workspace.
  void allow_rings(wire::Rings::Side side);
  bool uses_rings() const { return rings_ && rings_->has_moved(); }
  // Before a sleep on the socket alone. False if there is input already.
  [[nodiscard]] bool ask_for_bell();

  // Has the poller report it as writable while bytes are queued, and as readable if `reading`.
  Status watch(Workspace& space, uint64_t key, bool reading = true);
  // Before it moves to another thread.
  void unwatch(Workspace& space);

  // Whether the last read stopped at its limit, or within a message.
  bool left_some_unread() const { return read_to_limit_ || !unread_.empty(); }
  size_t backlog_bytes() const { return queued_.size(); }
  size_t unread_bytes() const { return unread_.size(); }

 private:
  Buffer& gather_in(Workspace& space);
  Status read(Workspace& space, Buffer& input, size_t limit_bytes, uint32_t events);
  Status read_stream(Workspace& space, Buffer& into, size_t limit_bytes, uint32_t events);
  Status read_socket(Workspace& space, Buffer& into, size_t limit_bytes);
  void keep(const Buffer& input, Bytes rest);
  Status write_or_queue(Workspace& space, Bytes bytes);
  Result<size_t> write_stream(Workspace& space, Bytes bytes);
  size_t offer_rings(Bytes bytes);
  void follow_move(Buffer& input, size_t before);

  Fd socket_;
  std::unique_ptr<TlsChannel> tls_;
  std::shared_ptr<wire::Inbox> inbox_;
  std::optional<wire::Rings::Side> awaits_rings_;  // Until they are offered, or taken.
  std::shared_ptr<wire::Rings> rings_;
  Workspace* home_ = nullptr;  // Once it has written to the rings.
  bool reads_ring_ = false;
  bool heard_in_ring_ = false;         // Since the last `watch`.
  uint64_t socket_bytes_ = 0;          // All that has been read from it,
  uint64_t written_socket_bytes_ = 0;  // and written to it, without bells.
  Buffer unread_;
  SendQueue queued_;
  uint32_t watched_events_ = 0;
  bool read_to_limit_ = false;
};

}  // namespace metalog

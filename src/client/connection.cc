#include "client/connection.h"

#include <sys/socket.h>

#include <array>
#include <boost/asio/bind_executor.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>

#include "client/fork_delay.h"
#include "common/base/text.h"
#include "common/wire/client.h"
#include "common/wire/inbox.h"

namespace metalog::client {
namespace {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;
using Protocol = asio::generic::stream_protocol;
using Socket = asio::basic_stream_socket<Protocol, asio::io_context::executor_type>;

// Every node's certificate has this name, wherever it runs.
constexpr const char* kServerName = "metalog";
// Reads start small, since a process may have tens of thousands of quiet connections.
constexpr size_t kLeastReadBytes = 2 * kKiB;
// A larger read would push the pending operations out of the processor's cache. Only a large message gets
// one.
constexpr size_t kUsualReadBytes = 64 * kKiB;
constexpr size_t kMostReadBytes = 512 * kKiB;
// An inbox costs about as much to set up as it saves on ten requests.
constexpr uint32_t kReadsBeforeInbox = 32;
// No caller's request gets this far.
constexpr uint64_t kInboxRequest = UINT64_MAX;

// Asio can't receive a descriptor, so this is for the few reads that may bring one.
ssize_t receive_with_inbox(int socket, iovec room, std::shared_ptr<wire::Inbox>& inbox) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &room,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = CMSG_LEN(sizeof(int))};
  const ssize_t count = recvmsg(socket, &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  const cmsghdr* header = count > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (header != nullptr && header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_RIGHTS) {
    const int descriptor = load<int>(reinterpret_cast<const char*>(CMSG_DATA(header)));
    inbox = wire::Inbox::map(descriptor);
    ::close(descriptor);
  }
  return count;
}

// Asio runs each step of a handshake through its handler's executor.
struct ApartFromForks {
  template <class Step>
  void execute(Step step) const {
    const ForkDelay delay;
    step();
  }

  bool operator==(const ApartFromForks&) const = default;
};

class SocketConnection final : public Connection, public std::enable_shared_from_this<SocketConnection> {
 public:
  SocketConnection(asio::io_context& context, std::weak_ptr<Listener> listener, size_t label)
      : socket_(context), listener_(std::move(listener)), label_(label) {}

  void connect(const Endpoint& endpoint, asio::ssl::context* trust, Duration stagger,
               std::shared_ptr<Dialer::Rotation> rotation) {
    if (endpoint.kind == Endpoint::Kind::kTls) {
      const ForkDelay delay;
      tls_.emplace(socket_, *trust);
    }
    if (endpoint.kind == Endpoint::Kind::kUnix) reads_before_inbox_ = kReadsBeforeInbox;
    const auto self = shared_from_this();
    dialer_ = Dialer::start(
        socket_.get_executor().context(), endpoint, stagger, [self] { self->report_activity(); },
        [self](const Result<int>& descriptor) {
          if (!descriptor) return self->fail(descriptor.failure().message);
          self->report_activity();
          self->adopt(*descriptor);
        },
        std::move(rotation));
  }

  void adopt(int descriptor) {
    ErrorCode ignored;  // The first read reports a failure, and a Unix socket has no delay to turn off.
    socket_.assign(Protocol(AF_INET, IPPROTO_TCP), descriptor, ignored);
    if (!socket_.is_open()) ::close(descriptor);
    socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
    if (!tls_) return begin();
    // What follows may call the program back, and so gets a turn of its own.
    const auto on_end = [self = shared_from_this()](const ErrorCode& error) {
      asio::post(self->socket_.get_executor(), std::bind_front(self->then(&SocketConnection::begin), error));
    };
    const ForkDelay delay;
    tls_->async_handshake(asio::ssl::stream_base::client, asio::bind_executor(ApartFromForks(), on_end));
  }

  Buffer& output() override {
    if (!std::exchange(flush_is_posted_, true)) {
      asio::post(socket_.get_executor(), [self = shared_from_this()] {
        self->flush_is_posted_ = false;
        self->flush();
      });
    }
    return output_;
  }

  void flush() override {
    if (established_ && !writing_) write();
  }

  size_t unsent_bytes() const override { return output_.size() + sending_.size() - sent_bytes_; }
  bool was_established() const override { return established_; }
  bool is_receiving() const override { return receiving_; }

  bool is_looking_up() const override {
    const auto dialer = dialer_.lock();
    return dialer && dialer->is_looking_up();
  }

  void shrink() override {
    shrinking_ = true;
    if (unsent_bytes() > 0) return;
    output_ = Buffer();
    sending_ = Buffer();
    sent_bytes_ = 0;
  }

  void close() override {
    closed_ = true;
    inbox_.reset();
    if (const auto dialer = dialer_.lock()) dialer->cancel();
    ErrorCode ignored;
    socket_.close(ignored);
  }

 private:
  // A handler that keeps the connection alive, and goes on with `next` if all is well.
  template <class... Values>
  struct Continuation {
    void operator()(const ErrorCode& error, Values... values) const {
      if (self->closed_) return;
      if (error) return self->fail(error);
      ((*self).*next)(values...);
    }

    std::shared_ptr<SocketConnection> self;
    void (SocketConnection::*next)(Values...);
  };

  template <class... Values>
  Continuation<Values...> then(void (SocketConnection::*next)(Values...)) {
    return {shared_from_this(), next};
  }

  void fail(const std::string& reason) {
    close();
    if (const auto listener = listener_.lock()) listener->on_lost(label_, reason);
  }

  void fail(const ErrorCode& error) {
    fail(error == asio::error::eof ? "the peer closed it" : error.message());
  }

  void report_activity() {
    if (const auto listener = listener_.lock()) listener->on_activity(label_);
  }

  void begin() {
    established_ = true;
    dialer_.reset();
    report_activity();
    write();
    read();
  }

  void write() {
    if (closed_) return;
    if (sent_bytes_ == sending_.size()) {
      if (inbox_ && !output_.empty() && inbox_->put(output_.view(), socket_bytes_)) output_.clear();
      std::swap(sending_, output_);
      output_.clear();
      sent_bytes_ = 0;
    }
    writing_ = !sending_.empty();
    if (!writing_) return;
    const auto rest = asio::buffer(sending_.data() + sent_bytes_, sending_.size() - sent_bytes_);
    if (tls_) return tls_->async_write_some(rest, then(&SocketConnection::on_written));
    socket_.async_write_some(rest, then(&SocketConnection::on_written));
  }

  void on_written(size_t count) {
    sent_bytes_ += count;
    socket_bytes_ += count;
    write();
  }

  void read() {
    if (reads_before_inbox_ > 0 && --reads_before_inbox_ == 0) {
      append_message(output(), wire::AskInbox{kInboxRequest});
      awaits_inbox_ = true;
    }
    if (awaits_inbox_) return socket_.async_wait(Socket::wait_read, then(&SocketConnection::on_readable));
    const auto room = asio::buffer(input_.extend(read_bytes_), read_bytes_);
    if (tls_) return tls_->async_read_some(room, then(&SocketConnection::on_read));
    socket_.async_read_some(room, then(&SocketConnection::on_read));
  }

  void on_readable() {
    const ssize_t count =
        receive_with_inbox(socket_.native_handle(), {input_.extend(read_bytes_), read_bytes_}, inbox_);
    if (count > 0) return on_read(count);
    const ErrorCode error =
        count == 0 ? asio::error::eof : ErrorCode(errno, boost::system::system_category());
    if (error != asio::error::would_block && error != asio::error::interrupted) return fail(error);
    input_.shrink_to(input_.size() - read_bytes_);
    read();
  }

  // An engine of an earlier release answers with an error.
  bool answers_ask_for_inbox(const Message& message) {
    if (!awaits_inbox_ || message.body.size() < sizeof(uint64_t)) return false;
    awaits_inbox_ = load<uint64_t>(message.body.data()) != kInboxRequest;
    return !awaits_inbox_;
  }

  void on_read(size_t count) {
    input_.shrink_to(input_.size() - read_bytes_ + count);
    if (count == read_bytes_) read_bytes_ *= 2;
    const auto listener = listener_.lock();
    if (!listener) return close();
    listener->on_activity(label_);
    Bytes rest = input_.view();
    const Framing framing = deliver(rest, *listener);
    if (closed_) return;
    if (framing == Framing::kMalformed) return fail("the peer doesn't speak Metalog's binary protocol");
    receiving_ = !rest.empty();
    input_.drop_front(input_.size() - rest.size());
    read_bytes_ = std::min(read_bytes_, std::clamp(input_.size(), kUsualReadBytes, kMostReadBytes));
    // One large record may answer the reads of thousands of connections, which must not all keep room for it.
    if ((std::exchange(shrinking_, false) || input_.capacity() > kMostReadBytes) && input_.empty()) {
      input_ = Buffer();
      read_bytes_ = kLeastReadBytes;
    }
    read();
  }

  Framing deliver(Bytes& stream, Listener& listener) {
    Bytes ahead = stream;
    const auto look_ahead = [&] {
      if (Message later; take_message(ahead, later) == Framing::kWhole) listener.expect(later);
    };
    for (size_t i = 0; i < kLookAhead; ++i) look_ahead();
    Message message;
    Framing framing = Framing::kWhole;
    while (!closed_ && (framing = take_message(stream, message)) == Framing::kWhole) {
      look_ahead();
      if (!answers_ask_for_inbox(message)) listener.on_message(label_, message);
    }
    return framing;
  }

  Socket socket_;
  std::optional<asio::ssl::stream<Socket&>> tls_;
  std::weak_ptr<Dialer> dialer_;
  std::weak_ptr<Listener> listener_;
  size_t label_;
  Buffer input_;
  size_t read_bytes_ = kLeastReadBytes;
  Buffer output_;
  Buffer sending_;
  size_t sent_bytes_ = 0;
  uint64_t socket_bytes_ = 0;  // All that has been written to it.
  std::shared_ptr<wire::Inbox> inbox_;
  uint32_t reads_before_inbox_ = 0;  // Zero if it won't ask.
  bool awaits_inbox_ = false;
  bool flush_is_posted_ = false;
  bool writing_ = false;
  bool shrinking_ = false;
  bool receiving_ = false;
  bool established_ = false;
  bool closed_ = false;
};

}  // namespace

Result<std::shared_ptr<asio::ssl::context>> load_trust(const std::string& ca_file) {
  if (ca_file.empty()) return Failure{"a tls:// endpoint needs the cluster's CA file"};
  const ForkDelay delay;
  auto trust = std::make_shared<asio::ssl::context>(asio::ssl::context::tlsv13_client);
  ErrorCode error;
  trust->load_verify_file(ca_file, error);
  if (!error) trust->set_verify_mode(asio::ssl::verify_peer, error);
  if (error) return Failure{text("cannot load the CA file ", ca_file, ": ", error.message())};
  if (X509_VERIFY_PARAM_set1_host(SSL_CTX_get0_param(trust->native_handle()), kServerName, 0) != 1 ||
      SSL_CTX_set1_groups_list(trust->native_handle(), wire::kTlsGroups) != 1) {
    return Failure{"TLS could not be set up"};
  }
  return trust;
}

std::shared_ptr<Connection> Connection::open(asio::io_context& context, const Endpoint& endpoint,
                                             asio::ssl::context* trust, std::weak_ptr<Listener> listener,
                                             size_t label, Duration stagger,
                                             std::shared_ptr<Dialer::Rotation> rotation) {
  auto connection = std::make_shared<SocketConnection>(context, std::move(listener), label);
  connection->connect(endpoint, trust, stagger, std::move(rotation));
  return connection;
}

std::shared_ptr<Connection> Connection::adopt(asio::io_context& context, int descriptor,
                                              std::weak_ptr<Listener> listener, size_t label) {
  auto connection = std::make_shared<SocketConnection>(context, std::move(listener), label);
  connection->adopt(descriptor);
  return connection;
}

}  // namespace metalog::client

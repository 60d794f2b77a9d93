#include "http/connection.h"

#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "base/text.h"
#include "wire/record.h"

namespace metalog::http {
namespace {

namespace beast = boost::beast;
namespace asio = boost::asio;
using beast::http::field;

// Enough for 32 tags of the greatest size, every byte escaped, and a token.
constexpr uint32_t kMaxHeaderBytes = 32 * kKiB;
// The parser has no limit for a chunk's header or a trailer, and would gather either without end.
constexpr size_t kMaxUnparsedBytes = 4 * size_t{kMaxHeaderBytes};
constexpr Duration kPatience = 120s;
constexpr Duration kLingerTime = 2s;

using Clock = asio::steady_timer::clock_type;
using Socket = asio::ip::tcp::socket;
// Not Beast's wrapper: given an empty buffer and then a large one, it writes nothing, which ends a write as a
// success.
using TlsStream = asio::ssl::stream<Socket>;

// Beast's serializer costs more than all the rest of a small request.
void write_header(std::string& out, const Response& response, bool old_client, bool closing) {
  const auto add = [&](const auto&... parts) { (out.append(parts), ...); };
  add(old_client ? "HTTP/1.0 " : "HTTP/1.1 ", std::to_string(response.status), " ",
      beast::http::obsolete_reason(beast::http::int_to_status(response.status)));
  add("\r\nContent-Type: ", response.content_type, "\r\nCache-Control: no-store");
  if (response.allow != nullptr) add("\r\nAllow: ", response.allow);
  if (response.status == 401) add("\r\nWWW-Authenticate: Bearer");
  if (response.status == 429 || response.status == 503) add("\r\nRetry-After: 1");
  if (closing || old_client) add("\r\nConnection: ", closing ? "close" : "keep-alive");
  add("\r\nContent-Length: ", std::to_string(response.body.size()), "\r\n\r\n");
}

// A target may be a whole URL, whose host then counts in place of the header's.
void split_whole_url(Request& request) {
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (!beast::iequals(request.target.substr(0, scheme.size()), scheme)) continue;
    const std::string_view rest = request.target.substr(scheme.size());
    request.host = rest.substr(0, rest.find_first_of("/?"));
    request.target = rest.substr(request.host.size());
    return;
  }
}

Request request_of(const beast::http::request_header<>& header) {
  const std::string_view site = header["Sec-Fetch-Site"];
  Request request{.method = header.method_string(),
                  .target = header.target(),
                  .host = header[field::host],
                  .authorization = header[field::authorization],
                  .from_web_page = header.count(field::origin) > 0 || (!site.empty() && site != "none")};
  split_whole_url(request);
  for (auto [key, end] = header.equal_range("Idempotency-Key"); key != end; ++key) {
    request.idempotency_keys.push_back(key->value());
  }
  return request;
}

template <class Stream>
class Connection : public std::enable_shared_from_this<Connection<Stream>> {
 public:
  Connection(Stream stream, Handler handler)
      : stream_(std::move(stream)), handler_(std::move(handler)), timer_(stream_.get_executor()) {}

  void start() {
    expire_after(kPatience);
    watch();
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      stream_.async_handshake(asio::ssl::stream_base::server, then(&Connection::read_header));
    } else {
      read_header();
    }
  }

 private:
  Socket& socket() { return beast::get_lowest_layer(stream_); }

  // The timer only catches up with the deadline when it fires, so a request costs it nothing.
  void expire_after(Duration wait) { deadline_ = Clock::now() + wait; }

  void watch() {
    timer_.expires_at(std::min(deadline_, Clock::now() + kPatience));
    timer_.async_wait([weak = this->weak_from_this()](beast::error_code error) {
      const auto self = weak.lock();
      if (error || !self) return;
      if (Clock::now() < self->deadline_) return self->watch();
      self->socket().close(error);
    });
  }

  // A completion that goes on with `step`, or else lets the connection go.
  auto then(void (Connection::*step)()) {
    return [self = this->shared_from_this(), step](beast::error_code error, auto... /*size*/) {
      error ? self->on_error(error) : (*self.*step)();
    };
  }

  void on_error(beast::error_code error) {
    using Cause = beast::http::error;
    if (closing_ || error.category() != make_error_code(Cause::bad_method).category()) return;
    if (error == Cause::end_of_stream || error == Cause::partial_message) return;
    closing_ = true;
    if (error == Cause::body_limit) {
      respond(refusal(413, "too_large", text("the data is past the limit of ", kMaxDataBytes, " bytes")));
    } else if (error == Cause::header_limit) {
      respond(
          refusal(413, "too_large", text("the headers are past the limit of ", kMaxHeaderBytes, " bytes")));
    } else {
      respond(refusal(400, "invalid", "malformed HTTP: " + error.message()));
    }
  }

  void read_header() {
    parser_.emplace();
    parser_->header_limit(kMaxHeaderBytes);
    parser_->body_limit(kMaxDataBytes);
    expire_after(kPatience);
    beast::http::async_read_header(stream_, buffer_, *parser_, then(&Connection::invite_body));
  }

  void invite_body() {
    static constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
    const auto& message = parser_->get();
    // The parser would take such a body for empty, or leave it encoded.
    if (message.count(field::transfer_encoding) >
        (beast::iequals(message[field::transfer_encoding], "chunked") ? 1 : 0)) {
      return on_error(beast::http::error::bad_transfer_encoding);
    }
    // Now, since the parser adds a trailer's fields to the header's.
    request_ = request_of(message);
    const bool waits = message.version() > 10 && beast::iequals(message[field::expect], "100-continue");
    if (parser_->is_done() || !waits) return read_body();
    asio::async_write(stream_, asio::buffer(kContinue), then(&Connection::read_body));
  }

  void read_body() {
    // Most bodies have come with their header.
    beast::error_code error;
    while (!error && !parser_->is_done() && buffer_.size() > 0)
      buffer_.consume(parser_->put(buffer_.data(), error));
    if (error && error != beast::http::error::need_more) return on_error(error);
    if (parser_->is_done()) return handle();
    beast::http::async_read(stream_, buffer_, *parser_, then(&Connection::handle));
  }

  void handle() {
    const auto& message = parser_->get();
    request_.body = message.body();
    closing_ = !message.keep_alive();
    deadline_ = Clock::time_point::max();  // The request has a timeout of its own.
    handler_(request_,
             [self = this->shared_from_this()](Response response) { self->respond(std::move(response)); });
  }

  void respond(Response response) {
    header_.clear();
    write_header(header_, response, !closing_ && parser_->get().version() == 10, closing_);
    const bool head = parser_->is_header_done() && parser_->get().method() == beast::http::verb::head;
    body_ = head ? std::string() : std::move(response.body);
    expire_after(kPatience);
    asio::async_write(stream_, std::array{asio::buffer(header_), asio::buffer(body_)},
                      then(closing_ ? &Connection::close : &Connection::read_header));
  }

  void close() {
    expire_after(kLingerTime);
    watch();
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      stream_.async_shutdown([self = this->shared_from_this()](beast::error_code) { self->close_socket(); });
    } else {
      close_socket();
    }
  }

  // Closing with a refused body unread would reset the connection, and the caller might never see why.
  void close_socket() {
    beast::error_code ignored;
    socket().shutdown(asio::socket_base::shutdown_send, ignored);
    buffer_.clear();
    linger();
  }

  void linger() { socket().async_read_some(buffer_.prepare(16 * kKiB), then(&Connection::linger)); }

  Stream stream_;
  const Handler handler_;
  beast::flat_buffer buffer_{kMaxUnparsedBytes};
  std::optional<beast::http::request_parser<beast::http::string_body>> parser_;
  Request request_;     // Views of the parser's message.
  std::string header_;  // These two are being sent.
  std::string body_;
  asio::steady_timer timer_;
  Clock::time_point deadline_;
  bool closing_ = false;
};

template <class Stream>
void start(Stream stream, Handler handler) {
  std::make_shared<Connection<Stream>>(std::move(stream), std::move(handler))->start();
}

}  // namespace

void serve_connection(asio::ip::tcp::socket socket, asio::ssl::context* tls, Handler handler) {
  beast::error_code ignored;
  socket.set_option(asio::ip::tcp::no_delay(true), ignored);
  if (tls == nullptr) return start(std::move(socket), std::move(handler));
  start(TlsStream(std::move(socket), *tls), std::move(handler));
}

}  // namespace metalog::http

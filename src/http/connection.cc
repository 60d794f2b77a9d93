#include "http/connection.h"

#include <boost/asio/write.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

#include "base/text.h"
#include "wire/record.h"

namespace metalog::http {
namespace {

namespace beast = boost::beast;
namespace asio = boost::asio;
using beast::http::field;

// Enough for 32 tags of the greatest size, every byte escaped, and a token.
constexpr uint32_t kMaxHeaderBytes = 32 * kKiB;
constexpr Duration kPatience = 120s;
constexpr Duration kLingerTime = 2s;

using TlsStream = beast::ssl_stream<beast::tcp_stream>;

template <class Stream>
class Connection : public std::enable_shared_from_this<Connection<Stream>> {
 public:
  Connection(Stream stream, Handler handler) : stream_(std::move(stream)), handler_(std::move(handler)) {}

  void start() {
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      tcp().expires_after(kPatience);
      stream_.async_handshake(asio::ssl::stream_base::server, then(&Connection::read_header));
    } else {
      read_header();
    }
  }

 private:
  beast::tcp_stream& tcp() { return beast::get_lowest_layer(stream_); }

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
    tcp().expires_after(kPatience);
    beast::http::async_read_header(stream_, buffer_, *parser_, then(&Connection::invite_body));
  }

  void invite_body() {
    static constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
    if (parser_->is_done() || !beast::iequals(parser_->get()[field::expect], "100-continue"))
      return read_body();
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
    const std::string_view site = message["Sec-Fetch-Site"];
    Request request{.method = message.method_string(),
                    .target = message.target(),
                    .host = message[field::host],
                    .authorization = message[field::authorization],
                    .from_web_page = message.count(field::origin) > 0 || (!site.empty() && site != "none"),
                    .body = message.body()};
    for (auto [key, end] = message.equal_range("Idempotency-Key"); key != end; ++key) {
      request.idempotency_keys.push_back(key->value());
    }
    closing_ = !message.keep_alive();
    handler_(request,
             [self = this->shared_from_this()](Response response) { self->respond(std::move(response)); });
  }

  void respond(Response response) {
    response_ = {};
    response_.result(response.status);
    response_.set(field::content_type, response.content_type);
    response_.set(field::cache_control, "no-store");
    if (response.allow != nullptr) response_.set(field::allow, response.allow);
    if (response.status == 401) response_.set(field::www_authenticate, "Bearer");
    if (response.status == 429 || response.status == 503) response_.set(field::retry_after, "1");
    if (!closing_) response_.version(parser_->get().version());
    response_.keep_alive(!closing_);
    response_.body() = std::move(response.body);
    response_.prepare_payload();
    if (parser_->is_header_done() && parser_->get().method() == beast::http::verb::head)
      response_.body().clear();
    tcp().expires_after(kPatience);
    beast::http::async_write(stream_, response_,
                             then(closing_ ? &Connection::close : &Connection::read_header));
  }

  // Closing with a refused body unread would reset the connection, and the caller might never see why.
  void close() {
    beast::error_code ignored;
    tcp().socket().shutdown(asio::socket_base::shutdown_send, ignored);
    tcp().expires_after(kLingerTime);
    buffer_.clear();
    linger();
  }

  void linger() { tcp().async_read_some(buffer_.prepare(16 * kKiB), then(&Connection::linger)); }

  Stream stream_;
  const Handler handler_;
  beast::flat_buffer buffer_;
  std::optional<beast::http::request_parser<beast::http::string_body>> parser_;
  beast::http::response<beast::http::string_body> response_;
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
  beast::tcp_stream stream(std::move(socket));
  if (tls == nullptr) return start(std::move(stream), std::move(handler));
  start(TlsStream(std::move(stream), *tls), std::move(handler));
}

}  // namespace metalog::http

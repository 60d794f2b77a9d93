#include "server/http/connection.h"

#include <fcntl.h>

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/status.hpp>
#include <ctime>

#include "common/wire/record.h"
#include "server/http/query.h"
#include "server/http/request_parser.h"
#include "server/runtime/acceptor.h"

namespace metalog::http {
namespace {

namespace beast = boost::beast;
namespace asio = boost::asio;
using Error = beast::error_code;
using Socket = asio::ip::tcp::socket;

constexpr Duration kPatienceWhenFull = 2s;
// Most callers read the answer only when they have sent their whole body, which is slow on some links.
constexpr Duration kLingerTime = 30s;
constexpr size_t kSmallReadBytes = 2 * kKiB;
constexpr size_t kLargeReadBytes = 64 * kKiB;
// The limit on connections bounds this much of each, so a small request is never refused for memory.
constexpr size_t kUncountedBytes = 8 * kKiB;
// About what OpenSSL holds meanwhile.
constexpr size_t kHandshakeBytes = 64 * kKiB;

const std::string& http_date_now() {
  thread_local time_t formatted_at = 0;
  thread_local std::string http_date;
  const time_t now = std::time(nullptr);
  if (std::exchange(formatted_at, now) == now) return http_date;
  tm parts{};
  http_date.resize(64);
  http_date.resize(
      std::strftime(http_date.data(), http_date.size(), "%a, %d %b %Y %H:%M:%S GMT", gmtime_r(&now, &parts)));
  return http_date;
}

// Beast's serializer costs more than all the rest of a small request.
std::string header_of(const Response& response, bool old_client, bool closing) {
  std::string out;
  out.reserve(256);
  const auto add = [&](const auto&... parts) { (out.append(parts), ...); };
  add(old_client ? "HTTP/1.0 " : "HTTP/1.1 ", std::to_string(response.status), " ",
      beast::http::obsolete_reason(beast::http::int_to_status(response.status)));
  add("\r\nDate: ", http_date_now(), "\r\nContent-Type: ", response.content_type,
      "\r\nCache-Control: no-store", response.headers);
  if (!response.allow.empty()) add("\r\nAllow: ", response.allow);
  if (response.mark.life != 0) add("\r\nMetalog-Mark: ", text_of(response.mark));
  if (!response.since.empty()) add("\r\nMetalog-Since: ", response.since);
  if (!response.location.empty()) add("\r\nLocation: ", response.location);
  if (response.status == 401) add("\r\nWWW-Authenticate: Bearer");
  if (response.status == 429 || response.status == 503) add("\r\nRetry-After: 1");
  if (closing || old_client) add("\r\nConnection: ", closing ? "close" : "keep-alive");
  add("\r\nContent-Length: ", std::to_string(response.body.size()), "\r\n\r\n");
  return out;
}

Response refusal_for(Error error) {
  if (error == beast::http::error::body_limit) {
    return refusal(413, "too_large", text("the data is past the limit of ", kMaxDataBytes, " bytes"));
  }
  if (error == beast::http::error::header_limit) {
    return refusal(413, "too_large", text("the headers are past the limit of ", kMaxHeaderBytes, " bytes"));
  }
  return refusal(400, "invalid", "malformed HTTP: " + error.message());
}

client::Error too_many_calls() { return overloaded("the engine has too many HTTP calls in progress"); }

client::Error out_of_memory() {
  return overloaded("the engine holds too many bodies and answers that are still on their way");
}

// Its timer keeps it alive until it is closed.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Socket socket, const TlsContext* tls, Service& service, Budgets& budgets, const Arrival& arrival,
             ListenerWatch& listener)
      : socket_(std::move(socket)),
        timer_(socket_.get_executor()),
        tls_context_(tls),
        service_(service),
        budgets_(budgets),
        arrival_(arrival),
        listener_(listener) {}

  void start() {
    const Time now = monotonic_now();
    if (uses_reserved_file() || budgets_.connections.held() >= budgets_.many_connections)
      make_room_for_files(now);
    if (!place_.take(budgets_.connections, {}, 1, now)) return;
    begin_request();
    watch();
  }

 private:
  enum class Stage { kHeader, kBody, kServing, kAnswering, kResting, kLingering, kClosed };

  bool uses_reserved_file() {
    return static_cast<uint64_t>(socket_.native_handle()) >= budgets_.first_reserved_file;
  }
  // A call needs a file for its connection, and two for its token's session.
  bool has_files_for_a_call() {
    std::array<Fd, 3> lowest;
    for (Fd& file : lowest) file = Fd(fcntl(socket_.native_handle(), F_DUPFD_CLOEXEC, 0));
    return lowest.back() && static_cast<uint64_t>(lowest.back().get()) < budgets_.first_reserved_file;
  }
  // With many tokens, files run out before any budget does.
  void make_room_for_files(Time now) {
    while (!has_files_for_a_call()) {
      if (!budgets_.connections.evict_oldest({}, now)) break;
    }
    if (!uses_reserved_file()) return;
    Error error;
    const auto protocol = socket_.local_endpoint(error).protocol();
    const int lowest = error ? -1 : fcntl(socket_.native_handle(), F_DUPFD_CLOEXEC, 0);
    if (lowest < 0) return;
    Socket moved(socket_.get_executor());
    moved.assign(protocol, lowest, error);
    error ? void(::close(lowest)) : void(socket_ = std::move(moved));
  }
  bool is_parsing() const { return stage_ == Stage::kHeader || stage_ == Stage::kBody; }

  // The timer only catches up with the deadline when it fires, so a request costs it nothing.
  void watch() {
    timer_.expires_at(std::min(deadline_, monotonic_now() + budgets_.patience));
    timer_.async_wait([self = shared_from_this()](Error error) {
      if (error || self->stage_ == Stage::kClosed) return;
      monotonic_now() < self->deadline_ ? self->watch() : self->close();
    });
  }

  // Has a budget cover its buffers, and `more_bytes` that it is about to hold.
  [[nodiscard]] bool account(size_t more_bytes = 0) {
    return account_in(tenant_ ? budgets_.call_bytes : budgets_.stranger_bytes, more_bytes);
  }
  [[nodiscard]] bool account_in(Budget& budget, size_t more_bytes) {
    size_t held_bytes =
        more_bytes + room_.capacity() + input_.capacity() + output_.capacity() + sending_.capacity();
    // A body is copied on its way to the engine.
    if (parser_) held_bytes += parser_->header_bytes() + 2 * parser_->request().body.size();
    if (tls_ && !tls_->established()) held_bytes += kHandshakeBytes;
    return memory_.take(budget, tenant_.value_or(TenantId()), held_bytes > kUncountedBytes ? held_bytes : 0,
                        monotonic_now());
  }

  void read() {
    if (std::exchange(reading_, true)) return;
    const size_t size_bytes = streaming_ && (stage_ == Stage::kBody) ? kLargeReadBytes : kSmallReadBytes;
    if (room_.size() != size_bytes) room_ = std::vector<char>(size_bytes);
    arrival_.begin_wait();
    socket_.async_read_some(asio::buffer(room_), [self = shared_from_this()](Error error, size_t count) {
      self->reading_ = false;
      if (self->is_parsing()) self->arrival_.end_wait();
      if (self->stage_ == Stage::kClosed) return;
      error || !self->take_in({self->room_.data(), count}) ? self->on_hang_up() : self->on_input();
    });
  }

  bool take_in(Bytes bytes) {
    streaming_ = bytes.size() >= kSmallReadBytes;
    if (stage_ == Stage::kLingering) return true;
    if (tls_context_ == nullptr) {
      input_.append(bytes);
      return true;
    }
    if (!tls_) tls_ = tls_context_->accept();
    thread_local Buffer plain;
    plain.clear();
    const Status opened = tls_->open(bytes, plain, output_);
    input_.append(plain.view());
    flush();
    // The caller's last request may have come with its farewell.
    hung_up_ = !opened;
    return opened || !plain.empty();
  }

  // A caller may close its own side and still await the answer, so only a blocking read is given up.
  void on_hang_up() {
    hung_up_ = true;
    const bool owed_answer = stage_ == Stage::kAnswering || stage_ == Stage::kResting ||
                             (stage_ == Stage::kServing && !call_.blocking);
    if (!owed_answer) close();
  }

  void on_input() {
    // The time that the connection was idle isn't the request's.
    if (is_parsing() && !input_.empty() && std::exchange(is_idle_, false))
      deadline_ = monotonic_now() + budgets_.patience;
    if (is_parsing()) return advance();
    if (stage_ == Stage::kLingering) return read();
    if (!call_.blocking) return;
    account() ? await_input() : close();
  }

  void await_input() { hung_up_ ? close() : read(); }

  void begin_request() {
    stage_ = Stage::kHeader;
    deadline_ = monotonic_now() + budgets_.patience;
    is_idle_ = input_.empty();
    parser_.emplace();
    advance();
  }

  void advance() {
    if (!parse()) return;
    if (stage_ == Stage::kHeader && parser_->is_header_done()) {
      stage_ = Stage::kBody;
      std::optional<Response> refused = admit();
      if (!refused && !parser_->is_done() && parser_->awaits_continue())
        send("HTTP/1.1 100 Continue\r\n\r\n");
      // Most bodies have come with their header, and then a refusal needn't end the connection.
      if (!parse()) return;
      if (refused) return respond(std::move(*refused));
    }
    if (stage_ == Stage::kClosed) return;
    if (parser_->is_done() && !reading_ && room_.size() > kSmallReadBytes) room_ = std::vector<char>();
    if (!account()) return stage_ == Stage::kBody ? respond(failure(out_of_memory())) : close();
    parser_->is_done() ? serve() : await_input();
  }

  // False if the input was refused.
  bool parse() {
    Bytes rest = input_.view();
    const Error error = parser_->parse(rest);
    input_.drop_front(input_.size() - rest.size());
    if (input_.empty() && input_.capacity() > kSmallReadBytes) input_ = Buffer();
    if (!error) return true;
    closing_ = true;
    respond(refusal_for(error));
    return false;
  }

  std::optional<Response> admit() {
    Service::Admission admission = service_.admit(parser_->request());
    if (auto* refused = std::get_if<Response>(&admission)) return std::move(*refused);
    const auto* tenant = std::get_if<TenantId>(&admission);
    if (tenant == nullptr) return std::nullopt;
    if (uses_reserved_file() || !slot_.take(budgets_.calls, *tenant, 1, monotonic_now())) {
      closing_ = true;
      return failure(too_many_calls());
    }
    tenant_ = *tenant;
    place_.pin();
    return std::nullopt;
  }

  void serve() {
    stage_ = Stage::kServing;
    deadline_ = kNever;  // The request has a timeout of its own.
    // Closing the connection wouldn't take the request back.
    slot_.pin();
    memory_.pin();
    // Erasing and releasing need a date as late as can be had. A body may have waited at its sender for room.
    const Request& request = parser_->request();
    if (request.method == "POST" && !request.has_body() && input_.empty() && !hung_up_)
      arrival_.ask_kernel(socket_.native_handle());
    parser_->set_arrived_after(arrival_.after());
    Call call = service_.serve(request, [weak = weak_from_this()](Response response) {
      const auto self = weak.lock();
      if (self && self->stage_ == Stage::kServing) self->respond(std::move(response));
    });
    if (stage_ != Stage::kServing) return;
    call_ = std::move(call);
    if (!call_.blocking) return;
    slot_.offer();
    await_input();
  }

  // Only a call that waits loses its place while it is served. It may just have got its job or its lock.
  void on_evicted() {
    closing_ = true;
    if (stage_ != Stage::kServing) return close();
    respond(in_place_of({}, too_many_calls(), may_have_effect(parser_->request().method)));
  }

  void respond(Response response) {
    if (stage_ == Stage::kClosed) return;
    closing_ = closing_ || !parser_->is_done() || !parser_->keep_alive();
    const bool old_client = parser_->from_old_client() && !closing_;
    const bool head = parser_->request().method == "HEAD";
    const bool acts = may_have_effect(parser_->request().method);
    parser_.reset();
    call_ = {};
    if (closing_) input_ = Buffer();
    // A read that is under way may hold the next request already.
    if (!closing_ && input_.empty() && !reading_) arrival_.look_at(socket_.native_handle());
    // This caller may make a connection for each call, and its next must be dated after this answer too.
    if (!std::exchange(has_answered_, true)) listener_.look();
    stage_ = Stage::kAnswering;
    const Time now = monotonic_now();
    deadline_ = now + budgets_.patience;
    const size_t size_bytes = response.body.size();
    if (!account(head ? 0 : size_bytes) && size_bytes > kSmallReadBytes &&
        !(acts && tenant_ && !response.error && account_in(budgets_.owed_bytes, size_bytes)))
      response = in_place_of(response, out_of_memory(), acts);
    slot_.renew(now);
    memory_.renew(now);
    send(header_of(response, old_client, closing_), head ? Bytes() : Bytes(response.body));
  }

  void send(std::string header, Bytes body = {}) {
    // Room for all at once, since doubling would take up to twice as much.
    const size_t before = output_.size();
    output_.extend(header.size() + body.size() + (tls_ ? body.size() / 256 + 256 : 0));
    output_.shrink_to(before);
    if (!tls_) {
      output_.append(header);
      output_.append(body);
    } else {
      if (!tls_->seal(header.append(body), output_)) return close();
      if (closing_) tls_->close(output_);
    }
    flush();
  }

  void flush() {
    if (!sending_.empty() || output_.empty()) return;
    sending_ = std::exchange(output_, {});
    asio::async_write(socket_, asio::buffer(sending_.view()),
                      [self = shared_from_this()](Error error, size_t) {
                        self->sending_ = Buffer();
                        if (self->stage_ == Stage::kClosed) return;
                        error ? self->on_send_failure() : self->on_sent();
                      });
  }

  void on_send_failure() {
    hung_up_ = true;
    if (stage_ != Stage::kServing || call_.blocking) close();
  }

  void on_sent() {
    if (!output_.empty()) return flush();
    if (stage_ != Stage::kAnswering) return;
    if (tenant_ || closing_) return end_request();
    if (!account()) return close();
    stage_ = Stage::kResting;
    budgets_.strangers.join(socket_.get_executor(), [weak = weak_from_this()] {
      const auto self = weak.lock();
      if (self && self->stage_ == Stage::kResting) self->end_request();
    });
  }

  void end_request() {
    tenant_.reset();
    slot_.release();
    memory_.release();
    CHECK(place_.take(budgets_.connections, {}, 1, monotonic_now()));  // It only shrinks.
    place_.renew(monotonic_now());
    closing_ ? linger() : begin_request();
  }

  // Closing with a refused body unread would reset the connection, and the caller might never see why.
  void linger() {
    stage_ = Stage::kLingering;
    deadline_ = monotonic_now() + kLingerTime;
    watch();
    Error ignored;
    socket_.shutdown(asio::socket_base::shutdown_send, ignored);
    await_input();
  }

  // An operation that is under way keeps its buffer until its handler has run.
  void close() {
    stage_ = Stage::kClosed;
    for (Budget::Reservation* reservation : {&place_, &slot_, &memory_}) reservation->release();
    Error ignored;
    socket_.close(ignored);
    timer_.cancel();
    call_ = {};
  }

  Socket socket_;
  asio::steady_timer timer_;
  const TlsContext* const tls_context_;
  Service& service_;
  Budgets& budgets_;
  Arrival arrival_;
  ListenerWatch& listener_;
  bool has_answered_ = false;
  Budget::Reservation place_{[this] { close(); }};
  Budget::Reservation slot_{[this] { on_evicted(); }};
  Budget::Reservation memory_{[this] { close(); }};
  std::unique_ptr<TlsChannel> tls_;

  Stage stage_ = Stage::kHeader;
  Time deadline_;
  bool is_idle_ = false;  // No byte of the request has come.
  std::optional<RequestParser> parser_;
  std::optional<TenantId> tenant_;  // From a call's admission until its answer is sent.
  Call call_;
  bool closing_ = false;  // After this answer.

  std::vector<char> room_;  // For the read that is under way.
  bool reading_ = false;
  bool streaming_ = false;  // The last read suggests that more is waiting.
  bool hung_up_ = false;
  Buffer input_;
  Buffer output_;
  Buffer sending_;
};

}  // namespace

Budgets::Budgets(size_t max_connections, size_t memory_bytes, Duration callers_patience)
    : connections({.limit = max_connections}),
      calls({.limit = max_connections / 12 * 11,
             .held_for_each_free = 16,
             .patience = kPatienceWhenFull,
             .assured = max_connections / 256 + 1}),
      call_bytes({.limit = memory_bytes, .held_for_each_free = 4, .patience = kPatienceWhenFull}),
      owed_bytes({.limit = memory_bytes / 2, .held_for_each_free = 4, .patience = kPatienceWhenFull}),
      stranger_bytes({.limit = memory_bytes / 2}),
      many_connections(max_connections / 4),
      first_reserved_file(files_for_clients()),
      work_bytes(memory_bytes / 4),
      patience(callers_patience) {}

void serve_connection(asio::ip::tcp::socket socket, const TlsContext* tls, Service& service, Budgets& budgets,
                      const Arrival& arrival, ListenerWatch& listener) {
  std::make_shared<Connection>(std::move(socket), tls, service, budgets, arrival, listener)->start();
}

}  // namespace metalog::http

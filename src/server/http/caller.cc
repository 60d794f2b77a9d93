#include "server/http/caller.h"

#include <netinet/tcp.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <thread>

#include "client/dialer.h"
#include "client/json/answers.h"
#include "server/http/answer_parser.h"
#include "server/http/call_headers.h"
#include "server/http/function_url.h"
#include "server/runtime/endpoint.h"
#include "server/runtime/socket.h"
#include "server/runtime/system.h"

namespace metalog::http {
namespace {

namespace asio = boost::asio;
using dispatcher::Answer;
using ErrorCode = boost::system::error_code;
using Socket = asio::basic_stream_socket<asio::ip::tcp, asio::io_context::executor_type>;

constexpr size_t kReadBytes = 2 * kKiB;
// A firewall may have forgotten a connection that was idle for longer, and a call on it would hang.
constexpr Duration kLongestIdle = 30s;
// A busy connection would otherwise go to an address long after its name has moved to another.
constexpr Duration kLongestUse = 60s;
// Routers forget a connection that is silent during a long call.
constexpr int kKeepAliveSeconds = 60;
constexpr Duration kLongestProbe = 1900ms;
constexpr Duration kSweepPeriod = 10s;

// Names under localhost are loopback's by RFC 6761, though most systems would ask their name server.
client::Endpoint to_look_up(client::Endpoint endpoint) {
  if (boost::iends_with(endpoint.host, ".localhost")) endpoint.host = "localhost";
  return endpoint;
}

struct Destination {
  client::Endpoint endpoint;
  std::shared_ptr<asio::ssl::context> trust;
  std::string head;      // Of each request, up to the signature.
  std::string body_end;  // The fields that are the same in all of them.
};

// One call at a time. Its pending operations keep it alive.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  using Done = std::function<void(const Answer&)>;

  // Of the name's addresses, it tries `shunned` last.
  Connection(asio::io_context& context, std::shared_ptr<const Destination> to, std::string shunned)
      : socket_(context), to_(std::move(to)), shunned_(std::move(shunned)) {}

  bool goes_to(const Destination& to) const { return to_.get() == &to; }
  bool is_open() const { return socket_.is_open(); }
  bool was_answered() const { return parser_ && parser_->is_header_done(); }
  // The one that it last reached, or else the shunned one.
  const std::string& address() const { return rotation_->last_address; }
  const std::string& shunned() const { return shunned_; }

  void exchange(const dispatcher::Call& call, Bytes request, Done done) {
    number_ = call.number;
    request_ = request;
    done_ = std::move(done);
    // Both copies of a call might run, and would share its places under a limit.
    may_resend_ = is_open() && call.places == 0;
    is_open() ? write() : connect();
  }

  void close() {
    done_ = nullptr;
    if (const auto dialer = dialer_.lock()) dialer->cancel();
    disconnect();
  }

  bool may_be_reused(Time now) const {
    return now < idle_since + kLongestIdle && now < opened_at_ + kLongestUse;
  }

  // The function has closed it, or has said something unasked.
  bool has_input() { return is_readable(socket_.native_handle()); }

  Time idle_since{};

 private:
  void disconnect() {
    ErrorCode ignored;
    socket_.close(ignored);
  }

  // A handler that runs `next`, unless the call has been cancelled.
  auto then(void (Connection::*next)(const ErrorCode&)) {
    return [self = shared_from_this(), next](const ErrorCode& error, auto... /*size*/) {
      if (self->done_) (*self.*next)(error);
    };
  }

  void connect() {
    input_.clear();
    opened_at_ = monotonic_now();
    rotation_->last_address = shunned_;
    dialer_ = client::Dialer::start(
        socket_.get_executor().context(), to_look_up(endpoint_), client::Dialer::kUsualStagger, [] {},
        [self = shared_from_this()](const Result<int>& descriptor) {
          descriptor ? self->adopt(*descriptor)
                     : self->fail("can't connect to", descriptor.failure().message);
        },
        rotation_);
  }

  void adopt(int descriptor) {
    ErrorCode error;
    socket_.assign(asio::ip::tcp::v4(), descriptor, error);
    if (error) {
      ::close(descriptor);
      return fail("can't connect to", error.message());
    }
    socket_.set_option(asio::ip::tcp::no_delay(true), error);  // The first write reports a failure.
    socket_.set_option(Socket::keep_alive(true), error);
    setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, &kKeepAliveSeconds, sizeof kKeepAliveSeconds);
    trust_ == nullptr ? write() : shake_hands();
  }

  void shake_hands() {
    SSL* const ssl = tls_.emplace(socket_, *trust_).native_handle();
    // A last dot matters to the lookup, and certificates have none.
    const std::string name = boost::trim_right_copy_if(endpoint_.host, boost::is_any_of("."));
    if (SSL_set1_host(ssl, name.c_str()) != 1) return fail("TLS failed with", "its name can't be checked");
    if (!is_ip_address(name)) SSL_set_tlsext_host_name(ssl, name.c_str());
    tls_->async_handshake(asio::ssl::stream_base::client, then(&Connection::on_handshake));
  }

  void on_handshake(const ErrorCode& error) {
    if (!error) return write();
    const auto verdict = SSL_get_verify_result(tls_->native_handle());
    fail("TLS failed with",
         error.message() + (verdict == X509_V_OK ? "" : text(": ", X509_verify_cert_error_string(verdict))));
  }

  void write() {
    parser_.reset();
    if (tls_) return asio::async_write(*tls_, asio::buffer(request_), then(&Connection::on_written));
    asio::async_write(socket_, asio::buffer(request_), then(&Connection::on_written));
  }

  void on_written(const ErrorCode& error) {
    if (error) return on_broken(error);
    parser_.emplace();
    read();
  }

  void read() {
    const auto on_bytes = [self = shared_from_this()](const ErrorCode& error, size_t size_bytes) {
      if (!self->done_) return;
      self->input_.append({self->room_.data(), size_bytes});
      error ? self->conclude(error) : self->parse();
    };
    if (tls_) return tls_->async_read_some(asio::buffer(room_), on_bytes);
    socket_.async_read_some(asio::buffer(room_), on_bytes);
  }

  void parse() {
    for (;;) {
      const bool had_header = parser_->is_header_done();
      Bytes rest = input_.view();
      const ErrorCode error = parser_->parse(rest);
      input_.drop_front(input_.size() - rest.size());
      if (!error && parser_->is_done() && parser_->status() < 200) {
        parser_.emplace();
      } else if (error || parser_->has_enough()) {
        return conclude(error);
      } else if (had_header == parser_->is_header_done()) {
        return read();
      }
    }
  }

  // The function may have closed an idle connection just as the call went out.
  void on_broken(const ErrorCode& error) {
    disconnect();
    if (std::exchange(may_resend_, false) && !(parser_ && parser_->got_some())) return connect();
    fail("no answer from", error == asio::error::eof ? "it closed the connection" : error.message(),
         Answer::Source::kBreak);
  }

  // A body may be cut short or malformed, and is then no report.
  void conclude(const ErrorCode& error) {
    if (!parser_->is_header_done()) return on_broken(error);
    // Some servers say this as they close an idle connection, before any call has come. A gateway that gives
    // the call up says the same.
    if (parser_->status() == 408 && std::exchange(may_resend_, false)) {
      disconnect();
      return connect();
    }
    const Answer answer = parser_->answer(number_, unix_time_ms());
    // A balancer may choose among old and new code only for each connection.
    if (error || !parser_->is_done() || !parser_->keep_alive() || !input_.empty() || answer.is_unfit)
      disconnect();
    finish(answer);
  }

  void fail(Bytes what, const std::string& why, Answer::Source source = Answer::Source::kNobody) {
    disconnect();
    finish({.error = text(what, ' ', endpoint_.spelling, ": ", why), .source = source});
  }

  void finish(const Answer& answer) { std::exchange(done_, nullptr)(answer); }

  Socket socket_;
  std::optional<asio::ssl::stream<Socket&>> tls_;
  const std::shared_ptr<const Destination> to_;
  const client::Endpoint& endpoint_ = to_->endpoint;
  asio::ssl::context* const trust_ = to_->trust.get();
  const std::string shunned_;
  const std::shared_ptr<client::Dialer::Rotation> rotation_ = std::make_shared<client::Dialer::Rotation>();
  std::weak_ptr<client::Dialer> dialer_;
  bool may_resend_ = false;
  uint64_t number_ = 0;
  Time opened_at_{};
  std::string request_;
  std::array<char, kReadBytes> room_{};  // For the read that is under way.
  Buffer input_;
  std::optional<AnswerParser> parser_;
  Done done_;
};

Result<std::shared_ptr<asio::ssl::context>> read_trust(const std::string& ca_file) {
  auto trust = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(trust->native_handle(), TLS1_2_VERSION);
  // Any certificate of the file is trusted, also one that is no root.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(trust->native_handle()), X509_V_FLAG_PARTIAL_CHAIN);
  constexpr unsigned char kProtocols[] = "\x08http/1.1";
  SSL_CTX_set_alpn_protos(trust->native_handle(), kProtocols, sizeof kProtocols - 1);
  trust->set_verify_mode(asio::ssl::verify_peer);
  ErrorCode error;
  if (ca_file.empty()) {
    trust->set_default_verify_paths(error);
  } else {
    trust->load_verify_file(ca_file, error);
  }
  if (error) return Failure{text("can't read the certificates in ", ca_file, ": ", error.message())};
  return trust;
}

// The system's authorities take a megabyte, so all functions with one `ca_file` share them.
class Authorities {
 public:
  // It reads them again once they are as old as a connection may get. A file that is being replaced may be
  // unreadable for a moment, and the last ones then do.
  Result<std::shared_ptr<asio::ssl::context>> in(const std::string& ca_file) {
    Kept& kept = kept_[ca_file];
    if (kept.trust && monotonic_now() < kept.read_at + kLongestUse) return kept.trust;
    const auto trust = read_trust(ca_file);
    if (!trust && !kept.trust) return trust.failure();
    kept = {trust ? *trust : kept.trust, monotonic_now()};
    return kept.trust;
  }

 private:
  struct Kept {
    std::shared_ptr<asio::ssl::context> trust;
    Time read_at{};
  };

  std::map<std::string, Kept> kept_;  // Only the configuration's file names such files, so they are few.
};

Result<Destination> destination_of(const dispatcher::Function& function, Authorities& authorities) {
  const Result<FunctionUrl> url = FunctionUrl::parse(function.url);
  if (!url) return url.failure();
  Destination to{.endpoint = url->endpoint,
                 .head = text("POST ", url->target, " HTTP/1.1\r\n",
                              header_lines(url->authority, function.headers), "Metalog-Signature: v1="),
                 .body_end = text(R"(,"timeout_ms":)", function.timeout / 1ms, R"(,"prefix":)")};
  json::append_string(to.body_end, function.prefix);
  if (!function.version.empty()) to.body_end += R"(,"version":)" + json::quoted(function.version);
  to.body_end += '}';
  if (to.endpoint.kind != client::Endpoint::Kind::kTls) return to;
  const auto trust = authorities.in(function.ca_file);
  if (!trust) return trust.failure();
  to.trust = *trust;
  return to;
}

void write_loans(std::string& body, const dispatcher::Call& call) {
  body.append(R"(,"lent_at":)").append(std::to_string(call.lent_at));
  body.append(R"(,"lent_until":)").append(std::to_string(call.lent_until_ms())).append(R"(,"loans":[)");
  for (const auto& [limit, steps] : call.loans) {
    json::append_string(body += R"({"limit":)", limit);
    body.append(R"(,"steps":)").append(std::to_string(steps)).append("},");
  }
  body.back() = ']';
}

// A call as it goes to another thread.
struct SignedCall {
  dispatcher::Call call;  // Without its ID.
  std::string id;
  CallKeys keys;
  std::shared_ptr<const Destination> to;
};

// One thread, and its connections.
class CallingThread {
 public:
  // `on_answer` runs on this thread.
  explicit CallingThread(std::function<void(uint64_t, const Answer&)> on_answer)
      : on_answer_(std::move(on_answer)) {
    asio::post(context_, [this] { sweep(); });
  }
  CallingThread(const CallingThread&) = delete;

  ~CallingThread() {
    context_.stop();
    thread_.join();
    for (const auto& [number, open] : open_) open.connection->close();
  }

  // Another thread calls these three.
  void call(SignedCall signed_call) {
    asio::post(context_, [this, signed_call = std::move(signed_call)] { begin(signed_call); });
  }
  void forget(const std::string& name) {
    asio::post(context_, [this, name] { functions_.erase(name); });
  }
  void cancel(uint64_t number) {
    asio::post(context_, [this, number] {
      const auto found = open_.find(number);
      if (found == open_.end()) return;
      const auto& [function, connection] = found->second;
      note_silence(*function, *connection);
      connection->close();
      open_.erase(found);
    });
  }

 private:
  // What this thread keeps for one function.
  struct Function {
    std::deque<std::shared_ptr<Connection>> idle;
    // Its address at which a call last got no answer, until one succeeds without avoiding it. A paused
    // server's kernel still accepts.
    std::string unanswering;
  };

  struct Open {
    std::shared_ptr<Function> function;
    std::shared_ptr<Connection> connection;
  };

  void sweep() {
    const Time now = monotonic_now();
    for (auto& [name, function] : functions_)
      std::erase_if(function->idle,
                    [&](const auto& it) { return !it->may_be_reused(now) || it->has_input(); });
    sweeper_.expires_after(kSweepPeriod);
    sweeper_.async_wait([this](const ErrorCode& /*never cancelled*/) { sweep(); });
  }

  void begin(const SignedCall& signed_call) {
    const dispatcher::Call& call = signed_call.call;
    std::shared_ptr<Function>& function = functions_[call.function->name()];
    if (!function) function = std::make_shared<Function>();
    Connection& connection =
        *(open_[call.number] = {function, connection_for(*function, signed_call)}).connection;
    write_request(request_, signed_call);
    connection.exchange(call, request_, [this, number = call.number, function](const Answer& answer) {
      std::shared_ptr<Connection> used = std::move(open_.at(number).connection);
      open_.erase(number);
      std::string& unanswering = function->unanswering;
      if (!used->was_answered()) note_silence(*function, *used);
      if (answer.kind < Answer::Kind::kRefused && (used->shunned().empty() || used->address() == unanswering))
        unanswering.clear();
      used->idle_since = monotonic_now();
      if (used->is_open()) function->idle.push_back(std::move(used));
      on_answer_(number, answer);
    });
  }

  // A retry that went back to the first address must not lose the others' place among the addresses.
  static void note_silence(Function& function, const Connection& connection) {
    std::string& unanswering = function.unanswering;
    if (unanswering.empty() || !connection.shunned().empty()) unanswering = connection.address();
  }

  std::shared_ptr<Connection> connection_for(Function& function, const SignedCall& signed_call) {
    const dispatcher::Call& call = signed_call.call;
    // The other address may answer only with errors, and those look like a workflow's own. So every second
    // retry goes by the name's own order.
    const bool goes_back = call.attempt > 1 && call.attempt % 2 == 1;
    const std::string shunned = goes_back ? "" : function.unanswering;
    auto& idle = function.idle;
    const Time now = monotonic_now();
    const auto fits = [&](Connection& connection) {
      return connection.goes_to(*signed_call.to) && connection.shunned() == shunned &&
             connection.may_be_reused(now) && !connection.has_input();
    };
    while (!idle.empty() && !fits(*idle.back())) idle.pop_back();
    if (idle.empty()) return std::make_shared<Connection>(context_, signed_call.to, shunned);
    std::shared_ptr<Connection> newest = std::move(idle.back());
    idle.pop_back();
    return newest;
  }

  void write_request(std::string& out, const SignedCall& signed_call) {
    const auto& [call, id, keys, to] = signed_call;
    body_ = call.is_check ? R"({"check":)" : R"({"id":)";  // An older handler must not take it for a run.
    json::append_string(body_, id);
    body_.append(R"(,"attempt":)").append(std::to_string(call.attempt));
    body_.append(R"(,"call":)").append(std::to_string(call.number));
    body_.append(R"(,"alone":)").append(call.is_alone ? "true" : "false");
    if (call.asks_for_report) body_ += R"(,"report":true)";
    if (!call.next_version.empty()) body_ += R"(,"next_version":)" + json::quoted(call.next_version);
    if (call.is_in_group) body_ += R"(,"group":true)";
    if (call.places > 0) body_ += text(R"(,"admitted":)", call.admitted, R"(,"places":)", call.places);
    if (!call.loans.empty()) write_loans(body_, call);
    boost::algorithm::hex_lower(keys.voucher, std::back_inserter(body_ += R"(,"voucher":")"));
    body_.append(R"(","time":)").append(std::to_string(call.time_ms)).append(to->body_end);
    out = to->head;
    boost::algorithm::hex_lower(sign(keys.signing, body_), std::back_inserter(out));
    if (!call.traceparent.empty()) out.append("\r\ntraceparent: ").append(call.traceparent);
    out.append("\r\nContent-Length: ").append(std::to_string(body_.size())).append("\r\n\r\n").append(body_);
  }

  asio::io_context context_{1};
  asio::steady_timer sweeper_{context_};
  std::map<std::string, std::shared_ptr<Function>> functions_;  // By name.
  const std::function<void(uint64_t, const Answer&)> on_answer_;
  boost::unordered_flat_map<uint64_t, Open> open_;
  std::string body_;
  std::string request_;
  std::thread thread_{[this] {
    name_this_thread("caller");
    const auto work = asio::make_work_guard(context_);
    context_.run();
  }};
};

// The kernel's work for a call is twice the dispatcher's own, so other threads do it.
class HttpCaller final : public dispatcher::Caller {
 public:
  HttpCaller(asio::io_context& context, std::function<const CallKeys&(const dispatcher::Call&)> keys_of)
      : context_(context), keys_of_(std::move(keys_of)) {
    const auto finish =
        lifetime_.guard([this](uint64_t number, const Answer& answer) { on_answer(number, answer); });
    const auto hand_back = [&context, finish](uint64_t number, const Answer& answer) {
      asio::post(context, [finish, number, answer] { finish(number, answer); });
    };
    while (threads_.size() < kThreads) threads_.emplace_back(hand_back);
  }

  void call(const dispatcher::Call& call, std::function<void(const Answer&)> done) override {
    // Few calls stay on one thread, so that a function with one worker sees one connection.
    const size_t thread = loads_[0] < kFewCalls ? 0 : std::ranges::min_element(loads_) - loads_.begin();
    ++loads_.at(thread);
    open_[call.number] = {thread, std::move(done)};
    Known& known = known_[call.function->name()];
    // A new destination has the latest authorities.
    if (known.function != call.function || monotonic_now() >= known.since + kLongestUse) {
      Result<Destination> to = destination_of(*call.function, authorities_);
      if (!to) {
        return asio::post(context_,
                          lifetime_.guard([this, number = call.number, error = to.failure().message] {
                            on_answer(number, {.error = error});
                          }));
      }
      known = {call.function, std::make_shared<Destination>(std::move(*to)), monotonic_now()};
    }
    SignedCall signed_call{call, std::string(call.id), keys_of_(call), known.to};
    signed_call.call.id = {};
    threads_[thread].call(std::move(signed_call));
  }

  void cancel(uint64_t number) override { threads_[take(number).thread].cancel(number); }

  void forget(const std::string& name) override {
    known_.erase(name);
    for (CallingThread& thread : threads_) thread.forget(name);
  }

  void probe(const dispatcher::Function& function, std::function<void(bool)> done) override {
    const auto timer = std::make_shared<asio::steady_timer>(context_, kLongestProbe);
    const auto has_reached = std::make_shared<bool>(false);
    std::weak_ptr<client::Dialer> dialer;
    if (const Result<FunctionUrl> url = FunctionUrl::parse(function.url)) {
      dialer = client::Dialer::start(
          context_, to_look_up(url->endpoint), client::Dialer::kUsualStagger, [] {},
          [timer, has_reached](const Result<int>& descriptor) {
            if (descriptor) ::close(*descriptor);
            *has_reached = static_cast<bool>(descriptor);
            timer->cancel();
          });
    }
    timer->async_wait(
        [timer, dialer, has_reached, done = lifetime_.guard(std::move(done))](const ErrorCode& /*early*/) {
          if (const auto dialling = dialer.lock()) dialling->cancel();
          done(*has_reached);
        });
  }

 private:
  static constexpr size_t kThreads = 2;
  static constexpr size_t kFewCalls = 32;

  struct Open {
    size_t thread = 0;
    std::function<void(const Answer&)> done;
  };

  struct Known {
    std::shared_ptr<const dispatcher::Function> function;
    std::shared_ptr<const Destination> to;
    Time since{};
  };

  Open take(uint64_t number) {
    Open open = std::move(open_.at(number));
    open_.erase(number);
    --loads_.at(open.thread);
    return open;
  }

  // An answer may cross its call's cancellation.
  void on_answer(uint64_t number, const Answer& answer) {
    if (open_.contains(number)) take(number).done(answer);
  }

  asio::io_context& context_;
  const std::function<const CallKeys&(const dispatcher::Call&)> keys_of_;
  Authorities authorities_;
  std::map<std::string, Known> known_;  // By name.
  boost::unordered_flat_map<uint64_t, Open> open_;
  std::array<size_t, kThreads> loads_{};
  dispatcher::Lifetime lifetime_;
  std::deque<CallingThread> threads_;
};

}  // namespace

Status check_callable(const dispatcher::Function& function) {
  Authorities authorities;
  const Result<Destination> destination = destination_of(function, authorities);
  return destination ? Status() : destination.failure();
}

std::unique_ptr<dispatcher::Caller> make_caller(
    asio::io_context& context, std::function<const CallKeys&(const dispatcher::Call&)> keys_of) {
  return std::make_unique<HttpCaller>(context, std::move(keys_of));
}

}  // namespace metalog::http

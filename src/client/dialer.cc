#include "client/dialer.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <thread>

#include "client/fork_delay.h"

namespace metalog::client {
namespace {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;
using Protocol = asio::generic::stream_protocol;

ErrorCode last_error() { return {errno, boost::system::system_category()}; }

std::string bytes_of(const Protocol::endpoint& address) {
  return {reinterpret_cast<const char*>(address.data()), address.size()};
}

// getaddrinfo blocks and can't be interrupted, so each lookup gets a thread that nobody waits for. Asio's own
// single thread would hold one name up behind another, and the loop's destructor behind both.
struct Lookup {
  Lookup() = default;
  Lookup(const Lookup&) = delete;
  ~Lookup() { close(bell); }

  void run(const Endpoint& endpoint) {
    try {
      const ForkDelay delay(ForkDelay::Kind::kLookup);
      // A thread that has looked a name up takes the resolver's lock once more as it ends.
      std::thread([&] { resolve(endpoint); }).join();
    } catch (const std::system_error& failure) {
      error.assign(failure.code().value(), boost::system::system_category());
    }
    ended = true;
    eventfd_write(bell, 1);
  }

  void resolve(const Endpoint& endpoint) {
    asio::io_context context;
    asio::ip::tcp::resolver resolver(context);
    for (const auto& found : resolver.resolve(endpoint.host, std::to_string(endpoint.port), error))
      addresses.emplace_back(found.endpoint());
  }

  const int bell = eventfd(0, EFD_CLOEXEC);
  std::atomic<bool> ended = false;  // Until then, the rest belongs to the thread.
  std::vector<Protocol::endpoint> addresses;
  ErrorCode error;
};

class RacingDialer final : public Dialer, public std::enable_shared_from_this<RacingDialer> {
 public:
  RacingDialer(asio::io_context& context, Duration stagger, std::shared_ptr<Rotation> rotation,
               std::function<void()> on_progress, std::function<void(Result<int>)> done)
      : context_(context),
        bell_(context),
        timer_(context),
        stagger_(stagger),
        rotation_(rotation ? std::move(rotation) : std::make_shared<Rotation>()),
        on_progress_(std::move(on_progress)),
        done_(std::move(done)) {}

  void begin(const Endpoint& endpoint) {
    ErrorCode not_numeric;
    if (endpoint.kind == Endpoint::Kind::kUnix) {
      addresses_.emplace_back(asio::local::stream_protocol::endpoint(endpoint.host));
    } else if (const auto address = asio::ip::make_address(endpoint.host, not_numeric); !not_numeric) {
      addresses_.emplace_back(asio::ip::tcp::endpoint(address, endpoint.port));
    } else {
      look_up(endpoint);
    }
    if (!lookup_) dial_next();
  }

  bool is_looking_up() const override { return lookup_ != nullptr; }

  void cancel() override {
    done_ = nullptr;
    on_progress_ = nullptr;
    lookup_ = nullptr;
    ErrorCode ignored;
    bell_.close(ignored);
    timer_.cancel();
    for (Protocol::socket& dial : dials_) dial.close(ignored);
  }

 private:
  void look_up(const Endpoint& endpoint) {
    auto lookup = std::make_shared<Lookup>();
    const int bell = lookup->bell < 0 ? -1 : fcntl(lookup->bell, F_DUPFD_CLOEXEC, 0);
    if (!take_over(bell, [&] { bell_.assign(bell, error_); })) return;
    try {
      std::thread([lookup, endpoint] { lookup->run(endpoint); }).detach();
    } catch (const std::system_error& error) {
      error_.assign(error.code().value(), boost::system::system_category());
      return;
    }
    lookup_ = std::move(lookup);
    // A mere wait could be ended by an event that was queued for a socket which has just been closed.
    bell_.async_read_some(asio::buffer(&rings_, sizeof(rings_)),
                          [self = shared_from_this()](const ErrorCode&, size_t) { self->on_looked_up(); });
  }

  // Gives a new descriptor to Asio by `assign`, or says in `error_` why not.
  template <class Assign>
  bool take_over(int descriptor, Assign assign) {
    if (descriptor < 0) {
      error_ = last_error();
      return false;
    }
    assign();
    if (error_) close(descriptor);
    return !error_;
  }

  void on_looked_up() {
    if (!done_) return;
    const auto lookup = std::exchange(lookup_, nullptr);
    CHECK(lookup->ended);
    addresses_ = std::move(lookup->addresses);
    const auto last = std::ranges::find(addresses_, rotation_->last_address, bytes_of);
    if (last != addresses_.end()) std::rotate(addresses_.begin(), last + 1, addresses_.end());
    rotation_->has_others = addresses_.size() > 1;
    error_ = lookup->error;
    ErrorCode ignored;
    bell_.close(ignored);
    go_on();
  }

  void go_on() {
    if (next_ < addresses_.size()) on_progress_();
    dial_next();
  }

  void dial_next() {
    while (next_ < addresses_.size()) {
      if (!dial(addresses_[next_++])) continue;
      if (next_ == addresses_.size()) return;
      timer_.expires_after(stagger_);
      timer_.async_wait([self = shared_from_this()](const ErrorCode& cancelled) {
        if (!cancelled && self->done_ && self->next_ < self->addresses_.size()) self->go_on();
      });
      return;
    }
    if (under_way_ > 0) return;
    asio::post(context_, [self = shared_from_this()] { self->finish(Failure{self->error_.message()}); });
  }

  bool dial(const Protocol::endpoint& address) {
    Protocol::socket& socket = dials_.emplace_back(context_);
    // A socket that Asio opened would be left to the programs that this one starts.
    const int descriptor = ::socket(address.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (!take_over(descriptor, [&] { socket.assign(address.protocol(), descriptor, error_); })) return false;
    ++under_way_;
    socket.async_connect(address, [self = shared_from_this(), &socket, address](const ErrorCode& error) {
      self->on_dialled(socket, address, error);
    });
    return true;
  }

  void on_dialled(Protocol::socket& socket, const Protocol::endpoint& address, const ErrorCode& error) {
    if (!done_) return;
    --under_way_;
    if (!error) {
      rotation_->last_address = bytes_of(address);
      return finish(socket.release());
    }
    socket.close(error_);
    error_ = error;
    go_on();
  }

  void finish(Result<int> result) {
    const auto done = std::exchange(done_, nullptr);
    cancel();
    if (done) done(std::move(result));
  }

  asio::io_context& context_;
  std::shared_ptr<Lookup> lookup_;
  asio::posix::stream_descriptor bell_;
  eventfd_t rings_ = 0;
  std::vector<Protocol::endpoint> addresses_;
  size_t next_ = 0;
  std::list<Protocol::socket> dials_;
  size_t under_way_ = 0;
  ErrorCode error_;  // The latest.
  asio::steady_timer timer_;
  Duration stagger_;
  std::shared_ptr<Rotation> rotation_;
  std::function<void()> on_progress_;
  std::function<void(Result<int>)> done_;  // Null once it has ended.
};

}  // namespace

std::shared_ptr<Dialer> Dialer::start(asio::io_context& context, const Endpoint& endpoint, Duration stagger,
                                      std::function<void()> on_progress,
                                      std::function<void(Result<int>)> done,
                                      std::shared_ptr<Rotation> rotation) {
  auto dialer = std::make_shared<RacingDialer>(context, stagger, std::move(rotation), std::move(on_progress),
                                               std::move(done));
  dialer->begin(endpoint);
  return dialer;
}

}  // namespace metalog::client

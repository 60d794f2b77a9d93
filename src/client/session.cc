#include "metalog/session.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "client/multiplexer.h"

namespace metalog::client {

Loop::Loop()
    : context_(std::make_unique<boost::asio::io_context>(1)),
      fork_watch_(std::make_unique<ForkWatch>(*context_, [] {})) {}

Loop::~Loop() = default;

void Loop::poll(std::chrono::nanoseconds timeout) {
  // A busy loop always has another handler ready, so this bounds the call.
  constexpr size_t kMostHandlers = 256;
  fork_watch_->check();
  context_->restart();
  size_t handlers = 0;
  while (handlers < kMostHandlers && context_->poll_one() > 0) {
    ++handlers;
    fork_watch_->check();
  }
  if (handlers > 0 || timeout <= 0ns) return;
  // run_one_for would round the wait up to a millisecond.
  context_->restart();
  boost::asio::steady_timer timer(*context_, std::min<Duration>(timeout, 24h));
  const auto timer_finished = std::make_shared<bool>(false);
  timer.async_wait([timer_finished](const boost::system::error_code&) { *timer_finished = true; });
  context_->run_one();
  fork_watch_->check();
  // Left for the next call, the timer's handler would pass for work and end that call's wait.
  timer.cancel();
  while (!*timer_finished && context_->run_one() > 0) continue;
}

Session::Session(boost::asio::io_context& context, Options options)
    : multiplexer_(Multiplexer::make(context, std::move(options))) {}

Session::~Session() {
  if (multiplexer_) multiplexer_->close();
}

void Session::append(const Append& append, Callback<Appended> done) {
  multiplexer_->start(append, std::move(done));
}

void Session::append(const Batch& batch, Callback<Appended> done) {
  multiplexer_->start(batch, std::move(done));
}

void Session::read(const Read& read, Callback<Page> done) { multiplexer_->start(read, std::move(done)); }

void Session::trim(const Trim& trim, const Callback<std::string>& done) { multiplexer_->start(trim, done); }

void Session::release(const Release& release, const Callback<std::string>& done) {
  multiplexer_->start(release, done);
}

void Session::held(const ListHeld& list, Callback<HeldPage> done) {
  multiplexer_->start(list, std::move(done));
}

void Session::erase(const Erase& erase, const Callback<Erased>& done) { multiplexer_->start(erase, done); }

void Session::api(const ApiCall& call, Callback<ApiAnswer> done) {
  multiplexer_->start(call, std::move(done));
}

void Session::date(const AskDate& ask, Callback<Date> done) { multiplexer_->start(ask, std::move(done)); }

void Session::partitions(Callback<std::string> done) {
  multiplexer_->start(ListPartitions{}, std::move(done));
}

void Session::erasures(uint64_t after, Callback<std::string> done) {
  multiplexer_->start(ListErasures{after}, std::move(done));
}

void Session::admin(std::string_view command, Callback<std::string> done,
                    std::optional<Milliseconds> timeout) {
  multiplexer_->start(Command{command, timeout}, std::move(done));
}

void Session::flush() { multiplexer_->flush(); }

size_t Session::pending() const { return multiplexer_->pending(); }

std::optional<uint64_t> Session::cluster_id() const { return multiplexer_->cluster_id(); }

Mark Session::mark() const { return multiplexer_->mark(); }

uint64_t Session::restored_at() const { return multiplexer_->restored_at(); }

std::optional<uint64_t> Session::cluster_name() const { return multiplexer_->cluster_name(); }

uint64_t Session::retries() const { return multiplexer_->retries(); }

std::optional<Error> Session::recent_refusal() const { return multiplexer_->recent_refusal(); }

}  // namespace metalog::client

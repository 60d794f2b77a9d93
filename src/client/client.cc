#include "metalog/client.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <thread>

#include "client/answers.h"
#include "client/multiplexer.h"

namespace metalog::client {

constexpr Milliseconds kPause{200};  // Between the calls of a wait.
namespace {

template <class T>
Reply<T> keepable(const Reply<T>& reply) {
  return reply;
}

Reply<Page> keepable(const Reply<Page>& reply) { return reply ? Reply<Page>(reply->owned()) : reply; }

}  // namespace

class Client::Worker {
 public:
  explicit Worker(Options options)
      : options_(std::move(options)), multiplexer_(Multiplexer::make(context_, options_)), thread_([this] {
          const auto guard = boost::asio::make_work_guard(context_);
          context_.run();
        }) {}

  ~Worker() {
    boost::asio::post(context_, [this] {
      multiplexer_->abort();
      // Refusals that are already posted come first.
      boost::asio::post(context_, [this] {
        multiplexer_->close();
        context_.stop();
      });
    });
    thread_.join();
  }

  // Only in a forked child, where the worker's thread is gone.
  Options options_for_heir() const {
    Options options = options_;
    options.mark = multiplexer_->mark();
    return options;
  }
  Milliseconds timeout() const { return options_.timeout; }
  bool is_inherited() const { return multiplexer_->is_inherited(); }

  // Encodes on the caller's thread, while the operation's views are valid.
  template <class T, class Operation>
  std::future<Reply<T>> start(const Operation& operation) {
    auto promise = std::make_shared<std::promise<Reply<T>>>();
    auto future = promise->get_future();
    Request request;
    if (auto error = prepare(operation, request)) {
      promise->set_value(std::move(*error));
      return future;
    }
    Callback<T> done = [promise](const Reply<T>& reply) { promise->set_value(keepable(reply)); };
    boost::asio::post(context_, [this, request = std::move(request), done = std::move(done)]() mutable {
      multiplexer_->submit(std::move(request), std::move(done));
    });
    return future;
  }

 private:
  const Options options_;
  boost::asio::io_context context_{1};
  std::shared_ptr<Multiplexer> multiplexer_;
  std::thread thread_;
};

Client::Client(Options options) : worker_(new Worker(std::move(options))) {}

Client::~Client() {
  if (!worker_.load()->is_inherited()) delete worker_.load();
}

// A forked child lacks the worker's thread, which may have been halfway through anything. So that worker
// can't even be destroyed, and is left as it is.
Client::Worker& Client::worker() {
  Worker* current = worker_;
  if (!current->is_inherited()) return *current;
  auto own = std::make_unique<Worker>(current->options_for_heir());
  return worker_.compare_exchange_strong(current, own.get()) ? *own.release() : *current;
}

std::future<Reply<Appended>> Client::append_async(const Append& append) {
  return worker().start<Appended>(append);
}

std::future<Reply<Appended>> Client::append_async(const Batch& batch) {
  return worker().start<Appended>(batch);
}

std::future<Reply<Page>> Client::read_async(const Read& read) { return worker().start<Page>(read); }

Reply<std::optional<Record>> Client::latest(std::string_view tag) {
  const Reply<Page> page = read(Read::latest(tag));
  if (!page) return page.error();
  return page->first();
}

Reply<uint64_t> Client::tail() {
  const Reply<Page> page = read(Read::tail());
  if (!page) return page.error();
  return page->upto;
}

Reply<std::string> Client::trim(const Trim& trim) { return worker().start<std::string>(trim).get(); }

Reply<std::string> Client::trim_and_wait(const Trim& trim) {
  Reply<std::string> result = this->trim(trim);
  while (result && awaits_forgetting(*result)) {
    std::this_thread::sleep_for(kPause);
    result = this->trim(trim);
    if (!result) return failure_of_wait(result.error());
  }
  return result;
}

Reply<std::string> Client::release(const Release& release) {
  return worker().start<std::string>(release).get();
}

Reply<HeldPage> Client::held(const ListHeld& list) { return worker().start<HeldPage>(list).get(); }

Reply<Erased> Client::erase(const Erase& erase) { return worker().start<Erased>(erase).get(); }

Reply<Erased> Client::erase_and_wait(Erase erase) {
  Reply<Erased> erased = this->erase(erase);
  // For an operator, who may have done what is needed just now.
  Milliseconds patience = erase.timeout.value_or(worker().timeout());
  while (erased && !erased->purged) {
    if (erased->needs_operator && (patience -= kPause) < 0ms)
      return failure_of_wait(blocked_by(erased->waiting_for));
    std::this_thread::sleep_for(kPause);
    erase.upto = erased->upto;
    erased = this->erase(erase);
    if (!erased) return failure_of_wait(erased.error());
  }
  return erased;
}

Reply<ApiAnswer> Client::api(const ApiCall& call) { return worker().start<ApiAnswer>(call).get(); }

Reply<std::string> Client::admin(std::string_view command) {
  return worker().start<std::string>(Command{command}).get();
}

std::optional<Error> Client::for_each_page(Cursor& cursor, const std::function<bool(const Page&)>& visit) {
  if (cursor.done()) return std::nullopt;
  for (auto coming = read_async(cursor.read()); coming.valid();) {
    const Reply<Page> page = coming.get();
    if (!page) return page.error();
    Cursor before = cursor;
    cursor.advance(*page);
    // A read that waits would stay pending for long after `visit` has had enough.
    Read next = cursor.read();
    const bool fetches_ahead = page->more || next.wait <= Milliseconds::zero();
    if (fetches_ahead) next.wait = {};
    if (!cursor.done() && fetches_ahead) coming = read_async(next);
    try {
      if (!visit(*page)) break;
    } catch (...) {
      cursor = std::move(before);
      throw;
    }
    if (!cursor.done() && !fetches_ahead) coming = read_async(next);
  }
  return std::nullopt;
}

}  // namespace metalog::client

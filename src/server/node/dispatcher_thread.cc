#include "server/node/dispatcher_thread.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <future>
#include <thread>

#include "common/security/function_keys.h"
#include "server/http/caller.h"
#include "server/runtime/logging.h"
#include "server/runtime/system.h"
#include "server/workflows/dispatcher.h"
#include "server/workflows/retirement.h"

namespace metalog {
namespace {

namespace asio = boost::asio;

constexpr Duration kPatience = 1s;
constexpr size_t kHandlersInATurn = 64;

// The node's own engine.
class OwnEngine final : public dispatcher::Log {
 public:
  OwnEngine(asio::io_context& context, const DispatcherThread::Options& options)
      : options_(options), session_(context, {.endpoints = {options.engine}, .token = options.password}) {}

  void append(const client::Batch& batch, client::Callback<client::Appended> done) override {
    session_.append(batch, std::move(done));
  }
  void read(const client::Read& read, client::Callback<client::Page> done) override {
    session_.read(read, [this, done = std::move(done)](const client::Reply<client::Page>& page) {
      restored_ |= !page && page.error().code == client::ErrorCode::kRestored;
      done(page);
    });
  }
  void release(const client::Release& release, client::Callback<std::string> done) override {
    session_.release(release, done);
  }
  void held(const client::ListHeld& list, client::Callback<client::HeldPage> done) override {
    session_.held(list, std::move(done));
  }
  void partitions(client::Callback<std::string> done) override { session_.partitions(std::move(done)); }
  void erasures(uint64_t after, client::Callback<std::string> done) override {
    session_.erasures(after, std::move(done));
  }

  // What has been learned through it is then void.
  bool was_restored() const { return restored_; }
  // It follows changes of the secret.
  const CallKeys& keys_for(size_t function) {
    const Security* security = options_.security;
    const uint64_t changes = security == nullptr ? 0 : security->changes();
    if (std::exchange(changes_, changes) != changes || keys_.empty()) {
      keys_.clear();
      for (const dispatcher::Function& each : options_.dispatcher.functions)
        keys_.push_back(call_keys(security, options_.cluster, each.prefix));
    }
    return keys_.at(function);
  }

 private:
  const DispatcherThread::Options& options_;
  client::Session session_;
  std::vector<CallKeys> keys_;
  uint64_t changes_ = 0;
  bool restored_ = false;
};

class Driver final : public DispatcherThread {
 public:
  explicit Driver(Options options) : options_(std::move(options)) {}

  Status begin() {
    if (Status booted = boot(); !booted) return booted;
    thread_ = std::thread([this] { run(); });
    return {};
  }

  ~Driver() override {
    asio::post(context_, [this] { stopping_ = true; });
    if (thread_.joinable()) thread_.join();
  }

  void hand_over() override {
    const auto told = std::make_shared<std::promise<void>>();
    const std::future<void> future = told->get_future();
    asio::post(context_, [this, told] { leaving_ = told; });
    future.wait_for(kPatience);
  }

  std::vector<Metric> metrics() override {
    const auto answer = std::make_shared<std::promise<std::vector<Metric>>>();
    auto future = answer->get_future();
    asio::post(context_, [this, answer] {
      Health health;
      dispatcher_->describe(health);
      answer->set_value(std::move(health.metrics));
    });
    return future.wait_for(kPatience) == std::future_status::ready ? future.get() : std::vector<Metric>();
  }

 private:
  Status boot() {
    auto caller =
        http::make_caller(context_, options_.dispatcher.functions,
                          [this](size_t function) -> const CallKeys& { return log_->keys_for(function); });
    if (!caller) return caller.failure();
    dispatcher_.reset();
    caller_ = std::move(*caller);
    log_.emplace(context_, options_);
    dispatcher_.emplace(
        dispatcher::World{*log_, *caller_, monotonic_now, unix_time_ms,
                          [this](Severity severity, const std::string& line) { report(severity, line); },
                          random_id()},
        options_.dispatcher);
    return {};
  }

  void run() {
    name_this_thread("dispatcher");
    while (!stopping_) {
      if (log_->was_restored()) begin_again();
      if (leaving_ && dispatcher_->hand_over()) std::exchange(leaving_, nullptr)->set_value();
      set_alarm(dispatcher_->poll());
      context_.run_one();
      for (size_t handlers = 1; handlers < kHandlersInATurn && context_.poll_one() > 0;) ++handlers;
    }
  }

  void begin_again() {
    const Status booted = boot();
    if (booted) return report(Severity::kInfo, "the log was restored, so the dispatcher begins again");
    report(Severity::kError,
           "the log was restored, and the dispatcher can't begin again: " + booted.failure().message);
    std::this_thread::sleep_for(kPatience);
  }

  // Setting a timer is a system call, so one that is too early is left to ring.
  void set_alarm(Time at) {
    if (at >= alarm_at_) return;
    alarm_at_ = at;
    alarm_.expires_at(at);
    alarm_.async_wait([this](const boost::system::error_code& cancelled) {
      if (!cancelled) alarm_at_ = kNever;
    });
  }

  void report(Severity severity, const std::string& line) const {
    log_line(severity, options_.dispatcher.name, line);
  }

  const Options options_;
  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_ = asio::make_work_guard(context_);
  asio::steady_timer alarm_{context_};
  Time alarm_at_ = kNever;
  std::optional<OwnEngine> log_;
  std::unique_ptr<dispatcher::Caller> caller_;
  std::optional<dispatcher::Dispatcher> dispatcher_;
  std::shared_ptr<std::promise<void>> leaving_;
  bool stopping_ = false;
  std::thread thread_;
};

// For an engine that has no functions. Its thread ends soon.
class Retiree final : public DispatcherThread {
 public:
  explicit Retiree(Options options) : options_(std::move(options)) {}
  ~Retiree() override {
    context_.stop();
    thread_.join();
  }

  void hand_over() override {}
  std::vector<Metric> metrics() override { return {}; }

 private:
  void run() {
    name_this_thread("dispatcher");
    {
      OwnEngine log(context_, options_);
      attempt(log);
      while (!done_ && context_.run_one() > 0) continue;
    }
    context_.poll();
  }

  void attempt(OwnEngine& log) {
    dispatcher::retire(log, options_.dispatcher.name, [this, &log](const client::Reply<size_t>& released) {
      if (released && *released > 0)
        log_line(Severity::kInfo, options_.dispatcher.name,
                 "no function is left, so the dispatchers' tags are released");
      done_ = released || !released.error().retry;
      if (done_) return;
      pause_.expires_after(kPatience);
      pause_.async_wait([this, &log](const boost::system::error_code& /*cancelled*/) { attempt(log); });
    });
  }

  const Options options_;
  asio::io_context context_{1};
  asio::steady_timer pause_{context_};
  bool done_ = false;
  std::thread thread_{[this] { run(); }};
};

}  // namespace

Result<std::unique_ptr<DispatcherThread>> DispatcherThread::start(Options options) {
  if (options.dispatcher.functions.empty())
    return std::unique_ptr<DispatcherThread>(std::make_unique<Retiree>(std::move(options)));
  auto driver = std::make_unique<Driver>(std::move(options));
  if (const Status begun = driver->begin(); !begun) return begun.failure();
  return std::unique_ptr<DispatcherThread>(std::move(driver));
}

}  // namespace metalog

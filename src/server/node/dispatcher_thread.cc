#include "server/node/dispatcher_thread.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <future>
#include <thread>

#include "common/security/function_keys.h"
#include "server/http/caller.h"
#include "server/http/monitoring.h"
#include "server/runtime/logging.h"
#include "server/runtime/sandbox_clock.h"
#include "server/runtime/system.h"
#include "server/workflows/calls/dispatcher.h"
#include "server/workflows/roster/registry.h"
#include "server/workflows/roster/retirement.h"
#include "server/workflows/schedules/schedule_watch.h"

namespace metalog {
namespace {

namespace asio = boost::asio;

constexpr Duration kPatience = 1s;
constexpr Duration kRegistryPeriod = 500ms;
// By then the other dispatchers have seen the same registry, and beat no more.
constexpr Duration kRetirementDelay = 3 * kRegistryPeriod;
// A dispatcher answers another's retirement within seconds.
constexpr Duration kLongestSilence = 10s;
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
  void admin(std::string_view command, client::Callback<std::string> done) override {
    session_.admin(command, std::move(done));
  }
  std::optional<uint64_t> cluster_name() const override { return session_.cluster_name(); }

  // What has been learned through it is then void.
  bool was_restored() const { return restored_; }
  // It follows changes of the secret.
  const CallKeys& keys_for(const std::string& prefix, KeyPeriod period) {
    const Security* security = options_.security;
    const uint64_t changes = security == nullptr ? 0 : security->changes();
    if (changes != changes_ || period != period_) keys_.clear();
    changes_ = changes;
    period_ = period;
    const auto [keys, is_new] = keys_.try_emplace(prefix);
    if (is_new) keys->second = call_keys(security, options_.cluster, prefix, period);
    return keys->second;
  }

 private:
  const DispatcherThread::Options& options_;
  client::Session session_;
  std::map<std::string, CallKeys> keys_;
  uint64_t changes_ = 0;
  KeyPeriod period_;
  bool restored_ = false;
};

class Driver final : public DispatcherThread {
 public:
  explicit Driver(Options options) : options_(std::move(options)) {
    boot(!options_.dispatcher.functions.empty());
    thread_ = std::thread([this] { run(); });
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

  void add_metrics(NodeHealth& health) override {
    using Metrics = std::pair<std::vector<Metric>, std::vector<dispatcher::FunctionMetrics>>;
    const auto answer = std::make_shared<std::promise<Metrics>>();
    auto future = answer->get_future();
    asio::post(context_, [this, answer] {
      if (!dispatcher_) return answer->set_value({});
      Health own;
      dispatcher_->describe(own);
      answer->set_value({std::move(own.metrics), dispatcher_->describe_functions()});
    });
    if (future.wait_for(kPatience) != std::future_status::ready) return;
    Metrics metrics = future.get();
    health.dispatcher = std::move(metrics.first);
    for (const auto& [prefix, version, each] : metrics.second)
      http::add_function_metrics(health, prefix, version, each, options_.security != nullptr);
  }

  void check(std::string id, std::string version, client::Callback<std::string> done) override {
    with_fresh_registry([=, this] {
      if (dispatcher_) return dispatcher_->checks().check(id, version, done);
      done(client::Error{.code = client::ErrorCode::kInvalid, .message = "the cluster has no function"});
    });
  }

  void advance_clock(uint64_t to_ms, Time deadline, client::Callback<uint64_t> done) override {
    with_fresh_registry([=, this] { advances_.push_back({to_ms, deadline, done}); });
  }

 private:
  struct Advance {
    uint64_t to_ms = 0;
    Time deadline;
    client::Callback<uint64_t> done;
  };

  // Runs it on this thread, once the dispatcher has the functions that have been registered by now.
  void with_fresh_registry(const std::function<void()>& action) {
    asio::post(context_, [=, this] {
      awaiting_registry_.emplace(registry_reads_, action);
      is_hurried_ = true;
    });
  }

  // No callback of the old dispatcher may run, so the session is replaced too.
  void boot(bool dispatches) {
    advancing_.reset();
    dispatcher_.reset();
    caller_.reset();
    log_.emplace(context_, options_);
    registry_.reset();
    last_registry_read_ = 0;
    read_at_ = {};
    is_looking_ = false;
    if (!dispatches) return;
    caller_ = http::make_caller(context_, [this](const dispatcher::Call& call) -> const CallKeys& {
      return log_->keys_for(call.function->prefix, key_period(dispatcher_->version(), call.time_ms));
    });
    dispatcher_.emplace(
        dispatcher::World{*log_, *caller_, monotonic_now, unix_time_ms,
                          [this](Severity severity, const std::string& line) { report(severity, line); },
                          random_id(), has_sandbox_clock() ? skip_to : nullptr},
        options_.dispatcher);
  }

  void run() {
    name_this_thread("dispatcher");
    while (!stopping_) {
      if (log_->was_restored()) begin_again();
      if (registry_) apply(*std::exchange(registry_, std::nullopt));
      // A dispatcher that has just been made gets its functions with the next read.
      while (!awaiting_registry_.empty() && awaiting_registry_.begin()->first < last_registry_read_)
        awaiting_registry_.extract(awaiting_registry_.begin()).mapped()();
      const bool is_needed =
          read_at_ != kNever && !has_left_ && dispatcher_ && dispatcher_->needs_functions();
      if (is_needed && std::exchange(may_hurry_, false)) read_at_ = {};
      if (read_at_ != kNever && std::exchange(is_hurried_, false)) read_at_ = {};
      const Time advance_at = advance();
      if (monotonic_now() >= read_at_) read_registry();
      has_left_ |= leaving_ != nullptr;
      if (leaving_ && (!dispatcher_ || dispatcher_->hand_over()))
        std::exchange(leaving_, nullptr)->set_value();
      set_alarm(std::min({read_at_, advance_at, dispatcher_ ? dispatcher_->poll() : kNever}));
      context_.run_one();
      for (size_t handlers = 1; handlers < kHandlersInATurn && context_.poll_one() > 0;) ++handlers;
    }
  }

  // Returns when to call it again.
  Time advance() {
    if (advances_.empty()) return kNever;
    const Advance& first = advances_.front();
    if (!dispatcher_) skip_to(first.to_ms);
    if (dispatcher_ && !advancing_) advancing_ = dispatcher_->advance(first.to_ms);
    const bool has_arrived = !advancing_ || !advancing_->is_running();
    if (has_arrived || monotonic_now() >= first.deadline) {
      advancing_.reset();
      has_arrived
          ? first.done(unix_time_ms())
          : first.done(client::Error{
                .code = client::ErrorCode::kConflict,
                .message =
                    "the clock has not got there in time, since a call is still open, or too many are due"});
      advances_.pop_front();
    }
    return monotonic_now() + 10ms;
  }

  void begin_again() {
    if (dispatcher_) report(Severity::kInfo, "the log was restored, so the dispatcher begins again");
    boot(!options_.dispatcher.functions.empty());
    retire_at_ = {};
    schedules_.reset();
  }

  void read_registry() {
    read_at_ = kNever;
    dispatcher::read_registry(
        *log_, [this, number = ++registry_reads_](const client::Reply<dispatcher::Registry>& registry) {
          if (registry) last_registry_read_ = number;
          read_at_ = monotonic_now() + kRegistryPeriod;
          may_hurry_ = registry.ok();
          if (registry && !has_left_) registry_ = *registry;
        });
  }

  void look_for_schedules() {
    if (std::exchange(is_looking_, true)) return;
    dispatcher::look_for_schedules(*log_, schedules_, [this](const auto& found) {
      is_looking_ = false;
      schedules_ = found ? std::optional(*found) : std::nullopt;
    });
  }

  void apply(const dispatcher::Registry& registry) {
    const bool has_functions = !options_.dispatcher.functions.empty() || registry.has_functions();
    has_functions ? schedules_.reset() : look_for_schedules();
    if (!has_functions && !schedules_ && !dispatcher_) return;
    // Its open calls keep their places under limits, should a function be registered again meanwhile.
    const bool dispatches =
        has_functions || !schedules_ || schedules_->exist || (dispatcher_ && dispatcher_->has_open_calls());
    if (dispatches != dispatcher_.has_value()) {
      retire_at_ = monotonic_now() + kRetirementDelay;
      give_up_at_ = kNever;
      return boot(dispatches);
    }
    if (dispatches) {
      dispatcher_->set_version(options_.cluster_version());
      dispatcher_->set_limits(registry.limits);
      return dispatcher_->set_functions(functions_in_force(options_.dispatcher, registry), registry.as_of);
    }
    if (monotonic_now() >= retire_at_) retire();
  }

  void retire() {
    retire_at_ = kNever;
    using dispatcher::Waited;
    const auto on_reply = [this](const client::Reply<dispatcher::Retired>& retired) {
      if (retired && retired->released_tags > 0)
        report(Severity::kInfo, "no function is left, so the dispatchers' tags are released");
      if (retired && retired->awaits_others)
        give_up_at_ = std::min(give_up_at_, monotonic_now() + kLongestSilence);
      if (retired ? retired->awaits_others : retired.error().retry) retire_at_ = monotonic_now() + kPatience;
    };
    const Waited waited = give_up_at_ == kNever           ? Waited::kNot
                          : monotonic_now() < give_up_at_ ? Waited::kBriefly
                                                          : Waited::kLongEnough;
    dispatcher::retire(*log_, options_.dispatcher.name, on_reply, waited);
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
  std::deque<Advance> advances_;
  std::optional<objects::Task<objects::Done>> advancing_;  // For the first of those.
  uint64_t registry_reads_ = 0;
  uint64_t last_registry_read_ = 0;                                   // That has succeeded.
  std::multimap<uint64_t, std::function<void()>> awaiting_registry_;  // By the reads before it.
  bool is_hurried_ = false;
  std::optional<dispatcher::Registry> registry_;  // It has been read, and not yet applied.
  Time read_at_{};
  bool may_hurry_ = false;                               // The last read of the registry has succeeded.
  std::optional<dispatcher::KnownSchedules> schedules_;  // Only while there is no function.
  bool is_looking_ = false;
  Time retire_at_{};
  Time give_up_at_ = kNever;  // On the engines that have yet to retire.
  std::shared_ptr<std::promise<void>> leaving_;
  bool has_left_ = false;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<DispatcherThread>> DispatcherThread::start(Options options) {
  for (const dispatcher::Function& function : options.dispatcher.functions) {
    if (const Status callable = http::check_callable(function); !callable) return callable.failure();
  }
  return std::unique_ptr<DispatcherThread>(std::make_unique<Driver>(std::move(options)));
}

}  // namespace metalog

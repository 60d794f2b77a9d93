#include "server/http/server.h"

#include <fcntl.h>
#include <pthread.h>

#include <boost/asio/dispatch.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <thread>

#include "common/base/memory.h"
#include "server/http/api.h"
#include "server/http/connection.h"
#include "server/http/console_pages.h"
#include "server/http/monitoring.h"
#include "server/http/web_pages.h"
#include "server/http/wire_call.h"
#include "server/runtime/socket.h"

namespace metalog::http {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Error = boost::system::error_code;

constexpr uint64_t kMaxConnections = 12'000;
constexpr size_t kLeastConnectionsOfAThread = 24;
// Room for a few of the largest answers.
constexpr size_t kLeastBytesOfAThread = 32 * kMiB;
constexpr Duration kAcceptPause = 20ms;
// The listener gets one turn in each round of its thread's connections, and a round takes milliseconds under
// load. Many more at once could evict each other before their requests are read.
constexpr size_t kAcceptsInARound = 16;
// Of the metrics or the trace, for one probe. They need no token, and each gets a copy of a long text.
constexpr size_t kMostAskersOfText = 64;

using Render = Response (*)(const NodeHealth&);

Render monitor_for(const Request& request) {
  if (request.path == "/trace") return render_trace;
  return request.path == "/healthz" ? render_health : request.path == "/metrics" ? render_metrics : nullptr;
}

// Clients of the binary protocol need files too, and a node that only serves its monitors needs few.
size_t connections_for_each(const ServerOptions& options) {
  const uint64_t files = raise_file_limit() / 8 * (options.engine.empty() ? 1 : 5);
  return std::max(std::min(kMaxConnections, files) / options.threads, kLeastConnectionsOfAThread);
}

// One thread, with its connections.
class Worker final : public Service {
 public:
  Worker(const ServerOptions& options, asio::thread_pool& prober, std::deque<Worker>& all)
      : options_(options),
        prober_(prober),
        all_(all),
        budgets_(connections_for_each(options),
                 std::max(options.memory_bytes / options.threads, kLeastBytesOfAThread), options.patience) {
    if (!options.engine.empty()) wire_calls_.emplace(context_, api_.emplace(context_, options, budgets_));
  }

  asio::io_context& context() { return context_; }
  const Budgets& budgets() const { return budgets_; }

  PollClock& poll_clock() { return poll_clock_; }

  void run(const std::string& name) {
    name_this_thread(name);
    if (api_) advise_huge_heap();
    const auto stay = asio::make_work_guard(context_);
    context_.run();
  }

  // Any thread may call the rest.
  void take(tcp::socket socket, Time arrived_after, ListenerWatch& listener, bool loopback) {
    asio::dispatch(context_,
                   [this, socket = std::move(socket), arrived_after, &listener, loopback]() mutable {
                     loopback_ = loopback;
                     serve_connection(std::move(socket), options_.https ? &options_.security->tls : nullptr,
                                      *this, budgets_, {poll_clock_, arrived_after}, listener);
                   });
  }
  void free_a_file() {
    asio::post(context_, [this] { budgets_.connections.evict_oldest({}, monotonic_now()); });
  }
  // This one, unless the request's route needs another.
  Worker& worker_for(Bytes method, Bytes path, Bytes query) {
    const std::optional<size_t> affinity = api_->affinity_of(method, path, query);
    return affinity ? all_[*affinity % all_.size()] : *this;
  }
  std::function<void()> pass(const PassedCall& passed) {
    if (all_.size() == 1) return wire_calls_.value().pass(passed);
    const auto [path, query] = Target::of(passed.call.target);
    return worker_for(passed.call.method, decoded_path(path), query).wire_calls_.value().pass(passed);
  }

 private:
  // Serves a request that another thread has received. `respond` runs on this worker's. The result gives the
  // request up.
  std::function<void()> adopt(Request request, Respond respond) {
    const uint64_t number = ++adoptions_;
    asio::post(context_,
               [this, number, request = std::move(request), respond = std::move(respond)]() mutable {
                 serve_adopted(number, request, std::move(respond));
               });
    return [this, number] { asio::post(context_, [this, number] { adopted_.erase(number); }); };
  }

  void serve_adopted(uint64_t number, const Request& request, Respond respond) {
    Admission admission = api_->admit(request, false);
    if (auto* refused = std::get_if<Response>(&admission)) return respond(std::move(*refused));
    adopted_[number] = {};
    Call call = api_->serve(request, [this, number, respond = std::move(respond)](Response response) {
      // Letting go of the call may destroy this very function.
      if (const auto waiting = adopted_.extract(number)) respond(std::move(response));
    });
    if (const auto waiting = adopted_.find(number); waiting != adopted_.end())
      waiting->second = std::move(call);
  }

  Call serve_api(const Request& request, const Respond& respond) {
    Worker& owner = all_.size() == 1 ? *this : worker_for(request.method, request.path, request.query);
    if (&owner == this) return api_->serve(request, respond);
    const std::function<void()> give_up = owner.adopt(request, [this, respond](Response response) {
      asio::post(context_,
                 [respond, response = std::move(response)]() mutable { respond(std::move(response)); });
    });
    if (!api_->may_block(request)) return {};
    // Once this worker has stopped, the other may be gone.
    const auto on_release = [this, give_up](void*) { context_.stopped() ? void() : give_up(); };
    return {.carrier = std::shared_ptr<void>(nullptr, on_release), .blocking = true};
  }

  Admission admit(const Request& request) override {
    if (monitor_for(request) != nullptr) {
      auto refused = options_.security == nullptr ? refuse_web_page(request, loopback_) : std::nullopt;
      return refused ? Admission(std::move(*refused)) : Anyone();
    }
    if (api_) return is_for_console_page(request) ? Anyone() : api_->admit(request, loopback_);
    return refusal(404, "not_found", "this node serves only /healthz, /metrics and /trace: ask an engine");
  }

  Call serve(const Request& request, const Respond& respond) override {
    if (is_for_console_page(request)) return respond(console_page(request)), Call();
    const Render render = monitor_for(request);
    if (render == nullptr) return serve_api(request, respond);
    std::vector<Respond>& askers = askers_[render];
    if (render != render_health && askers.size() == kMostAskersOfText) {
      respond(refusal(429, "overloaded", "too many are asking for this at once"));
      return {};
    }
    askers.push_back(respond);
    if (!probing_) probe();
    return {};
  }

  // Asking a stuck loop takes a second, which this thread can't spare. One probe, and one text, answers all
  // who asked before it began, so a crowd doesn't make a queue.
  void probe() {
    probing_ = !askers_.empty();
    if (!probing_) return;
    asio::post(prober_, [this, askers = std::exchange(askers_, {})]() mutable {
      const NodeHealth health = options_.health();
      for (auto& [render, responds] : askers) {
        asio::post(context_, [responds = std::move(responds), response = render(health)] {
          for (const Respond& respond : responds) respond(response);
        });
      }
      asio::post(context_, [this] { probe(); });
    });
  }

  const ServerOptions& options_;
  asio::thread_pool& prober_;
  std::deque<Worker>& all_;
  bool loopback_ = false;  // The server listens on this machine only.
  Budgets budgets_;        // The context's handlers own the connections, so this comes before it.
  asio::io_context context_{1};
  PollClock poll_clock_{context_};
  std::optional<Api> api_;
  std::optional<WireCalls> wire_calls_;
  std::atomic<uint64_t> adoptions_ = 0;
  std::unordered_map<uint64_t, Call> adopted_;
  std::map<Render, std::vector<Respond>> askers_;
  bool probing_ = false;
};

// Asio throws when it gets no file.
Status unless_thrown(const std::function<void()>& work) {
  try {
    work();
    return {};
  } catch (const boost::system::system_error& error) {
    return Failure{text("can't serve HTTP: ", error.code().message()), error.code().value()};
  }
}

class RealServer final : public Server {
 public:
  explicit RealServer(ServerOptions options) : options_(std::move(options)) {
    CHECK(options_.threads > 0 && (!options_.https || options_.security != nullptr));
    options_.health = [this, of_node = std::move(options_.health)] { return with_own_metrics(of_node()); };
    while (workers_.size() < options_.threads) workers_.emplace_back(options_, prober_, workers_);
    for (Worker& worker : workers_) {
      threads_.emplace_back(&Worker::run, &worker, text("api", threads_.size()));
      CHECK(pthread_getcpuclockid(threads_.back().native_handle(), &cpu_clocks_.emplace_back()) == 0);
    }
  }

  ~RealServer() override { stop(); }

  Status listen(const Fd& listener) override {
    return unless_thrown([&] { open(listener); });
  }

  std::function<void()> serve(const PassedCall& passed) override {
    return workers_[passed.call.request % workers_.size()].pass(passed);
  }

  void stop() override {
    for (Worker& worker : workers_) worker.context().stop();
    for (std::thread& thread : std::exchange(threads_, {})) thread.join();
    prober_.stop();
    prober_.join();
  }

  void look_at_sockets() override {
    for (Worker& worker : workers_) asio::post(worker.context(), [&worker] { worker.poll_clock().wind(); });
  }

 private:
  void open(const Fd& listener) {
    const std::string host = near_end(listener).host;
    loopback_ = is_loopback(host);
    // Accepted sockets inherit this, so a caller whose machine is gone is noticed.
    tune_for_client(listener);
    asio::io_context& context = workers_.front().context();
    const bool v6 = host.find(':') != std::string::npos;
    acceptor_.emplace(context, v6 ? tcp::v6() : tcp::v4(), fcntl(listener.get(), F_DUPFD_CLOEXEC, 0));
    acceptor_->non_blocking(true);
    pause_.emplace(context);
    listener_.emplace(acceptor_->native_handle());
    asio::post(context, [this, now = monotonic_now()] {
      arrival_.emplace(workers_.front().poll_clock(), now);
      accept();
    });
  }

  NodeHealth with_own_metrics(NodeHealth health) const {
    const auto add = [&](const char* name, const char* help, std::initializer_list<Budget Budgets::*> parts) {
      size_t sum = 0;
      for (const Worker& worker : workers_) {
        for (const auto part : parts) sum += (worker.budgets().*part).held();
      }
      health.process.push_back({name, help, Metric::Kind::kGauge, static_cast<double>(sum)});
    };
    add("metalog_http_connections", "Open HTTP connections, and two more for each call with a mark.",
        {&Budgets::connections});
    add("metalog_http_calls",
        "HTTP calls in progress, blocking reads included. One with a mark counts as three.",
        {&Budgets::calls});
    add("metalog_http_buffered_bytes", "Large bodies and answers that are on their way.",
        {&Budgets::call_bytes, &Budgets::stranger_bytes});
    // These threads never poll, so their CPU time is their work.
    for (size_t thread = 0; thread < cpu_clocks_.size() && !options_.engine.empty(); ++thread) {
      timespec used{};
      if (clock_gettime(cpu_clocks_[thread], &used) != 0) continue;  // It has stopped.
      const double seconds = static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
      health.labelled.push_back(
          {text("loop=\"api", thread, '"'),
           {"metalog_loop_busy_seconds_total", "Time spent in turns.", Metric::Kind::kCounter, seconds}});
    }
    add_queue_metrics(health, *options_.queue_sizes, options_.security != nullptr);
    return health;
  }

  void accept() {
    listener_->look();
    arrival_->begin_wait();
    acceptor_->async_wait(tcp::acceptor::wait_read, [this](Error error) {
      if (!error) arrival_->end_wait();
      for (size_t taken = 0; !error && taken < kAcceptsInARound; ++taken) {
        const Time arrived_after = std::max(arrival_->after(), listener_->empty_at());
        tcp::socket socket = acceptor_->accept(next_worker().context(), error);
        if (error) break;
        next_worker().take(std::move(socket), arrived_after, *listener_, loopback_);
        ++accepted_;
      }
      if (!error || error == asio::error::would_block) return accept();
      if (error == asio::error::no_descriptors) next_worker().free_a_file();
      ++accepted_;  // The next worker may have a file to free.
      pause_->expires_after(kAcceptPause);
      pause_->async_wait([this](Error) { accept(); });
    });
  }

  Worker& next_worker() { return workers_[accepted_ % workers_.size()]; }

  ServerOptions options_;
  asio::thread_pool prober_{1};
  std::deque<Worker> workers_;
  std::vector<std::thread> threads_;
  std::vector<clockid_t> cpu_clocks_;
  std::optional<tcp::acceptor> acceptor_;
  std::optional<asio::steady_timer> pause_;
  std::optional<ListenerWatch> listener_;
  std::optional<Arrival> arrival_;  // The listener's.
  size_t accepted_ = 0;
  bool loopback_ = false;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(ServerOptions options) {
  std::unique_ptr<Server> server;
  const Status made = unless_thrown([&] { server = std::make_unique<RealServer>(std::move(options)); });
  if (!made) return made.failure();
  return server;
}

}  // namespace metalog::http

// A function that is fast enough to show a dispatcher's limits, and the load for it. measure.py drives it.
//
//   function_bench THREADS ENDPOINT...
//
// It prints its port. Each line of its input is then a command, which is answered with a line of JSON:
//   start FIRST END    Starts those workflows. Each is called, reads its history, and suspends with a timer.
//   label FIRST END    The same, with one of 5,000 customers as a label and as the fair key.
//   signal FIRST END   Signals them. Each is called, reads its history, and ends.
//   probe FIRST END    The same, one at a time, and times each from sending the signal to its call.
#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/base/check.h"
#include "common/base/text.h"
#include "common/wire/workflow.h"
#include "server/workflows/history/notes.h"
#include "server/workflows/history/requests.h"

namespace metalog {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using client::Reply;
using Clock = std::chrono::steady_clock;
using ErrorCode = boost::system::error_code;

constexpr size_t kRequestsAtOnce = 256;  // For each thread.
// The load stays this far ahead of the function at most, so that calls are timed while the notes come in.
constexpr uint64_t kMostAhead = 20'000;

struct Counts {
  std::atomic<uint64_t> calls = 0;
  std::atomic<uint64_t> recorded = 0;  // Suspensions and results.
  std::atomic<Clock::time_point> last_call;
};

// As long as a prefix and a UUID.
std::string id_of(uint64_t number) {
  return "shipment/123e4567-e89b-12d3-a456-" + std::to_string(426'614'174'000 + number);
}

struct Worker {
  explicit Worker(const std::string& endpoint)
      : session(context, {.endpoints = {endpoint}, .timeout = 60s}) {}
  Worker(const Worker&) = delete;
  ~Worker() {
    context.stop();
    thread.join();
  }

  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work = asio::make_work_guard(context);
  client::Session session;
  dispatcher::SessionLog log{session};
  std::thread thread{[this] { context.run(); }};
};

// A failure of the log answers nothing, so the dispatcher calls again.
class Handler : public std::enable_shared_from_this<Handler> {
 public:
  Handler(tcp::socket socket, client::Session& session, Counts& counts)
      : socket_(std::move(socket)), session_(session), counts_(counts) {}

  void await_call() {
    request_ = {};
    http::async_read(socket_, input_, request_,
                     [self = shared_from_this()](const ErrorCode& error, size_t /*size*/) {
                       if (error) return;
                       self->counts_.last_call = Clock::now();
                       ++self->counts_.calls;
                       self->id_ = nlohmann::json::parse(self->request_.body())["id"];
                       self->run();
                     });
  }

 private:
  void run() {
    session_.read({.tag = id_}, [self = shared_from_this()](const Reply<client::Page>& history) {
      if (history) self->go_on(*history);
    });
  }

  void go_on(const client::Page& history) {
    bool signalled = false;
    client::Record last;
    for (const client::Record& record : history) {
      if (record.id == wire::kResultId) return answer();
      signalled |= record.id.starts_with(wire::kSignalPrefix);
      last = record;
    }
    const bool repeated = !signalled && last.id.starts_with(dispatcher::kSuspendPrefix);
    const std::string id =
        signalled ? "result" : std::string(dispatcher::kSuspendPrefix) + std::to_string(last.seq);
    const std::string data =
        signalled ? "{}" : R"({"events":["go"],"until":)" + std::to_string(last.time_ms + 720h / 1ms) + '}';
    session_.append(client::Append{.tag = id_,
                                   .data = data,
                                   .id = id,
                                   .if_last = last.seq,
                                   .hold = signalled ? client::Hold::kEndWorkflow : client::Hold::kUnchanged},
                    [self = shared_from_this(), repeated](const Reply<client::Appended>& reply) {
                      if (!reply) return self->run();
                      self->counts_.recorded += repeated ? 0 : 1;
                      self->answer();
                    });
  }

  void answer() {
    constexpr Bytes kAnswer = "HTTP/1.1 204 No Content\r\n\r\n";
    asio::async_write(socket_, asio::buffer(kAnswer),
                      [self = shared_from_this()](const ErrorCode& error, size_t /*size*/) {
                        if (!error) self->await_call();
                      });
  }

  tcp::socket socket_;
  client::Session& session_;
  Counts& counts_;
  boost::beast::flat_buffer input_;
  http::request<http::string_body> request_;
  std::string id_;
};

class Bench {
 public:
  Bench(size_t threads, const std::vector<std::string>& endpoints) {
    while (workers_.size() < threads) workers_.emplace_back(endpoints[workers_.size() % endpoints.size()]);
    acceptor_.emplace(workers_[0].context, tcp::endpoint(asio::ip::address_v4::loopback(), 0));
    std::cout << acceptor_->local_endpoint().port() << std::endl;
    asio::post(workers_[0].context, [this] { accept(); });
  }

  nlohmann::json flood(bool starts, uint64_t first, uint64_t end) {
    const uint64_t calls_before = counts_.calls;
    const uint64_t recorded_before = counts_.recorded;
    const auto began = Clock::now();
    const uint64_t window = kRequestsAtOnce * workers_.size();
    for (uint64_t number = first; number < end; ++number) {
      while (in_flight_ >= window || number - first >= counts_.recorded - recorded_before + kMostAhead)
        std::this_thread::sleep_for(200us);
      send(starts, number);
    }
    await_recorded(recorded_before + end - first);
    return {{"calls", counts_.calls - calls_before}, {"seconds", (Clock::now() - began) / 1.0s}};
  }

  nlohmann::json probe(uint64_t first, uint64_t end) {
    std::vector<double> times_ms;
    for (uint64_t number = first; number < end; ++number) {
      const uint64_t recorded_before = counts_.recorded;
      const auto began = Clock::now();
      send(false, number);
      await_recorded(recorded_before + 1);
      times_ms.push_back((counts_.last_call.load() - began) / 1.0ms);
      std::this_thread::sleep_for(5ms);
    }
    std::ranges::sort(times_ms);
    return {{"p50_ms", times_ms.at(times_ms.size() / 2)},
            {"p99_ms", times_ms.at(times_ms.size() * 99 / 100)}};
  }

  std::atomic<bool> has_labels = false;

 private:
  void accept() {
    Worker& worker = workers_[connections_++ % workers_.size()];
    acceptor_->async_accept(worker.context, [this, &worker](const ErrorCode& error, tcp::socket socket) {
      CHECK(!error);
      const auto handler = std::make_shared<Handler>(std::move(socket), worker.session, counts_);
      asio::post(worker.context, [handler] { handler->await_call(); });
      accept();
    });
  }

  void send(bool starts, uint64_t number) {
    Worker& worker = workers_[number % workers_.size()];
    ++in_flight_;
    asio::post(worker.context, [this, &worker, starts, number] {
      const auto done = [this](const auto& reply) {
        if (!reply) std::cerr << describe(reply.error()) << '\n';
        CHECK(reply.ok());
        --in_flight_;
      };
      dispatcher::StartOptions options;
      if (has_labels) options.traits = {text(number % 5000), {{"customer", text(number % 5000)}}};
      if (starts) return start_workflow(worker.log, {id_of(number)}, R"({"price":10})", options, done);
      signal_workflow(worker.log, {id_of(number)}, "go", "", "1", done);
    });
  }

  void await_recorded(uint64_t count) {
    while (counts_.recorded < count) std::this_thread::sleep_for(1ms);
  }

  Counts counts_;
  std::atomic<uint64_t> in_flight_ = 0;
  size_t connections_ = 0;
  std::deque<Worker> workers_;
  std::optional<tcp::acceptor> acceptor_;
};

}  // namespace
}  // namespace metalog

int main(int argc, char** argv) try {
  CHECK(argc >= 3);
  metalog::Bench bench(std::stoul(argv[1]), {argv + 2, argv + argc});
  std::string command;
  for (uint64_t first = 0, end = 0; std::cin >> command >> first >> end;) {
    bench.has_labels = command == "label";
    std::cout << (command == "probe" ? bench.probe(first, end) : bench.flood(command != "signal", first, end))
              << std::endl;
  }
  std::quick_exit(0);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}

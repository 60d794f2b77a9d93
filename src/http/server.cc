#include "http/server.h"

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <thread>

#include "base/text.h"
#include "http/api.h"
#include "http/connection.h"
#include "http/monitoring.h"

namespace metalog::http {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr int64_t kMaxConnections = 10'000;
constexpr Duration kAcceptPause = 20ms;

class RealServer final : public Server {
 public:
  // Throws what Asio throws.
  explicit RealServer(ServerOptions options)
      : options_(std::move(options)), workers_(std::max<size_t>(options_.threads, 1)) {
    asio::io_context& context = workers_.front().context;
    const tcp::endpoint endpoint =
        *tcp::resolver(context).resolve(options_.host, std::to_string(options_.port)).begin();
    acceptor_.emplace(context, endpoint);
    pause_.emplace(context);
    if (options_.identity) {
      tls_.emplace(asio::ssl::context::tlsv13_server);
      tls_->use_certificate_chain(asio::buffer(options_.identity->certificate_pem));
      tls_->use_private_key(asio::buffer(options_.identity->key_pem), asio::ssl::context::pem);
    }
    accept();
    for (Worker& worker : workers_) {
      if (options_.engine) {
        worker.api.emplace(client::Session(worker.context, *options_.engine), options_.secret,
                           endpoint.address().is_loopback());
      }
      worker.thread = std::thread([&worker] {
        const auto stay = asio::make_work_guard(worker.context);
        worker.context.run();
      });
    }
  }

  ~RealServer() override {
    for (Worker& worker : workers_) worker.context.stop();
    for (Worker& worker : workers_) worker.thread.join();
    prober_.stop();
    prober_.join();
  }

 private:
  struct Worker {
    asio::io_context context{1};
    std::optional<Api> api;
    std::thread thread;
  };

  void accept() {
    if (connections_.use_count() > kMaxConnections) return accept_later();
    Worker& worker = workers_[accepted_++ % workers_.size()];
    acceptor_->async_accept(worker.context, [this, &worker](boost::system::error_code error,
                                                            tcp::socket socket) {
      if (error) return accept_later();
      Handler handler = [this, &worker, counted = connections_](const Request& request,
                                                                const Respond& respond) {
        route(worker, request, respond);
      };
      asio::post(worker.context, [this, socket = std::move(socket), handler = std::move(handler)]() mutable {
        serve_connection(std::move(socket), tls_ ? &*tls_ : nullptr, std::move(handler));
      });
      accept();
    });
  }

  // There are too many connections, or no file descriptors are left.
  void accept_later() {
    pause_->expires_after(kAcceptPause);
    pause_->async_wait([this](boost::system::error_code) { accept(); });
  }

  void route(Worker& worker, const Request& request, const Respond& respond) {
    QueryString query(request.target);
    const auto render = query.path() == "/healthz"   ? render_health
                        : query.path() == "/metrics" ? render_metrics
                                                     : nullptr;
    if (render == nullptr) {
      if (worker.api) return worker.api->serve(request, query, respond);
      return respond(refusal(404, "not_found", "this node serves only /healthz and /metrics: ask an engine"));
    }
    // Asking a stuck loop takes a second, which the worker can't spare.
    asio::post(prober_, [this, &worker, render, respond = respond]() mutable {
      asio::post(worker.context,
                 [respond = std::move(respond), response = render(options_.health())] { respond(response); });
    });
  }

  const ServerOptions options_;
  std::optional<asio::ssl::context> tls_;
  const std::shared_ptr<int> connections_ = std::make_shared<int>();  // Each connection holds a copy.
  std::deque<Worker> workers_;
  asio::thread_pool prober_{1};
  std::optional<tcp::acceptor> acceptor_;
  std::optional<asio::steady_timer> pause_;
  size_t accepted_ = 0;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(ServerOptions options) {
  const std::string where = text(options.host, ":", options.port);
  try {
    return std::unique_ptr<Server>(std::make_unique<RealServer>(std::move(options)));
  } catch (const boost::system::system_error& error) {
    return Failure{text("can't serve HTTP on ", where, ": ", error.code().message()), error.code().value()};
  }
}

}  // namespace metalog::http

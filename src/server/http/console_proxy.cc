#include "server/http/console_proxy.h"

#include <fcntl.h>
#include <openssl/crypto.h>

#include <boost/asio/io_context.hpp>

#include "server/http/connection.h"
#include "server/http/console_pages.h"
#include "server/http/route.h"
#include "server/http/web_pages.h"

namespace metalog::http {
namespace {

using boost::asio::ip::tcp;

constexpr size_t kMaxConnections = 240;

class Proxy final : public Service {
 public:
  Proxy(const Fd& listener, client::Options options, std::string key)
      : options_(std::move(options)),
        key_(std::move(key)),
        acceptor_(context_, tcp::v4(), fcntl(listener.get(), F_DUPFD_CLOEXEC, 0)) {}

  void run() {
    accept();
    context_.run();
  }

 private:
  void accept() {
    acceptor_.async_accept([this](const boost::system::error_code& error, tcp::socket socket) {
      if (!error)
        serve_connection(std::move(socket), nullptr, *this, budgets_, {clock_, monotonic_now()}, watch_);
      accept();
    });
  }

  Admission admit(const Request& request) override {
    std::optional<Response> refused =
        is_for_console_page(request) ? std::nullopt : refuse_web_page(request, true);
    return refused ? Admission(std::move(*refused)) : TenantId();
  }

  Call serve(const Request& request, const Respond& respond) override {
    if (is_for_console_page(request)) return respond(console_page(request)), Call();
    if (!sessions_) sessions_.emplace(context_, options_);
    const Sessions::Held session = sessions_->for_call(token_for(request.token.value_or("")));
    const std::string id = request.idempotency_keys.empty() ? text(random_id()) : request.idempotency_keys[0];
    session->api({request.method, request.path + "?" + request.query, request.body, id},
                 [this, respond](const client::Reply<client::ApiAnswer>& answer) {
                   // A session stays refused after a restore, but the console keeps no numbers for long.
                   if (!answer && answer.error().code == client::ErrorCode::kRestored) sessions_.reset();
                   respond(answer ? answer_as_given(*answer) : failure(answer.error()));
                 });
    return {session};
  }

  std::string token_for(const std::string& given) const {
    const bool is_key =
        given.size() == key_.size() && CRYPTO_memcmp(given.data(), key_.data(), key_.size()) == 0;
    return is_key ? options_.token : given;
  }

  const client::Options options_;
  const std::string key_;
  Budgets budgets_{kMaxConnections, ServerOptions().memory_bytes, ServerOptions().patience};
  boost::asio::io_context context_{1};
  PollClock clock_{context_};
  tcp::acceptor acceptor_;
  ListenerWatch watch_{acceptor_.native_handle()};
  std::optional<Sessions> sessions_;
};

}  // namespace

void run_console_proxy(const Fd& listener, const client::Options& options, const std::string& key) {
  Proxy(listener, options, key).run();
}

}  // namespace metalog::http

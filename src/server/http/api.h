// The /v1 routes, for one thread.
#pragma once

#include <unordered_map>

#include "common/security/security.h"
#include "server/http/blocking_reads.h"
#include "server/http/exchange.h"
#include "server/http/query.h"
#include "server/http/sessions.h"

namespace metalog::http {

class Api final : public Service {
 public:
  // With `security`, which must outlive it, callers need tokens. `loopback`: the server listens on this
  // machine only.
  Api(Sessions sessions, const Security* security, bool loopback)
      : sessions_(std::move(sessions)), security_(security), loopback_(loopback) {}

  Admission admit(const Request& request) override;
  Call serve(const Request& request, const Respond& respond) override;

 private:
  struct Exchange;
  using Handler = void (*)(Exchange&);

  static std::variant<Response, Handler> route(const Request& request);
  Admission authenticate(const Request& request);

  static void append(Exchange& exchange);
  static void read(Exchange& exchange);
  static void latest(Exchange& exchange);
  static void tail(Exchange& exchange);
  static void trim(Exchange& exchange);
  static void release(Exchange& exchange);
  static void erase(Exchange& exchange);
  static void held(Exchange& exchange);
  static void start_workflow(Exchange& exchange);
  static void signal_workflow(Exchange& exchange);
  static void cancel_workflow(Exchange& exchange);
  static void start_read(Exchange& exchange, client::Read read, std::string (*render)(const client::Page&));

  Sessions sessions_;
  BlockingReads blocking_reads_{sessions_};
  const Security* const security_;
  const bool loopback_;
  // Checking a signature costs a tenth of a request, so good tokens are kept, with only their expiry.
  std::unordered_map<std::string, Rights> known_tokens_;
  uint64_t security_changes_ = 0;
};

}  // namespace metalog::http

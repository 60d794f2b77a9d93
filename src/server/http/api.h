// The /v1 routes, for one thread.
#pragma once

#include <unordered_map>

#include "common/security/security.h"
#include "server/http/intake.h"
#include "server/http/route.h"

namespace metalog::http {

class Api {
 public:
  // All three must outlive it.
  Api(boost::asio::io_context& context, const ServerOptions& options, Budgets& budgets);

  // As in Service. `loopback`: the server listens on this machine only.
  Service::Admission admit(const Request& request, bool loopback);
  Call serve(const Request& request, const Respond& respond);

  // Requests with the same number must be served by the same thread. Any thread may call it.
  std::optional<size_t> affinity_of(Bytes method, Bytes path, Bytes query) const;
  // Whether it ends when its caller hangs up. Any thread may call it.
  bool may_block(const Request& request) const;

 private:
  struct KnownToken {
    Rights rights;  // Only its expiry.
    TenantId tenant{};
  };

  Call handle(const Request& request, QueryString query, const Respond& respond);
  const Route* route_of(Bytes method, Bytes path) const;
  const Route* route_of(const Request& request) const { return route_of(request.method, request.path); }
  Response refuse_unrouted(const Request& request) const;
  Service::Admission authenticate(const Request& request, bool loopback);

  Sessions sessions_;
  BlockingReads blocking_reads_{sessions_};
  const Security* const security_;
  Routes routes_;
  Intake intake_;
  // Checking a signature costs a tenth of a request, so good tokens are kept, with only their expiry.
  std::unordered_map<std::string, KnownToken> known_tokens_;
  uint64_t security_changes_ = 0;
};

}  // namespace metalog::http

// The /v1 routes, for one thread.
#pragma once

#include "http/exchange.h"
#include "http/query.h"
#include "http/sessions.h"
#include "security/security.h"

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
  // A refusal, or the request on its way.
  using Started = std::variant<Response, Call>;
  using Handler = Started (Api::*)(const Request&, QueryString&, const Respond&);

  static std::variant<Response, Handler> route(const Request& request, const QueryString& query);
  Admission authenticate(const Request& request) const;
  std::string token_of(const Request& request) const;
  Sessions::Held session_for(const Request& request, std::optional<client::Mark> mark, bool blocking);

  Started append(const Request& request, QueryString& query, const Respond& respond);
  Started read(const Request& request, QueryString& query, const Respond& respond);
  Started latest(const Request& request, QueryString& query, const Respond& respond);
  Started tail(const Request& request, QueryString& query, const Respond& respond);
  Started trim(const Request& request, QueryString& query, const Respond& respond);
  Started release(const Request& request, QueryString& query, const Respond& respond);
  Started held(const Request& request, QueryString& query, const Respond& respond);
  Started start_workflow(const Request& request, QueryString& query, const Respond& respond);
  Started signal_workflow(const Request& request, QueryString& query, const Respond& respond);
  Started cancel_workflow(const Request& request, QueryString& query, const Respond& respond);
  Started start_read(const Request& request, QueryString& query, client::Read read, const Respond& respond,
                     std::string (*render)(const client::Page&));

  Sessions sessions_;
  const Security* const security_;
  const bool loopback_;
};

}  // namespace metalog::http

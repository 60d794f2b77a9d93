// The /v1 routes, for one thread.
#pragma once

#include "http/exchange.h"
#include "http/query.h"
#include "metalog/session.h"
#include "security/token.h"

namespace metalog::http {

class Api {
 public:
  // `loopback`: the server listens on this machine only.
  Api(client::Session session, std::optional<Secret> secret, bool loopback)
      : session_(std::move(session)), secret_(secret), loopback_(loopback) {}

  // Calls `respond` once, perhaps before it returns.
  void serve(const Request& request, QueryString& query, const Respond& respond);

 private:
  // These return a refusal, or nothing once the request is on its way.
  using Handler = std::optional<Response> (Api::*)(const Request&, QueryString&, const Respond&);
  std::optional<Response> route(const Request& request, QueryString& query, const Respond& respond);
  std::optional<Response> authenticate(const Request& request);
  std::optional<Response> append(const Request& request, QueryString& query, const Respond& respond);
  std::optional<Response> read(const Request& request, QueryString& query, const Respond& respond);
  std::optional<Response> latest(const Request& request, QueryString& query, const Respond& respond);
  std::optional<Response> tail(const Request& request, QueryString& query, const Respond& respond);
  std::optional<Response> trim(const Request& request, QueryString& query, const Respond& respond);

  std::optional<Response> start_read(QueryString& query, client::Read read, const Respond& respond,
                                     std::string (*render)(const client::Page&));

  client::Session session_;
  const std::optional<Secret> secret_;
  const bool loopback_;
  Rights rights_ = Rights::all();  // Of the request that is being routed.
};

}  // namespace metalog::http

// Makes late attempts of the API's calls harmless, each in the way that its route declares.
#pragma once

#include "server/http/route.h"
#include "server/workflows/base/log.h"

namespace metalog::http {

// Takes the request's date from its parameters, and then has the route handle it.
void date_and_handle(const Route& route, Exchange& exchange);

// For a route that replaces. It knows the call's date, and puts that on each conditional append.
std::shared_ptr<dispatcher::Log> dated_log(client::Session& session, const Exchange& exchange);

}  // namespace metalog::http

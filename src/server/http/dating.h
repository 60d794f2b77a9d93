// Makes late attempts of the API's calls harmless, each in the way that its route declares.
#pragma once

#include "server/http/route.h"
#include "server/workflows/log.h"

namespace metalog::http {

// Takes the request's date from its parameters, and then has the route handle it.
void date_and_handle(const Route& route, Exchange& exchange);

// For a handler that replaces a tag's last record, on that condition. If that record is later than the call's
// date, the append fails with the date's refusal.
std::shared_ptr<dispatcher::Log> dated_log(client::Session& session, const Exchange& exchange);

}  // namespace metalog::http

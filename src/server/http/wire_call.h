// Between the binary protocol's `Call` and the API's requests and responses.
#pragma once

#include "server/http/exchange.h"
#include "server/runtime/passed_call.h"

namespace metalog::http {

// Nothing if the call is within the limits of an HTTP request.
std::optional<Response> refuse_oversized(const wire::Call& call);
Request request_of(const PassedCall& passed);
// One whole message, whatever the response's size.
Buffer answer_of(uint64_t number, const Response& response, bool may_have_effect);

}  // namespace metalog::http

// A cluster without tokens trusts whoever can reach it. A browser on the same machine can, for any web page.
#pragma once

#include "server/http/exchange.h"

namespace metalog::http {

// The answer for a request that a page may have made. `loopback`: the server listens on this machine only.
std::optional<Response> refuse_web_page(const Request& request, bool loopback);

}  // namespace metalog::http

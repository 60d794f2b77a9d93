// Serves the console's files. They are the same for all, and so need no token.
#pragma once

#include "server/http/exchange.h"

namespace metalog::http {

inline constexpr std::string_view kConsolePath = "/console/";

bool is_for_console_page(const Request& request);
Response console_page(const Request& request);

}  // namespace metalog::http

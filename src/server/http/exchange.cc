#include "server/http/exchange.h"

#include "client/json/answers.h"

namespace metalog::http {

Response refusal(unsigned status, std::string_view error, std::string_view message) {
  std::string body = R"({"error":)";
  json::append_string(body, error);
  body += R"(,"message":)";
  json::append_string(body, message);
  body += R"(,"outcome":"not_applied","retry":)";
  body += status == 429 ? "true}" : "false}";
  return {status, std::move(body)};
}

}  // namespace metalog::http

#include "server/http/function_url.h"

#include <boost/url/parse.hpp>

#include "common/base/text.h"

namespace metalog::http {

Result<FunctionUrl> FunctionUrl::parse(Bytes url) {
  using boost::urls::scheme;
  using Kind = client::Endpoint::Kind;
  const auto parsed = boost::urls::parse_absolute_uri(client::unpadded(url));
  // OpenSSL would take a name that begins with a dot for any name below it.
  if (!parsed || parsed->host_address().starts_with('.') ||
      (parsed->scheme_id() != scheme::http && parsed->scheme_id() != scheme::https) ||
      parsed->encoded_host().empty() || (parsed->has_port() && parsed->port_number() == 0)) {
    return Failure{
        text("'", url, "' isn't a URL such as http://127.0.0.1:8000/ship or https://example.com/ship")};
  }
  if (parsed->has_userinfo())
    return Failure{
        "a function's URL takes no user name or password: its calls are signed, and `headers` can have an "
        "Authorization"};
  const bool tls = parsed->scheme_id() == scheme::https;
  const uint16_t usual_port = tls ? 443 : 80;
  const uint16_t port = parsed->has_port() ? parsed->port_number() : usual_port;
  return FunctionUrl{
      {.spelling = std::string(parsed->encoded_host_and_port()),
       .kind = tls ? Kind::kTls : Kind::kTcp,
       .host = parsed->host_address(),
       .port = port},
      std::string(port == usual_port ? parsed->encoded_host() : parsed->encoded_host_and_port()),
      (parsed->encoded_path().empty() ? "/" : "") + std::string(parsed->encoded_target())};
}

}  // namespace metalog::http

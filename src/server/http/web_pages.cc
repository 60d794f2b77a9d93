#include "server/http/web_pages.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/authority_view.hpp>

namespace metalog::http {
namespace {

// A web page can point a name of its own at 127.0.0.1, and is then of the same origin as this server.
bool names_loopback(std::string_view host) {
  if (host.empty()) return true;
  const auto authority = boost::urls::parse_authority(host);
  if (!authority) return false;
  if (authority->host_type() != boost::urls::host_type::name) return true;
  // RFC 6761 reserves all names under localhost for loopback.
  const std::string name = '.' + authority->host();
  return boost::iends_with(name, ".localhost") || boost::iends_with(name, ".localhost.");
}

}  // namespace

std::optional<Response> refuse_web_page(const Request& request, bool loopback) {
  // A browser lets another origin's page add a header only if this server allows that, which it never does.
  if (request.from_console && names_loopback(request.host)) return std::nullopt;
  const bool may_be_page =
      request.from_web_page || (!loopback && request.names_language && !request.is_unlike_a_page);
  if (!may_be_page && (!loopback || names_loopback(request.host))) return std::nullopt;
  return refusal(403, "forbidden",
                 "a cluster without tokens refuses web pages, and host names other than localhost");
}

}  // namespace metalog::http

#include "server/http/console_pages.h"

#include <algorithm>

#include "server/console/files.h"

namespace metalog::http {
namespace {

// The page may run only its own scripts, reach only this server, turn no text into HTML, and be framed by
// nobody. The hash is that of the import map in index.html.
constexpr std::string_view kPolicy =
    "\r\nContent-Security-Policy: default-src 'none'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "script-src 'self' 'sha256-R0jCtL1dLTVHlZVietHJQyhLb0Ugs+H67/L89QcQ3LI='; "
    "require-trusted-types-for 'script'; trusted-types 'none'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    "\r\nCross-Origin-Opener-Policy: same-origin\r\nX-Content-Type-Options: nosniff\r\nReferrer-Policy: "
    "no-referrer";

const char* type_of(std::string_view name) {
  if (name.ends_with(".html")) return "text/html; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".svg")) return "image/svg+xml";
  return name.ends_with("js") ? "text/javascript; charset=utf-8" : "text/plain; charset=utf-8";
}

}  // namespace

bool is_for_console_page(const Request& request) {
  return (request.path.starts_with(kConsolePath) || request.path == "/" || request.path == "/console") &&
         (request.method == "GET" || request.method == "HEAD");
}

Response console_page(const Request& request) {
  if (!request.path.starts_with(kConsolePath)) return {.status = 302, .headers = "\r\nLocation: console/"};
  const std::string name =
      request.path == kConsolePath ? "index.html" : request.path.substr(kConsolePath.size());
  const std::span<const console::File> files = console::files();
  const auto file = std::ranges::find(files, name, &console::File::name);
  if (file == files.end()) return refusal(404, "not_found", "there is no such path");
  return {.body = std::string(file->content), .content_type = type_of(name), .headers = kPolicy};
}

}  // namespace metalog::http

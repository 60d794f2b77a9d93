// `metalog console`: the web console of any cluster, on this machine's loopback.
#include <CLI/CLI.hpp>
#include <cstdlib>

#include "cli/streams.h"
#include "cli/target.h"
#include "cli/validators.h"
#include "server/http/console_pages.h"
#include "server/http/console_proxy.h"
#include "server/runtime/socket.h"

namespace metalog::cli {
namespace {

struct ConsoleFlags {
  Target target;
  uint16_t port = 0;
  bool stays_closed = false;
};

// The address is printed too, so a machine without a browser is no error.
void open_in_browser(const std::string& url) {
  const std::string command = "setsid -f xdg-open " + url + " </dev/null >/dev/null 2>&1";
  std::ignore = std::system(command.c_str());  // NOLINT: the address is this program's own.
}

Status serve(const ConsoleFlags& flags) {
  const Result<client::Options> options = flags.target.options();
  if (!options) return options.failure();
  const bool has_token = !options->token.empty();
  // Without a token, the page asks for one.
  if (const auto tried = client::Client(*options).api({"GET", "/v1/rights"});
      !tried && (has_token || tried.error().code != client::ErrorCode::kUnauthenticated))
    return failure_of(tried.error());
  const Result<Fd> listener = listen_on({"127.0.0.1", flags.port});
  if (!listener) return listener.failure();
  const std::string key = text(std::hex, random_id(), random_id());
  const std::string url =
      text("http://", near_end(*listener).text(), http::kConsolePath, has_token ? "#key=" + key : "");
  if (Status printed = print(text("The console is at ", url, "\nPress Ctrl-C to end it.\n")); !printed)
    return printed;
  // Other users can see a browser's command line, so the key must stay off it.
  if (!flags.stays_closed && !has_token) open_in_browser(url);
  http::run_console_proxy(*listener, *options, key);
  return {};
}

}  // namespace

void add_console_command(CLI::App& app) {
  const auto flags = std::make_shared<ConsoleFlags>();
  CLI::App& command = *app.add_subcommand("console", "Open a cluster's web console");
  flags->target.add_options(command);
  command.add_option("--port", flags->port, "The port on 127.0.0.1 (default: a free one)")
      ->transform(whole_number(1, 65'535));
  command.add_flag("--no-open", flags->stays_closed, "Only print the address, and start no browser");
  on_run(command, [flags] { return serve(*flags); });
}

}  // namespace metalog::cli

#include "cli/target.h"

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "cli/validators.h"
#include "common/base/text.h"
#include "server/node/local_endpoints.h"

namespace metalog::cli {
namespace {

// CLI11 can read variables itself, but lets one overrule the flag of a subcommand.
std::string variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value == nullptr ? "" : value;
}

}  // namespace

void Target::add_options(CLI::App& command) {
  auto* dir =
      command.add_option("--dir", dir_, text("A local cluster's folder (default ", kDefaultClusterDir, ")"))
          ->check(no_url())
          ->check(not_empty());
  command
      .add_option("--endpoint", endpoints_,
                  "Engines, nearest first: host:port, tls://host:port or unix:PATH (Env:METALOG_ENDPOINT)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(dir);
  // An empty one is given too: `--token "$UNSET"` must not get the variable's rights.
  command.add_option_function<std::string>(
      "--token", [this](const std::string& token) { token_ = token; }, "An access token (Env:METALOG_TOKEN)");
  command
      .add_option_function<std::string>(
          "--ca", [this](const std::string& file) { ca_file_ = file; },
          "The cluster's CA certificate, for TLS (Env:METALOG_CA)")
      ->check(no_url());
  command.add_option("--timeout", timeout_seconds_, "Seconds to keep trying an operation")
      ->check(between(0.001, 1e6))
      ->capture_default_str();
}

// A flag beats the environment, also when the flag is --dir.
std::vector<std::string> Target::named_endpoints() const {
  const std::string listed = variable("METALOG_ENDPOINT");
  if (!endpoints_.empty() || !dir_.empty() || listed.empty()) return endpoints_;
  return CLI::detail::split(listed, ',');
}

std::string Target::local_dir() const {
  if (!named_endpoints().empty()) return {};
  return dir_.empty() ? kDefaultClusterDir : dir_;
}

Result<client::Options> Target::options() const {
  client::Options options{.endpoints = named_endpoints(),
                          .token = token_.value_or(variable("METALOG_TOKEN")),
                          .ca_file = ca_file_.value_or(variable("METALOG_CA")),
                          .timeout = timeout()};
  if (options.endpoints.empty()) {
    auto local = local_endpoints(local_dir());
    if (!local) return local.failure();
    options.endpoints = *local;
  }
  return options;
}

Status Target::with_client(const std::function<Status(client::Client&)>& action) const {
  auto found = options();
  if (!found) return found.failure();
  client::Client client(*found);
  return action(client);
}

Failure failure_of(const client::Error& error) { return {describe(error)}; }

}  // namespace metalog::cli

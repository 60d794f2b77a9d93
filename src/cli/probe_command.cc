// `metalog probe`: tells an orchestrator whether a host has caught up, and whether it may be stopped.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>

#include "cli/commands.h"
#include "cli/validators.h"
#include "common/security/certificates.h"
#include "common/security/token.h"
#include "server/node/admin.h"
#include "server/node/config_file.h"
#include "server/node/engine_list.h"
#include "server/node/secret_file.h"
#include "server/node/spelling.h"
#include "server/runtime/system.h"
#include "server/sequencer/admin/host_checks.h"

namespace metalog::cli {
namespace {

// An election takes far less, so after this the cluster is down, or goes on without this host.
constexpr Duration kLongestSilence = 15s;
constexpr Duration kPause = 500ms;

struct ProbeFlags {
  std::string config;
  std::string host;
  bool wait = false;
};

class Probe {
 public:
  Status open(const ProbeFlags& flags) {
    const Result<Config> config = load_config(flags.config);
    if (!config) return config.failure();
    for (const NodeConfig& node : config->nodes) {
      const bool is_own = spelling_key(node.address.host) == spelling_key(flags.host);
      if (is_own) own_.push_back(node.member());
      if (node.role != Role::kEngine) continue;
      const std::string endpoint = text(config->secret_file.empty() ? "" : "tls://", node.address.text());
      options_.endpoints.insert(is_own ? options_.endpoints.begin() : options_.endpoints.end(), endpoint);
    }
    engines_ = names_of_engines(*config);
    if (own_.empty()) return Failure{text(flags.config, " has no node on the host '", flags.host, "'")};
    if (options_.endpoints.empty()) return Failure{flags.config + " has no engine to ask"};
    return config->secret_file.empty() ? Status() : sign_in(config->path_to(config->secret_file));
  }

  Result<wire::ClusterStatus> ask() const {
    client::Client client(options_);
    return ask_sequencer<wire::ClusterStatus>(client, wire::StatusCommand{});
  }

  Status check(const wire::ClusterStatus& status, bool is_for_stop) const {
    return is_for_stop ? check_safe_to_stop(status, own_, engines_) : check_caught_up(status, own_);
  }

 private:
  // The token never leaves this process, and no file needs to be writable.
  Status sign_in(const std::string& secret_file) {
    const Result<Secrets> secrets = read_secrets(secret_file);
    if (!secrets) return secrets.failure();
    const Result<std::string> token = mint_token(secrets->current, {.admin = true}, random_id(), "");
    if (!token) return token.failure();
    options_.token = *token;
    std::string authorities;
    for (const Secret& secret : secrets->all()) authorities += authority_certificate(secret);
    authorities_ = memory_file(authorities.size());
    if (pwrite(authorities_.get(), authorities.data(), authorities.size(), 0) != std::ssize(authorities))
      return system_failure("can't keep the certificates in memory");
    options_.ca_file = text("/proc/self/fd/", authorities_.get());
    return {};
  }

  std::vector<Member> own_;
  std::vector<std::string> engines_;
  client::Options options_{.timeout = 3s};
  Fd authorities_;
};

Status run_probe(const ProbeFlags& flags, bool is_for_stop) {
  Probe probe;
  if (Status opened = probe.open(flags); !opened) return opened;
  std::string shown;
  for (Time heard_at = monotonic_now();; std::this_thread::sleep_for(kPause)) {
    const Result<wire::ClusterStatus> status = probe.ask();
    if (status) heard_at = monotonic_now();
    Status verdict = status ? probe.check(*status, is_for_stop) : status.failure();
    if (verdict || !flags.wait) return verdict;
    if (is_for_stop && monotonic_now() - heard_at >= kLongestSilence) return {};
    if (std::exchange(shown, verdict.failure().message) != verdict.failure().message)
      std::cout << "Waiting: " << shown << std::endl;
  }
}

}  // namespace

void add_probe_command(CLI::App& app) {
  CLI::App& probe =
      *app.add_subcommand("probe", "Check one host, for a rolling update")->require_subcommand(1);
  const auto add = [&](const char* name, const char* help, const char* wait_help, bool is_for_stop) {
    const auto flags = std::make_shared<ProbeFlags>();
    CLI::App& command = *probe.add_subcommand(name, help);
    command.add_option("--config", flags->config, "The cluster's configuration")->check(no_url())->required();
    command.add_option("host", flags->host, "As the configuration spells it")->required();
    command.add_flag("--wait", flags->wait, wait_help);
    on_run(command, [flags, is_for_stop] { return run_probe(*flags, is_for_stop); });
  };
  add("caught-up", "Succeed if the host's nodes are up, and lack nothing", "Waits until they are", false);
  add("safe-to-stop", "Succeed if the cluster would go on without the host's failure domain",
      "Waits until it would, or until no leader has answered for 15 s", true);
}

}  // namespace metalog::cli

// `metalog config`, `secret`, `token` and `ca`: what a cluster on several machines needs.
#include <CLI/CLI.hpp>
#include <filesystem>
#include <iostream>
#include <set>

#include "cli/cluster/host_list.h"
#include "cli/function_flags.h"
#include "cli/shape_flags.h"
#include "cli/validators.h"
#include "common/security/certificates.h"
#include "common/security/token.h"
#include "server/node/config_file.h"
#include "server/node/files.h"
#include "server/node/secret_file.h"
#include "server/runtime/system.h"

namespace metalog::cli {
namespace {

// A second, each with 2.5 reads, as in docs/sizing.md.
constexpr size_t kAppendsOfALoop = 40'000;

struct ConfigFlags {
  std::string hosts_file;
  std::string out = "cluster.toml";
  std::string secret_file = "cluster.secret";
  ShapeFlags shape;
  FunctionFlags functions;
  HostPlan layout;
  bool insecure = false;
  bool add = false;
};

Status write_secret(const std::string& path) { return create_file(path, Secret::generate() + "\n", 0600); }

void warn_of_shared_domains(const Config& config) {
  std::map<Role, std::set<std::string>> domains;
  std::vector<std::string> of_sequencers;
  for (const NodeConfig& node : config.nodes) {
    domains[node.role].insert(node.domain);
    if (node.role == Role::kSequencer) of_sequencers.push_back(node.domain);
  }
  if (domains[Role::kStorage].size() < config.sequencer.f + 2U || domains[Role::kSequencer].size() < 3) {
    std::cerr << "metalog: there are too few failure domains for this cluster to outlive the loss of one\n";
  } else if (!keeps_a_majority_without_any(of_sequencers)) {
    std::cerr << "metalog: one failure domain has half of the sequencers or more, so this cluster won't "
                 "outlive its loss\n";
  }
}

// An engine's port depends on what else its host runs.
std::string endpoints_of(const Config& config) {
  std::string list;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kEngine)
      list += text(list.empty() ? "" : ",", config.secret_file.empty() ? "" : "tls://", node.address.text());
  }
  return list;
}

// It appends, so the file keeps its comments.
Status add_to_config(const ConfigFlags& flags, const std::vector<Host>& hosts, const HostPlan& layout) {
  const Result<std::string> old = read_text_file(flags.out);
  Result<Config> config = old ? parse_config(*old, flags.out) : old.failure();
  if (!config) return config.failure();
  const size_t old_nodes = config->nodes.size();
  if (Status extended = extend(hosts, layout, *config); !extended) return extended;
  const std::span<const NodeConfig> added = std::span(config->nodes).subspan(old_nodes);
  const std::string content = *old + format_nodes(added);
  if (const Result<Config> parsed = parse_config(content, flags.out); !parsed) return parsed.failure();
  if (Status written = rewrite_file(flags.out, content); !written) return written;
  warn_of_shared_domains(*config);
  std::cout << "Added " << added.size() << " nodes to " << flags.out
            << ". Copy it to each host, start the new nodes, and run:\n"
            << "  metalog member add --config " << flags.out << " --host";
  for (const Host& host : hosts) std::cout << ' ' << host.name;
  std::cout << '\n';
  return {};
}

Status make_config(const ConfigFlags& flags, const std::vector<Host>& hosts, const HostPlan& layout) {
  Config config{.file = std::filesystem::absolute(flags.out),
                .cluster = ClusterId{random_id()},
                .secret_file = flags.insecure ? "" : flags.secret_file};
  if (Status applied = flags.shape.apply(config); !applied) return applied;
  const auto functions = flags.functions.parse();
  if (!functions) return functions.failure();
  config.functions = *functions;
  if (Status laid = lay_out(hosts, layout, config); !laid) return laid;
  // Again, so that --set has the last word.
  if (Status applied = flags.shape.apply(config); !applied) return applied;
  if (std::filesystem::exists(config.file)) {
    return Failure{flags.out + " exists already. A new one would describe another cluster, so it is kept"};
  }
  const std::string secret = config.path_to(config.secret_file);
  if (!secret.empty() && !std::filesystem::exists(secret)) {
    if (Status written = write_secret(secret); !written) return written;
  }
  if (Status written = create_file(flags.out, format_config(config)); !written) return written;
  warn_of_shared_domains(config);
  std::cout << "Wrote " << flags.out << ": " << config.nodes.size() << " nodes on " << hosts.size()
            << " hosts.\n"
            << "Its " << config.sequencer.shards
            << " shards can never change. Given a storage loop each, they allow about "
            << config.sequencer.shards * kAppendsOfALoop << " appends a second.\n"
            << "Copy it" << (secret.empty() ? "" : " and " + secret) << " to each host, and run there:\n"
            << "  metalog host --config " << flags.out << (flags.insecure ? " --insecure\n" : "\n");
  if (const std::string endpoints = endpoints_of(config); !endpoints.empty())
    std::cout << "Clients then reach it with:\n  METALOG_ENDPOINT=" << endpoints << '\n';
  return {};
}

Status configure(const ConfigFlags& flags) {
  const Result<std::string> list = read_text_file(flags.hosts_file == "-" ? "/dev/stdin" : flags.hosts_file);
  if (!list) return list.failure();
  const Result<std::vector<Host>> hosts = parse_hosts(*list, flags.hosts_file);
  if (!hosts) return hosts.failure();
  HostPlan layout = flags.layout;
  layout.nodes = flags.shape.nodes;
  layout.loops = flags.shape.loops;
  layout.cores = flags.shape.cores;
  return (flags.add ? add_to_config : make_config)(flags, *hosts, layout);
}

void add_config_command(CLI::App& app) {
  const auto flags = std::make_shared<ConfigFlags>();
  CLI::App& command =
      *app.add_subcommand("config", "Make a new cluster's configuration from a list of hosts");
  command.add_option("hosts", flags->hosts_file, "A file with a host on each line, or - for standard input")
      ->check(no_url())
      ->required();
  command.add_option("--out", flags->out, "The file to write")->check(no_url())->capture_default_str();
  flags->shape.add_to(command);
  flags->functions.add_to(command);
  command.add_option("--port", flags->layout.first_port, "Each host's first port")
      ->transform(whole_number(1, 65'534))
      ->capture_default_str();
  command.add_option("--data-dir", flags->layout.data_dir, "Where the nodes' folders go")
      ->check(no_url())
      ->check(not_empty())
      ->capture_default_str();
  auto* secret =
      command
          .add_option("--secret-file", flags->secret_file, "From the file's folder. Made if it is missing")
          ->check(no_url());
  command.add_flag("--insecure", flags->insecure, "No secret: the nodes then need --insecure too")
      ->excludes(secret);
  secret->check(not_empty())->capture_default_str();
  auto* add = command.add_flag("--add", flags->add, "Add the hosts to the cluster that --out describes");
  for (const char* of_the_cluster : {"--sequencers", "--storage", "--engines", "--relays", "--shards", "--f",
                                     "--set", "--function", "--secret-file", "--insecure"})
    add->excludes(of_the_cluster);
  on_run(command, [flags] { return configure(*flags); });
}

struct SecretFlags {
  std::string file;
  bool add = false;
  bool promote = false;
  bool retire = false;
  bool convert = false;
};

// Returns what the operator has to do before the next step.
Result<std::string> take_step(const SecretFlags& flags, Secrets& secrets) {
  const std::string due = secrets.next ? "--promote" : secrets.previous ? "--retire" : "--add";
  if (due != (flags.add ? "--add" : flags.promote ? "--promote" : "--retire")) {
    return Failure{text("the next step for ", flags.file, " is ", due)};
  }
  if (flags.add) {
    secrets.next = *Secret::from_text(Secret::generate());
    return std::string(
        "give each client a new token and what `metalog ca` prints now, and go on with --promote");
  }
  if (flags.promote) {
    secrets.previous = std::exchange(secrets.current, *std::exchange(secrets.next, std::nullopt));
    return std::string("go on with --retire");
  }
  secrets.previous.reset();
  return std::string("the old secret and its tokens are void");
}

Status change_secret(const SecretFlags& flags) {
  Result<Secrets> secrets = read_secrets(flags.file);
  if (!secrets) return secrets.failure();
  const Result<std::string> then = take_step(flags, *secrets);
  if (!then) return then.failure();
  if (Status written = rewrite_file(flags.file, secrets->format()); !written) return written;
  std::cout << "Copy " << flags.file << " to each host. Once every node shows metalog_secrets_fingerprint "
            << secrets->fingerprint() << ",\n"
            << *then << ".\n";
  return {};
}

Status convert_secret(const std::string& file) {
  const Result<Secrets> secrets = read_secrets_to_convert(file);
  if (!secrets) return secrets.failure();
  if (Status written = rewrite_file(file, secrets->format()); !written) return written;
  std::cout << file << " is now printable ASCII, and has the same keys. Copy it to each host.\n";
  return {};
}

void add_secret_command(CLI::App& app) {
  const auto flags = std::make_shared<SecretFlags>();
  CLI::App& command = *app.add_subcommand("secret", "Make a new secret, or change a running cluster's");
  auto* file =
      command.add_option("file", flags->file, "The file, which only you can read. Default: standard output")
          ->check(no_url())
          ->check(not_empty());
  auto* add =
      command.add_flag("--add", flags->add, "Step 1 of a change: also accept a new secret")->needs(file);
  auto* promote =
      command.add_flag("--promote", flags->promote, "Step 2: use the new one")->needs(file)->excludes(add);
  auto* retire =
      command.add_flag("--retire", flags->retire, "Step 3: refuse the old one, and so revoke its tokens")
          ->needs(file)
          ->excludes(add, promote);
  command
      .add_flag("--convert", flags->convert,
                "Rewrites a secret that isn't printable ASCII, and keeps its keys")
      ->needs(file)
      ->excludes(add, promote, retire);
  on_run(command, [flags]() -> Status {
    if (flags->convert) return convert_secret(flags->file);
    if (flags->add || flags->promote || flags->retire) return change_secret(*flags);
    if (!flags->file.empty()) return write_secret(flags->file);
    std::cout << Secret::generate() << '\n';
    return {};
  });
}

struct SecretSource {
  void add_to(CLI::App& command) {
    auto* file = command.add_option("--secret-file", secret_file, "The cluster's secret")->check(no_url());
    command.add_option("--config", config_file, "Or the configuration that names it")
        ->check(no_url())
        ->excludes(file)
        ->capture_default_str();
  }

  Result<Secrets> load() const {
    if (!secret_file.empty()) return read_secrets(secret_file);
    const Result<Config> config = load_config(config_file);
    if (!config) return config.failure();
    if (config->secret_file.empty())
      return Failure{config_file + " names no secret, so the cluster needs none"};
    return read_secrets(config->path_to(config->secret_file));
  }

  std::string secret_file;
  std::string config_file = "cluster.toml";
};

struct TokenFlags {
  SecretSource source;
  Rights rights;
  bool all = false;
  std::optional<std::string> lifetime;
  std::optional<std::string> tenant;
};

// An empty prefix is more often a shell variable that isn't set than a wish to allow everything.
Status spell_out(std::vector<std::string>& prefixes) {
  for (std::string& prefix : prefixes) {
    if (prefix.empty()) return Failure{"a prefix is empty: write '*' for every tag"};
    if (prefix.ends_with('*')) prefix.pop_back();
  }
  return {};
}

Status print_token(const TokenFlags& flags) {
  Rights rights = flags.rights;
  for (auto* prefixes : {&rights.read, &rights.append, &rights.signal}) {
    if (Status spelled = spell_out(*prefixes); !spelled) return spelled;
  }
  if (flags.all) rights = Rights::all();
  if (rights == Rights())
    return Failure{"name a right: --read PREFIX, --append PREFIX, --signal PREFIX, --admin or --all"};
  if (flags.tenant && flags.tenant->empty()) return Failure{"--tenant: the name is empty"};
  if (flags.lifetime) {
    const Result<uint64_t> lifetime_ns = parse_quantity(*flags.lifetime, Unit::kNanoseconds);
    if (!lifetime_ns) return Failure{"--expires: " + lifetime_ns.failure().message};
    rights.expires_ms = unix_time_ms() + *lifetime_ns / 1'000'000;
  }
  const Result<Secrets> secrets = flags.source.load();
  if (!secrets) return secrets.failure();
  const Result<std::string> token =
      mint_token(secrets->newest(), rights, random_id(), flags.tenant.value_or(""));
  if (!token) return token.failure();
  std::cout << *token << '\n';
  return {};
}

void add_token_command(CLI::App& app) {
  const auto flags = std::make_shared<TokenFlags>();
  CLI::App& command = *app.add_subcommand("token", "Make a token for a client");
  flags->source.add_to(command);
  auto* read =
      command.add_option("--read", flags->rights.read, "Read tags with this prefix. '*': the whole log");
  auto* append =
      command.add_option("--append", flags->rights.append, "Append to tags with this prefix. '*': to any");
  auto* signal =
      command.add_option("--signal", flags->rights.signal, "Only send signals to workflows with this prefix");
  for (auto* option : {read, append, signal}) option->type_name("PREFIX")->allow_extra_args(false);
  command.add_flag("--admin", flags->rights.admin, "Trim, erase, and see and change the cluster");
  command.add_flag("--all", flags->all, "Every right")->excludes(read, append, signal);
  command.add_option("--expires", flags->lifetime, "After this long, such as 12h or 30d. Default: never");
  command.add_option("--tenant", flags->tenant, "Tokens with one name count as one tenant")
      ->type_name("NAME");
  on_run(command, [flags] { return print_token(*flags); });
}

void add_ca_command(CLI::App& app) {
  const auto source = std::make_shared<SecretSource>();
  CLI::App& command = *app.add_subcommand("ca", "Print the certificate by which clients verify the engines");
  source->add_to(command);
  on_run(command, [source]() -> Status {
    const Result<Secrets> secrets = source->load();
    if (!secrets) return secrets.failure();
    for (const Secret& secret : secrets->all()) std::cout << authority_certificate(secret);
    return {};
  });
}

}  // namespace

void add_setup_commands(CLI::App& app) {
  add_config_command(app);
  add_secret_command(app);
  add_token_command(app);
  add_ca_command(app);
}

}  // namespace metalog::cli

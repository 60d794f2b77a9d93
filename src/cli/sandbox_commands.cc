// `metalog sandbox`: a private cluster for a test, whose clock can skip time.
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <iostream>

#include "cli/cluster/bring_up.h"
#include "cli/cluster/survey.h"
#include "cli/function_flags.h"
#include "cli/streams.h"
#include "cli/target.h"
#include "common/base/json_view.h"
#include "server/node/node.h"
#include "server/node/process.h"
#include "server/node/quantity.h"
#include "server/runtime/logging.h"
#include "server/runtime/sandbox_clock.h"

namespace metalog::cli {
namespace {

struct Flags {
  FunctionFlags functions;
  bool ends_with_input = false;
  Target target;
  std::string duration;
};

[[noreturn]] void become_node(const Config& config, const NodeConfig& node, pid_t parent) {
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) std::_Exit(EXIT_FAILURE);
  set_log_level(Severity::kError);
  const Status ended = run_node({.config = config, .node = node, .render_status = render_status});
  if (!ended) std::cerr << "metalog: " << ended.failure().message << '\n';
  std::_Exit(ended ? EXIT_SUCCESS : EXIT_FAILURE);
}

// Its nodes and its data go with it.
class Sandbox {
 public:
  explicit Sandbox(std::string dir) : dir_(std::move(dir)) {}
  Sandbox(const Sandbox&) = delete;
  ~Sandbox() {
    for (const auto& [name, child] : children_) {
      if (waitpid(child, nullptr, WNOHANG) == 0 && kill(child, SIGKILL) == 0) waitpid(child, nullptr, 0);
    }
    std::error_code ignored;
    std::filesystem::remove_all(dir_, ignored);
  }

  Status start(const std::vector<dispatcher::Function>& functions) {
    Config config;
    for (const char* setting : {"cluster.shards=1", "cluster.f=0"}) CHECK(assign_setting(config, setting));
    const Shape shape{{{Role::kSequencer, {1}}, {Role::kStorage, {1}}, {Role::kEngine, {1}}}};
    Result<LocalCluster> cluster = LocalCluster::create(dir_, std::move(config), shape);
    if (!cluster) return cluster.failure();
    if (const Result<bool> set = cluster->set_function_urls(functions); !set) return set.failure();
    cluster = LocalCluster::open(dir_);
    if (!cluster) return cluster.failure();
    begin_sandbox_clock();
    const pid_t parent = getpid();
    for (const NodeConfig& node : cluster->config().nodes) {
      const pid_t child = fork();
      if (child < 0) return system_failure("can't start a process");
      if (child == 0) become_node(cluster->config(), node, parent);
      children_[node.name] = child;
    }
    if (const Result<Started> started = await_serving(*cluster, children_, 60s); !started)
      return started.failure();
    const NodeConfig& engine = *cluster->config().find("engine0");
    return print(text("METALOG_ENDPOINT=", engine.address.text(),
                      "\nMETALOG_URL=", cluster->config().http_url(engine), '\n'));
  }

 private:
  const std::string dir_;
  std::map<std::string, pid_t> children_;
};

Status run(const Flags& flags) {
  const auto functions = flags.functions.parse();
  if (!functions) return functions.failure();
  std::string dir = std::filesystem::temp_directory_path() / "metalog-sandbox-XXXXXX";
  if (mkdtemp(dir.data()) == nullptr) return system_failure("can't make " + dir);
  std::signal(SIGPIPE, SIG_IGN);
  struct sigaction only_ends {};
  only_ends.sa_flags = SA_NOCLDSTOP;
  sigaction(SIGCHLD, &only_ends, nullptr);
  Signals signals{SIGTERM, SIGINT, SIGCHLD};
  Sandbox sandbox(dir);
  if (Status started = sandbox.start(*functions); !started) return started;
  for (;;) {
    std::array watched{pollfd{.fd = signals.fd(), .events = POLLIN},
                       pollfd{.fd = flags.ends_with_input ? STDIN_FILENO : -1, .events = POLLIN}};
    poll(watched.data(), watched.size(), -1);
    if (const int signal = signals.take(); signal != 0)
      return signal == SIGCHLD ? Failure{"a node of the sandbox has stopped"} : Status();
    if (char ignored = 0; watched[1].revents != 0 && read(STDIN_FILENO, &ignored, 1) <= 0) return {};
  }
}

Status advance(const Flags& flags, client::Client& client) {
  const Result<uint64_t> duration_ns = parse_quantity(flags.duration, Unit::kNanoseconds);
  if (!duration_ns) return duration_ns.failure();
  const auto now = client.api({.method = "GET", .target = "/v1/clock"});
  if (!now && now.error().code == client::ErrorCode::kInvalid)
    return Failure{"this cluster is no sandbox, so its clock can't be moved"};
  if (!now) return failure_of(now.error());
  const std::string target =
      text("/v1/clock/advance?to=", json::View::of(now->body)["time"].count() + *duration_ns / 1'000'000);
  const auto later = client.api({.method = "POST", .target = target});
  return later ? Status() : failure_of(later.error());
}

}  // namespace

void add_sandbox_commands(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& group = *app.add_subcommand("sandbox", "A private cluster for tests, which can skip time")
                         ->require_subcommand(1);
  CLI::App& run_command =
      *group.add_subcommand("run", "Run one, print its addresses, and delete it when it is stopped");
  flags->functions.add_to(run_command);
  run_command.add_flag("--until-eof", flags->ends_with_input, "Also stop when the input ends");
  on_run(run_command, [flags] { return run(*flags); });

  CLI::App& advance_command =
      *group.add_subcommand("advance", "Move its clock, and make the calls that are due on the way");
  advance_command.add_option("DURATION", flags->duration, "Such as 3d")->required();
  flags->target.add_options(advance_command);
  on_run(advance_command,
         [flags] { return flags->target.with_client(std::bind_front(advance, std::cref(*flags))); });
}

}  // namespace metalog::cli

#include "server/node/node.h"

#include <atomic>
#include <filesystem>
#include <set>

#include "server/http/server.h"
#include "server/node/backup_thread.h"
#include "server/node/dispatcher_thread.h"
#include "server/node/engine_list.h"
#include "server/node/known_settings.h"
#include "server/node/process.h"
#include "server/node/restore_folders.h"
#include "server/node/secret_file.h"
#include "server/node/sole_sequencer.h"
#include "server/node/storage_options.h"
#include "server/relay/relay.h"
#include "server/runtime/server.h"
#include "server/runtime/socket.h"

namespace metalog {
namespace {

// For a predecessor that was killed to let go of its port and its folder.
constexpr Duration kPatience = 3s;
constexpr Duration kHandOverTime = 2s;
constexpr Duration kJoinTimeout = 30s;
constexpr Duration kFileInterval = 1s;  // Between looks at what an operator or another program may change.
// An engine takes one client for each of these in engine.memory.
constexpr size_t kBytesForAClient = 4 * kKiB;
constexpr size_t kLeastClients = 16'384;

// On one machine, a gateway would add a hop and save no packet.
Rack rack_of(const Config& config, const NodeConfig& engine) {
  std::set<std::string> domains;
  std::optional<size_t> rank;
  size_t loops = 0;
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kEngine || is_loopback(node.address.host)) continue;
    if (node.name == engine.name) rank = loops;
    loops += node.loops;
    domains.insert(node.domain);
  }
  return rank ? Rack{*rank, domains.size()} : Rack();
}

ActorFactory factory_for(const Config& config, const NodeConfig& node, const std::vector<Member>& members,
                         Mailbox<bool>& trims, const std::atomic<bool>& has_replaced_data,
                         KnownSettings& settings, const StorageMemory* memory, const EngineList& engines) {
  switch (node.role) {
    case Role::kSequencer: {
      SequencerOptions options = config.sequencer_options();
      options.stamp_key = {random_id(), random_id()};
      options.engines = [&engines] { return engines.names(); };
      return [options](Env& env) { return make_sequencer(env, options); };
    }
    case Role::kStorage: {
      StorageOptions options = storage_options(config, node, *memory, members);
      options.log.spare_bytes = [memory] { return memory->lent_bytes(); };
      options.has_replaced_data = [&has_replaced_data] { return has_replaced_data.load(); };
      return [options](Env& env) { return make_storage(env, options); };
    }
    case Role::kEngine: {
      EngineOptions options = config.engine;
      options.seeds = members;
      options.self = node.member();
      options.memory_bytes /= node.loops;
      options.network_repeats = false;
      options.on_trim = [&trims] { trims.post(true); };
      options.on_settings = std::bind_front(&KnownSettings::note, &settings);
      options.rack = rack_of(config, node);
      return [options](Env& env) { return make_engine(env, options); };
    }
    default:
      return [options = RelayOptions{.seeds = members}](Env& env) { return make_relay(env, options); };
  }
}

class Node {
 public:
  explicit Node(NodeOptions options) : options_(std::move(options)) {}
  // The loops and the HTTP side call each other, so one stops before the other is destroyed.
  ~Node() {
    if (http_) http_->stop();
  }

  Status run() {
    using Step = Status (Node::*)();
    for (const Step step :
         {&Node::size_memory, &Node::secure, &Node::lock, &Node::look_for_twin, &Node::join,
          &Node::start_http, &Node::serve, &Node::dispatch, &Node::back_up, &Node::serve_http}) {
      if (Status status = (this->*step)(); !status) return status;
    }
    log(text("running as ", name_of(node_.role), " on ", node_.listening().text(), ", with ",
             int{node_.loops}, " loops, ", security_ ? "with" : "without", " TLS and tokens"));
    for (const std::string& key : config_.retired_keys)
      log(key + " has no effect any more, and can be deleted");
    return wait();
  }

 private:
  Status size_memory() {
    if (node_.role != Role::kStorage) return {};
    const auto memory = StorageMemory::here(config_, node_);
    if (!memory) return memory.failure();
    memory_ = *memory;
    return {};
  }

  Status secure() {
    if (options_.insecure) return {};
    if (config_.secret_file.empty()) return check_stays_on_loopback();
    const std::string path = config_.path_to(config_.secret_file);
    const Result<Secrets> secrets = read_secrets(path);
    if (!secrets) return secrets.failure();
    std::vector<std::string> hosts{node_.address.host, "localhost", "127.0.0.1", "::1"};
    if (node_.http) hosts.push_back(node_.http->host);
    std::ranges::copy(split_aliases(config_.aliases), std::back_inserter(hosts));
    security_.emplace(*secrets, hosts);
    secret_watch_.emplace(path, node_.name, *security_);
    return {};
  }

  Status check_stays_on_loopback() const {
    std::vector<std::string> used = options_.seeds;
    used.push_back(node_.listening().text());
    if (node_.http) used.push_back(node_.http->text());
    for (const Member& member : members_) used.push_back(member.endpoint);
    for (const std::string& endpoint : used) {
      const Result<Endpoint> parsed = Endpoint::parse(endpoint);
      if (parsed && is_loopback(parsed->host)) continue;
      return Failure{text(node_.name, " would use ", endpoint, ", which is beyond loopback, so it needs the ",
                          "cluster's secret (cluster.secret_file, or --secret-file). --insecure runs it ",
                          "with no TLS and no tokens")};
    }
    return {};
  }

  Status lock() {
    if (!node_.pid_file.empty()) {
      Result<Fd> locked = lock_pid_file(config_.path_to(node_.pid_file), kPatience);
      if (!locked) return locked.failure();
      pid_file_ = std::move(*locked);
    }
    if (dir_.empty()) return {};
    if (Status made = make_folders(dir_); !made) return made;
    Result<Fd> locked = lock_folder(dir_, kPatience);
    if (!locked) return locked.failure();
    dir_lock_ = std::move(*locked);
    std::error_code ignored;
    if (std::filesystem::exists(standby_file(dir_), ignored))
      return Failure{dir_ +
                     " is a standby's: it can start once `metalog standby` has ended, after a promotion"};
    if (std::filesystem::exists(restoring_folder(dir_), ignored))
      return Failure{"a restore into " + dir_ + " is unfinished: run `metalog restore` again"};
    has_replaced_data_ = has_replaced_data(dir_);
    // A start with too many loops leaves folders that have never held anything. A loop in use has an anchor.
    if (std::filesystem::exists(loop_folder(dir_, node_.loops) + "/anchor", ignored)) {
      return Failure{text(dir_, " holds data of more than ", int{node_.loops},
                          " loops: a storage node's loops are fixed")};
    }
    return {};
  }

  Status look_for_twin() {
    const auto twin = find_sole_sequencers_twin(config_, node_, security_ ? &security_->tls : nullptr);
    if (!twin) return {};
    return Failure{text(node_.name, " halted: another process runs under this node's name, on ", *twin,
                        ": run each node only once"),
                   kHalted};
  }

  // Asks the seeds in turn which cluster this is.
  Status join() {
    if (options_.seeds.empty()) return {};
    Dialer dialer(security_ ? &security_->tls : nullptr);
    const Time deadline = monotonic_now() + kJoinTimeout;
    for (size_t tries = 0;; ++tries) {
      const std::string& seed = options_.seeds[tries % options_.seeds.size()];
      const Result<Dialed> answer =
          dialer.dial_and_wait({.endpoint = seed, .not_before = monotonic_now() + (tries > 0 ? 100ms : 0ms)});
      if (answer) {
        config_.cluster = answer->welcome.cluster;
        members_ = answer->welcome.seeds;
        return {};
      }
      const std::string problem = text("can't join through ", seed, ": ", answer.failure().message);
      const bool all_asked = tries + 1 >= options_.seeds.size();
      const bool refused = all_asked && answer.failure().error_number == EPROTO;
      if (refused || monotonic_now() >= deadline || signals_.take() != 0) return Failure{problem};
      if (tries < options_.seeds.size()) log(problem);
    }
  }

  Result<std::vector<Fd>> listen() const {
    std::vector<Result<Fd>> sockets;
    sockets.push_back(listen_on(node_.listening(), kPatience));
    if (!node_.socket.empty()) sockets.push_back(listen_on_path(config_.path_to(node_.socket), kPatience));
    if (serves_api()) sockets.push_back(listen_on_path(gateway_socket_, 0s));
    // What stands between `address` and `listen`, such as a proxy, must not be passed by.
    if (config_.local_transport == LocalTransport::kUnix && !node_.listen) {
      sockets.push_back(listen_on_path(unix_twin_of(node_.address), kPatience));
    }
    std::vector<Fd> listeners;
    for (Result<Fd>& socket : sockets) {
      if (!socket) return socket.failure();
      listeners.push_back(std::move(*socket));
    }
    return listeners;
  }

  Status serve() {
    Result<std::vector<Fd>> listeners = listen();
    if (!listeners) return listeners.failure();
    auto server = Server::start(
        {.cluster = config_.cluster,
         .self = node_.member(),
         .seeds = members_,
         .dir = node_.keeps_data() ? dir_ : "",
         .own_host = config_.local_transport == LocalTransport::kUnix ? std::optional(node_.address.host)
                                                                      : std::nullopt,
         .security = security_ ? &*security_ : nullptr,
         .make_actor = factory_for(config_, node_, members_, trims_, has_replaced_data_, settings_,
                                   memory_.get(), engines_),
         .on_loop_end = [this](Status end) { ended_loops_.post(std::move(end)); },
         .max_clients = std::max(config_.engine.memory_bytes / kBytesForAClient, kLeastClients),
         .dispatchers_password = dispatchers_password_,
         .on_call = [this](const PassedCall& call) { return http_->serve(call); }},
        std::move(*listeners));
    if (!server) return server.failure();
    server_ = std::move(*server);
    return {};
  }

  bool serves_api() const { return node_.role == Role::kEngine; }

  size_t api_threads() const { return config_.http_threads == 0 ? node_.loops : config_.http_threads; }

  bool dispatches() const { return node_.role == Role::kEngine && !config_.file.empty(); }

  Status dispatch() {
    if (!dispatches()) return {};
    auto thread = DispatcherThread::start({.dispatcher = config_.dispatcher_options(node_),
                                           .cluster = config_.cluster,
                                           .engine = "unix:" + gateway_socket_,
                                           .password = dispatchers_password_,
                                           .security = security_ ? &*security_ : nullptr,
                                           .cluster_version = [this] { return settings_.version(); }});
    if (!thread) return thread.failure();
    dispatcher_ = std::move(*thread);
    dispatchers_help_ = dispatcher_.get();
    return {};
  }

  Status back_up() {
    if (node_.role != Role::kStorage || config_.backup.place.url.empty()) return {};
    auto thread = BackupThread::start(
        config_, node_, security_ ? &security_->tls : nullptr,
        [this](const std::string& why) { ended_loops_.post(Failure{"the cluster must not go on: " + why}); });
    if (!thread) return thread.failure();
    backup_ = std::move(*thread);
    return {};
  }

  // An engine's clients can call the API even if it has no HTTP port.
  Status start_http() {
    if (!serves_api() && !node_.http) return {};
    std::vector<std::string> engines;
    for (const NodeConfig& node : config_.nodes) {
      if (node.role == Role::kEngine) engines.push_back(node.address.text());
    }
    auto server = http::Server::start(
        {.health = [this] { return health(); },
         .security = security_ ? &*security_ : nullptr,
         .https = security_ && node_.http && !is_loopback(listening_for(*node_.http).host),
         .engine = serves_api() ? "unix:" + gateway_socket_ : "",
         .dispatchers_password = dispatchers_password_,
         .dispatcher = config_.dispatcher_options(node_),
         .threads = serves_api() ? api_threads() : 1,
         .memory_bytes = config_.engine.memory_bytes,
         .listed_engines = std::move(engines),
         .own_address = node_.address.text(),
         .render_status = options_.render_status,
         .dispatchers_help = [this] { return dispatchers_help_.load(); },
         .cluster_version = [this] { return settings_.version(); },
         .object_terms = [this] { return settings_.object_terms(); }});
    if (!server) return server.failure();
    http_ = std::move(*server);
    return {};
  }

  Status serve_http() {
    if (!node_.http) return {};
    const Result<Fd> listener = listen_on(listening_for(*node_.http), kPatience);
    return listener ? http_->listen(*listener) : listener.failure();
  }

  NodeHealth health() const {
    NodeHealth health = server_->health();
    if (dispatcher_) dispatcher_->add_metrics(health);
    if (security_) {
      health.process.push_back({"metalog_secrets_fingerprint",
                                "Names the secrets that the node has taken up.", Metric::Kind::kGauge,
                                static_cast<double>(security_->secrets().fingerprint())});
    }
    return health;
  }

  Status wait() {
    Poller poller;
    CHECK(poller.watch(signals_.fd(), 0) && poller.watch(ended_loops_.fd(), 0) &&
          poller.watch(trims_.fd(), 0));

    for (size_t running = node_.loops; running > 0;) {
      const bool borrows = memory_ && memory_->may_borrow();
      const bool is_sequencer = node_.role == Role::kSequencer;
      const bool looks = secret_watch_ || has_replaced_data_ || borrows || is_sequencer;
      poller.wait(looks ? monotonic_now() + kFileInterval : kNever);
      if (is_sequencer) engines_.look();
      if (borrows) memory_->follow(read_machine_memory());
      if (secret_watch_) secret_watch_->look();
      if (has_replaced_data_) has_replaced_data_ = has_replaced_data(dir_);
      if (!trims_.take().empty()) {
        server_->look_at_sockets();
        if (http_) http_->look_at_sockets();
      }
      if (const int signal = signals_.take(); signal != 0) {
        const bool gently = signal == SIGTERM;
        log(gently ? "handing over" : "stopping");
        if (gently && dispatcher_) dispatcher_->hand_over();
        server_->stop(gently ? kHandOverTime : 0s);
      }
      for (const Status& end : ended_loops_.take()) {
        if (!end) return Failure{end.failure().message, kHalted};
        --running;
      }
    }
    log("stopped");
    return {};
  }

  void log(const std::string& line) const { log_line(Severity::kInfo, node_.name, line); }

  NodeOptions options_;
  Config& config_ = options_.config;
  const NodeConfig& node_ = options_.node;
  const std::string dir_ = config_.path_to(node_.dir);
  // How the HTTP side and the dispatcher reach this engine. It is abstract, so it needs no folder.
  const std::string gateway_socket_ = text('\0', "metalog-", random_id());
  const std::string dispatchers_password_ = Secret::generate();
  std::vector<Member> members_ = config_.members();
  Signals signals_{SIGTERM, SIGINT};
  Fd pid_file_;
  Fd dir_lock_;
  std::optional<Security> security_;
  std::optional<SecretWatch> secret_watch_;
  Mailbox<Status> ended_loops_;
  Mailbox<bool> trims_;
  std::atomic<bool> has_replaced_data_ = false;
  KnownSettings settings_;
  EngineList engines_{config_};
  std::shared_ptr<StorageMemory> memory_;
  std::atomic<http::DispatchersHelp*> dispatchers_help_ = nullptr;
  std::unique_ptr<http::Server> http_;
  std::unique_ptr<Server> server_;
  std::unique_ptr<DispatcherThread> dispatcher_;
  std::unique_ptr<BackupThread> backup_;
};

}  // namespace

Status run_node(NodeOptions options) {
  constexpr uint64_t kLeastFiles = 24;
  constexpr uint64_t kLeastFilesOfALoop = 8;
  const uint64_t needed = kLeastFiles + kLeastFilesOfALoop * options.node.loops;
  if (const uint64_t limit = raise_file_limit(); limit < needed)
    return Failure{
        text("the limit on open files is ", limit, ", and this node can't start with less than ", needed)};
  // A closed log pipe or a limit on file sizes then gives an error, and doesn't end the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  return Node(std::move(options)).run();
}

}  // namespace metalog

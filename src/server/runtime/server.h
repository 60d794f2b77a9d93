// Runs one node's loops in this process, behind its listening sockets.
#pragma once

#include <optional>

#include "server/runtime/health.h"
#include "server/runtime/loop.h"

namespace metalog {

struct ServerOptions {
  ClusterId cluster{};
  Member self;
  std::vector<Member> seeds;            // See Seeds.
  std::string dir;                      // Each loop's folder goes in here. Empty for a role with no disk.
  std::optional<std::string> own_host;  // See Dialer.
  const Security* security = nullptr;   // Must outlive the server. Null: no TLS and no tokens.
  ActorFactory make_actor;              // Runs on each loop's thread.
  // Runs on a loop's thread when it ends. A failure means that its actor halted.
  std::function<void(Status)> on_loop_end;
  uint64_t max_clients = UINT32_MAX;
  std::string dispatchers_password{};  // See AcceptorOptions.
  CallHandler on_call{};
};

inline std::string loop_folder(const std::string& dir, size_t loop) { return text(dir, "/loop-", loop); }

class Server {
 public:
  static Result<std::unique_ptr<Server>> start(ServerOptions options, std::vector<Fd> listeners);
  Server(ServerOptions options, std::vector<Fd> listeners, std::vector<std::unique_ptr<RealDisk>> disks);
  // Stops the loops at once, and waits for them.
  ~Server();

  // Any thread may call these. The loops end once they have handed their duties over, or after `grace`.
  void stop(Duration grace);
  // A loop that doesn't answer within `timeout` is a problem.
  NodeHealth health(Duration timeout = 1s);
  // Has clients that connect from now on dated after this moment.
  void look_at_sockets() { acceptor_->look(); }

 private:
  Loop& least_loaded();

  Seeds seeds_;
  Dialer dialer_;
  std::vector<std::unique_ptr<Loop>> loops_;
  size_t next_loop_ = 0;
  std::optional<Acceptor> acceptor_;
};

}  // namespace metalog

// Joins a running cluster as a node does, for a command that no engine can carry out.
#pragma once

#include "server/node/secret_file.h"
#include "server/runtime/loop.h"

namespace metalog {

struct ClusterAccess {
  std::vector<std::string> endpoints;  // Of any nodes. One that is up is enough.
  std::optional<ClusterId> cluster;    // If it is known which cluster they should belong to.
  std::string secret_file;             // Empty for a cluster without TLS.
};

class Visitor {
 public:
  using End = std::function<void(Status)>;

  // `name` names the source of its log lines.
  explicit Visitor(std::string name) : name_(std::move(name)) {}

  // Blocks, as `run` does. The rest is for after this has succeeded.
  Status connect(const ClusterAccess& access);
  const std::vector<Member>& members() const { return welcome_.seeds; }
  // Runs an actor under an engine's address, until it halts or calls the `End`. `disk` may be null.
  Status run(const std::function<std::unique_ptr<Actor>(Env&, const End&)>& make_actor,
             std::unique_ptr<RealDisk> disk);

 private:
  const TlsContext* tls() const { return security_ ? &security_->tls : nullptr; }

  const std::string name_;
  std::optional<Security> security_;
  std::optional<SecretWatch> secret_watch_;
  wire::PeerWelcome welcome_;
};

}  // namespace metalog

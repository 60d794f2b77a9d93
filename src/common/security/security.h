// What a node with the cluster's secret asks of those who connect.
#pragma once

#include "common/security/tls.h"
#include "common/security/token.h"

namespace metalog {

// Any thread may use it.
class Security {
 public:
  // The node's certificate is for these hosts.
  Security(const Secrets& secrets, std::vector<std::string> hosts)
      : tls(secrets, std::move(hosts)), secrets_(secrets) {}

  Secrets secrets() const {
    const std::lock_guard lock(mutex_);
    return secrets_;
  }

  void change(const Secrets& secrets) {
    const std::lock_guard lock(mutex_);
    tls.change(secrets);
    secrets_ = secrets;
    ++changes_;
  }
  // When this moves, the tokens of open connections must be checked again.
  uint64_t changes() const { return changes_; }

  TlsContext tls;

 private:
  mutable std::mutex mutex_;
  Secrets secrets_;
  std::atomic<uint64_t> changes_ = 0;
};

}  // namespace metalog

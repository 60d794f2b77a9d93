// Runs a storage node's share of the continuous backup, on a loop of its own. Nothing else waits for it.
#pragma once

#include "server/backup/continuous/continuous.h"
#include "server/node/config.h"
#include "server/runtime/loop.h"

namespace metalog {

// It has no folder, and enough threads for every stream to wait for the bucket.
std::unique_ptr<RealDisk> disk_for_bucket_jobs();

class BackupThread {
 public:
  using Halt = std::function<void(const std::string& why)>;

  // `tls` may be null. It doesn't reach the bucket yet. `halt_node` runs on its thread.
  static Result<std::unique_ptr<BackupThread>> start(const Config& config, const NodeConfig& node,
                                                     const TlsContext* tls, Halt halt_node);
  BackupThread(const Config& config, const NodeConfig& node, const TlsContext* tls, Halt halt_node,
               std::unique_ptr<backup::Bucket> bucket);
  ~BackupThread();

 private:
  const std::unique_ptr<backup::Bucket> bucket_;
  Dialer dialer_;
  Loop loop_;
};

}  // namespace metalog

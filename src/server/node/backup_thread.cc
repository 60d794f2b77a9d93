#include "server/node/backup_thread.h"

#include "server/runtime/logging.h"

namespace metalog {
namespace {

// A stream writes, sweeps and expires at once, and a copier has four jobs of its own.
constexpr size_t kJobThreads = 3 * wire::kMaxBackupStreams + 4;

LoopOptions loop_options(const Config& config, const NodeConfig& node, backup::Bucket& bucket,
                         BackupThread::Halt halt_node) {
  const ContinuousOptions options{.bucket = &bucket,
                                  .copying = {.seeds = config.members()},
                                  .node = node.name,
                                  .keep = config.backup.keep,
                                  .sweep_interval = config.backup.sweep,
                                  .halt_node = std::move(halt_node)};
  const std::string name = node.name + "-backup";
  return {.cluster = config.cluster,
          .node = {.name = name, .role = Role::kEngine},
          .make_actor = [options](Env& env) { return make_continuous_backup(env, options); },
          .on_end =
              [name](const Status& end) {
                if (!end)
                  log_line(Severity::kError, name,
                           "the backup has stopped until this node restarts: " + end.failure().message);
              }};
}

}  // namespace

std::unique_ptr<RealDisk> disk_for_bucket_jobs() {
  return std::make_unique<RealDisk>("", Fd(), DiskBackend::kThreads, false, kJobThreads);
}

Result<std::unique_ptr<BackupThread>> BackupThread::start(const Config& config, const NodeConfig& node,
                                                          const TlsContext* tls, Halt halt_node) {
  auto bucket = open_bucket(config.backup_place());
  if (!bucket) return bucket.failure();
  return std::make_unique<BackupThread>(config, node, tls, std::move(halt_node), std::move(*bucket));
}

BackupThread::BackupThread(const Config& config, const NodeConfig& node, const TlsContext* tls,
                           Halt halt_node, std::unique_ptr<backup::Bucket> bucket)
    : bucket_(std::move(bucket)),
      dialer_(tls, config.local_transport == LocalTransport::kUnix ? std::optional(node.address.host)
                                                                   : std::nullopt),
      loop_(loop_options(config, node, *bucket_, std::move(halt_node)), disk_for_bucket_jobs(), dialer_) {}

BackupThread::~BackupThread() {
  dialer_.stop();  // It posts to the loop.
  bucket_->cancel();
}

}  // namespace metalog

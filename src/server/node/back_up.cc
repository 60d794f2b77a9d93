#include "server/node/back_up.h"

#include <fcntl.h>
#include <sys/file.h>

#include "server/runtime/socket.h"

namespace metalog {
namespace {

// It tells a second backup to wait its turn. Network file systems pass on only the locks of files, and not
// those of folders.
Result<Fd> lock_backups(const std::string& folder) {
  const std::string path = folder + "/metalog.lock";
  Fd file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0640));
  if (file && flock(file.get(), LOCK_EX | LOCK_NB) == 0) return file;
  return errno == EWOULDBLOCK ? Failure{folder + " is in use by another process", EWOULDBLOCK}
                              : system_failure("can't lock " + path);
}

}  // namespace

Result<BackupSummary> back_up(const ClusterAccess& source, const std::string& folder, BackupOptions options) {
  raise_file_limit();
  Visitor visitor("backup");
  if (Status connected = visitor.connect(source); !connected) return connected.failure();
  auto disk = RealDisk::in_folder(folder);
  if (!disk) return disk.failure();
  const Result<Fd> lock = lock_backups(folder);
  if (!lock) return lock.failure();

  BackupSummary summary;
  options.seeds = visitor.members();
  const auto make = [&](Env& env, const Visitor::End& end) {
    options.on_end = [&summary, end](const Result<BackupSummary>& outcome) {
      if (outcome) summary = *outcome;
      end(outcome ? Status() : outcome.failure());
    };
    return make_backup(env, options);
  };
  if (Status ended = visitor.run(make, std::move(*disk)); !ended) return ended.failure();
  return summary;
}

}  // namespace metalog

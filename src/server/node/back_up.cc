#include "server/node/back_up.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "server/backup/continuous/place.h"
#include "server/node/backup_thread.h"
#include "server/ordering/feed.h"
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

// Gives the newest State, once a barrier has shown that it is.
class StateReader final : public Actor, private Feed::Listener {
 public:
  StateReader(Env& env, std::vector<Member> seeds, std::function<void(const State&)> done)
      : feed_(env, {std::move(seeds)}, *this), done_(std::move(done)) {}

  void receive(Address from, const Message& message) override { feed_.receive(from, message); }
  void lost(Address peer) override { feed_.lost(peer); }
  void describe(Health& /*health*/) const override {}
  Time poll() override {
    if (done_ && feed_.passed_barrier() >= barrier_) std::exchange(done_, nullptr)(feed_.state());
    return feed_.poll();
  }

 private:
  void on_entry(const Change& /*change*/) override {}
  void on_snapshot() override {}

  Feed feed_;
  std::function<void(const State&)> done_;
  const BarrierTicket barrier_ = feed_.request_barrier();
};

}  // namespace

Result<BackupSummary> back_up(const ClusterAccess& source, const std::string& folder, BackupOptions options) {
  // A restore couldn't tell which of the two is meant.
  if (access(text(folder, '/', backup::kLivesFolder).c_str(), F_OK) == 0)
    return Failure{folder + " holds a continuous backup, and is left as it is: back up into another"};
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

Status follow(const ClusterAccess& source, const BucketPlace& place, ContinuousOptions options) {
  const auto bucket = open_bucket(place);
  if (!bucket) return bucket.failure();
  raise_file_limit();
  Visitor visitor("backup");
  if (Status connected = visitor.connect(source); !connected) return connected;
  options.bucket = bucket->get();
  options.copying.seeds = visitor.members();
  const auto make = [&](Env& env, const Visitor::End& end) {
    ContinuousOptions own = options;
    own.on_report = [&options, end, has_begun = false](const wire::BackupReport& report) mutable {
      has_begun |= report.life > 0;
      if (!has_begun && !report.problem.empty()) return end(Failure{report.problem});
      options.on_report(report);
    };
    return make_continuous_backup(env, own);
  };
  return visitor.run(make, disk_for_bucket_jobs());
}

Status take_over(const ClusterAccess& source, const BucketPlace& place) {
  const auto bucket = open_bucket(place);
  if (!bucket) return bucket.failure();
  const auto lives = backup::read_lives(**bucket);
  if (!lives) return lives.failure();
  if (lives->empty()) return Failure{"it holds no continuous backup"};
  Visitor visitor("backup");
  if (Status connected = visitor.connect(source); !connected) return connected;
  std::optional<std::pair<ClusterId, State>> newest;
  const auto make = [&](Env& env, const Visitor::End& end) {
    return std::make_unique<StateReader>(env, visitor.members(), [&newest, &env, end](const State& state) {
      newest.emplace(env.cluster, state);
      end({});
    });
  };
  if (Status ended = visitor.run(make, disk_for_bucket_jobs()); !ended) return ended;
  return newest ? backup::take_over(**bucket, newest->first, newest->second) : Failure{"it was interrupted"};
}

}  // namespace metalog

#include "server/node/back_up.h"

#include <fcntl.h>
#include <sys/file.h>

#include "server/node/await_items.h"
#include "server/node/secret_file.h"
#include "server/runtime/loop.h"
#include "server/runtime/socket.h"

namespace metalog {
namespace {

// A node that is paused never answers, so all are asked at once.
Result<wire::PeerWelcome> ask_which_cluster(const BackupSource& source, const TlsContext* tls) {
  CHECK(!source.endpoints.empty());
  Mailbox<Result<wire::PeerWelcome>> answers;
  Dialer dialer(tls);
  for (const std::string& endpoint : source.endpoints) {
    const auto done = [&answers, &source, endpoint](Result<Dialed> dialed) {
      if (!dialed)
        return answers.post(
            Failure{endpoint + ": " + dialed.failure().message, dialed.failure().error_number});
      if (source.cluster.value_or(dialed->welcome.cluster) != dialed->welcome.cluster)
        return answers.post(Failure{endpoint + " belongs to another cluster", EPROTO});
      answers.post(dialed->welcome);
    };
    dialer.dial({.endpoint = endpoint, .done = done});
  }
  Failure failure;
  for (size_t left = source.endpoints.size(); left > 0;) {
    for (const Result<wire::PeerWelcome>& answer : await_items(answers)) {
      if (answer) return answer;
      // A refusal says more than a node that is down.
      if (failure.error_number != EPROTO) failure = answer.failure();
      --left;
    }
  }
  return Failure{text(
      "can't reach the cluster at ", failure.message,
      tls == nullptr ? ". If it has a secret, a backup needs that, and no token: give --secret-file" : "")};
}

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

Result<BackupSummary> back_up(const BackupSource& source, const std::string& folder, BackupOptions options) {
  raise_file_limit();
  std::optional<Security> security;
  std::optional<SecretWatch> secret_watch;
  if (!source.secret_file.empty()) {
    const Result<Secrets> secrets = read_secrets(source.secret_file);
    if (!secrets) return secrets.failure();
    security.emplace(*secrets, std::vector<std::string>{"localhost"});
    secret_watch.emplace(source.secret_file, "backup", *security);
  }
  const TlsContext* tls = security ? &security->tls : nullptr;
  const Result<wire::PeerWelcome> welcome = ask_which_cluster(source, tls);
  if (!welcome) return welcome.failure();
  auto disk = RealDisk::in_folder(folder);
  if (!disk) return disk.failure();
  const Result<Fd> lock = lock_backups(folder);
  if (!lock) return lock.failure();

  Mailbox<Result<BackupSummary>> outcomes;
  options.seeds = welcome->seeds;
  options.on_end = [&](Result<BackupSummary> outcome) { outcomes.post(std::move(outcome)); };
  Dialer dialer(tls);
  const Loop loop({.cluster = welcome->cluster,
                   .node = {.name = "backup", .role = Role::kEngine},
                   .make_actor = [&](Env& env) { return make_backup(env, options); },
                   .on_end =
                       [&](const Status& end) {
                         if (!end) outcomes.post(end.failure());
                       }},
                  std::move(*disk), dialer);
  Result<BackupSummary> outcome = await_items(outcomes, [&] {
                                    if (secret_watch) secret_watch->look();
                                  }).front();
  dialer.stop();  // It posts to the loop.
  return outcome;
}

}  // namespace metalog

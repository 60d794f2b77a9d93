#include "server/node/visitor.h"

#include "server/node/await_items.h"

namespace metalog {
namespace {

// A node that is paused never answers, so all are asked at once.
Result<wire::PeerWelcome> ask_which_cluster(const ClusterAccess& access, const TlsContext* tls) {
  CHECK(!access.endpoints.empty());
  Mailbox<Result<wire::PeerWelcome>> answers;
  Dialer dialer(tls);
  for (const std::string& endpoint : access.endpoints) {
    const auto done = [&answers, &access, endpoint](Result<Dialed> dialed) {
      if (!dialed)
        return answers.post(
            Failure{endpoint + ": " + dialed.failure().message, dialed.failure().error_number});
      if (access.cluster.value_or(dialed->welcome.cluster) != dialed->welcome.cluster)
        return answers.post(Failure{endpoint + " belongs to another cluster", EPROTO});
      answers.post(dialed->welcome);
    };
    dialer.dial({.endpoint = endpoint, .done = done});
  }
  Failure failure;
  for (size_t left = access.endpoints.size(); left > 0;) {
    for (const Result<wire::PeerWelcome>& answer : await_items(answers)) {
      if (answer) return answer;
      // A refusal says more than a node that is down.
      if (failure.error_number != EPROTO) failure = answer.failure();
      --left;
    }
  }
  return Failure{text("can't reach the cluster at ", failure.message,
                      tls == nullptr
                          ? ". If it has a secret, this command needs that, and no token: give --secret-file"
                          : "")};
}

}  // namespace

Status Visitor::connect(const ClusterAccess& access) {
  if (!access.secret_file.empty()) {
    const Result<Secrets> secrets = read_secrets(access.secret_file);
    if (!secrets) return secrets.failure();
    security_.emplace(*secrets, std::vector<std::string>{"localhost"});
    secret_watch_.emplace(access.secret_file, name_, *security_);
  }
  Result<wire::PeerWelcome> welcome = ask_which_cluster(access, tls());
  if (!welcome) return welcome.failure();
  welcome_ = std::move(*welcome);
  return {};
}

Status Visitor::run(const std::function<std::unique_ptr<Actor>(Env&, const End&)>& make_actor,
                    std::unique_ptr<RealDisk> disk) {
  Mailbox<Status> outcomes;
  const End end = [&](Status outcome) { outcomes.post(std::move(outcome)); };
  Dialer dialer(tls());
  const Loop loop({.cluster = welcome_.cluster,
                   .node = {.name = name_, .role = Role::kEngine},
                   .make_actor = [&](Env& env) { return make_actor(env, end); },
                   .on_end = end},
                  std::move(disk), dialer);
  const auto watch_secret = [this] {
    if (secret_watch_) secret_watch_->look();
  };
  Status outcome = await_items(outcomes, watch_secret).front();
  dialer.stop();  // It posts to the loop.
  return outcome;
}

}  // namespace metalog

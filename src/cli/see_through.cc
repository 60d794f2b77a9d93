#include "cli/see_through.h"

#include <iostream>
#include <map>
#include <thread>

#include "cli/target.h"
#include "client/answers.h"

namespace metalog::cli {
namespace {

constexpr client::Milliseconds kPause{200};

client::Error malformed_answer() {
  return {.outcome = client::Outcome::kUnknown,
          .message = "the cluster's answer is malformed: is it of another version?"};
}

client::Reply<MetaIndex> learn_date(client::Client& client) {
  const client::Reply<std::string> reply = client.admin(encoded(wire::Command{wire::StatusCommand{}}));
  if (const auto status = reply ? decode<wire::ClusterStatus>(*reply) : std::nullopt) return status->index;
  client::Error error = reply ? malformed_answer() : reply.error();
  error.outcome = client::Outcome::kNotApplied;
  return error;
}

client::Reply<wire::Completion> ask(client::Client& client, wire::Command command, Patience& patience) {
  if (auto* change = std::get_if<wire::DatedChange>(&command)) {
    const client::Reply<MetaIndex> date = learn_date(client);
    if (!date) return date.error();
    change->date = *date;
  }
  const client::Reply<std::string> reply = client.admin(encoded(command));
  if (!reply) return reply.error();
  if (const auto completion = decode<wire::Completion>(*reply)) return *completion;
  if (const auto blocked = decode<wire::BlockedPurge>(*reply)) {
    if ((patience.for_operator -= kPause) >= 0ms) return blocked->completion;
    return client::blocked_by(blocked->completion.waiting_for);
  }
  return malformed_answer();
}

}  // namespace

Status see_through(client::Client& client, const wire::Command& command, const std::string& outcome,
                   Patience patience) {
  return see_through(client, {{command, outcome}}, patience);
}

Status see_through(client::Client& client, std::vector<Goal> goals, Patience patience) {
  std::map<std::string, std::string> shown;  // By outcome.
  bool in_doubt = false;
  int failures = 0;
  for (auto goal = goals.begin(); !goals.empty();) {
    if (goal == goals.end()) {
      std::this_thread::sleep_for(kPause);
      goal = goals.begin();
    }
    const client::Reply<wire::Completion> progress = ask(client, goal->command, patience);
    patience.was_accepted |= progress.ok();
    in_doubt |= !progress && progress.error().outcome == client::Outcome::kUnknown;
    failures = progress ? 0 : failures + 1;
    if (!progress && (!progress.error().retry || failures == patience.most_timeouts)) {
      client::Error error = progress.error();
      if (in_doubt) error.outcome = client::Outcome::kUnknown;
      return failure_of(patience.was_accepted ? client::failure_of_wait(error) : error);
    }
    if (progress && progress->done) {
      std::cout << goal->outcome << std::endl;
      goal = goals.erase(goal);
      continue;
    }
    const std::string line = progress ? "Waiting for " + progress->waiting_for : progress.error().message;
    if (std::exchange(shown[goal->outcome], line) != line) std::cout << line << "..." << std::endl;
    ++goal;
  }
  return {};
}

}  // namespace metalog::cli

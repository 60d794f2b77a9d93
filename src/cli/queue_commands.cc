// jobs put, take and ack: a queue's producer and consumer, for scripts.
#include <CLI/CLI.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "cli/streams.h"
#include "cli/target.h"
#include "client/json/answers.h"
#include "common/base/json_view.h"
#include "common/base/text.h"

namespace metalog::cli {
namespace {

using json::View;

struct Arguments {
  std::string target_of(Bytes verb) const {
    return text("/v1/queues/", verb, "?name=", boost::urls::encode(queue, boost::urls::unreserved_chars));
  }

  Target target;
  std::string queue;
  std::vector<std::string> items;  // Jobs or receipts.
  std::vector<std::string> ids;
  double delay_s = 0;
  size_t most = 1;
  double lease_s = 30;
  uint64_t attempts = 5;
  double wait_s = 0;
  bool json = false;
};

// Those of the command line, or else the lines of standard input.
Result<std::vector<std::string>> items_of(const Arguments& arguments) {
  if (!arguments.items.empty()) return arguments.items;
  const Result<std::string> input = data_from_standard_input();
  if (!input) return input.failure();
  std::vector<std::string> lines;
  boost::split(lines, *input, [](char letter) { return letter == '\n' || letter == '\r'; });
  // Files from Windows begin with a byte order mark, and several may have been joined.
  for (std::string& line : lines) {
    if (constexpr Bytes kMark = "\xef\xbb\xbf"; line.starts_with(kMark)) line.erase(0, kMark.size());
  }
  std::erase(lines, "");
  return lines;
}

Status put(const Arguments& arguments, client::Client& client) {
  const Result<std::vector<std::string>> jobs = items_of(arguments);
  if (!jobs) return jobs.failure();
  if (!arguments.ids.empty() && arguments.ids.size() != jobs->size())
    return Failure{text("invalid: there are ", jobs->size(), " jobs, so give --id as often, or not at all")};
  std::string body = R"({"jobs":[)";
  for (size_t index = 0; index < jobs->size(); ++index) {
    // The engine checks the rest, but this one mustn't pass for several.
    const View job = View::of((*jobs)[index]);
    if (!job.exists())
      return Failure{text("invalid: job ", index + 1, " isn't JSON. Text needs its double quotes")};
    body += text(index == 0 ? "" : ",", R"({"body":)", job.spelling(), R"(,"delay":)", std::fixed,
                 arguments.delay_s);
    if (!arguments.ids.empty()) body += R"(,"id":)" + json::quoted(arguments.ids[index]);
    body += '}';
  }
  const client::Reply<client::ApiAnswer> answer =
      client.api({"POST", arguments.target_of("put-many"), body + "]}"});
  if (!answer) return failure_of(answer.error());
  size_t duplicates = 0;
  View::of(answer->body)["duplicates"].for_each_element(
      [&](const View& it) { duplicates += it.spelling() == "true" ? 1 : 0; });
  return print_outcome(arguments.json
                           ? answer->body + '\n'
                           : text("put ", jobs->size() - duplicates, "; duplicates: ", duplicates, '\n'));
}

Status take(const Arguments& arguments, client::Client& client) {
  const std::string target = text(arguments.target_of("take"), "&max=", arguments.most, "&lease=", std::fixed,
                                  arguments.lease_s, "&attempts=", arguments.attempts);
  const auto wait = std::chrono::ceil<client::Milliseconds>(std::chrono::duration<double>(arguments.wait_s));
  const client::Reply<client::ApiAnswer> answer =
      client.api({.method = "POST", .target = target, .wait = wait});
  if (!answer) return failure_of(answer.error());
  if (arguments.json) return print_outcome(answer->body + '\n');
  std::string out;
  View::of(answer->body)["jobs"].for_each_element([&](const View& job) {
    out += text(job["receipt"].text(), '\t', job["attempt"].count(), '\t');
    append_escaped(out, job["id"].text());
    append_json_line(out += '\t', job["body"].spelling());
    out += '\n';
  });
  return print_outcome(out);
}

Status acknowledge(const Arguments& arguments, client::Client& client) {
  const Result<std::vector<std::string>> receipts = items_of(arguments);
  if (!receipts) return receipts.failure();
  std::string body = R"({"receipts":[)";
  for (const std::string& receipt : *receipts)
    body += (body.ends_with('[') ? "" : ",") + json::quoted(receipt);
  const client::Reply<client::ApiAnswer> answer =
      client.api({"POST", arguments.target_of("ack-many"), body + "]}"});
  if (!answer) return failure_of(answer.error());
  if (arguments.json) return print_outcome(answer->body + '\n');
  std::string dead;
  View::of(answer->body)["dead"].for_each_element([&](const View& receipt) { dead += ' ' + receipt.text(); });
  if (dead.empty()) return print_outcome(text("acknowledged ", receipts->size(), '\n'));
  return Failure{"conflict: all are acknowledged but these, which had become dead letters:" + dead};
}

}  // namespace

void add_queue_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* jobs =
      app.add_subcommand("jobs", "Put, take and acknowledge a queue's jobs")->require_subcommand(1);
  const auto add = [&](const char* name, const char* description,
                       Status (*run)(const Arguments&, client::Client&)) {
    CLI::App* command = jobs->add_subcommand(name, description);
    command->add_option("QUEUE", arguments->queue, "Its name")->required();
    arguments->target.add_options(*command);
    command->add_flag("--json", arguments->json, "Print JSON");
    on_run(*command, [arguments, run] {
      return arguments->target.with_client([&](client::Client& client) { return run(*arguments, client); });
    });
    return command;
  };
  CLI::App* putting = add("put", "Put up to 100 jobs", put);
  putting->add_option_function<std::string>(
      "JSON", [arguments](const std::string& job) { arguments->items = {job}; },
      "One job. Without it, each line of standard input is one");
  putting->add_option("--id", arguments->ids, "Once for each job. A job counts once for its ID")
      ->allow_extra_args(false);
  putting->add_option("--delay", arguments->delay_s, "Seconds until they are delivered");

  CLI::App* taking = add("take", "Lease jobs, and print each one's receipt, attempt, ID and body", take);
  taking->add_option("--max", arguments->most, "How many at most")->capture_default_str();
  taking->add_option("--lease", arguments->lease_s, "Seconds until they are delivered again")
      ->capture_default_str();
  taking->add_option("--attempts", arguments->attempts, "Deliveries before a job is a dead letter")
      ->capture_default_str();
  taking->add_option("--wait", arguments->wait_s, "Seconds to wait if there is none")
      ->check(CLI::Range(0.0, 3600.0));

  add("ack", "Say that up to 100 jobs are done", acknowledge)
      ->add_option("RECEIPT", arguments->items, "Without any, each line of standard input is one");
}

}  // namespace metalog::cli

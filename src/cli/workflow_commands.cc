// `metalog workflows`: start, signal, cancel, retry, move, restart, list and show.
#include <CLI/CLI.hpp>
#include <iostream>

#include "cli/connection.h"
#include "cli/streams.h"
#include "cli/target.h"
#include "cli/validators.h"
#include "cli/workflow_report.h"
#include "client/json/answers.h"
#include "common/wire/workflow.h"
#include "server/workflows/history/restart.h"
#include "server/workflows/lists/listing.h"
#include "server/workflows/lists/query.h"

namespace metalog::cli {
namespace {

using client::Reply;
using dispatcher::Cancel;

// What any of these commands may be given.
struct Arguments {
  bool has_filter() const {
    return !prefix.empty() || !state.empty() || !labels.empty() || idle_seconds > 0 || !version.empty();
  }

  Target target;
  std::string id;
  std::string value = "null";
  std::string name;
  std::string key;
  std::string fair_key;
  std::string traceparent;
  std::vector<std::string> labels;
  std::string event;
  std::string signal_id;
  std::string reason;
  std::string from_step;
  std::string new_id;
  std::string prefix;
  std::string state;
  std::string version;
  std::string to;
  uint64_t idle_seconds = 0;
  uint64_t limit = UINT64_MAX;
  bool is_long = false;
  bool dry_run = false;
  bool abandon_claims = false;
  bool force = false;
  bool stop_steps = false;
  bool json = false;
};

Result<std::string> value_of(const Arguments& arguments) {
  Result<std::string> value = arguments.value == "-" ? data_from_standard_input() : Result(arguments.value);
  // More likely an unset variable or a failed pipe than a wish for null, and a start can't be taken back.
  if (value && value->empty()) return Failure{"the value is empty: give JSON, or leave it out for null"};
  return value;
}

Result<dispatcher::Traits> traits_of(const Arguments& arguments) {
  dispatcher::Traits traits;
  if (const auto mistake = traits.set_fair_key(arguments.fair_key)) return Failure{*mistake};
  if (const auto mistake = traits.set_traceparent(arguments.traceparent)) return Failure{*mistake};
  for (const std::string& label : arguments.labels) {
    if (const auto mistake = traits.add_label(label)) return Failure{*mistake};
  }
  return traits;
}

Status print_verdict(const Arguments& arguments, const Reply<bool>& reply, const char* verb,
                     const char* otherwise) {
  if (!reply) return failure_of(reply.error());
  if (arguments.json) return print_outcome(text("{\"", verb, "\":", std::boolalpha, *reply, "}\n"));
  return print_outcome(text(*reply ? verb : otherwise, '\n'));
}

Status start(const Arguments& arguments, Connection& connection) {
  const Result<std::string> input = value_of(arguments);
  if (!input) return input.failure();
  const Result<dispatcher::Traits> traits = traits_of(arguments);
  if (!traits) return traits.failure();
  const auto started = connection.await<bool>([&](auto& log, auto done) {
    start_workflow(log, {arguments.id}, *input, {arguments.name, *traits, arguments.key}, done);
  });
  return print_verdict(arguments, started, "started", "it was started before");
}

Status signal(const Arguments& arguments, Connection& connection) {
  const Result<std::string> value = value_of(arguments);
  if (!value) return value.failure();
  const auto sent = connection.await<client::Appended>([&](auto& log, auto done) {
    signal_workflow(log, {arguments.id}, arguments.event, *value, arguments.signal_id, done);
  });
  if (!sent) return failure_of(sent.error());
  return print_outcome((arguments.json ? json::of(*sent) : std::to_string(sent->seq)) + '\n');
}

// Prints each page as it comes, and gives the number of rows. `target` has its question mark.
Result<uint64_t> print_pages(
    const Arguments& arguments, Connection& connection, Bytes method, std::string target, Bytes body = "",
    const std::function<Result<std::string>(const json::View& row)>& describe = nullptr) {
  constexpr uint64_t kPageRows = 500;
  target += parameter("prefix", arguments.prefix) + parameter("state", arguments.state) +
            parameter("version", arguments.version);
  for (const std::string& label : arguments.labels) target += parameter("label", label);
  if (arguments.idle_seconds > 0) target += text("&idle_for=", arguments.idle_seconds);
  uint64_t rows = 0;
  for (std::string cursor;;) {
    const auto answer = connection.api(
        {method,
         text(target, "&limit=", std::min(kPageRows, arguments.limit - rows), parameter("cursor", cursor)),
         body});
    if (!answer) return failure_of(answer.error());
    const auto page = json::View::of(answer->body);
    std::string out;
    Result<std::string> line = std::string();
    page["workflows"].for_each_element([&](const json::View& row) {
      if (line) line = describe ? describe(row) : line_for(row, arguments.json);
      if (line) out += *line;
      ++rows;
    });
    if (const Status printed = print(out); !printed) return printed.failure();
    if (!line) return line.failure();
    cursor = page["cursor"].text();
    if (cursor.empty() || rows >= arguments.limit) return rows;
  }
}

// The body may list the only IDs that it is for.
Status act_on_matches(const Arguments& arguments, Connection& connection, const std::string& target,
                      Bytes verb, Bytes body = "") {
  const auto tail = connection.api({"GET", "/v1/tail"});
  if (!tail) return failure_of(tail.error());
  const Result<uint64_t> count = print_pages(arguments, connection, "POST",
                                             text(target, "&upto=", json::View::of(tail->body)["seq"].count(),
                                                  "&dry_run=", std::boolalpha, arguments.dry_run),
                                             body);
  if (!count) return count.failure();
  std::cerr << *count << (arguments.dry_run ? " would be " : " ") << verb << '\n';
  return {};
}

Status act_on_all(const Arguments& arguments, Connection& connection, const std::string& target, Bytes verb) {
  if (!arguments.id.empty() || !arguments.has_filter())
    return Failure{
        "give either an ID, or any of --prefix, --state, --label and --idle-for, which --dry-run needs"};
  return act_on_matches(arguments, connection, target, verb);
}

Status check(const Arguments& arguments, Connection& connection) {
  // With a wrong prefix or version it would check none, and succeed. The move's dry run refuses those.
  const auto rehearsed = connection.api(
      {"POST", "/v1/workflows/move-all?dry_run=true&limit=1" + parameter("prefix", arguments.prefix) +
                   parameter("version", arguments.version) + parameter("to", arguments.to)});
  if (!rehearsed) return failure_of(rehearsed.error());
  uint64_t misfits = 0;
  const auto describe = [&](const json::View& row) -> Result<std::string> {
    const std::string id = row["id"].text();
    const auto answer =
        connection.api({"GET", "/v1/workflows/check?" + parameter("id", id) + parameter("to", arguments.to)});
    if (!answer) return failure_of(answer.error());
    const std::string error = json::View::of(answer->body)["error"].text();
    if (error.empty()) return std::string();
    ++misfits;
    if (arguments.json)
      return text(R"({"id":)", json::quoted(id), R"(,"error":)", json::quoted(error), "}\n");
    std::string line;
    append_escaped(line, id);
    append_escaped(line += '\t', error);
    return line + '\n';
  };
  const Result<uint64_t> count = print_pages(arguments, connection, "GET", "/v1/workflows?", "", describe);
  if (!count) return count.failure();
  if (misfits > 0) return Failure{text("that version doesn't fit ", misfits, " of ", *count, " workflows")};
  std::cerr << *count << " checked, and all fit\n";
  return {};
}

Status move(const Arguments& given, Connection& connection) {
  if (given.id.empty() && !given.has_filter())
    return Failure{"this would move every workflow: give a prefix, --id or a filter"};
  Arguments arguments = given;
  if (arguments.prefix.empty()) arguments.prefix = arguments.id;
  return act_on_matches(arguments, connection, "/v1/workflows/move-all?" + parameter("to", arguments.to),
                        "moved", arguments.id.empty() ? "" : text('[', json::quoted(arguments.id), ']'));
}

bool names_one(const Arguments& arguments) {
  return !arguments.id.empty() && !arguments.has_filter() && !arguments.dry_run;
}

Status cancel(const Arguments& arguments, Connection& connection) {
  if (!names_one(arguments)) {
    return act_on_all(
        arguments, connection,
        text("/v1/workflows/cancel-all?force=", std::boolalpha, arguments.force,
             arguments.stop_steps ? "&stop_steps=true" : "", parameter("reason", arguments.reason)),
        "cancelled");
  }
  const Cancel how = arguments.force        ? Cancel::kForce
                     : arguments.stop_steps ? Cancel::kStopSteps
                                            : Cancel::kAsk;
  const auto cancelled = connection.await<bool>(
      [&](auto& log, auto done) { cancel_workflow(log, {arguments.id}, arguments.reason, how, done); });
  return print_verdict(arguments, cancelled, "cancelled", "it had ended before");
}

Status close(const Arguments& arguments, Connection& connection) {
  const auto closed =
      connection.await<bool>([&](auto& log, auto done) { close_signals(log, {arguments.id}, done); });
  return print_verdict(arguments, closed, "closed", "it had ended before");
}

Status retry(const Arguments& arguments, Connection& connection) {
  if (!names_one(arguments)) {
    return act_on_all(
        arguments, connection,
        text("/v1/workflows/retry-all?abandon_claims=", std::boolalpha, arguments.abandon_claims), "retried");
  }
  const auto request =
      arguments.abandon_claims ? dispatcher::abandon_claims_and_retry : dispatcher::retry_workflow;
  const auto retried =
      connection.await<bool>([&](auto& log, auto done) { request(log, {arguments.id}, done); });
  return print_verdict(arguments, retried, "retried", "it had ended before");
}

Status restart(const Arguments& arguments, Connection& connection) {
  const auto id = connection.await<std::string>([&](auto& log, auto done) {
    restart_workflow(log, {arguments.id}, {arguments.from_step, arguments.new_id, arguments.force}, done);
  });
  if (!id) return failure_of(id.error());
  return print_outcome(arguments.json ? text(R"({"id":)", json::quoted(*id), "}\n") : *id + '\n');
}

Status list_rows(const Arguments& arguments, Connection& connection) {
  const Result<uint64_t> count = print_pages(arguments, connection, "GET", "/v1/workflows?");
  return count ? Status() : count.failure();
}

// A short list reads the tables itself, and no history. It also has the workflows that no table has.
Status list(const Arguments& arguments, Connection& connection) {
  if (const auto mistake = dispatcher::broken_prefix(arguments.prefix)) return Failure{*mistake};
  const dispatcher::Query query{.state = arguments.state};
  if (arguments.is_long || !arguments.version.empty() || !arguments.labels.empty() ||
      arguments.idle_seconds > 0 || arguments.limit != UINT64_MAX || query.wants_ended() ||
      query.wants_halted())
    return list_rows(arguments, connection);
  const auto reply = connection.await<std::string>([](auto& log, auto done) { log.partitions(done); });
  if (!reply) return failure_of(reply.error());
  const auto layout = decode<wire::Partitions>(*reply);
  if (!layout || layout->note_tags.empty()) return Failure{"the engine named no partitions"};
  std::string out;
  dispatcher::Listing listing(connection.log(), *layout, arguments.prefix, arguments.state,
                              [&](Bytes id, Bytes state, uint64_t until_ms) {
                                out += line_for(id, state, until_ms, arguments.json);
                              });
  const auto read = [&](auto part) {
    return connection.await<bool>([&](auto& /*log*/, auto done) {
      (listing.*part)([done](const auto& error) { error ? done(*error) : done(true); });
    });
  };
  const Reply<bool> tables = read(&dispatcher::Listing::read_tables);
  if (!tables && tables.error().code == client::ErrorCode::kForbidden)
    return list_rows(arguments, connection);
  if (!tables) return failure_of(tables.error());
  const Reply<bool> held = read(&dispatcher::Listing::read_held_tags);
  if (Status printed = print(out); !printed || held) return printed;
  // The tables need no right to read the workflows themselves.
  if (held.error().code != client::ErrorCode::kForbidden || arguments.state == dispatcher::kUnstarted ||
      listing.has_met_gap())
    return failure_of(held.error());
  if (arguments.state.empty() || arguments.state == "running")
    std::cerr << "metalog: unstarted workflows are left out, and those that their own process runs: "
              << held.error().message << '\n';
  return {};
}

Status show(const Arguments& arguments, client::Client& client) {
  const Result<std::string> report = report_on_workflow(client, arguments.id, arguments.json);
  return report ? print(*report) : report.failure();
}

void add_filters(CLI::App& command, Arguments& arguments, bool only_lists, bool moves) {
  command
      .add_option(moves ? "--from" : "--version", arguments.version,
                  "All with this version, which may be `none`")
      ->check(not_empty());
  command
      .add_option(only_lists || moves ? "PREFIX,--prefix" : "--prefix", arguments.prefix,
                  "All whose ID begins with this")
      ->check(only_lists ? CLI::Validator() : not_empty());
  std::vector<std::string> states(dispatcher::kListedStates.begin(), dispatcher::kListedStates.end());
  if (only_lists) states.emplace_back(dispatcher::kUnstarted);
  if (!only_lists)
    std::erase_if(states, [](const std::string& it) { return dispatcher::Query{.state = it}.wants_ended(); });
  command.add_option("--state", arguments.state, "All in this state")->check(CLI::IsMember(states));
  command.add_option("--label", arguments.labels, "All with this label, as NAME=VALUE")
      ->allow_extra_args(false)
      ->check(not_empty());
  const std::map<std::string, uint64_t> units{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86'400}};
  command
      .add_option("--idle-for", arguments.idle_seconds,
                  "All that have only waited or failed for so long, such as 2h")
      ->transform(CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED));
}

}  // namespace

void add_workflow_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& group = *app.add_subcommand(
      "workflows", "Start, signal, list, show, retry, check, move, restart and cancel workflows");
  group.require_subcommand(1);
  const auto add = [&](const char* name, const char* description,
                       Status (*action)(const Arguments&, Connection&)) {
    CLI::App* command = group.add_subcommand(name, description);
    arguments->target.add_options(*command);
    command->add_flag("--json", arguments->json, "Print JSON");
    const bool is_for_versions = action == move || action == check;
    const bool takes_id = action != list && !is_for_versions;
    const bool takes_filters = !takes_id || action == retry || action == cancel;
    if (takes_id)
      command->add_option("ID", arguments->id, "The workflow's")
          ->required(!takes_filters)
          ->check(not_empty());
    if (takes_filters) add_filters(*command, *arguments, action == list, is_for_versions);
    if (takes_filters && action != list && action != check)
      command->add_flag("--dry-run", arguments->dry_run, "Only list them");
    on_run(*command, [arguments, action, takes_id]() -> Status {
      if (action == nullptr)
        return arguments->target.with_client(
            [&](client::Client& client) { return show(*arguments, client); });
      const Result<client::Options> options = arguments->target.options();
      if (!options) return options.failure();
      Connection connection(*options, takes_id && names_one(*arguments));
      return action(*arguments, connection);
    });
    return command;
  };
  constexpr const char* kValueHelp = "JSON, or - for standard input. Default: null";

  CLI::App* command = add("start", "Start a workflow, once, and have the cluster call its function", start);
  command->add_option("INPUT", arguments->value, kValueHelp);
  command->add_option("--name", arguments->name, "The name that its function must have");
  command
      ->add_option("--key", arguments->key,
                   "Gives its steps other keys than an earlier workflow of this ID had")
      ->check(not_empty());
  command->add_option("--fair-key", arguments->fair_key,
                      "Workflows with different keys take turns for calls");
  command->add_option("--traceparent", arguments->traceparent, "W3C's header, for each of its calls");
  command->add_option("--label", arguments->labels, "NAME=VALUE, to find it by. Up to 8")
      ->allow_extra_args(false);

  command = add("signal", "Send a workflow an event", signal);
  command->add_option("EVENT", arguments->event, "The event's name")->required();
  command->add_option("VALUE", arguments->value, kValueHelp);
  command->add_option("--id", arguments->signal_id, "A signal ID, which makes it safe to repeat")
      ->check(not_empty());

  command = add("list", "List workflows, by default those that haven't ended", list);
  command->add_flag("--long", arguments->is_long, "With their last activity, labels, failing step and error");
  command->add_option("--limit", arguments->limit, "At most so many")->transform(whole_number(1));

  command = add("retry", "Have a workflow's function called now, whatever its backoff", retry);
  command->add_flag("--abandon-claims", arguments->abandon_claims,
                    "Let it go on without the steps at which it halts");

  command =
      add("check", "List the unfinished workflows that a version doesn't fit. It changes nothing", check);
  command->add_option("--to", arguments->to, "That version")->required()->check(not_empty());

  command = add("move", "Have another version of their function serve unfinished workflows", move);
  command->add_option("--to", arguments->to, "That version")->required()->check(not_empty());
  command->add_option("--id", arguments->id, "Only this workflow")->check(not_empty());

  command = add("restart", "Continue a failed workflow from a step, under a new ID", restart);
  command
      ->add_option("--from-step", arguments->from_step,
                   "Default: the first that was undone, or else the failed one")
      ->check(not_empty());
  command->add_option("--new-id", arguments->new_id, "Default: ID~2")->check(not_empty());
  command->add_flag("--force", arguments->force, "Even if an effect could be repeated");

  add("show", "Print a workflow's state, what it waits for, its last error and its history", nullptr);

  command =
      add("cancel", "Interrupt a workflow's waits and cancellable steps, so that it compensates and ends",
          cancel);
  command->add_option("--reason", arguments->reason, "For its error");
  CLI::Option* stop_steps =
      command->add_flag("--stop-steps", arguments->stop_steps,
                        "Also stop the steps and waits that have no option. Undos still run");
  command->add_flag("--force", arguments->force, "End it at once, without calling its function")
      ->excludes(stop_steps);

  add("close-signals", "Have a workflow refuse further signals", close);
}

}  // namespace metalog::cli

// `metalog functions`, `limits` and `schedules`. Each command is a call of the API, and prints what it
// answers.
#include <CLI/CLI.hpp>

#include "cli/streams.h"
#include "cli/target.h"
#include "cli/validators.h"
#include "cli/workflow_report.h"
#include "server/runtime/system.h"
#include "server/workflows/schedules/cron.h"

namespace metalog::cli {
namespace {

struct Arguments {
  Target target;
  std::map<std::string, std::string> parameters;
  std::vector<std::string> labels;
  std::string body;
  bool json = false;
  bool force = false;
};

using Columns = std::vector<std::string> (*)(const json::View& row);

std::vector<std::string> of_function(const json::View& function) {
  std::vector<std::string> columns{function["prefix"].text() + '*', function["url"].text(),
                                   text(function["concurrency"].spelling(), " at once"),
                                   text(function["call_timeout"].spelling(), " s"), function["state"].text()};
  if (const std::string version = function["version"].text(); !version.empty())
    columns.push_back("version " + version);
  if (function["share"].number()) columns.push_back(text(function["share"].count(), "% of new"));
  if (function["workflows"].number()) columns.push_back(text(function["workflows"].count(), " unfinished"));
  return columns;
}

std::vector<std::string> of_limit(const json::View& limit) {
  const auto or_any = [&](Bytes name) {
    return limit[name].is_null() ? "any number" : limit[name].spelling();
  };
  return {limit["prefix"].text() + '*', limit["name"].text(), text(or_any("concurrency"), " at once"),
          text(or_any("per_second"), " a second")};
}

std::vector<std::string> of_schedule(const json::View& schedule) {
  const auto next_s = static_cast<int64_t>(schedule["next"].count() / 1000);
  return {schedule["prefix"].text(), schedule["cron"].text(), schedule["time_zone"].text(),
          next_s == 0 ? "paused" : "next " + dispatcher::utc_text(next_s)};
}

// The commands for one collection of the API.
class Group {
 public:
  Group(CLI::App& app, const char* name, const char* description, Columns columns)
      : app_(*app.add_subcommand(name, description)->require_subcommand(1)), name_(name), columns_(columns) {}

  Arguments& arguments() const { return *arguments_; }

  CLI::App& add(const char* name, const char* description, Bytes method, Bytes action = "") {
    command_ = app_.add_subcommand(name, description);
    arguments_->target.add_options(*command_);
    command_->add_flag("--json", arguments_->json, "Print JSON");
    on_run(*command_, [=, *this] {
      return arguments_->target.with_client(
          [&](client::Client& client) { return request(client, method, action); });
    });
    return *command_;
  }

  // For the last command. It is the API's parameter of the same name, and is required unless it has dashes.
  CLI::Option& add_parameter(const std::string& option, const char* description) {
    const bool is_flag = option.starts_with("--");
    std::string name = CLI::detail::to_lower(option.substr(is_flag ? 2 : 0));
    std::ranges::replace(name, '-', '_');
    CLI::Option& added = *command_->add_option(option, arguments_->parameters[name], description);
    return *(is_flag ? added.check(not_empty()) : added.required());
  }

 private:
  Status request(client::Client& client, Bytes method, Bytes action) const {
    std::string target = text("/v1/", name_, action, '?');
    for (const auto& [name, value] : arguments_->parameters) target += parameter(name, value);
    for (const std::string& label : arguments_->labels) target += parameter("label", label);
    if (arguments_->force) target += parameter("force", "true");
    for (std::string cursor;;) {
      const auto answer = client.api({.method = method,
                                      .target = target + parameter("cursor", cursor),
                                      .body = arguments_->body,
                                      .id = text(random_id())});
      if (!answer) return failure_of(answer.error());
      const auto content = json::View::of(answer->body);
      cursor = content["cursor"].text();
      Status printed = print(arguments_->json ? answer->body + '\n' : lines_for(content));
      if (!printed || cursor.empty()) return printed;
    }
  }

  // An answer has a list of rows, or is one.
  std::string lines_for(const json::View& answer) const {
    std::string out;
    const auto add_line = [&](const json::View& row) {
      for (const std::string& column : columns_(row)) {
        append_escaped(out, column);
        out += '\t';
      }
      out.back() = '\n';
    };
    answer["prefix"].exists() ? add_line(answer) : void(answer[name_].for_each_element(add_line));
    return out;
  }

  CLI::App& app_;
  const Bytes name_;
  const Columns columns_;
  const std::shared_ptr<Arguments> arguments_ = std::make_shared<Arguments>();
  CLI::App* command_ = nullptr;
};

constexpr const char* kPrefixHelp = "Of its workflows' IDs. '' is all";

void add_functions(CLI::App& app) {
  Group group(app, "functions", "Register workflows' functions, with no restart", of_function);
  group.add("list", "List the configured and the registered functions", "GET");
  group.add("register", "Add a function, or replace a registered one", "PUT");
  group.add_parameter("PREFIX", kPrefixHelp);
  group.add_parameter("URL", "Its handler's");
  group.add_parameter("--concurrency", "Calls at once. Default: dispatcher.concurrency");
  group.add_parameter("--call-timeout", "In seconds. Default: dispatcher.timeout");
  group.add_parameter("--version", "Names this code. Each workflow stays with the version that begins it");
  group.add_parameter("--share",
                      "The percentage of new workflows that it gets. Default for a new version: 100");
  group.add("share", "Set the percentage of new workflows that a version gets", "PUT");
  group.add_parameter("PREFIX", kPrefixHelp);
  group.add_parameter("VERSION", "`none` is the function that has none");
  group.add_parameter("SHARE", "From 0 to 100");
  group.add("remove", "Remove a registered function. Its workflows wait for another", "DELETE")
      .add_flag("--force", group.arguments().force, "Even if the version has unfinished workflows");
  group.add_parameter("PREFIX", kPrefixHelp);
  group.add_parameter("--version", "Remove this version");
  group.add("resume", "Call the functions again after a restore", "POST", "/resume");
}

void add_limits(CLI::App& app) {
  Group group(app, "limits", "Limit the concurrency and the rate of workflows' steps", of_limit);
  group.add("list", "List the limits", "GET");
  group.add("set", "Add a limit, or replace one", "PUT");
  group.add_parameter("PREFIX", kPrefixHelp);
  group.add_parameter("NAME", "That steps give it. It also holds for each NAME/KEY by itself");
  group.add_parameter("--concurrency", "Steps at once");
  group.add_parameter("--per-second", "Calls of steps a second");
  group.add("remove", "Remove a limit. Steps that name it wait until it is set again", "DELETE");
  group.add_parameter("PREFIX", kPrefixHelp);
  group.add_parameter("NAME", "That steps give it");
}

void add_schedules(CLI::App& app) {
  Group group(app, "schedules", "Start workflows at the times of a cron expression", of_schedule);
  constexpr const char* kNameHelp = "The schedule's name. Each workflow's ID is this and its time";
  group.add("list", "List the schedules", "GET");
  group.add_parameter("PREFIX", "All whose prefix begins with this").required(false);
  CLI::App& set = group.add("set", "Add a schedule, or change one", "PUT");
  group.add_parameter("PREFIX", kNameHelp);
  group.add_parameter("CRON", "Such as '0 2 * * mon-fri'");
  set.add_option("INPUT", group.arguments().body, "JSON. Default: null")->check(not_empty());
  set.add_option("--label", group.arguments().labels, "NAME=VALUE, for its workflows")
      ->allow_extra_args(false);
  group.add_parameter("--time-zone", "Such as Europe/London. Default: UTC");
  group.add_parameter("--fair-key", "For its workflows");
  group.add_parameter("--catch-up", "Skip the times that are missed by more seconds than this");
  group.add("pause", "Start no workflows until it is resumed", "POST", "/pause");
  group.add_parameter("PREFIX", kNameHelp);
  group.add("resume", "Go on with the next time from now", "POST", "/resume");
  group.add_parameter("PREFIX", kNameHelp);
  group.add("remove", "Remove a schedule. The workflows that it has started go on", "DELETE");
  group.add_parameter("PREFIX", kNameHelp);
}

}  // namespace

void add_function_commands(CLI::App& app) {
  add_functions(app);
  add_limits(app);
  add_schedules(app);
}

}  // namespace metalog::cli

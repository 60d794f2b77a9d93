// `metalog functions`: list, register, remove and resume. Each prints the functions as they then are.
#include <CLI/CLI.hpp>

#include "cli/streams.h"
#include "cli/target.h"
#include "cli/validators.h"
#include "cli/workflow_report.h"
#include "server/runtime/system.h"

namespace metalog::cli {
namespace {

struct Arguments {
  Target target;
  std::string prefix;
  std::string url;
  std::string concurrency;
  std::string call_timeout;
  bool json = false;
};

Status request(const Arguments& arguments, client::Client& client, Bytes method, Bytes path) {
  const std::string target = text(
      path, '?', parameter("prefix", arguments.prefix), parameter("url", arguments.url),
      parameter("concurrency", arguments.concurrency), parameter("call_timeout", arguments.call_timeout));
  const auto answer = client.api({.method = method, .target = target, .id = text(random_id())});
  if (!answer) return failure_of(answer.error());
  if (arguments.json) return print(answer->body + '\n');
  std::string out;
  json::View::of(answer->body)["functions"].for_each_element([&](const json::View& function) {
    append_escaped(out, function["prefix"].text());
    append_escaped(out += "*\t", function["url"].text());
    out += text('\t', function["concurrency"].spelling(), " at once\t", function["call_timeout"].spelling(),
                " s\t", function["state"].text(), '\n');
  });
  return print(out);
}

}  // namespace

void add_function_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& group = *app.add_subcommand("functions", "Register workflows' functions, with no restart");
  group.require_subcommand(1);
  const auto add = [&](const char* name, const char* description, Bytes method,
                       Bytes path = "/v1/functions") {
    CLI::App* command = group.add_subcommand(name, description);
    arguments->target.add_options(*command);
    command->add_flag("--json", arguments->json, "Print JSON");
    on_run(*command, [=] {
      return arguments->target.with_client(
          [&](client::Client& client) { return request(*arguments, client, method, path); });
    });
    return command;
  };
  constexpr const char* kPrefixHelp = "Of its workflows' IDs. '' is all";

  add("list", "List the configured and the registered functions", "GET");
  CLI::App* command = add("register", "Add a function, or replace a registered one", "PUT");
  command->add_option("PREFIX", arguments->prefix, kPrefixHelp)->required();
  command->add_option("URL", arguments->url, "Its handler's")->required();
  command
      ->add_option("--concurrency", arguments->concurrency, "Calls at once. Default: dispatcher.concurrency")
      ->check(not_empty());
  command->add_option("--call-timeout", arguments->call_timeout, "In seconds. Default: dispatcher.timeout")
      ->check(not_empty());
  add("remove", "Remove a registered function. Its workflows wait for another", "DELETE")
      ->add_option("PREFIX", arguments->prefix, kPrefixHelp)
      ->required();
  add("resume", "Call the registered functions again after a restore", "POST", "/v1/functions/resume");
}

}  // namespace metalog::cli

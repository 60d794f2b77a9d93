// state, queue, lock and position: each shows one.
#include <CLI/CLI.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "cli/streams.h"
#include "cli/target.h"
#include "common/base/json_view.h"
#include "common/base/text.h"

namespace metalog::cli {
namespace {

using json::View;

std::string escaped(Bytes bytes) {
  std::string out;
  append_escaped(out, bytes);
  return out;
}

std::string describe_states(const View& answer) {
  std::string out;
  answer["states"].for_each_element([&](const View& key) {
    const uint64_t version = key["version"].count();
    out += escaped(key["key"].text());
    out += version == 0 ? "\tno state" : text("\tversion ", version, '\t');
    if (version != 0) append_json_line(out, key["state"].spelling());
    out += '\n';
  });
  return out;
}

std::string describe_queue(const View& size) {
  if (size["depth"].count() == 0) return "no jobs\n";
  return text("jobs: ", size["depth"].count(), ", of which ", size["leased"].count(),
              " leased; the oldest has been due for ", size["oldest_age_ms"].count() / 1000, " s\n");
}

std::string describe_lock(const View& lock) {
  return text(lock["fence"].is_null() ? "free" : text("held with fence ", lock["fence"].count()), "; ",
              lock["waiting"].count(), " waiting\n");
}

std::string describe_position(const View& position) {
  if (position["seq"].count() == 0) return "not saved yet\n";
  return text(
      "at ", position["seq"].count(), "; behind by ", position["lag"].count(), " records and ",
      position["lag_ms"].count() / 1000, " s",
      position["trimmed"].spelling() == "true" ? "; a trim has taken records that it needed\n" : "\n");
}

struct Arguments {
  Target target;
  std::vector<std::string> names;
  bool json = false;
};

struct Kind {
  const char* command;
  const char* description;
  const char* path;
  const char* parameter;
  std::string (*describe)(const View&);
};

constexpr std::array kKinds{
    Kind{"state", "Show keys of shared state, all of one moment", "/v1/state", "key", describe_states},
    Kind{"queue", "Show how many jobs a queue has", "/v1/queues", "name", describe_queue},
    Kind{"lock", "Show whether a lock is held", "/v1/locks", "name", describe_lock},
    Kind{"position", "Show a follower's saved position, and its lag", "/v1/positions", "name",
         describe_position}};

Status show(const Kind& kind, const Arguments& arguments, client::Client& client) {
  std::string target = text(kind.path, '?');
  for (const std::string& name : arguments.names)
    target += text(kind.parameter, '=', boost::urls::encode(name, boost::urls::unreserved_chars), '&');
  const client::Reply<client::ApiAnswer> answer = client.api({"GET", target});
  if (!answer) return failure_of(answer.error());
  return print(arguments.json ? answer->body + '\n' : kind.describe(View::of(answer->body)));
}

}  // namespace

void add_object_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  for (const Kind& kind : kKinds) {
    CLI::App* command = app.add_subcommand(kind.command, kind.description);
    if (kind.describe == describe_states) {
      command->add_option("KEY", arguments->names, "Each with its prefix")->required();
    } else {
      command
          ->add_option_function<std::string>(
              "NAME", [arguments](const std::string& name) { arguments->names = {name}; }, "Its name")
          ->required();
    }
    arguments->target.add_options(*command);
    command->add_flag("--json", arguments->json, "Print JSON");
    on_run(*command, [arguments, &kind] {
      return arguments->target.with_client(
          [&](client::Client& client) { return show(kind, *arguments, client); });
    });
  }
}

}  // namespace metalog::cli

// append, read, latest, tail, trim, release, held and erase.
#include <CLI/CLI.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <iostream>

#include "cli/see_through.h"
#include "cli/streams.h"
#include "cli/target.h"
#include "cli/validators.h"
#include "client/answers.h"
#include "client/json/answers.h"
#include "common/base/json_view.h"
#include "common/wire/client.h"
#include "common/wire/hold.h"
#include "common/wire/workflow.h"
#include "server/runtime/system.h"

namespace metalog::cli {
namespace {

using client::Client;

// What any of these commands may be given.
struct Arguments {
  Target target;
  std::string tag;
  std::optional<std::string> data;
  std::string id;
  std::string prefix;
  std::vector<std::string> also;
  std::optional<uint64_t> if_last;
  uint64_t after = 0;
  std::optional<uint64_t> upto;
  uint64_t limit = client::Cursor::kAll;
  std::optional<uint64_t> before;
  bool hold = false;
  bool hold_if_new = false;
  bool end_workflow = false;
  bool release = false;
  client::Share share;
  bool batches = false;
  bool backward = false;
  bool follow = false;
  bool forget = false;
  bool wait = false;
  bool is_key = false;
  bool json = false;
};

std::string lines_of(const client::Page& page, bool as_json) {
  std::string out;
  for (const client::Record& record : page) {
    if (as_json) {
      json::append_record(out, record);
    } else {
      out += std::to_string(record.seq);
      for (const std::string_view field : {record.tag, record.id, record.data})
        append_escaped(out += '\t', field);
    }
    out += '\n';
  }
  return out;
}

Status append(const Arguments& arguments, Client& client) {
  const auto data = arguments.data ? Result(*arguments.data) : data_from_standard_input();
  if (!data) return data.failure();
  const std::vector<std::string_view> also(arguments.also.begin(), arguments.also.end());
  const client::Hold hold = arguments.hold           ? client::Hold::kHold
                            : arguments.hold_if_new  ? client::Hold::kHoldIfNew
                            : arguments.end_workflow ? client::Hold::kEndWorkflow
                            : arguments.release      ? client::Hold::kRelease
                                                     : client::Hold::kUnchanged;
  const auto appended = client.append(client::Append{.tag = arguments.tag,
                                                     .data = *data,
                                                     .id = arguments.id,
                                                     .also = also,
                                                     .if_last = arguments.if_last,
                                                     .hold = hold});
  if (!appended) return failure_of(appended.error());
  return print_outcome((arguments.json ? json::of(*appended) : std::to_string(appended->seq)) + '\n');
}

Failure failure_of_read(const client::Error& error) {
  Failure failure = failure_of(error);
  if (error.code == client::ErrorCode::kTrimmed)
    failure.message += text("; read on with --after ", error.seq - 1);
  return failure;
}

Status read(const Arguments& arguments, Client& client) {
  if (arguments.batches && !arguments.json) return Failure{"--batches needs --json"};
  const client::Read range{.tag = arguments.tag,
                           .after = arguments.after,
                           .upto = arguments.upto,
                           .limit = wire::kMaxPageRecords,
                           .backward = arguments.backward,
                           .id = arguments.id,
                           .prefix = arguments.prefix,
                           .share = arguments.share,
                           .batches = arguments.batches};
  auto cursor =
      (arguments.follow ? client::Cursor::follow : client::Cursor::snapshot)(range, arguments.limit);
  std::optional<Status> printed;
  const auto print_page = [&](const client::Page& page) {
    return printed.emplace(print(lines_of(page, arguments.json))).ok();
  };
  while (const auto error = client.for_each_page(cursor, print_page)) {
    // Once it has reached the cluster, a follower outlasts any outage.
    if (!arguments.follow || !error->retry || !printed) return failure_of_read(*error);
    std::cerr << "metalog: still trying: " << describe(*error) << '\n';
  }
  return printed.value_or(Status());
}

Status latest(const Arguments& arguments, Client& client) {
  client::Read read = client::Read::latest(arguments.tag);
  read.upto = arguments.upto;
  const auto page = client.read(read);
  if (!page) return failure_of_read(page.error());
  return print(page->empty() && arguments.json ? "null\n" : lines_of(*page, arguments.json));
}

Status tail(const Arguments& arguments, Client& client) {
  const auto seq = client.tail();
  if (!seq) return failure_of(seq.error());
  return print(arguments.json ? text("{\"seq\":", *seq, "}\n") : text(*seq, '\n'));
}

// The forgetting has succeeded, so a failure of this list doesn't fail the command.
Status name_spared_tags(SeqNum before, Client& client) {
  std::string lines;
  size_t count = 0;
  size_t unnamed = 0;
  for (std::string cursor = wire::SparedPlace{.before = before}.cursor(); !cursor.empty();) {
    const auto page = client.held({.cursor = cursor});
    if (!page)
      return print(text("It has spared any tag that was released after the trim, but can't name those: ",
                        page.error().message, '\n'));
    for (const client::HeldTag& spared : page->tags) {
      if (spared.tag.starts_with(wire::kDispatchersPrefix)) continue;
      ++count;
      unnamed += spared.tag.empty() ? 1 : 0;
      if (spared.tag.empty()) continue;
      append_escaped(lines += "  ", spared.tag);
      lines += '\n';
    }
    cursor = page->cursor;
  }
  if (count == 0) return print("The tags are forgotten.\n");
  return print(
      text("It has spared these tags, which were released after the trim. A higher --before forgets them:\n",
           lines, unnamed == 0 ? "" : text("  ", unnamed, " whose names are no longer stored\n")));
}

Status trim(const Arguments& arguments, Client& client) {
  const auto done = client.trim({.before = arguments.before.value_or(0), .forget = arguments.forget});
  if (!done) return failure_of(done.error());
  if (!arguments.wait) return {};
  const SeqNum before(arguments.before.value_or(0));
  const Status ended =
      see_through(client, wire::TrimCommand{before, true}, "The forgetting is over.", {.was_accepted = true});
  return ended ? name_spared_tags(before, client) : ended;
}

Status release(const Arguments& arguments, Client& client) {
  const auto done =
      client.release({.tag = arguments.tag, .before = arguments.before, .upto = arguments.upto});
  return done ? Status() : failure_of(done.error());
}

// A key's writers copy its state into each new record, so it is cleared first.
client::Reply<client::Erased> erase_key(const std::string& key, Client& client) {
  // A token that may not erase must change nothing.
  if (const auto allowed = client.erase({.tag = key, .upto = 0}); !allowed) return allowed.error();
  const std::string target = "/v1/state/clear?key=" + boost::urls::encode(key, boost::urls::unreserved_chars);
  const auto cleared = client.api({"POST", target, "", text(random_id())});
  if (!cleared) return cleared.error();
  auto erased = client.erase({.tag = key, .upto = json::View::of(cleared->body)["upto"].count()});
  if (!erased) return client::failure_of_wait(erased.error());
  return erased;
}

Status erase(const Arguments& arguments, Client& client) {
  const auto erased = arguments.is_key ? erase_key(arguments.tag, client)
                                       : client.erase({.tag = arguments.tag, .upto = arguments.upto});
  if (!erased) return failure_of(erased.error());
  if (!arguments.wait) return {};
  return see_through(client, wire::EraseCommand{arguments.tag, SeqNum(erased->upto)},
                     "No storage node's disk has the data any more.",
                     {.most_timeouts = 1, .was_accepted = true, .for_operator = arguments.target.timeout()});
}

std::string line_of(const client::HeldTag& held, bool as_json) {
  const uint64_t now_ms = unix_time_ms();
  if (as_json) return json::of(held, now_ms) + '\n';
  std::string out;
  append_escaped(out, held.tag);
  return out + text('\t', json::age_ms(held, now_ms) / 1000, " s\t", held.records, " records\t", held.bytes,
                    " bytes\n");
}

Status held(const Arguments& arguments, Client& client) {
  for (std::string cursor;;) {
    const auto page = client.held({.prefix = arguments.tag, .cursor = cursor});
    if (!page) return failure_of(page.error());
    std::string out;
    for (const client::HeldTag& held : page->tags) {
      if (!arguments.tag.empty() || !held.tag.starts_with(wire::kDispatchersPrefix))
        out += line_of(held, arguments.json);
    }
    cursor = page->cursor;
    if (Status status = print(out); !status || cursor.empty()) return status;
  }
}

}  // namespace

void add_record_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add = [&](const char* name, const char* description,
                       Status (*action)(const Arguments&, Client&)) {
    CLI::App* command = app.add_subcommand(name, description);
    arguments->target.add_options(*command);
    if (action != trim && action != release && action != erase)
      command->add_flag("--json", arguments->json, "Print JSON");
    on_run(*command, [arguments, action] {
      return arguments->target.with_client([&](Client& client) { return action(*arguments, client); });
    });
    return command;
  };
  const auto number = [](CLI::App* command, const char* name, auto& value, const char* description) {
    return command->add_option(name, value, description)->transform(whole_number());
  };

  CLI::App* command = add("append", "Append a record, and print its sequence number", append);
  command->add_option("TAG", arguments->tag, "The record's home tag")->required();
  command->add_option_function<std::string>(
      "DATA", [arguments](const std::string& data) { arguments->data = data; }, "Default: standard input");
  command->add_option("--id", arguments->id, "A request ID, which makes it safe to repeat")
      ->check(not_empty());
  command->add_option("--also", arguments->also, "A further tag; may be repeated")->allow_extra_args(false);
  number(command, "--if-last", arguments->if_last, "Only if this is the tag's last record; 0 means none");
  auto* hold = command->add_flag("--hold", arguments->hold, "From now on, trims pass over the tag's records");
  auto* if_new =
      command->add_flag("--hold-if-new", arguments->hold_if_new, "The same, if this is its first record")
          ->excludes(hold);
  auto* releases = command->add_flag("--release", arguments->release, "End the tag's hold with this record")
                       ->excludes(hold)
                       ->excludes(if_new);
  command->add_flag("--end-workflow", arguments->end_workflow, "The same, for a workflow's own result")
      ->excludes(hold)
      ->excludes(if_new)
      ->excludes(releases);

  command = add("read", "Print a tag's records, or the whole log's", read);
  auto* tag = command->add_option("TAG", arguments->tag, "Default: the whole log")->check(not_empty());
  number(command, "--after", arguments->after, "Only records after this sequence number");
  auto* upto = number(command, "--upto", arguments->upto, "Only records up to this sequence number");
  number(command, "--limit", arguments->limit, "At most this many records");
  command->add_option("--id", arguments->id, "Only the record with this request ID")
      ->check(not_empty())
      ->needs(tag);
  command->add_option("--prefix", arguments->prefix, "Only records with a tag that begins with this")
      ->excludes(tag);
  add_share_option(*command, arguments->share)->excludes(tag);
  command->add_flag("--batches", arguments->batches, "Mark the records whose atomic batch continues")
      ->excludes(tag);
  auto* backward = command->add_flag("--backward", arguments->backward, "Newest first");
  command->add_flag("--follow", arguments->follow, "Go on to wait for new records")->excludes(backward, upto);

  command = add("latest", "Print a tag's last record, or the whole log's", latest);
  command->add_option("TAG", arguments->tag, "Default: the whole log")->check(not_empty());
  number(command, "--upto", arguments->upto, "The last one up to this sequence number");

  add("tail", "Print the last sequence number", tail);

  command = add("trim", "Delete the records below a sequence number, for good", trim);
  number(command, "--before", arguments->before, "The first sequence number to keep")->required();
  auto* forget = command->add_flag("--forget", arguments->forget,
                                   "Make wholly trimmed tags new again, after retention.ids");
  command
      ->add_flag("--wait", arguments->wait,
                 "Return only once the tags are forgotten, and name those that were spared")
      ->needs(forget);

  command = add("release", "End a tag's hold, so that trims take its records", release);
  command->add_option("TAG", arguments->tag, "The held tag")->required();
  number(command, "--before", arguments->before, "Give up only the records below this, and keep the hold");
  number(command, "--upto", arguments->upto, "End no hold after this sequence number. Default: the tail");

  command = add("held", "List the held tags, with the age of their oldest record and their size", held);
  command->add_option("PREFIX", arguments->tag, "Only the tags that begin with this");

  command = add("erase", "Remove the data of a tag's records, for good", erase);
  command->add_option("TAG", arguments->tag, "Their home tag")->required();
  number(command, "--upto", arguments->upto, "Only records up to this sequence number. Default: the tail");
  command->add_flag("--key", arguments->is_key, "The tag is a key of shared state, which may be in use")
      ->excludes("--upto");
  command->add_flag("--wait", arguments->wait, "Return only once no storage node's disk has the data");
}

}  // namespace metalog::cli

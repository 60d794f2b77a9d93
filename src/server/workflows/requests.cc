#include "server/workflows/requests.h"

#include <nlohmann/json.hpp>
#include <random>

#include "client/json/answers.h"
#include "common/base/text.h"
#include "common/wire/workflow.h"
#include "server/workflows/notes.h"

namespace metalog::dispatcher {
namespace {

using client::Hold;
using Json = nlohmann::json;

constexpr Bytes kInputId = "input";
constexpr Bytes kFormat = R"("workflow_format":2)";
constexpr int kMostLevels = 499;

client::Error invalid(std::string message) {
  return {.code = ErrorCode::kInvalid, .message = std::move(message)};
}

client::Error started_later() {
  return {.retry = true,
          .message = "the workflow may have started after this call began, so nothing was done"};
}

// For valid JSON. The parser could tell it through a callback, but then takes quadratic time for long lists.
int levels_of(Bytes json) {
  int depth = 0;
  int deepest = 0;
  bool in_string = false;
  for (size_t i = 0; i < json.size(); ++i) {
    const char letter = json[i];
    i += letter == '\\' ? 1 : 0;
    in_string ^= letter == '"';
    if (!in_string) depth += int{letter == '[' || letter == '{'} - int{letter == ']' || letter == '}'};
    deepest = std::max(deepest, depth);
  }
  return deepest;
}

// A run would pass over what it can't read, so it is refused here. No text at all means null.
Reply<Bytes> checked_value(Bytes value) {
  if (constexpr Bytes kByteOrderMark = "\xef\xbb\xbf"; value.starts_with(kByteOrderMark))
    value.remove_prefix(kByteOrderMark.size());
  if (value.empty()) return Bytes("null");
  // The parser would take a zero byte for the end, and pass over a second mark.
  const bool plain = value.find('\0') == Bytes::npos && value[0] != '\xef';
  if (!plain || !Json::accept(value))
    return invalid(R"(the value isn't JSON in UTF-8. Text needs its double quotes, as in '"cleared"')");
  if (levels_of(value) > kMostLevels)
    return invalid(text("the value has more than ", kMostLevels, " levels"));
  return value;
}

// Nothing if the text is empty.
std::string field(Bytes name, Bytes content) {
  if (content.empty()) return "";
  std::string out = text(",\"", name, "\":");
  json::append_string(out, content);
  return out;
}

client::Read by_id(const Addressee& to, Bytes id) {
  client::Read read = client::Read::by_id(to.id, id);
  read.timeout = to.timeout;
  return read;
}

// A trim ends the protection of an ID, so the start is conditional on a history that has no input.
void start_after(Log& log, const Addressee& to, const std::string& input, uint64_t last,
                 const Callback<bool>& done) {
  const std::array<client::Batch::Entry, 2> entries{{{input, kInputId}, {"{}", kStartId}}};
  log.append({to.id, entries, last, to.timeout, Hold::kHold, to.passed},
             [=, &log](const Reply<client::Appended>& reply) {
               if (reply) return done(!reply->duplicate);
               const client::Error& error = reply.error();
               if (error.code == ErrorCode::kIdReused) return done(false);
               if (error.code != ErrorCode::kConflict) return done(error);
               log.read(by_id(to, kInputId), [=, &log, actual = error.seq](const Reply<client::Page>& page) {
                 if (!page && page.error().code != ErrorCode::kTrimmed) return done(page.error());
                 page && page->empty() ? start_after(log, to, input, actual, done) : done(false);
               });
             });
}

// One cancellation, from its first read to its last append.
class Cancellation : public std::enable_shared_from_this<Cancellation> {
 public:
  Cancellation(Log& log, Addressee to, Bytes reason, bool force, Callback<bool> done)
      : log_(log), to_(std::move(to)), reason_(reason), force_(force), done_(std::move(done)) {}

  void look_back(std::optional<uint64_t> upto, uint32_t limit) {
    log_.read({.tag = to_.id, .upto = upto, .limit = limit, .backward = true, .timeout = to_.timeout},
              [self = shared_from_this(), upto, limit](const Reply<client::Page>& page) {
                if (page) return self->on_page(*page, limit);
                if (page.error().code != ErrorCode::kTrimmed) return self->done_(page.error());
                // A page that reaches what a checkpoint has released fails whole.
                limit > 1 ? self->look_back(upto, limit / 2) : self->on_gone(page.error());
              });
  }

 private:
  void on_page(const client::Page& page, uint32_t limit) {
    for (const client::Record& record : page) {
      if (record.tag != to_.id) continue;
      if (record.id == wire::kResultId) return done_(false);
      if (!begins_round(record.id)) continue;
      if (to_.upto && record.seq > *to_.upto) return done_(started_later());
      return force_ ? end(record.data) : ask();
    }
    page.more ? look_back(page.next, limit) : done_(invalid("no workflow with this ID has been started"));
  }

  // It may have been erased while it waited, and would then be listed for good.
  void on_gone(client::Error error) {
    if (force_) return end("{}");
    error.message =
        "the workflow's history is trimmed or erased. If it is still listed, cancel it with force";
    done_(error);
  }

  static bool begins_round(Bytes id) {
    const Bytes unnumbered = id.substr(std::min(id.find_first_not_of("0123456789"), id.size()));
    return id == kInputId || id == "checkpoint" || unnumbered == "/checkpoint";
  }

  void ask() { append(kCancelId, text('{', kFormat, field("reason", reason_), '}'), Hold::kUnchanged); }

  // A parent that awaits the workflow must hear first, or a crash in between would leave it waiting.
  void end(Bytes input) {
    const std::string result =
        text(R"({"classes":["Cancelled"])",
             field("error", reason_.empty() ? "the workflow was cancelled" : reason_), '}');
    const Json round = Json::parse(input, nullptr, false);
    const auto parents = [&](const char* path) {
      const Json::json_pointer pointer(path);
      return round.contains(pointer) && round[pointer].is_string() ? round[pointer].get<std::string>() : "";
    };
    const Addressee parent{parents("/parent/id"), to_.timeout};
    const std::string note = parents("/parent/note");
    if (parent.id.empty() || note.empty()) return record_result(result);
    const Bytes also = to_.id;
    const client::Batch::Entry entry{result, note, {&also, 1}};
    log_.append({parent.id, {&entry, 1}, {}, to_.timeout, Hold::kUnchanged, to_.passed},
                [=, self = shared_from_this()](const Reply<client::Appended>& told) {
                  if (told) return self->record_result(result);
                  told.error().code == ErrorCode::kIdReused ? self->end_as_told(parent, note)
                                                            : self->done_(told.error());
                });
  }

  // The workflow has just told its parent another outcome.
  void end_as_told(const Addressee& parent, Bytes note) {
    log_.read(by_id(parent, note), [self = shared_from_this()](const Reply<client::Page>& page) {
      if (!page) return self->done_(page.error());
      const std::optional<client::Record> told = page->first();
      told ? self->record_result(told->data)
           : self->done_(invalid("its parent's history has just been deleted"));
    });
  }

  void record_result(Bytes data) { append(wire::kResultId, data, Hold::kRelease); }

  void append(Bytes id, Bytes data, Hold hold) {
    log_.append_one(
        {.tag = to_.id, .data = data, .id = id, .timeout = to_.timeout, .passed = to_.passed, .hold = hold},
        [self = shared_from_this()](const Reply<client::Appended>& reply) {
          if (reply) return self->done_(true);
          // Another cancellation came first, or another result.
          reply.error().code == ErrorCode::kIdReused ? self->done_(!self->force_)
                                                     : self->done_(reply.error());
        });
  }

  Log& log_;
  const Addressee to_;
  const std::string reason_;
  const bool force_;
  const Callback<bool> done_;
};

}  // namespace

void start_workflow(Log& log, const Addressee& to, Bytes input, Bytes name, const Callback<bool>& done) {
  const Reply<Bytes> value = checked_value(input);
  if (!value) return done(value.error());
  start_after(log, to, text(R"({"value":)", *value, ',', kFormat, field("name", name), '}'), 0, done);
}

void signal_workflow(Log& log, const Addressee& to, Bytes event, Bytes value, Bytes signal_id,
                     Callback<client::Appended> done) {
  const Reply<Bytes> checked = checked_value(value);
  if (!checked) return done(checked.error());
  if (event.empty()) return done(invalid("the event's name is empty"));
  std::string id = text(wire::kSignalPrefix, signal_id);
  if (std::random_device random; signal_id.empty())
    id += text(std::hex, random(), random(), random(), random());
  log.append_one({.tag = to.id,
                  .data = text(R"({"value":)", *checked, field("event", event), '}'),
                  .id = id,
                  .timeout = to.timeout,
                  .passed = to.passed,
                  .hold = Hold::kHoldIfNew},
                 std::move(done));
}

void cancel_workflow(Log& log, const Addressee& to, Bytes reason, bool force, Callback<bool> done) {
  constexpr uint32_t kPageRecords = 1024;
  // No tag at all would read the whole log.
  if (const auto broken = broken_tag_limit(to.id)) return done(invalid(broken->message));
  std::make_shared<Cancellation>(log, to, reason, force, std::move(done))
      ->look_back(std::nullopt, kPageRecords);
}

}  // namespace metalog::dispatcher

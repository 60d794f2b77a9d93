#include "server/workflows/requests.h"

#include <nlohmann/json.hpp>
#include <random>

#include "client/json/answers.h"
#include "client/json/view.h"
#include "common/base/text.h"
#include "common/wire/workflow.h"
#include "server/workflows/notes.h"
#include "server/workflows/standing.h"

namespace metalog::dispatcher {
namespace {

using client::Hold;
using Json = nlohmann::json;
using State = Standing::State;

constexpr Bytes kFormat = R"("workflow_format":2)";
constexpr size_t kMostLevels = 499;

client::Error invalid(std::string message) {
  return {.code = ErrorCode::kInvalid, .message = std::move(message)};
}

client::Error unstarted() { return invalid("no workflow with this ID has been started"); }

client::Error gone(const Standing& standing) {
  return {.code = ErrorCode::kTrimmed,
          .seq = standing.trimmed_before,
          .message = "the workflow's history is trimmed or erased"};
}

std::string random_id(Bytes prefix) {
  std::random_device random;
  return text(prefix, std::hex, random(), random(), random(), random());
}

client::Error started_later() {
  return {.retry = true,
          .message = "the workflow may have started after this call began, so nothing was done"};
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
  if (json::View::of(value).levels() > kMostLevels)
    return invalid(text("the value has more than ", kMostLevels, " levels"));
  return value;
}

// Nothing if the text is empty.
std::string field(Bytes name, Bytes content) {
  return content.empty() ? "" : text(",\"", name, "\":", json::quoted(content));
}

client::Read by_id(const Addressee& to, Bytes id) {
  client::Read read = client::Read::by_id(to.id, id);
  read.timeout = to.timeout;
  return read;
}

// A workflow that its own process has run so far has an input and no start. The cluster takes it over.
void adopt(Log& log, const Addressee& to, const Callback<bool>& done) {
  const auto on_standing = [=, &log](const Reply<Standing>& standing) {
    if (!standing) return done(standing.error());
    if (standing->state != State::kLive || standing->dispatched) return done(false);
    const client::Batch::Entry start{"{}", kStartId};
    log.append({to.id, {&start, 1}, standing->last, to.timeout, Hold::kHold, to.passed},
               [=, &log](const Reply<client::Appended>& reply) {
                 if (reply || reply.error().code == ErrorCode::kIdReused) return done(false);
                 reply.error().code == ErrorCode::kConflict ? adopt(log, to, done) : done(reply.error());
               });
  };
  log.read(by_id(to, kStartId), [=, &log](const Reply<client::Page>& start) {
    if (!start && start.error().code != ErrorCode::kTrimmed) return done(start.error());
    start && start->empty() ? read_standing(log, to.id, to.timeout, on_standing) : done(false);
  });
}

// A trim ends the protection of an ID, so the start is conditional on a history that has no input.
void start_after(Log& log, const Addressee& to, const std::string& input, uint64_t last,
                 const Callback<bool>& done) {
  const std::array<client::Batch::Entry, 2> entries{{{input, kInputId}, {"{}", kStartId}}};
  log.append({to.id, entries, last, to.timeout, Hold::kHold, to.passed},
             [=, &log](const Reply<client::Appended>& reply) {
               if (reply) return done(!reply->duplicate);
               const client::Error& error = reply.error();
               if (error.code == ErrorCode::kIdReused) return adopt(log, to, done);
               if (error.code != ErrorCode::kConflict) return done(error);
               log.read(by_id(to, kInputId), [=, &log, actual = error.seq](const Reply<client::Page>& page) {
                 if (!page && page.error().code != ErrorCode::kTrimmed) return done(page.error());
                 page && page->empty() ? start_after(log, to, input, actual, done) : done(false);
               });
             });
}

// The workflow has ended, or a record with that request ID has been erased.
bool is_too_late(const client::Error& error) {
  return error.code == ErrorCode::kEnded ||
         (error.code == ErrorCode::kTrimmed && !error.retry && error.outcome == client::Outcome::kNotApplied);
}

// A child's result, from its note to its parent. The values keep their spelling.
std::string own_outcome(Bytes note) {
  const auto told = json::View::of(note);
  const json::View own = told["own"];
  if (!own.is_object()) return std::string(note);
  std::map<std::string, Bytes> fields;
  const auto take = [&](const json::View& name, const json::View& value) {
    fields[name.text()] = value.spelling();
  };
  told.for_each_member(take);
  own.for_each_member(take);
  fields.erase("own");
  std::string outcome;
  for (const auto& [name, value] : fields)
    outcome += text(outcome.empty() ? "" : ",", json::quoted(name), ':', value);
  return '{' + outcome + '}';
}

// One cancellation, from its first read to its last append.
class Cancellation : public std::enable_shared_from_this<Cancellation> {
 public:
  Cancellation(Log& log, Addressee to, Bytes reason, bool force, Callback<bool> done)
      : log_(log), to_(std::move(to)), reason_(reason), force_(force), done_(std::move(done)) {}

  void begin() {
    read_standing(log_, to_.id, to_.timeout, [self = shared_from_this()](const Reply<Standing>& standing) {
      standing ? self->on_standing(*standing) : self->done_(standing.error());
    });
  }

 private:
  void on_standing(const Standing& standing) {
    if (standing.state == State::kUnstarted) return done_(unstarted());
    if (standing.state == State::kEnded) return done_(false);
    if (standing.state == State::kGone)
      return force_ ? append(wire::kResultId, kLostResult, Hold::kRelease) : done_(gone(standing));
    if (to_.upto && standing.round > *to_.upto) return done_(started_later());
    force_ ? end(standing)
           : append(kCancelId, text('{', kFormat, field("reason", reason_), '}'), Hold::kHoldIfNew);
  }

  // A parent that awaits the workflow must hear first, or a crash in between would leave it waiting.
  void end(const Standing& standing) {
    untaken_ = text(R"({"count":)", standing.untaken, R"(,"signals":[],"seen":)", standing.untaken_at, '}');
    const std::string error = field("error", reason_.empty() ? "the workflow was cancelled" : reason_);
    const std::string result = text(R"({"classes":["Cancelled"])", error, '}');
    const Addressee parent{standing.parent, to_.timeout};
    const std::string note = standing.parent_note;
    if (parent.id.empty() || note.empty()) return record_result(result);
    // `Cancelled` would tell the parent that it was cancelled itself.
    const std::string outcome =
        text(R"({"classes":["ChildCancelled"])", error, R"(,"own":{"classes":["Cancelled"]}})");
    const Bytes also = to_.id;
    const client::Batch::Entry entry{outcome, note, {&also, 1}};
    log_.append({parent.id, {&entry, 1}, {}, to_.timeout, Hold::kHoldIfNew, to_.passed},
                [=, self = shared_from_this()](const Reply<client::Appended>& told) {
                  if (told || is_too_late(told.error())) return self->record_result(result);
                  told.error().code == ErrorCode::kIdReused ? self->end_as_told(parent, note)
                                                            : self->done_(told.error());
                });
  }

  // The workflow has just told its parent another outcome.
  void end_as_told(const Addressee& parent, Bytes note) {
    log_.read(by_id(parent, note), [self = shared_from_this()](const Reply<client::Page>& page) {
      if (!page) return self->done_(page.error());
      const std::optional<client::Record> told = page->first();
      told ? self->record_result(own_outcome(told->data))
           : self->done_(invalid("its parent's history has just been deleted"));
    });
  }

  // No run lists the signals that are left, so all since the last count are given as untaken.
  void record_result(Bytes data) {
    const std::array<client::Batch::Entry, 2> entries{{{untaken_, kUntakenId}, {data, wire::kResultId}}};
    append(entries, Hold::kRelease);
  }

  void append(Bytes id, Bytes data, Hold hold) {
    const client::Batch::Entry entry{data, id};
    append({&entry, 1}, hold);
  }

  void append(std::span<const client::Batch::Entry> entries, Hold hold) {
    log_.append({to_.id, entries, {}, to_.timeout, hold, to_.passed},
                [self = shared_from_this()](const Reply<client::Appended>& reply) {
                  if (reply) return self->done_(true);
                  if (is_too_late(reply.error())) return self->done_(false);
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
  std::string untaken_;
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
  const std::string id =
      signal_id.empty() ? random_id(wire::kSignalPrefix) : text(wire::kSignalPrefix, signal_id);
  log.append_one({.tag = to.id,
                  .data = text(R"({"value":)", *checked, field("event", event), '}'),
                  .id = id,
                  .timeout = to.timeout,
                  .passed = to.passed,
                  .hold = Hold::kHoldIfNew},
                 std::move(done));
}

void cancel_workflow(Log& log, const Addressee& to, Bytes reason, bool force, Callback<bool> done) {
  std::make_shared<Cancellation>(log, to, reason, force, std::move(done))->begin();
}

void retry_workflow(Log& log, const Addressee& to, const Callback<bool>& done) {
  read_standing(log, to.id, to.timeout, [=, &log](const Reply<Standing>& standing) {
    if (!standing) return done(standing.error());
    if (standing->state == State::kEnded) return done(false);
    if (standing->state != State::kLive)
      return done(standing->state == State::kGone ? gone(*standing) : unstarted());
    if (!standing->dispatched && !standing->checkpointed)
      return done(invalid("the cluster doesn't run this workflow. `metalog workflows start` hands it over"));
    log.append_one({.tag = to.id,
                    .data = "{}",
                    .id = random_id(kRetryPrefix),
                    .timeout = to.timeout,
                    .passed = to.passed,
                    .hold = Hold::kHoldIfNew},
                   [done](const Reply<client::Appended>& reply) {
                     reply || is_too_late(reply.error()) ? done(reply.ok()) : done(reply.error());
                   });
  });
}

}  // namespace metalog::dispatcher

#include "server/workflows/history/requests.h"

#include <nlohmann/json.hpp>
#include <random>

#include "common/base/json_view.h"
#include "common/base/text.h"
#include "common/wire/chosen_ids.h"
#include "common/wire/workflow.h"
#include "server/workflows/base/fan_out.h"
#include "server/workflows/history/request_parts.h"
#include "server/workflows/history/summary.h"

namespace metalog::dispatcher {
namespace {

using client::Hold;
using Json = nlohmann::json;
using State = Standing::State;

constexpr size_t kMostLevels = 499;

// All are equally long, so that a simulation's seed gives the same run each time.
std::string random_id(Bytes prefix) {
  std::random_device random;
  std::string id(prefix);
  for (int part = 0; part < 4; ++part) id += text(std::hex, random() | 1U << 31);
  return id;
}

// The parser would round a longer number, and so take two for one.
bool has_long_number(Bytes text) {
  constexpr int kExactDigits = 18;
  const auto is_digit = [](char letter, char /*any*/) { return letter >= '0' && letter <= '9'; };
  return std::search_n(text.begin(), text.end(), kExactDigits + 1, '0', is_digit) != text.end();
}

// The SDKs spell the same signal otherwise.
bool is_same_signal(Bytes recorded, Bytes sent) {
  const auto first = json::View::of(recorded);
  const auto second = json::View::of(sent);
  if (first["event"].text() != second["event"].text() || first.levels() != second.levels()) return false;
  const Bytes first_value = first["value"].exists() ? first["value"].spelling() : "null";
  const Bytes second_value = second["value"].spelling();
  if (first_value == second_value) return true;
  return !has_long_number(first_value) &&
         Json::parse(first_value, nullptr, false) == Json::parse(second_value, nullptr, false);
}

// A workflow that its own process has run so far has an input and no start. The cluster takes it over.
// Once its condition has been overtaken, the shard alone keeps that from a workflow which has ended.
void adopt(Log& log, const Addressee& to, const Callback<bool>& done, bool was_overtaken = false) {
  // A token that may only append can't look, and its repeated start is no error.
  const auto fail = [done](const client::Error& error) {
    error.code == ErrorCode::kForbidden ? done(false) : done(error);
  };
  const auto on_standing = [=, &log](const Reply<Standing>& standing) {
    if (!standing) return fail(standing.error());
    if (standing->state != State::kLive || standing->dispatched || standing->evidence == 0)
      return done(false);
    const client::Batch::Entry start{"{}", kStartId};
    const std::optional<uint64_t> last = was_overtaken ? std::nullopt : std::optional(standing->last);
    log.append(
        {to.id, {&start, 1}, last, {}, Hold::kHold, to.passed},
        [=, &log](const Reply<client::Appended>& reply) {
          if (reply || reply.error().code == ErrorCode::kIdReused || reply.error().code == ErrorCode::kEnded)
            return done(false);
          reply.error().code == ErrorCode::kConflict ? adopt(log, to, after(reply.error(), done), true)
                                                     : done(reply.error());
        });
  };
  // After a trim, only the newest checkpoint says whether it had a start.
  log.read(client::Read::by_id(to.id, kStartId), [=, &log](const Reply<client::Page>& start) {
    if (!start && start.error().code != ErrorCode::kTrimmed) return fail(start.error());
    start && !start->empty() ? done(false) : read_standing(log, to.id, on_standing);
  });
}

// The records that a tag has lost needn't have been a workflow's.
void adopt_if_begun(Log& log, const Addressee& to, const Callback<bool>& done) {
  read_standing(log, to.id, [=, &log](const Reply<Standing>& standing) {
    if (!standing && standing.error().code != ErrorCode::kForbidden) return done(standing.error());
    if (!standing || standing->state != State::kGone) return adopt(log, to, done);
    client::Error error = gone(*standing);
    error.message = "the tag has lost records, so it can't be started, and it is unknown whether it has run";
    done(error);
  });
}

struct Start {
  std::string input;
  std::string note;  // Its nonce tells a repeat of this start from another's.
  std::string witness;
};

// The cluster's name is part of the key, so that two clusters give an outside system different keys.
Start start_of(const Log& log, Bytes value, const StartOptions& options) {
  const uint64_t name = log.cluster_name().value_or(0);
  const std::string key =
      name == 0 ? options.key
                : text(wire::kClusterKeyPrefix, std::hex, name, options.key.empty() ? "" : "/", options.key);
  const std::string traits = options.traits.fields();
  return {.input = text(R"({"value":)", value, ',', kStartFormatField, field("name", options.name),
                        field("key", key), traits, options.is_restored ? R"(,"restored":true)" : "", '}'),
          .note = text(R"({"nonce":")", random_id(""), '"', traits, '}'),
          .witness = options.witness};
}

// Signals could keep overtaking a condition, so only the first attempt has one. The shard refuses the second
// if the tag has an input, or has lost records among which one may have been.
void append_start(Log& log, const Addressee& to, const Start& start, std::optional<uint64_t> last,
                  const Callback<bool>& done) {
  const Bytes witness = start.witness;
  const std::array<client::Batch::Entry, 2> entries{
      {{start.input, kInputId, {&witness, witness.empty() ? 0U : 1U}}, {start.note, kStartId}}};
  log.append(
      {to.id, entries, last, {}, Hold::kHold, to.passed}, [=, &log](const Reply<client::Appended>& reply) {
        if (reply) return done(true);
        const client::Error& error = reply.error();
        const Callback<bool> finish = after(error, done);
        // A schedule's times are its own, and it must not stop at one.
        if (error.code == ErrorCode::kEnded && start.witness.empty()) return adopt_if_begun(log, to, finish);
        if (error.code == ErrorCode::kIdReused || error.code == ErrorCode::kEnded)
          return adopt(log, to, finish);
        error.code == ErrorCode::kConflict ? append_start(log, to, start, std::nullopt, finish) : done(error);
      });
}

// Nothing, which stands for all, if the run may have had more than it could name.
std::string halting_steps(const Summary& summary) {
  if (!summary.failure || summary.failure->claims.size() == FailedCall::kMostClaims) return "";
  std::string names;
  for (const auto& [end, step] : summary.blocking_claims)
    names += (names.empty() ? "" : ",") + json::quoted(step);
  return text(R"(,"steps":[)", names, ']');
}

void append_unless_taken(Log& log, const Addressee& to, const std::string& id, const std::string& data,
                         const FanOut::Finish& finish) {
  log.append_one({.tag = to.id, .data = data, .id = id, .passed = to.passed},
                 [finish](const Reply<client::Appended>& reply) {
                   const bool is_there = reply || reply.error().code == ErrorCode::kIdReused;
                   finish(is_there ? std::nullopt : std::optional(reply.error()));
                 });
}

}  // namespace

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

void start_workflow(Log& log, const Addressee& to, Bytes input, const StartOptions& options,
                    const Callback<bool>& done) {
  const Reply<Bytes> value = checked_value(input);
  if (!value) return done(value.error());
  if (log.cluster_name()) return append_start(log, to, start_of(log, *value, options), 0, done);
  log.read(client::Read::tail(), [=, &log, kept = std::string(*value)](const Reply<client::Page>& tail) {
    tail ? append_start(log, to, start_of(log, kept, options), 0, done) : done(tail.error());
  });
}

void signal_workflow(Log& log, const Addressee& to, Bytes event, Bytes value, Bytes signal_id,
                     const Callback<client::Appended>& done) {
  const Reply<Bytes> checked = checked_value(value);
  if (!checked) return done(checked.error());
  if (event.empty()) return done(invalid("the event's name is empty"));
  const std::string id = signal_id.empty() ? random_id(text(wire::kSignalPrefix, wire::kDrawnIdPrefix))
                                           : text(wire::kSignalPrefix, signal_id);
  const std::string data = text(R"({"value":)", *checked, field("event", event), '}');
  const auto on_reply = [=, &log](const Reply<client::Appended>& reply) {
    if (!reply && was_trimmed(reply.error())) return done(client::Appended{0, true});
    if (reply || reply.error().code != ErrorCode::kIdReused) return done(reply);
    log.read(client::Read::by_id(to.id, id), [=](const Reply<client::Page>& page) {
      const std::optional<client::Record> first = page ? page->first() : std::nullopt;
      first&& is_same_signal(first->data, data) ? done(client::Appended{first->seq, true}) : done(reply);
    });
  };
  log.append_one({.tag = to.id, .data = data, .id = id, .passed = to.passed, .hold = Hold::kHoldIfNew},
                 on_reply);
}

void retry_workflow(Log& log, const Addressee& to, const Callback<bool>& done) {
  read_standing_of_any_tag(log, to.id, [=, &log](const Reply<Standing>& standing) {
    if (!standing) return done(standing.error());
    if (standing->state == State::kEnded) return done(false);
    if (standing->state != State::kLive)
      return done(standing->state == State::kGone ? gone(*standing) : unstarted());
    if (!standing->dispatched)
      return done(invalid("the cluster doesn't run this workflow. `metalog workflows start` hands it over"));
    log.append_one({.tag = to.id,
                    .data = text('{', kFormatField, standing->traits.fields(), '}'),
                    .id = random_id(kRetryPrefix),
                    .passed = to.passed,
                    .hold = Hold::kHoldIfNew},
                   [done](const Reply<client::Appended>& reply) {
                     reply || is_too_late(reply.error()) ? done(reply.ok()) : done(reply.error());
                   });
  });
}

void move_workflow(Log& log, const Addressee& to, Bytes version, const Callback<bool>& done) {
  log.append_one({.tag = to.id,
                  .data = version_data(version),
                  .id = text(kVersionPrefix, to.upto.value_or(0), '/', version),
                  .passed = to.passed,
                  .hold = Hold::kHoldIfNew},
                 [done](const Reply<client::Appended>& reply) {
                   reply || is_too_late(reply.error()) ? done(reply.ok()) : done(reply.error());
                 });
}

void abandon_claims_and_retry(Log& log, const Addressee& to, const Callback<bool>& done) {
  read_summary(log, to.id, Detail::kRow, [=, &log](const Reply<Summary>& summary) {
    if (!summary) return done(summary.error());
    if (!summary->is_halted()) return retry_workflow(log, to, done);
    // An SDK of 0.4.0 goes only by the claims' ends.
    const auto close = [&log, to, claims = summary->blocking_claims](size_t index,
                                                                     const FanOut::Finish& finish) {
      append_unless_taken(log, to, std::next(claims.begin(), static_cast<ptrdiff_t>(index))->first,
                          R"({"error":"an operator has closed this claim"})", finish);
    };
    const FanOut::Finish retry = [&log, to, rest = in_doubt(done)](const auto& error) {
      error ? rest(*error) : retry_workflow(log, to, rest);
    };
    const Bytes end = summary->blocking_claims.begin()->first;
    const Bytes round = end.substr(0, end.size() - without_round(end).size());
    const std::string id = text(round, kAbandonPrefix, summary->failure_seq);
    const std::string data = text(R"({"upto":)", summary->failure_seq, halting_steps(*summary), '}');
    FanOut::run(summary->blocking_claims.size(), close, [=, &log](const auto& error) {
      error ? retry(error) : append_unless_taken(log, to, id, data, retry);
    });
  });
}

}  // namespace metalog::dispatcher

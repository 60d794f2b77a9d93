#include "common/base/json_view.h"
#include "common/wire/workflow.h"
#include "server/workflows/history/erased_workflows.h"
#include "server/workflows/history/history_copy.h"
#include "server/workflows/history/notes.h"
#include "server/workflows/history/request_parts.h"
#include "server/workflows/history/untaken_signals.h"

namespace metalog::dispatcher {
namespace {

using client::Hold;
using Appended = Reply<client::Appended>;
using State = Standing::State;

// A run that meets it acts no more, and finishes the forced end if nothing else does.
constexpr Bytes kEndingId = "workflow/ending";
// An SDK that doesn't know this note would go on with the steps, so it must refuse the history.
constexpr Bytes kStopStepsData = R"({"workflow_format":7})";
// An earlier SDK's checkpoint would release this record, so that SDK must refuse the history.
constexpr Bytes kClosedData = R"({"workflow_format":7,"from_outside":true})";

client::Error started_later(uint64_t seq) {
  return {.code = ErrorCode::kConflict,
          .seq = seq,
          .message =
              "the workflow's round began after `upto`, and it may be a later workflow, so this attempt "
              "did nothing. Call again if you mean this one"};
}

bool is_later(const Addressee& to, uint64_t seq) { return to.upto && seq > *to.upto; }

// Of a workflow that hasn't ended.
std::optional<client::Error> refusal_for(const Addressee& to, const Standing& standing) {
  if (standing.state == State::kGone) return gone(standing);
  if (standing.state == State::kUnstarted || standing.evidence == 0) return unstarted();
  if (is_later(to, standing.round)) return started_later(standing.round);
  return std::nullopt;
}

// Another caller's note with this ID will do too, unless there is `if_taken`. The value is false if it comes
// too late.
void append_once(Log& log, const Addressee& to, Bytes id, Bytes data, const Callback<bool>& done,
                 const std::function<void()>& if_taken = nullptr) {
  log.append_one({.tag = to.id, .data = data, .id = id, .passed = to.passed, .hold = Hold::kHoldIfNew},
                 [done, if_taken](const Appended& reply) {
                   if (reply) return done(true);
                   if (reply.error().code == ErrorCode::kIdReused) return if_taken ? if_taken() : done(true);
                   is_too_late(reply.error()) ? done(false) : done(reply.error());
                 });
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

  void begin() { read_standing(log_, to_.id, then(&Cancellation::on_standing)); }

 private:
  // A callback that goes on with `next`, unless the request has failed.
  template <class T>
  Callback<T> then(void (Cancellation::*next)(const T&)) {
    return [self = shared_from_this(), next](const Reply<T>& reply) {
      reply ? (*self.*next)(*reply) : self->done_(reply.error());
    };
  }

  void on_standing(const Standing& standing) {
    standing_ = standing;
    if (standing.state == State::kEnded) return done_(false);
    if (standing.state == State::kGone && force_) return look_for_workflow();
    if (const auto refusal = refusal_for(to_, standing)) return done_(*refusal);
    if (force_) return find_parent();
    // A trim may have taken the first cancel, whose request ID would have kept this one out.
    if (standing.was_cancelled) return done_(true);
    append_once(log_, to_, kCancelId, note(), done_);
  }

  // Any tag may have lost records. Ending one that is no workflow would release the rest.
  void look_for_workflow() {
    if (standing_.evidence != 0) return end_lost(standing_.evidence);
    find_erased(log_, to_.id, kInputId, then(&Cancellation::on_erased_input));
  }

  void on_erased_input(const uint64_t& input) {
    input != 0 ? end_lost(input) : find_erased_workflow(log_, to_.id, then(&Cancellation::end_lost));
  }

  void end_lost(const uint64_t& evidence) {
    if (evidence == 0)
      return done_(invalid("the tag has lost records, and nothing shows that it is a workflow"));
    is_later(to_, evidence) ? done_(started_later(evidence)) : append_result(kLostResult);
  }

  // Whoever may append to the workflow could have named any parent, and this call may have wider rights. Once
  // a checkpoint has replaced the start, only the parent's own records can bear the claim out.
  void find_parent() {
    if (standing_.parent_is_proven) return tell_parent();
    if (standing_.parent.empty() || !standing_.checkpointed) return end();
    log_.read(client::Read::by_id(standing_.parent, standing_.parent_note),
              [self = shared_from_this()](const Reply<client::Page>& page) {
                if (!page && page.error().code != ErrorCode::kTrimmed) return self->done_(page.error());
                const std::optional<client::Record> told = page ? page->first() : std::nullopt;
                if (told && carries(*told, self->to_.id)) return self->record_result(own_outcome(told->data));
                read_standing(self->log_, self->standing_.parent,
                              self->then(&Cancellation::on_parents_standing));
              });
  }

  void on_parents_standing(const Standing& parent) {
    const auto child = parent.children.find(to_.id);
    child != parent.children.end() && child->second.note == standing_.parent_note ? tell_parent() : end();
  }

  std::string error_field() const {
    return field("error", reason_.empty() ? "the workflow was cancelled" : reason_);
  }

  // A parent that awaits the workflow must hear first, or a crash in between would leave it waiting.
  void tell_parent() {
    // `Cancelled` would tell the parent that it was cancelled itself.
    const std::string outcome =
        text(R"({"classes":["ChildCancelled"])", error_field(), R"(,"own":{"classes":["Cancelled"]}})");
    const Bytes also = to_.id;
    const client::Batch::Entry entry{outcome, standing_.parent_note, {&also, 1}};
    log_.append({standing_.parent, {&entry, 1}, {}, {}, Hold::kHoldIfNew, to_.passed},
                [self = shared_from_this()](const Appended& told) { self->on_told(told); });
  }

  void on_told(const Appended& told) {
    done_ = told ? in_doubt(done_, ". Its parent has been told already, so repeat the cancel")
                 : after(told.error(), done_);
    if (told || is_too_late(told.error())) return end();
    if (told.error().code != ErrorCode::kIdReused) return done_(told.error());
    log_.read(client::Read::by_id(standing_.parent, standing_.parent_note), then(&Cancellation::end_as_told));
  }

  // The workflow has just told its parent another outcome.
  void end_as_told(const client::Page& page) {
    const std::optional<client::Record> told = page.first();
    told ? record_result(own_outcome(told->data))
         : done_(invalid("its parent's history has just been deleted"));
  }

  void end() { record_result(text(R"({"classes":["Cancelled"])", error_field(), '}')); }

  void record_result(std::string result) {
    result_ = std::move(result);
    // The note to a parent has the workflow's tag too.
    standing_.parent.empty() ? list(standing_) : list_afresh();
  }

  void list_afresh() { read_standing(log_, to_.id, then(&Cancellation::list)); }

  void list(const Standing& standing) {
    if (standing.state == State::kEnded) return read_result();
    if (standing.state == State::kGone) return append_result(result_);
    last_ = standing.last;
    list_untaken(log_, to_.id, standing, then(&Cancellation::on_untaken));
  }

  void on_untaken(const std::string& untaken) {
    const std::array<client::Batch::Entry, 2> entries{{{untaken, kUntakenId}, {result_, wire::kResultId}}};
    const auto last = has_stopped_runs_ ? std::nullopt : std::optional(last_);
    log_.append({to_.id, entries, last, {}, Hold::kEndWorkflow, to_.passed},
                [self = shared_from_this()](const Appended& reply) {
                  if (!reply && reply.error().code == ErrorCode::kConflict && !self->has_stopped_runs_)
                    return self->stop_runs();
                  if (reply || reply.error().code != ErrorCode::kIdReused) return self->finish(reply);
                  // A run may have died between its own list and its result.
                  self->done_ = after(reply.error(), self->done_);
                  self->append_result(self->result_);
                });
  }

  // A run may have taken a signal since the list was made, and could keep failing the condition.
  void stop_runs() {
    has_stopped_runs_ = true;
    done_ = in_doubt(done_);
    const std::string data = note();
    log_.append_one(
        {.tag = to_.id, .data = data, .id = kEndingId, .passed = to_.passed, .hold = Hold::kHoldIfNew},
        [self = shared_from_this()](const Appended& reply) {
          if (reply || reply.error().code == ErrorCode::kIdReused) return self->list_afresh();
          self->finish(reply);
        });
  }

  // A run may have finished this end, or have had its own result under way.
  void read_result() {
    log_.read(client::Read::by_id(to_.id, wire::kResultId), then(&Cancellation::on_result));
  }

  void on_result(const client::Page& page) {
    const std::optional<client::Record> result = page.first();
    done_(result && result->data == result_);
  }

  std::string note() const { return text('{', kFormatField, field("reason", reason_), '}'); }

  void append_result(Bytes data) {
    log_.append_one({.tag = to_.id,
                     .data = data,
                     .id = wire::kResultId,
                     .passed = to_.passed,
                     .hold = Hold::kEndWorkflow},
                    [self = shared_from_this()](const Appended& reply) { self->finish(reply); });
  }

  void finish(const Appended& reply) {
    if (reply || is_too_late(reply.error())) return done_(reply.ok());
    // Another result came first.
    reply.error().code == ErrorCode::kIdReused ? done_(false) : done_(reply.error());
  }

  Log& log_;
  const Addressee to_;
  const std::string reason_;
  const bool force_;
  Callback<bool> done_;
  Standing standing_;
  std::string result_;
  uint64_t last_ = 0;  // Its list of untaken signals covers this record.
  bool has_stopped_runs_ = false;
};

}  // namespace

void cancel_workflow(Log& log, const Addressee& to, Bytes reason, Cancel how, Callback<bool> done) {
  if (how == Cancel::kStopSteps) {
    done = [&log, to, done](const Reply<bool>& cancelled) {
      if (!cancelled || !*cancelled) return done(cancelled);
      // The cancel may have ended it already.
      append_once(log, to, kStopStepsId, kStopStepsData, [rest = in_doubt(done)](const Reply<bool>& stopped) {
        stopped ? rest(true) : rest(stopped);
      });
    };
  }
  std::make_shared<Cancellation>(log, to, reason, how == Cancel::kForce, std::move(done))->begin();
}

void close_signals(Log& log, const Addressee& to, const Callback<bool>& done) {
  read_standing(log, to.id, [&log, to, done](const Reply<Standing>& standing) {
    if (!standing) return done(standing.error());
    if (standing->state == State::kEnded) return done(false);
    const auto refusal = refusal_for(to, *standing);
    if (!refusal) {
      return append_once(log, to, kClosedId, kClosedData, done,
                         [&log, to, done] { append_once(log, to, kClosedAgainId, "{}", done); });
    }
    if (refusal->code != ErrorCode::kConflict) return done(*refusal);
    // An earlier attempt may have closed them, just before a checkpoint began this round.
    log.read(client::Read::by_id(to.id, kClosedId), [refusal, done](const Reply<client::Page>& page) {
      if (!page && page.error().code != ErrorCode::kTrimmed) return done(page.error());
      const std::optional<client::Record> closing = page ? page->first() : std::nullopt;
      closing && closing->data == kClosedData ? done(true) : done(*refusal);
    });
  });
}

}  // namespace metalog::dispatcher

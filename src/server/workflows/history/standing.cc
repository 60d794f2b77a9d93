#include "server/workflows/history/standing.h"

#include <set>

#include "common/base/json_view.h"
#include "common/base/text.h"
#include "common/wire/workflow.h"
#include "server/workflows/history/notes.h"

namespace metalog::dispatcher {
namespace {

using State = Standing::State;

constexpr uint32_t kPageRecords = 1024;

bool is_systems_note(Bytes id) {
  constexpr std::array kPrefixes{kSuspendPrefix, kFailurePrefix, kRetryPrefix,
                                 kChildPrefix,   kLostPrefix,    kVersionPrefix};
  return id == kStartId || id == kCancelId ||
         std::ranges::any_of(kPrefixes, [&](Bytes prefix) { return id.starts_with(prefix); });
}

// Users may append records of their own too.
bool is_left_by_a_run(const client::Record& record) {
  const Bytes id = record.id;
  if (id.starts_with(kSuspendPrefix) && json::View::of(record.data)["between_rounds"].exists()) return false;
  constexpr std::array<Bytes, 6> kPrefixes{kSuspendPrefix, kClaimPrefix, kStepPrefix,
                                           "start/",       "sleep/",     "deadline/"};
  return std::ranges::any_of(kPrefixes, [&](Bytes prefix) { return without_round(id).starts_with(prefix); });
}

class Search : public std::enable_shared_from_this<Search> {
 public:
  Search(Log& log, std::string id, Callback<Standing> done)
      : log_(log), id_(std::move(id)), done_(std::move(done)) {}

  void read() {
    log_.read({.tag = id_, .after = after_, .upto = upto_, .limit = limit_, .backward = true},
              [self = shared_from_this()](const Reply<client::Page>& page) {
                page ? self->on_page(*page) : self->on_error(page.error());
              });
  }

 private:
  void on_page(const client::Page& page) {
    for (const client::Record& record : page) {
      standing_.last = std::max(standing_.last, record.seq);
      take_child(record);
      standing_.has_run |=
          record.tag == id_ ? is_left_by_a_run(record) : record.id.starts_with(wire::kSignalPrefix);
      if (standing_.start == 0) has_run_since_start_ = standing_.has_run;
      if (record.tag != id_) continue;
      if (record.id == kCopyId) standing_.is_fresh_copy = !standing_.has_run;
      if (standing_.is_fresh_copy) take_copied(record);
      if (record.id == kSelfRunId) standing_.is_handed_over = standing_.start != 0 && !has_run_since_start_;
      if (record.id == wire::kResultId) {
        standing_.result = record.seq;
        return finish(State::kEnded);
      }
      if (wire::is_note(record.id)) take_note(record);
      if (begins_round(record)) take_round(record);
      if (standing_.checkpointed) return finish(State::kLive);
    }
    if (!page.more && after_ != 0) return finish(State::kGone);
    if (!page.more) return finish(standing_.round == 0 ? State::kUnstarted : State::kLive);
    upto_ = page.next;
    read();
  }

  // Its input has the key of each step that was copied or is in doubt. A replay skips inner steps.
  void take_copied(const client::Record& record) {
    const auto content = json::View::of(record.data);
    if (record.id.starts_with(kStepPrefix)) replayed_steps_.emplace(record.id);
    if (record.id.starts_with(kClaimPrefix) && !content["within"].exists())
      replayed_steps_.emplace(content["step"].text());
    if (record.id != kInputId) return;
    content["keys"].for_each_member([&](const json::View& step, const json::View& /*key*/) {
      standing_.hides_doubt |= !replayed_steps_.contains(step.text());
    });
  }

  // The newest record of each comes first, and decides.
  void take_child(const client::Record& record) {
    if (record.tag == id_) {
      if (!record.id.starts_with(kChildPrefix)) return;
      for (const Bytes child : record.also()) heard_from_.emplace(child);
    } else if (record.id == kStartId && !heard_from_.contains(record.tag)) {
      standing_.children.emplace(
          record.tag,
          Standing::Child{record.seq, text(kChildPrefix, json::View::of(record.data)["nonce"].text())});
    } else if (is_tombstone(record) && !heard_from_.contains(record.tag)) {
      standing_.children.emplace(record.tag, Standing::Child());
    }
  }

  void take_note(const client::Record& note) {
    const Phase phase = phase_after(note.id);
    if (is_systems_note(note.id)) standing_.evidence = note.seq;
    if (standing_.traits.version.empty()) standing_.traits.version = version_of(note);
    standing_.has_version_note |= !version_of(note).empty();
    if (note.id == kStartId) {
      standing_.start = note.seq;
      starts_tags_ = note.packed_also;
    }
    standing_.dispatched |= note.id == kStartId || phase != Phase::kRunning;
    if (phase == Phase::kWaiting) take_untaken(note, json::View::of(note.data)["untaken"]);
    if (standing_.phase) return;
    standing_.phase = phase;
    if (phase == Phase::kWaiting) standing_.until_ms = Suspension::parse(note.data).until_ms;
  }

  void take_untaken(const client::Record& record, const json::View& count) {
    if (standing_.untaken_at != 0) return;
    standing_.untaken_at = record.seq;
    standing_.untaken = count.count();
  }

  void take_round(const client::Record& record) {
    const auto round = json::View::of(record.data);
    if (record.id != kInputId) take_untaken(record, round["backlog"]["count"]);
    standing_.round = record.seq;
    const Traits later = std::exchange(standing_.traits, Traits::parse(record.data));
    if (!later.version.empty()) standing_.traits.version = later.version;
    standing_.checkpointed = record.id != kInputId;
    standing_.dispatched |= round["started"].exists();
    standing_.was_cancelled = standing_.checkpointed &&
                              (round["was_cancelled"].spelling() == "true" || round["cancel"].is_object());
    if (is_workflows(round)) standing_.evidence = record.seq;
    const json::View parent = round["parent"];
    std::string id = parent["id"].text();
    std::string note = parent["note"].text();
    if (broken_tag_limit(id) || broken_id_limit(note) || !note.starts_with(kChildPrefix)) return;
    standing_.parent_is_proven = carries({.packed_also = starts_tags_}, id);
    standing_.parent = std::move(id);
    standing_.parent_note = std::move(note);
  }

  void on_error(const client::Error& error) {
    if (error.code != ErrorCode::kTrimmed) return done_(error);
    // A page that reaches what a checkpoint has released fails whole.
    if (limit_ > 1) {
      limit_ /= 2;
      return read();
    }
    standing_.trimmed_before = error.seq;
    // A newer checkpoint may have released this round meanwhile. So a history is gone only if the records
    // that have come since have none.
    if (std::exchange(has_begun_again_, true) && standing_.last == after_) return finish(State::kGone);
    after_ = standing_.last;
    standing_ = {.last = after_, .trimmed_before = error.seq, .evidence = standing_.evidence};
    heard_from_.clear();
    starts_tags_.clear();
    upto_.reset();
    limit_ = kPageRecords;
    read();
  }

  void finish(State state) {
    standing_.state = state;
    done_(standing_);
  }

  Log& log_;
  const std::string id_;
  const Callback<Standing> done_;
  std::optional<uint64_t> upto_;
  uint32_t limit_ = kPageRecords;
  uint64_t after_ = 0;  // Earlier passes have met no checkpoint up to here.
  bool has_begun_again_ = false;
  std::string starts_tags_;  // Packed.
  bool has_run_since_start_ = false;
  Standing standing_;
  std::set<std::string, std::less<>> heard_from_;
  std::set<std::string> replayed_steps_;
};

}  // namespace

// An input of version 1 names no format, and has nothing but its value.
bool is_workflows(const json::View& round) {
  bool names_format = false;
  bool has_other_fields = false;
  const bool is_object = round.for_each_member([&](const json::View& name, const json::View& /*value*/) {
    names_format |= name.text() == "workflow_format";
    has_other_fields |= name.text() != "value";
  });
  return is_object && (names_format || !has_other_fields);
}

bool begins_round(const client::Record& record) {
  const Bytes id = record.id;
  if (id == kInputId) return true;
  const Bytes unnumbered = id.substr(std::min(id.find_first_not_of("0123456789"), id.size()));
  return (id == "checkpoint" || unnumbered == "/checkpoint") &&
         json::View::of(record.data)["round"].count() > 0;
}

bool carries(const client::Record& record, Bytes tag) { return std::ranges::count(record.also(), tag) > 0; }

void read_standing(Log& log, std::string id, Callback<Standing> done) {
  // No tag at all would read the whole log.
  if (const auto broken = broken_tag_limit(id))
    return done(client::Error{.code = ErrorCode::kInvalid, .message = broken->message});
  std::make_shared<Search>(log, std::move(id), std::move(done))->read();
}

void read_standing_of_any_tag(Log& log, const std::string& tag, const Callback<Standing>& done) {
  // A checkpoint of an earlier SDK doesn't say whether its workflow was started.
  const auto on_standing = [=, &log](const Reply<Standing>& standing) {
    if (!standing || !standing->checkpointed || standing->dispatched) return done(standing);
    log.read(client::Read::by_id(tag, kStartId), [=](const Reply<client::Page>& start) {
      if (!start && start.error().code != ErrorCode::kTrimmed) return done(start.error());
      Standing found = *standing;
      found.dispatched = start && !start->empty();
      done(found);
    });
  };
  log.read(client::Read::by_id(tag, kInputId), [=, &log](const Reply<client::Page>& input) {
    if (!input && input.error().code != ErrorCode::kTrimmed) return done(input.error());
    input && input->empty() ? done(Standing()) : read_standing(log, tag, on_standing);
  });
}

}  // namespace metalog::dispatcher

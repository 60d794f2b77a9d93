#include "server/workflows/history/summary.h"

#include "common/base/json_view.h"
#include "common/base/text.h"
#include "server/workflows/history/standing.h"

namespace metalog::dispatcher {
namespace {

constexpr uint32_t kFirstPageRecords = 64;
constexpr uint32_t kPageRecords = 1024;
// A busy plain tag may be trimmed as fast as it is read.
constexpr size_t kMostPasses = 16;
// Of an untaken signal. Its sender can make it a megabyte long, and a summary lists many.
constexpr size_t kMostEventBytes = kKiB;
constexpr size_t kMostEvents = 10'000;
// JSON's escapes can make them six times as long, and an answer has at most 16 MiB.
constexpr size_t kMostStepBytes = 2 * kMiB;

// A child's start is one too.
bool is_step(Bytes id) { return id.starts_with(kStepPrefix) || id.starts_with("start/"); }

// A workflow has such a record only once, so it is getting on.
bool shows_progress(Bytes id) {
  return is_step(id) || id.starts_with("sleep/") || id.starts_with("deadline/");
}

void add_to(std::set<std::string>& list, Bytes item) {
  if (list.size() < Summary::kMostListed) list.emplace(item);
}

std::vector<std::string> texts_of(const json::View& list, size_t most) {
  std::vector<std::string> texts;
  list.for_each_element([&](const json::View& item) {
    if (texts.size() < most) texts.push_back(item.text());
  });
  return texts;
}

class Reading : public std::enable_shared_from_this<Reading> {
 public:
  Reading(Log& log, std::string id, Detail detail, Callback<Summary> done, std::optional<uint64_t> upto)
      : log_(log),
        summarizer_(std::move(id)),
        may_skip_(detail == Detail::kRow),
        done_(std::move(done)),
        upto_(upto),
        passes_left_(upto ? 0 : kMostPasses - 1) {}

  void read() {
    log_.read({.tag = summary_.id, .upto = upto_, .limit = limit_, .backward = true},
              [self = shared_from_this()](const Reply<client::Page>& page) {
                page ? self->on_page(*page) : self->on_error(page.error());
              });
  }

 private:
  void on_page(const client::Page& page) {
    for (const client::Record& record : page) summarizer_.take(record);
    if (!page.more || summarizer_.is_complete()) return done_(summary_);
    if (loss_ && page.next <= seen_ && lacks_round()) return done_(*loss_);
    upto_ = page.next;
    if (limit_ == kFirstPageRecords && !has_met_trim_) limit_ = kPageRecords;
    const bool lacks_only_input =
        summarizer_.knows_activity() && (!summary_.failure || summary_.failure->claims.empty());
    lacks_only_input&& std::exchange(may_skip_, false) ? read_input() : read();
  }

  // If that is trimmed, a checkpoint has the labels.
  void read_input() {
    log_.read(client::Read::by_id(summary_.id, kInputId),
              [self = shared_from_this()](const Reply<client::Page>& page) {
                if (!page || page->empty()) return self->read();
                self->summarizer_.take(*page->first());
                self->done_(self->summary_);
              });
  }

  // A page that reaches what a checkpoint has released fails whole.
  void on_error(const client::Error& error) {
    if (error.code != ErrorCode::kTrimmed) return done_(error);
    has_met_trim_ = true;
    limit_ /= 2;
    if (limit_ > 0) return read();
    if (lacks_round()) return passes_left_ > 0 && summary_.last > seen_ ? begin_again(error) : done_(error);
    Summary rest = summary_;
    rest.lacks_beginning = !rest.has_begun;
    done_(rest);
  }

  bool lacks_round() const { return !summary_.has_begun && summary_.phase != Phase::kEnded; }

  // A newer checkpoint may have released this round meanwhile.
  void begin_again(const client::Error& loss) {
    --passes_left_;
    loss_ = loss;
    seen_ = summary_.last;
    summarizer_ = Summarizer(summary_.id);
    upto_.reset();
    limit_ = kFirstPageRecords;
    has_met_trim_ = false;
    read();
  }

  Log& log_;
  Summarizer summarizer_;
  const Summary& summary_ = summarizer_.summary();
  bool may_skip_;
  const Callback<Summary> done_;
  std::optional<uint64_t> upto_;
  size_t passes_left_;
  uint64_t seen_ = 0;                  // Earlier passes have met no checkpoint up to here,
  std::optional<client::Error> loss_;  // and then this.
  uint32_t limit_ = kFirstPageRecords;
  bool has_met_trim_ = false;
};

}  // namespace

Bytes Summary::state() const {
  if (phase == Phase::kEnded) return name_of(outcome);
  return has_begun || phase != Phase::kRunning ? name_of(phase) : kUnstarted;
}

void Summarizer::take(const client::Record& record) {
  summary_.last = std::max(summary_.last, record.seq);
  oldest_ = record.seq;
  if (!knows_activity_) take_activity(record);
  if (record.tag != summary_.id) return;
  newest_ms_ = std::max(newest_ms_, record.time_ms);
  if (record.id == wire::kResultId) return take_result(record);
  if (record.id.starts_with(kRestartedPrefix) && successor_.empty())
    successor_ = json::View::of(record.data)["as"].text().substr(0, kMaxTagBytes);
  if (summary_.phase == Phase::kEnded) take_untaken(record);
  if (wire::is_note(record.id)) return take_note(record);
  if (summary_.has_begun) return;
  if (begins_round(record)) return take_round(record);
  const Bytes name = without_round(record.id);
  if (is_step(name)) take_step(name);
  if (name.starts_with(kClaimEndPrefix)) settled_.emplace(name);
  is_freed_ |= name.starts_with(kAbandonPrefix) && !summary_.failure;
  if (name.starts_with(kClaimPrefix)) take_claim(record, name);
}

// A needless call suspends again, in the same wait. So of suspensions with nothing done between them, the
// oldest counts. A step's pause after a failure is no activity, and nor is the wait for its limit after that.
void Summarizer::take_activity(const client::Record& record) {
  const bool is_own = record.tag == summary_.id;
  if (is_own && (!shows_activity(record.id) || without_round(record.id).starts_with("clock/"))) return;
  if (is_own && record.id.starts_with(kSuspendPrefix)) {
    const Suspension suspension = Suspension::parse(record.data);
    const std::string step = json::View::of(record.data)["step"].text();
    if (suspension.has_failure && (summary_.active_ms == 0 || step == limited_step_)) {
      summary_.active_ms = 0;
      return;
    }
    knows_activity_ = suspension.until_ms < summary_.active_ms;
    if (knows_activity_) return;
    summary_.active_ms = record.time_ms;
    limited_step_ = suspension.limit.empty() ? std::nullopt : std::optional(step);
    return;
  }
  if (summary_.active_ms == 0 && is_own &&
      (wire::is_note(record.id) || begins_round(record) || shows_progress(without_round(record.id))))
    summary_.active_ms = record.time_ms;
  knows_activity_ = summary_.active_ms != 0;
}

// Whatever came after it doesn't count.
void Summarizer::take_result(const client::Record& record) {
  const auto result = json::View::of(record.data);
  summary_ = {.id = summary_.id,
              .last = summary_.last,
              .phase = Phase::kEnded,
              .active_ms = record.time_ms,
              .result_seq = record.seq,
              .outcome = outcome_of(record.data),
              .result = std::string(result["value"].spelling()),
              .error = result["error"].text(),
              .failed_step = result["step"].text(),
              .restarted_as = successor_};
  outcomes_.clear();
  has_note_ = has_suspension_ = true;
}

void Summarizer::take_note(const client::Record& note) {
  const Phase phase = phase_after(note.id);
  summary_.is_dispatched |= note.id == kStartId || phase != Phase::kRunning;
  if (const std::string version = version_of(note);
      !version.empty() && note.seq > needs_after_ && summary_.version_seq == 0) {
    summary_.traits.version = version;
    summary_.version_seq = note.seq;
  }
  summary_.stops_steps |= note.id == kStopStepsId;
  summary_.has_closed_signals |= note.id == kClosedId;
  if (note.id == kCancelId) {
    summary_.was_cancelled = true;
    summary_.plain_steps_after_cancel = plain_steps_;
  }
  if (phase == Phase::kRetrying && !has_suspension_ && !summary_.failure) {
    summary_.failure = FailedCall::parse(note.data);
    summary_.failed_at_ms = note.time_ms;
    summary_.failure_seq = note.seq;
  }
  has_suspension_ |= phase == Phase::kWaiting;
  if (std::exchange(has_note_, true)) return;
  summary_.phase = phase;
  if (phase != Phase::kWaiting) return;
  const Suspension suspension = Suspension::parse(note.data);
  summary_.until_ms = suspension.until_ms;
  summary_.limit = suspension.limit;
  const auto content = json::View::of(note.data);
  if (const json::View failure = content["failure"]; failure.is_object()) {
    summary_.failure = FailedCall::parse(failure.spelling());
    summary_.failed_at_ms = note.time_ms;
  }
  summary_.events = texts_of(content["events"], kMostEvents);
  summary_.children = texts_of(content["children"], Summary::kMostListed);
}

void Summarizer::take_round(const client::Record& record) {
  const auto round = json::View::of(record.data);
  // A plain record may have the ID of an input too.
  if (record.id == kInputId && !is_workflows(round) && summary_.phase == Phase::kRunning &&
      !summary_.is_dispatched)
    return;
  summary_.has_begun = true;
  summary_.input = round["value"].spelling();
  const Traits later = std::exchange(summary_.traits, Traits::parse(record.data));
  if (summary_.version_seq != 0) summary_.traits.version = later.version;
  summary_.is_dispatched |= record.id != kInputId && round["started"].exists();
  // A workflow that its own process runs waits without a note.
  if (!summary_.is_dispatched && summary_.phase != Phase::kEnded) summary_.active_ms = newest_ms_;
  if (record.id == kInputId) return;
  summary_.has_closed_signals |= round["closed"].exists();
  // Signals and a cancel may lie between a checkpoint and what it covers.
  needs_after_ = round["covers"].exists() ? round["covers"].count() : record.seq;
  if (round["was_cancelled"].spelling() != "true" && !round["cancel"].is_object()) return;
  summary_.was_cancelled = true;
  summary_.plain_steps_after_cancel = plain_steps_;
}

void Summarizer::take_untaken(const client::Record& record) {
  std::deque<Summary::Signal>& untaken = summary_.untaken;
  if (record.id == kUntakenId && !seen_) {
    const auto list = json::View::of(record.data);
    seen_ = list["seen"].count();
    summary_.untaken_count = list["count"].count();
    list["signals"].for_each_element([&](const json::View& signal) {
      if (untaken.size() < Summary::kMostListed)
        untaken.push_back({signal["id"].text(), signal["event"].text().substr(0, kMostEventBytes)});
    });
    listed_signals_ = untaken.size();
  } else if (record.id.starts_with(wire::kSignalPrefix) && record.seq > seen_.value_or(0)) {
    ++late_count_;
    late_signals_.push_front({std::string(record.id.substr(wire::kSignalPrefix.size())),
                              json::View::of(record.data)["event"].text().substr(0, kMostEventBytes)});
    if (late_signals_.size() > Summary::kMostListed) late_signals_.pop_back();
  }
  // Without a list, none was left.
  if (!seen_) return;
  summary_.untaken_count += std::exchange(late_count_, 0);
  for (; !late_signals_.empty(); late_signals_.pop_back())
    untaken.insert(untaken.begin() + static_cast<ptrdiff_t>(listed_signals_), late_signals_.back());
  untaken.resize(std::min(untaken.size(), Summary::kMostListed));
}

void Summarizer::take_step(Bytes name) {
  if (!outcomes_.emplace(name).second || !name.starts_with(kStepPrefix)) return;
  name.remove_prefix(kStepPrefix.size());
  step_bytes_ += name.size();
  if (step_bytes_ <= kMostStepBytes) summary_.steps.emplace_front(name);
}

void Summarizer::take_claim(const client::Record& claim, Bytes name) {
  const auto content = json::View::of(claim.data);
  const std::string step_id = content["step"].text();
  if (!is_step(step_id) || broken_id_limit(step_id)) return;
  const bool is_newest_word = settled_.insert(step_id).second;
  if (!content["run"].exists()) return;
  const bool is_named = step_id.starts_with(kStepPrefix);
  const Bytes step = Bytes(step_id).substr(is_named ? kStepPrefix.size() : 0);
  const bool is_pending = summary_.phase != Phase::kEnded && !outcomes_.contains(step_id);
  const std::string end = text(kClaimEndPrefix, name.substr(kClaimPrefix.size()));
  const std::string end_id = text(claim.id.substr(0, claim.id.size() - name.size()), end);
  if (is_pending && !is_freed_ && summary_.failure &&
      std::ranges::count(summary_.failure->claims, end_id) > 0)
    summary_.blocking_claims[end_id] = step;
  if (!is_named) return;
  const json::View mark = content["cancellable"];
  if (!mark.exists() && content["in_step"].spelling() != "true") add_to(plain_steps_, step);
  if (is_newest_word && is_pending && (!settled_.contains(end) || mark.spelling() != "true"))
    add_to(summary_.pending_steps, step);
}

void read_summary(Log& log, std::string id, Detail detail, Callback<Summary> done,
                  std::optional<uint64_t> upto) {
  // No tag at all would read the whole log.
  if (const auto broken = broken_tag_limit(id))
    return done(client::Error{.code = ErrorCode::kInvalid, .message = broken->message});
  std::make_shared<Reading>(log, std::move(id), detail, std::move(done), upto)->read();
}

}  // namespace metalog::dispatcher

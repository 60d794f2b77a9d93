#include "server/workflows/lists/rows.h"

#include "server/workflows/base/fan_out.h"
#include "server/workflows/history/request_parts.h"
#include "server/workflows/roster/routing.h"

namespace metalog::dispatcher {
namespace {

constexpr size_t kMostTextBytes = 1100;
constexpr size_t kMostNameBytes = 256;
constexpr size_t kMostAwaited = 8;
constexpr size_t kMostTries = 20;

bool matches(const Query& query, const Candidates::Candidate& candidate, const Summary& summary) {
  const bool is_in_state =
      summary.phase == Phase::kEnded ? query.wants(summary.outcome) : query.wants(summary.phase);
  // A long workflow's input is trimmed as soon as it ends. Then the index's hashes must do for its labels.
  const bool has_labels = summary.has_begun ? std::ranges::includes(summary.traits.labels, query.labels)
                                            : summary.lacks_beginning;
  return is_in_state && has_labels && query.wants_version(summary.traits.version) &&
         summary.result_seq == candidate.result_seq && (summary.is_halted() || !query.wants_halted()) &&
         summary.active_ms <= query.idle_since_ms;
}

// A row skips the middle of a long history, and a checkpoint of the SDKs of 0.5.0 has no version.
Summary with_version(Summary row, const Candidates::Candidate& candidate) {
  if (row.version_seq == 0 && !candidate.version.empty()) row.traits.version = candidate.version;
  return row;
}

// A page has many rows, and each of these could take a megabyte.
Summary shortened(Summary row) {
  const auto cut = [](std::string& content, size_t bytes) { content.substr(0, bytes).swap(content); };
  cut(row.input, 0);
  cut(row.result, 0);
  cut(row.failure ? row.failure->error : row.error, kMostTextBytes);
  cut(row.failure ? row.failure->step : row.failed_step, kMostNameBytes);
  row.untaken.clear();
  row.steps.clear();
  for (std::vector<std::string>* awaited : {&row.events, &row.children}) {
    awaited->resize(std::min(awaited->size(), kMostAwaited));
    for (std::string& name : *awaited) cut(name, kMostNameBytes);
  }
  return row;
}

// One page's work. It outlives its callbacks.
class RowReader {
 public:
  using Finish = FanOut::Finish;

  RowReader(Log& log, Query query, const Candidates& candidates, RowAction action)
      : log_(log),
        query_(std::move(query)),
        candidates_(candidates.found),
        are_by_label_(candidates.are_by_label),
        action_(std::move(action)),
        rows_{std::vector<Summary>(candidates_.size()), candidates.cursor} {
    query_.routing = candidates.routing;
    query_.idle_since_ms = std::min(query_.idle_since_ms, candidates.idle_since_ms);
  }

  void read(size_t index, const Finish& finish) { read({index, finish}); }

  Rows take_rows() {
    std::erase_if(rows_.workflows, [](const Summary& row) { return row.id.empty(); });
    return std::move(rows_);
  }

 private:
  struct Job {
    size_t index = 0;
    Finish finish;
    size_t tries = 1;
  };

  void read(const Job& job) {
    read_summary(log_, candidates_[job.index].id, Detail::kRow, [this, job](const Reply<Summary>& summary) {
      if (summary) return on_summary(job, with_version(shortened(*summary), candidates_[job.index]));
      summary.error().code == ErrorCode::kTrimmed ? job.finish({}) : job.finish(summary.error());
    });
  }

  void on_summary(const Job& job, const Summary& row) {
    const Candidates::Candidate& candidate = candidates_[job.index];
    if (!are_by_label_ && !row.has_begun && !query_.labels.empty()) return job.finish({});
    const bool is_cancelled = row.was_cancelled || row.outcome == Outcome::kCancelled;
    const bool has_changed = row.last > query_.upto;
    const bool was_reached = candidate.was_reached || (query_.action == BulkAction::kCancel && is_cancelled);
    if (!(has_changed && was_reached) && !matches(query_, candidate, row)) return job.finish({});
    if (!has_changed) return act(job, row);
    if (!candidate.was_reached && !query_.depends_on_time())
      return candidate.may_be_later ? act_if_begun(job, row) : act(job, row);
    const auto on_earlier = [this, job, row](const Reply<Summary>& earlier) {
      if (!earlier) return fail(job, earlier.error());
      matches(query_, candidates_[job.index], with_version(*earlier, candidates_[job.index]))
          ? act(job, row)
          : job.finish({});
    };
    read_summary(log_, candidate.id, Detail::kRow, on_earlier, query_.upto);
  }

  // By the date.
  void act_if_begun(const Job& job, const Summary& row) {
    log_.read(
        client::Read::by_id(row.id, wire::kInputId), [this, job, row](const Reply<client::Page>& input) {
          if (input)
            return !input->empty() && input->first()->seq <= query_.upto ? act(job, row) : job.finish({});
          client::Error error = input.error();
          if (error.code != ErrorCode::kTrimmed) return fail(job, error);
          if (error.seq - 1 <= query_.upto) return act(job, row);
          error.message =
              "a trim has passed the call's date, so it is unknown whether the workflow had begun by then. "
              "Call again";
          fail(job, error);
        });
  }

  void act(const Job& job, const Summary& row) {
    Summary target = row;
    if (!query_.move_to.empty()) {
      const Bytes own = or_none(row.traits.version);
      const Bytes to = target.traits.version = query_.routing->version_named(row.id, query_.move_to, own);
      const bool has_it = own == (to.empty() ? query_.move_to : to);
      // An earlier attempt of this call may have moved it.
      if (row.version_seq > query_.upto || candidates_[job.index].was_reached)
        return has_it ? list(job, row) : job.finish({});
      if (has_it) return job.finish({});
      if (to.empty()) return fail(job, invalid("no function with a prefix of its ID has that version"));
    }
    if (!action_ || !matches(query_, candidates_[job.index], row)) return list(job, row);
    action_(target, [this, job, row](const Reply<bool>& acted) {
      if (acted && *acted) return list(job, row);
      if (!acted && acted.error().code != ErrorCode::kConflict) return fail(job, acted.error());
      // It has just ended or begun a round.
      if (job.tries < (acted ? 2 : kMostTries)) return read({job.index, job.finish, job.tries + 1});
      if (acted) return job.finish({});
      job.finish(client::Error{.retry = true, .message = "a workflow keeps beginning rounds: try again"});
    });
  }

  void list(const Job& job, const Summary& row) {
    rows_.workflows[job.index] = row;
    job.finish({});
  }

  // An error that concerns one workflow alone would stop every attempt at the same row.
  void fail(const Job& job, const client::Error& error) {
    constexpr std::array kOwn{ErrorCode::kTrimmed, ErrorCode::kForbidden, ErrorCode::kInvalid};
    if (error.retry || std::ranges::count(kOwn, error.code) == 0) return job.finish(error);
    rows_.unreached.emplace(candidates_[job.index].id, error);
    job.finish({});
  }

  Log& log_;
  Query query_;
  const std::vector<Candidates::Candidate> candidates_;
  const bool are_by_label_;
  const RowAction action_;
  Rows rows_;
};

}  // namespace

void read_rows(Log& log, const Query& query, const Candidates& candidates, const RowAction& action,
               const Callback<Rows>& done) {
  const auto reader = std::make_shared<RowReader>(log, query, candidates, action);
  FanOut::run(
      candidates.found.size(), [reader](size_t index, const auto& finish) { reader->read(index, finish); },
      [reader, done = action ? in_doubt(done) : done](const auto& error) {
        error ? done(*error) : done(reader->take_rows());
      });
}

}  // namespace metalog::dispatcher

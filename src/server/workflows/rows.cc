#include "server/workflows/rows.h"

#include "server/workflows/fan_out.h"
#include "server/workflows/request_parts.h"

namespace metalog::dispatcher {
namespace {

constexpr size_t kMostTextBytes = 1100;
constexpr size_t kMostNameBytes = 256;
constexpr size_t kMostEvents = 8;

bool matches(const Query& query, const Candidates::Candidate& candidate, const Summary& summary) {
  const bool is_in_state =
      summary.phase == Phase::kEnded ? query.wants(summary.outcome) : query.wants(summary.phase);
  // A long workflow's input is trimmed as soon as it ends. Then the index's hashes must do for its labels.
  const bool has_labels = summary.has_begun ? std::ranges::includes(summary.traits.labels, query.labels)
                                            : summary.lacks_beginning;
  return is_in_state && has_labels && summary.result_seq == candidate.result_seq &&
         (summary.is_halted() || !query.wants_halted()) && summary.active_ms <= query.idle_since_ms;
}

// A page has many rows, and each of these could take a megabyte.
Summary shortened(Summary row) {
  const auto cut = [](std::string& content, size_t bytes) { content.substr(0, bytes).swap(content); };
  cut(row.input, 0);
  cut(row.result, 0);
  cut(row.failure ? row.failure->error : row.error, kMostTextBytes);
  cut(row.failure ? row.failure->step : row.failed_step, kMostNameBytes);
  row.untaken.clear();
  row.events.resize(std::min(row.events.size(), kMostEvents));
  for (std::string& event : row.events) cut(event, kMostNameBytes);
  return row;
}

}  // namespace

void read_rows(Log& log, const Query& query, const Candidates& candidates, const RowAction& action,
               const Callback<Rows>& done) {
  const auto rows =
      std::make_shared<Rows>(Rows{std::vector<Summary>(candidates.found.size()), candidates.cursor});
  // The job outlives its callbacks, so they may refer to what it has captured.
  const auto job = [=, &log](size_t index, const FanOut::Finish& finish) {
    const Candidates::Candidate& candidate = candidates.found[index];
    Summary& row = rows->workflows[index];
    read_summary(log, candidate.id, Detail::kRow, [&, finish](const Reply<Summary>& summary) {
      if (!summary && summary.error().code != ErrorCode::kTrimmed) return finish(summary.error());
      if (!summary || !matches(query, candidate, *summary)) return finish({});
      row = shortened(*summary);
      if (!action) return finish({});
      action(row, [&row, finish](const Reply<bool>& acted) {
        if (acted && !*acted) row = {};
        finish(acted ? std::nullopt : std::optional(acted.error()));
      });
    });
  };
  FanOut::run(candidates.found.size(), job, [rows, done = action ? in_doubt(done) : done](const auto& error) {
    std::erase_if(rows->workflows, [](const Summary& row) { return row.id.empty(); });
    error ? done(*error) : done(*rows);
  });
}

}  // namespace metalog::dispatcher

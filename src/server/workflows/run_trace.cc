#include "server/workflows/run_trace.h"

#include "common/base/json_view.h"
#include "server/workflows/notes.h"

namespace metalog::dispatcher {

void RunTrace::take(const client::Record& record) {
  const Phase phase = phase_after(record.id);
  has_ended |= phase == Phase::kWaiting || phase == Phase::kEnded;
  // Nobody is left to note this run's failure, so that was an earlier one's.
  has_failed &= phase != Phase::kRetrying;
  const Bytes name = without_round(record.id);
  if (name.starts_with(kClaimEndPrefix)) {
    has_failed = true;
    std::erase_if(claims,
                  [&](const auto& it) { return it.second.name == name.substr(kClaimEndPrefix.size()); });
  } else if (!name.starts_with(kClaimPrefix)) {
    claims.erase(std::string(name));
  } else if (const auto claim = json::View::of(record.data); claim["run"].exists() && !has_ended) {
    claims[claim["step"].text()] = {std::string(name.substr(kClaimPrefix.size())), record.seq,
                                    record.time_ms};
  }
}

}  // namespace metalog::dispatcher

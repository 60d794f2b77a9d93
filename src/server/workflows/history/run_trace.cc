#include "server/workflows/history/run_trace.h"

#include "common/base/json_view.h"
#include "common/base/text.h"
#include "server/workflows/history/notes.h"

namespace metalog::dispatcher {

void RunTrace::take(const client::Record& record) {
  const Phase phase = phase_after(record.id);
  const Bytes name = without_round(record.id);
  if (phase == Phase::kWaiting || phase == Phase::kEnded) {
    take_end(record, phase == Phase::kEnded);
  } else if (phase == Phase::kRetrying) {
    has_failed = false;  // Nobody is left to note this run's failure, so that was an earlier one's.
  } else if (name.starts_with(kClaimPrefix)) {
    take_claim(record, name.substr(kClaimPrefix.size()));
  } else if (name.starts_with(kClaimEndPrefix)) {
    has_failed = true;
    std::erase_if(claims, [&](const Claim& it) { return it.name == name.substr(kClaimEndPrefix.size()); });
  } else if (name.starts_with(kFreedPrefix)) {
    has_failed |= std::erase_if(claims, [&](const Claim& it) {
                    return !it.is_shared() && name == text(kFreedPrefix, it.place);
                  }) > 0;
  } else {
    std::erase_if(claims, [&](const Claim& it) {
      return it.step == name && (it.place == 0 || it.is_shared() || !(it.is_dropped || it.is_contested));
    });
  }
}

bool RunTrace::has_left_workflow() const {
  return has_ended &&
         std::ranges::all_of(claims, [](const Claim& it) { return it.is_dropped || it.is_shared(); });
}

void RunTrace::take_claim(const client::Record& record, Bytes name) {
  const auto content = json::View::of(record.data);
  Claim claim{std::string(name), content["step"].text(), record.seq, record.time_ms,
              content["place"].count()};
  for (Claim& other : claims) {
    if (other.step == claim.step) other.is_contested = claim.is_contested = true;
  }
  if (!content["run"].exists() || has_ended || (names_places && claim.place == 0)) return;
  names_places = claim.place != 0;
  std::erase_if(claims, [&](const Claim& it) {
    return it.place == 0 && (it.step == claim.step || (names_places && !it.is_dropped));
  });
  claims.push_back(std::move(claim));
}

// A suspension may be that of a twin, which a signal has brought.
void RunTrace::take_end(const client::Record& note, bool is_result) {
  const uint64_t call = is_result ? 0 : json::View::of(note.data)["call"].count();
  for (Claim& claim : claims) claim.is_dropped |= is_result || claim.place == 0 || claim.place == call;
  has_ended = true;
  names_places = false;
}

}  // namespace metalog::dispatcher

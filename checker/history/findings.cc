#include "checker/history/findings.h"

#include <algorithm>

namespace metalog::history {

void Findings::keep(Promise promise, std::initializer_list<LinePosition> places, std::string message) {
  Breach breach{.promise = promise, .message = std::move(message)};
  for (const LinePosition* place = places.begin(); place != places.end(); ++place) {
    // The default place is a header, and stands for a witness that there is none of.
    if (*place == LinePosition{} || std::find(places.begin(), place, *place) != place) continue;
    breach.evidence.push_back(quote(sources_, *place));
  }
  verdict_.breaches.push_back(std::move(breach));
}

std::string_view describe(Promise promise) {
  switch (promise) {
    case Promise::kDurable:
      return "promise 1 (an acknowledged record is never lost or renumbered)";
    case Promise::kOneOrder:
      return "promise 2 (one total order)";
    case Promise::kFreshReads:
      return "promise 3 (a read sees what was acknowledged before it)";
    case Promise::kExactlyOnce:
      return "promise 4 (one record for each request ID)";
    case Promise::kCutOff:
      return "promise 5 (a cut-off node refuses)";
    case Promise::kDense:
      return "dense numbering";
    case Promise::kConditions:
      return "conditions";
    case Promise::kOutcomes:
      return "truthful outcomes";
    case Promise::kBatches:
      return "atomic batches";
    case Promise::kExactReads:
      return "exact reads";
    case Promise::kTrim:
      return "trim and forget";
    case Promise::kErasing:
      return "erasing";
  }
  return {};
}

std::string describe(const CheckResult& verdict) {
  std::string out;
  for (const Breach& breach : verdict.breaches) {
    out += text("Breach of ", describe(breach.promise), ": ", breach.message, "\n");
    for (const std::string& line : breach.evidence) out += text("    ", line, "\n");
  }
  out += text(verdict.operations, " operations, among them ", verdict.unknown_appends,
              " appends of unknown outcome. The history shows ", verdict.records, " of the log's ",
              verdict.tail, " records.\n");
  return out + (verdict.ok() ? "No breach.\n" : text("Breaches: ", verdict.breach_count, "\n"));
}

}  // namespace metalog::history

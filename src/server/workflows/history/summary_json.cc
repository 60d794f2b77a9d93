#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "client/json/answers.h"
#include "common/base/text.h"
#include "server/workflows/history/summary.h"

namespace metalog::dispatcher {
namespace {

std::string list_of(const auto& items, const auto& render) {
  std::string out = "[";
  for (const auto& item : items) out.append(out.size() == 1 ? "" : ",").append(render(item));
  return out + ']';
}

std::string text_or_null(Bytes content) { return content.empty() ? "null" : json::quoted(content); }

// Anyone who may append could have written it, and it must not break the answer. The parser refuses half
// surrogate pairs, which the SDKs write, and takes a zero byte for the end.
Bytes value_or_null(const std::string& spelling) {
  std::string plain = boost::replace_all_copy(spelling, "\\ud", "\\u0");
  boost::replace_all(plain, "\\uD", "\\u0");
  const bool is_sound =
      plain.find('\0') == std::string::npos && !plain.starts_with('\xef') && nlohmann::json::accept(plain);
  return is_sound ? Bytes(spelling) : "null";
}

std::string error_fields(const Summary& summary) {
  const std::optional<FailedCall>& call = summary.failure;
  return text(R"("error":)", text_or_null(call ? call->error : summary.error), R"(,"step":)",
              text_or_null(call ? call->step : summary.failed_step));
}

}  // namespace

std::string row_fields(const Summary& summary) {
  return text(R"("active":)", summary.active_ms, R"(,"labels":)", json_of(summary.traits.labels),
              R"(,"fair_key":)", text_or_null(summary.traits.fair_key), R"(,"events":)",
              list_of(summary.events, json::quoted), R"(,"children":)",
              list_of(summary.children, json::quoted), R"(,"until":)",
              summary.until_ms == Workflow::kNoTime ? "null" : std::to_string(summary.until_ms), ',',
              error_fields(summary), R"(,"halted":)", std::boolalpha, summary.is_halted(), R"(,"limit":)",
              text_or_null(summary.limit), R"(,"restarted_as":)", text_or_null(summary.restarted_as),
              R"(,"version":)", text_or_null(unqualified(summary.traits.version)));
}

std::string full_fields(const Summary& summary) {
  const auto of_signal = [](const Summary::Signal& signal) {
    return text(R"({"id":)", json::quoted(signal.id), R"(,"event":)", json::quoted(signal.event), '}');
  };
  return text(row_fields(summary), R"(,"input":)", value_or_null(summary.input), R"(,"result":)",
              value_or_null(summary.result), R"(,"traceparent":)", text_or_null(summary.traits.traceparent),
              R"(,"cancelled":)", std::boolalpha, summary.was_cancelled, R"(,"stop_steps":)",
              summary.stops_steps, R"(,"signals_closed":)", summary.has_closed_signals, R"(,"last_error":)",
              summary.failure ? summary.failure->data() : "null", R"(,"steps":)",
              list_of(summary.steps, json::quoted), R"(,"pending_steps":)",
              list_of(summary.pending_steps, json::quoted), R"(,"steps_after_cancel":)",
              list_of(summary.plain_steps_after_cancel, json::quoted), R"(,"untaken_count":)",
              summary.untaken_count, R"(,"untaken":)", list_of(summary.untaken, of_signal));
}

std::string outcome_fields(const Summary& summary) {
  return text(R"("result":)", value_or_null(summary.result), ',', error_fields(summary));
}

}  // namespace metalog::dispatcher

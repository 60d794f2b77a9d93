#include "server/http/answer_parser.h"

#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "common/base/json_view.h"
#include "server/http/call_headers.h"
#include "server/http/query.h"
#include "server/workflows/history/notes.h"

namespace metalog::http {
namespace {

using dispatcher::Answer;

// Only this much of an error is recorded.
constexpr size_t kErrorBytes = 1000;
constexpr size_t kReportBytes = 32 * kKiB;
constexpr uint32_t kHeaderBytes = 64 * kKiB;

Answer reported(const json::View& report) {
  const auto says = [&](Bytes name) { return report[name].spelling() == "true"; };
  const std::string outcome = report["outcome"].text();
  Answer answer{.kind = outcome == "done"      ? Answer::Kind::kDone
                        : outcome == "gone"    ? Answer::Kind::kGone
                        : outcome == "suspect" ? Answer::Kind::kSuspect
                                               : Answer::Kind::kFailed,
                .error = report["error"].text().substr(0, kErrorBytes),
                .step = report["step"].text().substr(0, kMaxIdBytes),
                .has_spare_attempts = says("spare"),
                .is_unfit = says("unfit"),
                .is_busy = says("busy"),
                .source = Answer::Source::kHandler,
                .has_repaid = says("repaid")};
  report["limits"].for_each_element([&](const json::View& use) {
    const auto steps = static_cast<uint32_t>(std::min<uint64_t>(use["steps"].count(), UINT32_MAX));
    if (answer.limits.size() < 2 * dispatcher::kMostLoans)
      answer.limits.push_back({use["limit"].text(), steps});
  });
  report["claims"].for_each_element(
      [&](const json::View& end) { dispatcher::FailedCall::add_claim(answer.claims, end.text()); });
  return answer;
}

}  // namespace

AnswerParser::AnswerParser() : GuardedParser(kHeaderBytes, UINT64_MAX) {}

size_t AnswerParser::most_body_bytes() const { return status_ / 100 == 2 ? kReportBytes : kErrorBytes; }

bool AnswerParser::has_enough() const { return is_done() || body_.size() == most_body_bytes(); }

Answer AnswerParser::answer(uint64_t call, uint64_t now_ms) const {
  if (status_ / 100 != 2) return error(now_ms);
  const auto report = json::View::of(body_);
  if (report["call"].count() == call && report["outcome"].exists()) return reported(report);
  return {.kind = Answer::Kind::kDone, .source = Answer::Source::kUnmarked};
}

Answer AnswerParser::error(uint64_t now_ms) const {
  // Any web server may say 410 of a page, and that mustn't end a workflow.
  if (status_ == 410 && says_gone_) return {.kind = Answer::Kind::kGone, .source = Answer::Source::kHandler};
  const std::string body = boost::trim_copy(body_);
  const bool redirects = status_ / 100 == 3 && !location_.empty();
  const bool is_suspect = status_ == 409 && says_suspect_;
  const bool is_marked = is_suspect || !step_.empty() || !claims_.empty();
  const bool asks_for_fewer = !is_marked && (status_ == 429 || status_ == 503 || !retry_after_.empty());
  return {.kind = asks_for_fewer ? Answer::Kind::kRefused
                  : is_suspect   ? Answer::Kind::kSuspect
                                 : Answer::Kind::kFailed,
          .error = text("HTTP ", status_, redirects ? " (redirects aren't followed) to " + location_ : "",
                        body.empty() ? "" : ": ", body),
          .retry_after = asks_for_fewer ? retry_after(retry_after_, http_date_, now_ms) : 0s,
          .step = step_,
          .claims = claims_,
          .has_spare_attempts = has_spare_attempts_,
          .source = is_marked ? Answer::Source::kHandler : Answer::Source::kUnmarked};
}

void AnswerParser::on_response_impl(int status, Text /*reason*/, int /*version*/, Error& /*error*/) {
  status_ = status;
}

void AnswerParser::on_header_field(Field field, Text name, Text value, Error& /*error*/) {
  if (field == Field::location) location_ = value.substr(0, kErrorBytes);
  if (field == Field::retry_after) retry_after_ = value;
  if (field == Field::date) http_date_ = value;
  const Bytes content(value.data(), value.size());
  if (boost::beast::iequals(name, "Metalog-Step")) step_ = decoded_path(content).substr(0, kMaxIdBytes);
  if (boost::beast::iequals(name, "Metalog-Claim")) {
    std::vector<std::string> ends;
    for (const std::string& end : boost::split(ends, content, boost::is_any_of(", ")))
      dispatcher::FailedCall::add_claim(claims_, end);
  }
  if (boost::beast::iequals(name, "Metalog-Attempts")) has_spare_attempts_ = value == "spare";
  if (!boost::beast::iequals(name, "Metalog-Workflow")) return;
  says_gone_ |= value == "gone";
  says_suspect_ |= value == "suspect";
}

void AnswerParser::on_body(Text part) { body_.append(part.substr(0, most_body_bytes() - body_.size())); }

}  // namespace metalog::http

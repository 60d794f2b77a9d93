#include "server/http/answer_parser.h"

#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "server/http/call_headers.h"
#include "server/http/query.h"
#include "server/workflows/notes.h"

namespace metalog::http {
namespace {

using dispatcher::Answer;

// Only this much of an answer's body is read, for the error that is recorded.
constexpr size_t kBodyBytes = 1000;
constexpr uint32_t kHeaderBytes = 64 * kKiB;

}  // namespace

AnswerParser::AnswerParser() : GuardedParser(kHeaderBytes, UINT64_MAX) {}

bool AnswerParser::has_enough() const { return is_done() || body_.size() == kBodyBytes; }

Answer AnswerParser::answer(uint64_t now_ms) const {
  if (status_ / 100 == 2) return {Answer::Kind::kDone};
  // Any web server may say 410 of a page, and that mustn't end a workflow.
  if (status_ == 410 && says_gone_) return {Answer::Kind::kGone};
  const std::string body = boost::trim_copy(body_);
  const bool redirects = status_ / 100 == 3 && !location_.empty();
  const bool is_busy = status_ == 429 || status_ == 503;
  const bool is_suspect = status_ == 409 && says_suspect_;
  return {.kind = is_busy      ? Answer::Kind::kRefused
                  : is_suspect ? Answer::Kind::kSuspect
                               : Answer::Kind::kFailed,
          .error = text("HTTP ", status_, redirects ? " (redirects aren't followed) to " + location_ : "",
                        body.empty() ? "" : ": ", body),
          .retry_after = is_busy ? retry_after(retry_after_, http_date_, now_ms) : 0s,
          .step = step_,
          .claims = claims_,
          .has_spare_attempts = has_spare_attempts_};
}

void AnswerParser::on_response_impl(int status, Text /*reason*/, int /*version*/, Error& /*error*/) {
  status_ = status;
}

void AnswerParser::on_header_field(Field field, Text name, Text value, Error& /*error*/) {
  if (field == Field::location) location_ = value.substr(0, kBodyBytes);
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

void AnswerParser::on_body(Text part) { body_.append(part.substr(0, kBodyBytes - body_.size())); }

}  // namespace metalog::http

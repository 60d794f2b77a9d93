#include "server/http/answer_parser.h"

#include <boost/algorithm/string/trim.hpp>
#include <charconv>

#include "server/http/call_headers.h"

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
          .retry_after = is_busy ? retry_after(retry_after_, date_, now_ms) : 0s,
          // Whatever stands before the handler may have given up on it, and with any status.
          .may_still_run = !says_stopped_,
          .ran_for = std::chrono::milliseconds(run_ms_)};
}

void AnswerParser::on_response_impl(int status, Text /*reason*/, int /*version*/, Error& /*error*/) {
  status_ = status;
}

void AnswerParser::on_header_field(Field field, Text name, Text value, Error& /*error*/) {
  if (field == Field::location) location_ = value.substr(0, kBodyBytes);
  if (field == Field::retry_after) retry_after_ = value;
  if (field == Field::date) date_ = value;
  if (boost::beast::iequals(name, "Metalog-Run-Ms"))
    std::from_chars(value.data(), value.data() + value.size(), run_ms_);
  if (!boost::beast::iequals(name, "Metalog-Workflow")) return;
  says_gone_ |= value == "gone";
  says_suspect_ |= value == "suspect";
  says_stopped_ |= value == "stopped";
}

void AnswerParser::on_body(Text part) { body_.append(part.substr(0, kBodyBytes - body_.size())); }

}  // namespace metalog::http

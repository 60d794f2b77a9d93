// What the requests of requests.h share.
#pragma once

#include "client/json/answers.h"
#include "common/base/text.h"
#include "server/workflows/history/requests.h"
#include "server/workflows/history/standing.h"

namespace metalog::dispatcher {

// It keeps out the SDKs that call steps without claims, so a run can tell that no step has been called.
inline constexpr Bytes kStartFormatField = R"("workflow_format":5)";
// For notes. An earlier release's SDK may still be running the workflow.
inline constexpr Bytes kFormatField = R"("workflow_format":2)";

inline client::Error invalid(std::string message) {
  return {.code = ErrorCode::kInvalid, .message = std::move(message)};
}

inline client::Error unstarted() { return invalid("no workflow with this ID has been started"); }

inline client::Error gone(const Standing& standing) {
  return {.code = ErrorCode::kTrimmed,
          .seq = standing.trimmed_before,
          .message = "the workflow's history is trimmed or erased"};
}

// A run would pass over what it can't read, so it is refused here. No text at all means null.
Reply<Bytes> checked_value(Bytes value);

// A further member of an object. Nothing if the text is empty.
inline std::string field(Bytes name, Bytes content) {
  return content.empty() ? "" : text(",\"", name, "\":", json::quoted(content));
}

// Whether an append's refusal says that a trimmed record had its ID.
inline bool was_trimmed(const client::Error& error) {
  return error.code == ErrorCode::kTrimmed && !error.retry && error.outcome == client::Outcome::kNotApplied;
}

// The workflow has ended, or a record with that request ID has been erased.
inline bool is_too_late(const client::Error& error) {
  return error.code == ErrorCode::kEnded || was_trimmed(error);
}

// For the rest of a call that may have had an effect. No later error can then say that it had none.
template <class T>
Callback<T> in_doubt(Callback<T> done, std::string advice = "") {
  return [done = std::move(done), advice = std::move(advice)](const Reply<T>& reply) {
    if (reply) return done(reply);
    client::Error error = reply.error();
    error.outcome = client::Outcome::kUnknown;
    error.message += advice;
    done(error);
  };
}

// For the rest of a call that goes on after this refusal. An earlier attempt may have got through.
template <class T>
Callback<T> after(const client::Error& refusal, const Callback<T>& done) {
  return refusal.outcome == client::Outcome::kNotApplied ? done : in_doubt(done);
}

}  // namespace metalog::dispatcher

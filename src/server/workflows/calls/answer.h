// What has come back from a call of a function.
#pragma once

#include <vector>

#include "common/base/buffer.h"
#include "common/base/types.h"

namespace metalog::dispatcher {

// So many steps of one run, under the limit with this name.
struct LimitUse {
  std::string limit;
  uint32_t steps = 0;
};

// Of one call.
inline constexpr size_t kMostLoans = 8;

struct Answer {
  enum class Kind : uint8_t {
    kDone,
    kGone,
    kSuspect,  // A step of the workflow has ended runs before, so the function wants a call that is alone.
    kRefused,  // It asks for fewer calls.
    kFailed,
  };

  enum class Source : uint8_t {
    kNobody,    // No connection was made, or the dispatcher has given the call up.
    kHandler,   // It has marked the answer as its own.
    kUnmarked,  // It may be a gateway's.
    kBreak,     // The way to the function broke after the call had gone out.
  };

  // If so, only the workflow's history shows what the run did, and whether it goes on.
  bool leaves_doubt() const { return source == Source::kUnmarked || source == Source::kBreak || is_busy; }
  bool has_come_over_http() const { return source == Source::kHandler || source == Source::kUnmarked; }
  // A run that names its failed step has outlived that.
  bool may_be_a_crash() const { return kind >= Kind::kRefused && step.empty(); }
  // The body may quote the workflow's data, so it must not go where no erasure reaches.
  std::string error_without_body() const {
    if (error.starts_with("HTTP ")) return error.substr(0, Bytes("HTTP 500").size());
    return source == Source::kHandler && !error.empty() ? "the function has reported an error" : error;
  }

  Kind kind = Kind::kFailed;
  std::string error;
  Duration retry_after{};           // The function asks for no calls for so long.
  std::string step;                 // That failed, if the function names one.
  std::vector<std::string> claims;  // As in FailedCall.
  bool has_spare_attempts = false;  // Of a suspect.
  bool is_unfit = false;            // Its code doesn't fit the history, and another instance's may.
  bool is_busy = false;             // A step's function may still be using a place under a limit.
  Source source = Source::kNobody;
  std::vector<LimitUse> limits;  // At least the steps that it has called under its loans.
  bool has_repaid = false;       // No step is using its loans, and none can any more.
};

}  // namespace metalog::dispatcher

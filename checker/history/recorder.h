// Writes down what clients sent and got, in the format of docs/formats/history.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/base/result.h"
#include "common/wire/admin.h"
#include "common/wire/hold.h"
#include "common/wire/scan.h"

namespace metalog::history {

inline constexpr std::string_view kHeader = "metalog-history 1";

// One call comes before another if its `end` is less than the other's `start`. Any unit will do: nanoseconds,
// or in a simulation a counter that rises at every send and every answer.
struct Call {
  uint64_t start = 0;    // Read before the first attempt is sent.
  uint64_t end = 0;      // Read after the answer has come, or the caller has given up.
  std::string_view via;  // The engine, if all attempts went to one. Only `cut_off` needs it.
};

// An answer for a call that never got one.
inline constexpr wire::Error kNoAnswer{.code = wire::ErrorCode::kUnavailable, .maybe_applied = true};

// Collects lines in memory, in any order. Every append, release, erasure and trim must be added, answered or
// not. Failed reads may be left out. One call may be one attempt, or a series of retries.
class Recorder {
 public:
  Recorder();

  void add(const Call& call, const wire::DatedAppend& request, const wire::Appended& answer);
  void add(const Call& call, const wire::DatedAppend& request, const wire::Error& answer);
  void add(const Call& call, const wire::ReleasingAppend& request, const wire::Appended& answer);
  void add(const Call& call, const wire::ReleasingAppend& request, const wire::Error& answer);
  template <class Answer>
  requires std::same_as<Answer, wire::Appended> || std::same_as<Answer, wire::Error>
  void add(const Call& call, const wire::Append& request, const Answer& answer) {
    add(call, wire::DatedAppend{.if_last = request.if_last, .records = request.records}, answer);
  }
  void add(const Call& call, const wire::Release& request, const wire::Done& answer);
  void add(const Call& call, const wire::Release& request, const wire::Error& answer);
  void add(const Call& call, const wire::EraseCommand& request, const wire::Done& answer);
  void add(const Call& call, const wire::EraseCommand& request, const wire::Error& answer);
  void add(const Call& call, const wire::Read& request, const wire::Page& answer);
  void add(const Call& call, const wire::Read& request, const wire::Error& answer);
  void add(const Call& call, const wire::Scan& request, const wire::Page& answer);
  void add(const Call& call, const wire::Scan& request, const wire::Error& answer);
  void add(const Call& call, const wire::Trim& request, const wire::Done& answer);
  void add(const Call& call, const wire::Trim& request, const wire::Error& answer);

  // All through `period`, its engine had no path to a majority of the sequencers.
  void cut_off(const Call& period);
  // The log has records whose appends are not in this history.
  void partial();
  // The times that follow are within this much of the true time.
  void clock_error(uint64_t bound);
  // One line that the checker skips.
  void comment(std::string_view line);

  // A whole history, header included.
  std::string_view text() const { return text_; }
  // Moves the text to the end of a file, which is made if need be. Each thread should have its own file.
  Status move_to(const std::string& path);

 private:
  void begin(std::string_view verb, const Call& call);
  void put_request(const Call& call, const wire::DatedAppend& request, std::optional<SeqNum> upto = {});
  void put_request(const Call& call, const wire::Release& request);
  void put_request(const Call& call, const wire::Scan& scan);
  void put_request(const Call& call, const wire::Trim& request);
  void put_request(const Call& call, const wire::EraseCommand& request);
  void put_answer(const wire::Appended& answer);
  void put_error(const wire::Error& error);
  void put_record(const RecordView& record);
  void put(std::string_view prefix, uint64_t number);
  void put_name(std::string_view prefix, std::string_view name);

  std::string text_;
};

}  // namespace metalog::history

// The times that a cron expression names in a time zone.
#pragma once

#include <bitset>
#include <optional>

#include "common/base/buffer.h"
#include "common/base/result.h"

namespace metalog::dispatcher {

class Cron {
 public:
  // Five fields, or six that begin with the second, or a name such as @daily. The zone is one of this
  // machine's time zone database.
  static Result<Cron> parse(Bytes expression, Bytes zone);

  // Both are Unix times in seconds. Nothing if it names no day that exists.
  //
  // A local time that daylight saving skips comes at the change, and one that it repeats comes only the first
  // time. An expression for every hour keeps to real time instead.
  std::optional<int64_t> next_after(int64_t time_s) const;

 private:
  using Values = std::bitset<60>;

  // In seconds since 1970, as if the zone were UTC.
  std::optional<int64_t> first_local_time(int64_t from_s) const;

  Values seconds_;
  Values minutes_;
  Values hours_;
  Values days_;
  Values months_;
  Values weekdays_;  // From Sunday.
  bool takes_either_day_ = false;
  std::string zone_;
};

// Such as 2027-01-08T02:00:00Z.
std::string utc_text(int64_t time_s);

}  // namespace metalog::dispatcher

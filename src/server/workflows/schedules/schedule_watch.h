// Whether the cluster has any schedule, for an engine that has no function and so no other reason to
// dispatch. Only a walk through the held tags can tell, so it walks again only after a schedule was set or
// removed.
#pragma once

#include "server/workflows/schedules/schedule.h"

namespace metalog::dispatcher {

// Its records are empty. The last is held until an engine finds no schedule.
inline constexpr Bytes kAnnouncementsTag = "$workflows/scheduling";

struct KnownSchedules {
  bool exist = false;
  uint64_t announcement = 0;  // The last one that this reflects.
};

// A callback that has the engines look again, and then passes the reply on.
Callback<MaybeSchedule> announcing(Log& log, Bytes id, const Callback<MaybeSchedule>& done);
void look_for_schedules(Log& log, const std::optional<KnownSchedules>& known,
                        const Callback<KnownSchedules>& done);

}  // namespace metalog::dispatcher

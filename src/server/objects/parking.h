// A lane opens only so many jobs, and those that await a retry must not keep the others out. So a full lane
// parks them: it lists them in a record among the items, and keeps one entry for all, until the first is due.
#pragma once

#include "server/objects/lane.h"

namespace metalog::objects {

// Parks some of a full lane's jobs, if enough have long to wait. If that fails, the lane stays as it is.
Task<Reply<Done>> park_jobs(const World& world, const std::string& items, Lane& lane);
// Whether `unpark_due_jobs` would take this entry's jobs back once they are due.
bool can_unpark(const Lane& lane, const OpenJob& entry);
Task<Reply<Done>> unpark_due_jobs(const World& world, const std::string& items, Lane& lane);
// Takes back the job with this number, if it is parked, and those that were parked with it.
Task<Reply<Done>> unpark_job(const World& world, const std::string& items, Lane& lane, uint64_t seq);
// For a copy of a value that isn't written back.
Task<Reply<Done>> unpark_all_jobs(const World& world, const std::string& items, LaneValue& value);

// Whether it is an entry whose list may have a job after that number.
bool may_reach_past(const OpenJob& entry, uint64_t seq);
// Whether a record among the items is such a list, and so no job.
bool lists_parked_jobs(const client::Record& item);

}  // namespace metalog::objects

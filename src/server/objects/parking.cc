// A list is written before the value that names it, and never changes. It follows its jobs among the items
// and has none of their data. So whatever keeps, trims or erases them does the same to it, or leaves it
// useless.
#include "server/objects/parking.h"

#include "common/base/text.h"
#include "common/wire/codec.h"

namespace metalog::objects {
namespace {

using enum OpenJob::Phase;

// It begins a list's request ID and its data. No job's item begins so.
constexpr Bytes kParkedKind = "$parked/";
// Each list keeps one of its lane's places, so it must free many.
constexpr size_t kLeastParked = 64;
constexpr uint64_t kLeastParkedMs = 1000;

struct ParkedJobs {
  std::vector<OpenJob> jobs;
};

// A list's entry has the number of its first job, and the time at which one is due. It has no use for its
// other fields, which describe the list.
OpenJob entry_for(const std::vector<OpenJob>& jobs, uint32_t name) {
  return {
      .seq = jobs.front().seq,
      .phase = kParked,
      .deliveries = static_cast<uint32_t>(std::min<uint64_t>(jobs.back().seq - jobs.front().seq, UINT32_MAX)),
      .attempts = static_cast<uint32_t>(jobs.size()),
      .renewals = name,
      .ms = std::ranges::min(jobs, {}, &OpenJob::ms).ms};
}
bool may_have(const OpenJob& entry, uint64_t seq) {
  return seq >= entry.seq && (entry.deliveries == UINT32_MAX || seq - entry.seq <= entry.deliveries);
}
std::string id_of_list(const OpenJob& entry) { return text(kParkedKind, entry.seq, '/', entry.renewals); }

std::vector<OpenJob> entries_in(const LaneValue& value) {
  std::vector<OpenJob> entries;
  std::ranges::copy_if(value.open, std::back_inserter(entries),
                       [](const OpenJob& job) { return job.phase == kParked; });
  return entries;
}

// Empty if the list is erased or trimmed, as its jobs then are.
Task<Reply<std::vector<OpenJob>>> read_list(const World& world, const std::string& items, OpenJob entry) {
  const std::string id = id_of_list(entry);
  const Reply<client::Page> page = co_await world.read(client::Read::by_id(items, id));
  if (!page && !failed_with(page, ErrorCode::kTrimmed)) co_return page.error();
  const std::optional<client::Record> list = page ? page->first() : std::nullopt;
  if (!list || !lists_parked_jobs(*list)) co_return std::vector<OpenJob>();
  ParkedJobs parked = decode<ParkedJobs>(list->data.substr(kParkedKind.size())).value_or(ParkedJobs());
  if (parked.jobs.size() > kMaxOpenJobs / 2) parked.jobs.clear();  // No engine has written it.
  co_return std::move(parked.jobs);
}

// Whoever may append to the items can have written the list, and the value must stay sound.
void take_back(LaneValue& value, const OpenJob& entry, const std::vector<OpenJob>& jobs) {
  value.drop(entry.seq);
  std::ranges::copy_if(jobs, std::back_inserter(value.open),
                       [&](const OpenJob& job) { return job.phase == kWaiting && job.seq <= value.cursor; });
  std::ranges::stable_sort(value.open, {}, &OpenJob::seq);
  const auto is_same = [](const OpenJob& a, const OpenJob& b) { return a.seq == b.seq; };
  value.open.erase(std::unique(value.open.begin(), value.open.end(), is_same), value.open.end());
}

Task<Reply<Done>> unpark(const World& world, const std::string& items, LaneValue& value, OpenJob entry) {
  const Reply<std::vector<OpenJob>> jobs = co_await read_list(world, items, entry);
  if (!jobs) co_return jobs.error();
  take_back(value, entry, *jobs);
  co_return Done();
}

}  // namespace

bool may_reach_past(const OpenJob& entry, uint64_t seq) {
  return entry.phase == kParked && may_have(entry, seq + 1);
}

bool lists_parked_jobs(const client::Record& item) {
  return item.id.starts_with(kParkedKind) && item.data.starts_with(kParkedKind);
}

// It takes those that are due last, so lists that come back and are parked again get sorted by their times.
Task<Reply<Done>> park_jobs(const World& world, const std::string& items, Lane& lane) {
  ParkedJobs parked;
  std::vector<OpenJob>& jobs = parked.jobs;
  const uint64_t soon_ms = world.timers.unix_ms() + kLeastParkedMs;
  std::ranges::copy_if(lane.jobs.open, std::back_inserter(jobs), [&](const OpenJob& job) {
    return job.phase == kWaiting && job.deliveries > 0 && job.ms > soon_ms;
  });
  if (jobs.size() < kLeastParked) co_return Done();
  std::ranges::stable_sort(jobs, std::greater(), &OpenJob::ms);
  jobs.resize(std::min(jobs.size(), lane.delays.most_open() / 2));
  std::ranges::sort(jobs, {}, &OpenJob::seq);

  const OpenJob entry = entry_for(jobs, static_cast<uint32_t>(world.timers.random.next()));
  const std::string id = id_of_list(entry);
  const std::string data = std::string(kParkedKind) + encoded(parked);
  const client::Batch::Entry list{data, id};
  // It begins no hold, since the items may have been released.
  const client::Batch batch{.tag = items, .entries = {&list, 1}};
  const Reply<client::Appended> appended = co_await world.append(batch);
  if (!appended) co_return appended.error();
  *lane.jobs.find(entry.seq) = entry;
  std::erase_if(lane.jobs.open, [&](const OpenJob& job) {
    return job.seq != entry.seq && std::ranges::binary_search(jobs, job.seq, {}, &OpenJob::seq);
  });
  co_return Done();
}

// A lane so exceeds its size by one list at most.
bool can_unpark(const Lane& lane, const OpenJob& entry) { return entry.phase == kParked && lane.room() > 0; }

Task<Reply<Done>> unpark_due_jobs(const World& world, const std::string& items, Lane& lane) {
  for (const OpenJob& entry : entries_in(lane.jobs)) {
    if (entry.ms > world.timers.unix_ms() || !can_unpark(lane, entry)) continue;
    const Reply<Done> unparked = co_await unpark(world, items, lane.jobs, entry);
    if (!unparked) co_return unparked;
  }
  co_return Done();
}

Task<Reply<Done>> unpark_job(const World& world, const std::string& items, Lane& lane, uint64_t seq) {
  if (const OpenJob* job = lane.jobs.find(seq); job != nullptr && job->phase != kParked) co_return Done();
  for (const OpenJob& entry : entries_in(lane.jobs)) {
    if (!may_have(entry, seq)) continue;
    const Reply<std::vector<OpenJob>> jobs = co_await read_list(world, items, entry);
    if (!jobs) co_return jobs.error();
    if (entry.seq != seq && std::ranges::count(*jobs, seq, &OpenJob::seq) == 0) continue;
    if (lane.jobs.open.size() > 2 * lane.delays.most_open())
      co_return Error{
          .code = ErrorCode::kOverloaded, .retry = true, .message = "the queue has too many open jobs"};
    take_back(lane.jobs, entry, *jobs);
    break;
  }
  co_return Done();
}

Task<Reply<Done>> unpark_all_jobs(const World& world, const std::string& items, LaneValue& value) {
  for (const OpenJob& entry : entries_in(value)) {
    const Reply<Done> unparked = co_await unpark(world, items, value, entry);
    if (!unparked) co_return unparked;
  }
  co_return Done();
}

}  // namespace metalog::objects

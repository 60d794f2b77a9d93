#include "server/objects/shelf.h"

#include "common/wire/record.h"
#include "server/objects/dead_letters.h"
#include "server/objects/queue.h"

namespace metalog::objects {
namespace {

using client::Appended;
using client::Page;

constexpr uint64_t kLeastWaitMs = 10min / 1ms;
constexpr size_t kMostAtOnce = 64;
constexpr Duration kPauseAfterAFailure = 10s;

std::string label_of(uint64_t job, Bytes item) { return text(job, ' ', hash64(item, 0)); }

bool can_enter(const QueueLanes& value, const ShelvedJob& job) {
  return value.is_open(job.seq) && value.shelf.find(job.seq) == nullptr && job.label >= value.shelf.floor &&
         value.shelf.jobs.size() < kMaxShelvedJobs;
}

// The backlog of a full lane keeps its items in any case.
std::vector<uint64_t> jobs_to_shelve(const QueueLanes& value, uint64_t unix_ms) {
  std::vector<uint64_t> jobs;
  for (const Lane& lane : value.lanes) {
    if (lane.room() == 0 || value.shelf.jobs.size() >= kMaxShelvedJobs) return {};
    if (lane.delays.has(0)) continue;  // Only a put with a delay looks for a label.
    for (const OpenJob& job : lane.jobs.open) {
      if (job.phase == OpenJob::Phase::kWaiting && job.ms > unix_ms + kLeastWaitMs &&
          jobs.size() < kMostAtOnce && value.shelf.find(job.seq) == nullptr)
        jobs.push_back(job.seq);
    }
  }
  return jobs;
}

Task<Reply<Answer>> answer_by_label(World& world, const NewJob& put) {
  const std::string tag = shelf_of(put.queue);
  const client::Read read = client::Read::by_id(tag, put.id);
  const Reply<Page> page = co_await world.read(read);
  if (!page && page.error().retry) co_return page.error();
  if (!page || page->empty()) co_return Answer{kJobIsGone, ""};
  const client::Record label = *page->begin();
  const Reply<QueueLanes> value = co_await value_of_queue(world, put.queue);
  if (!value) co_return value.error();
  const auto job = std::ranges::find(value->shelf.jobs, label.seq, &ShelvedJob::label);
  if (job == value->shelf.jobs.end()) co_return Answer{kJobIsGone, ""};
  const Task<Reply<uint64_t>> checking = first_kept_copy(world, put.queue, {0, {*job}});
  const Reply<uint64_t> kept = co_await checking;
  if (!kept) co_return kept.error();
  if (job->copy < *kept) co_return Answer{kJobIsGone, ""};
  if (label.data == label_of(job->seq, put.item)) co_return answer_to_put({job->seq, true});
  co_return Error{
      .code = ErrorCode::kIdReused, .seq = job->seq, .message = "the queue has another job with this ID"};
}

}  // namespace

bool Shelf::observe(const QueueLanes& value, uint64_t tail) {
  if (!given_up_before_) given_up_before_ = value.shelf.floor;  // Whoever got so far has seen to that.
  if (value.shelf.floor > *given_up_before_ && !giving_up_.is_running())
    giving_up_ = give_up(value.shelf.floor, tail);
  std::erase_if(copied_, [&](const ShelvedJob& job) {
    if (job.label < value.shelf.floor) next_try_ = world_.timers.now() + kPauseAfterAFailure;
    return !can_enter(value, job);
  });
  if (copied_.empty() && !shelving_.is_running() && world_.timers.now() >= next_try_ &&
      world_.cluster_version() >= kSecondClusterVersion)
    shelving_ = shelve_all(jobs_to_shelve(value, world_.timers.unix_ms()));
  return !copied_.empty() || shelving_.is_running() || giving_up_.is_running();
}

void Shelf::update(QueueLanes& value) const {
  ShelfValue& shelf = value.shelf;
  for (const ShelvedJob& job : copied_) {
    if (can_enter(value, job))
      shelf.jobs.insert(std::ranges::lower_bound(shelf.jobs, job.seq, {}, &ShelvedJob::seq), job);
  }
  uint64_t floor = 0;
  const size_t done = std::erase_if(shelf.jobs, [&](const ShelvedJob& job) {
    floor = std::max(floor, job.copy + 1);
    return !value.is_open(job.seq);
  });
  if (done == 0) return;
  for (const ShelvedJob& job : shelf.jobs) floor = std::min(floor, job.label);
  shelf.floor = std::max(shelf.floor, floor);
}

Task<Done> Shelf::shelve_all(std::vector<uint64_t> jobs) {
  std::vector<Task<bool>> tasks;
  tasks.reserve(jobs.size());
  for (const uint64_t job : jobs) tasks.push_back(shelve(job));
  bool has_all = true;
  for (const Task<bool>& task : tasks) {
    const bool is_copied = co_await task;
    has_all &= is_copied;
  }
  if (!has_all) next_try_ = world_.timers.now() + kPauseAfterAFailure;
  co_return Done();
}

Task<bool> Shelf::shelve(uint64_t job) {
  const client::Read read{.tag = items_, .after = job - 1, .limit = 1};
  const Reply<Page> page = co_await world_.read(read);
  if (!page || page->empty() || page->begin()->seq != job) co_return false;
  const client::Record item = *page->begin();

  // The label comes first, since it begins the hold.
  const std::string label_data = label_of(job, item.data);
  client::Batch::Entry entry{label_data, item.id};
  client::Batch batch{.tag = tag_, .entries = {&entry, 1}, .hold = client::Hold::kHold};
  const Reply<Appended> label = co_await world_.append(batch);
  if (!label) co_return false;

  const std::string data = shelved_copy_of(item);
  const std::string id = text("$shelved/", label->seq);
  const Bytes also = tag_;
  entry = {data, id, {&also, 1}};
  batch.tag = items_;
  batch.hold = client::Hold::kUnchanged;
  const Reply<Appended> copy = co_await world_.append(batch);
  if (!copy) co_return false;

  // An erasure may have come between the read and the copy.
  const Reply<Page> again = co_await world_.read(read);
  if (again) copied_.push_back({job, label->seq, copy->seq, static_cast<uint32_t>(delay_ms_of(item))});
  co_return again.ok();
}

// If it fails, the next one makes up for it.
Task<Done> Shelf::give_up(uint64_t before, uint64_t tail) {
  given_up_before_ = before;
  std::ignore = co_await world_.give_up(tag_, before, std::max(tail, before - 1));
  co_return Done();
}

Task<Reply<uint64_t>> first_kept_copy(const World& world, std::string queue, ShelfValue shelf) {
  const std::string tag = shelf_of(queue);
  std::ranges::sort(shelf.jobs, {}, &ShelvedJob::copy);
  size_t gone = 0;
  // A bisection that begins with the oldest, since usually none is gone.
  for (size_t end = shelf.jobs.size(), probe = 0; gone < end; probe = (gone + end) / 2) {
    const client::Read read{.tag = tag, .after = shelf.jobs[probe].copy - 1, .limit = 1};
    const Reply<Page> page = co_await world.read(read);
    if (!page && !failed_with(page, ErrorCode::kTrimmed)) co_return page.error();
    if (page && !page->empty() && page->begin()->id != kErasedId) {
      end = probe;
    } else {
      gone = probe + 1;
    }
  }
  co_return gone == 0 ? 0 : shelf.jobs[gone - 1].copy + 1;
}

Task<Done> find_shelved(World& world, NewJob put, CallPtr call) {
  Reply<Answer> answer = Answer{kJobIsGone, ""};
  // A producer needs no right to read.
  World engines = world.as_engine();
  if (!world.notary || world.notary->token_may_append(items_of(put.queue)))
    answer = co_await answer_by_label(engines, put);
  call->answer(answer);
  co_return Done();
}

}  // namespace metalog::objects

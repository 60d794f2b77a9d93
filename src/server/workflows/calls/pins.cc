#include "server/workflows/calls/pins.h"

#include "server/workflows/history/notes.h"
#include "server/workflows/history/standing.h"

namespace metalog::dispatcher {
namespace {

using objects::Done;
using objects::from_callback;
using objects::Task;

constexpr size_t kAtOnce = 256;
// Steady signals could keep failing a condition.
constexpr size_t kConditionalTries = 3;

}  // namespace

void Pins::add(Partition& partition, Table::Handle handle, uint64_t start) {
  partition.table().set_activity(handle, Activity::kPinning);
  queued_.push_back({partition.shard(), std::string(partition.table().at(handle).id()), start});
}

void Pins::begin_more() {
  if (queued_.empty()) return;
  tasks_.remove_if([](const auto& it) { return !it.is_running(); });
  for (; !queued_.empty() && tasks_.size() < kAtOnce; queued_.pop_front()) {
    Task<Done> task = pin(std::move(queued_.front()));
    if (task.is_running()) tasks_.push_back(std::move(task));
  }
}

std::optional<Table::Handle> Pins::find(const Job& job) const {
  const Partition* partition = partitions_[job.shard].get();
  if (partition == nullptr || !partition->is_ready()) return std::nullopt;
  const auto handle = partition->table().find(job.id);
  return handle && partition->table().at(*handle).activity == Activity::kPinning ? handle : std::nullopt;
}

Task<Done> Pins::pin(Job job) {
  for (size_t tries = 0; find(job); ++tries, job.start = 0) {
    const bool is_done = co_await try_to_pin(job, tries >= kConditionalTries);
    if (is_done) break;
    const Duration pause = tries < kConditionalTries ? 0s : Context::kPause;
    co_await from_callback<Done>([&](const auto& done) { context_.after(pause, [done] { done(Done()); }); });
  }
  co_return Done();
}

Task<bool> Pins::try_to_pin(const Job& job, bool insists) {
  uint64_t last = job.start;
  bool stays = false;
  if (last == 0) {
    const Reply<Standing> standing = co_await from_callback<Reply<Standing>>(
        [&](const auto& done) { read_standing(context_.log, job.id, done); });
    if (!standing) {
      context_.note_error(standing.error());
      co_return false;
    }
    // A call shows what has become of one that isn't live.
    if (!standing->traits.version.empty() || standing->state != Standing::State::kLive) {
      settle(job, standing->traits.version.empty() ? routing_.draw(job.id) : Bytes(standing->traits.version));
      co_return true;
    }
    last = standing->last;
    stays = standing->has_run && !standing->is_handed_over;
  }
  const Bytes version = stays ? kNoVersion : routing_.draw(job.id);
  if (version.empty()) {
    settle(job, version);
    co_return true;
  }
  const Reply<client::Appended> reply =
      co_await from_callback<Reply<client::Appended>>([&](const auto& done) {
        context_.log.append_one({.tag = job.id,
                                 .data = version_data(version),
                                 .id = text(kVersionPrefix, last),
                                 .if_last = insists ? std::nullopt : std::optional(last),
                                 .hold = client::Hold::kHoldIfNew},
                                done);
      });
  if (!reply && reply.error().retry) context_.note_error(reply.error());
  co_return reply && !reply->duplicate;
}

void Pins::settle(const Job& job, Bytes version) {
  const auto handle = find(job);
  if (!handle) return;
  Partition& partition = *partitions_[job.shard];
  if (partition.table().version(*handle).empty()) partition.table().set_version(*handle, version);
  partition.table().set_activity(*handle, Activity::kIdle);
  on_settled_(partition, *handle);
}

}  // namespace metalog::dispatcher

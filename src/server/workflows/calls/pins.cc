#include "server/workflows/calls/pins.h"

#include "common/base/backoff.h"
#include "server/workflows/history/notes.h"

namespace metalog::dispatcher {
namespace {

using objects::Done;
using objects::from_callback;
using objects::Task;

// The shards that have jobs divide these places, but each has a few.
constexpr size_t kAtOnce = 256;
constexpr size_t kLeastOfAShard = 16;
// Steady signals could keep failing a condition.
constexpr unsigned kConditionalTries = 3;
constexpr unsigned kMostDoublings = 4;
// A function that has just been deployed may need a moment, and its copy would otherwise run the old code.
constexpr unsigned kTriesOfACheck = 5;

}  // namespace

bool Pins::may_change(const Table& table, Table::Handle handle) const {
  const Workflow& workflow = table.at(handle);
  const Bytes version = table.version(handle);
  return !version.empty() && (workflow.is_new || table.is_handed_on(handle)) &&
         version != or_none(routing_.draw(workflow.id()));
}

void Pins::add(Partition& partition, Table::Handle handle, Queue cause, uint64_t start) {
  partition.table().set_activity(handle, Activity::kPinning);
  lines_[partition.shard()].queued.push_back(
      {partition.shard(), std::string(partition.table().at(handle).id()), cause, start});
}

void Pins::begin_more() {
  for (auto each = lines_.begin(); each != lines_.end();) {
    Line& line = each->second;
    line.tasks.remove_if([](const auto& it) { return !it.is_running(); });
    const size_t places = std::max(kAtOnce / lines_.size(), kLeastOfAShard);
    for (; !line.queued.empty() && line.tasks.size() < places; line.queued.pop_front()) {
      Task<Done> task = pin(std::move(line.queued.front()));
      if (task.is_running()) line.tasks.push_back(std::move(task));
    }
    each = line.tasks.empty() ? lines_.erase(each) : std::next(each);
  }
}

std::optional<Table::Handle> Pins::find(const Job& job) const {
  const Partition* partition = partitions_[job.shard].get();
  if (partition == nullptr || !partition->is_ready()) return std::nullopt;
  const auto handle = partition->table().find(job.id);
  return handle && partition->table().at(*handle).activity == Activity::kPinning ? handle : std::nullopt;
}

void Pins::queue_after(Duration pause, const Job& job) {
  context_.after(pause, [this, job] { lines_[job.shard].queued.push_back(job); });
}

Task<Done> Pins::pin(Job job) {
  if (!find(job)) co_return Done();
  const bool is_done = co_await try_to_pin(job);
  if (is_done) co_return Done();
  job.start = 0;
  const unsigned tries = job.failed_tries++;
  queue_after(
      tries < kConditionalTries ? 0s : doubled(Context::kPause, tries - kConditionalTries, kMostDoublings),
      job);
  co_return Done();
}

Task<bool> Pins::try_to_pin(const Job& job) {
  Reply<Standing> standing = Standing{.state = Standing::State::kLive, .last = job.start};
  if (job.start == 0) {
    standing = co_await from_callback<Reply<Standing>>(
        [&](const auto& done) { read_standing(context_.log, job.id, done); });
  }
  if (!standing) {
    context_.note_error(standing.error());
    co_return false;
  }
  const std::string version = choose(job, *standing);
  if (version.empty()) co_return true;
  // Whoever may append to the workflow could have taken the usual ID.
  const bool insists = job.failed_tries >= kConditionalTries;
  const std::string id = insists ? context_.fresh_id(kVersionPrefix) : text(kVersionPrefix, standing->last);
  const Reply<client::Appended> reply =
      co_await from_callback<Reply<client::Appended>>([&](const auto& done) {
        context_.log.append_one({.tag = job.id,
                                 .data = version_data(version),
                                 .id = id,
                                 .if_last = insists ? std::nullopt : std::optional(standing->last),
                                 .hold = client::Hold::kHoldIfNew},
                                done);
      });
  if (!reply && reply.error().retry) context_.note_error(reply.error());
  co_return reply && !reply->duplicate;
}

std::string Pins::choose(const Job& job, const Standing& standing) {
  const auto handle = find(job);
  if (!handle) return "";
  // A checkpoint of the SDKs of 0.5.0 has no version, and then only the table has it.
  const std::string own(standing.traits.version.empty() ? partitions_[job.shard]->table().version(*handle)
                                                        : standing.traits.version);
  const std::string drawn(routing_.draw(job.id));
  std::string version;
  // A call shows what has become of one that isn't live.
  if (standing.state == Standing::State::kLive && !standing.has_version_note) {
    const bool has_run = standing.has_run && !standing.is_handed_over;
    if (standing.is_fresh_copy)
      return choose_for_copy(job, standing.hides_doubt, or_none(own), std::string(or_none(drawn)));
    if (own.empty()) version = has_run ? kNoVersion : Bytes(drawn);
    if (!own.empty() && standing.checkpointed && !has_run) version = or_none(drawn);
  }
  if (version.empty()) settle(job, own.empty() ? drawn : own);
  return version;
}

// Under other code, a step in doubt could have another name, and so be called again under another key.
std::string Pins::choose_for_copy(const Job& job, bool hides_doubt, Bytes own, const std::string& drawn) {
  if (drawn == own) return drawn;
  if (!hides_doubt && job.verdict.version != drawn) {
    check(job, drawn);
    return "";
  }
  const std::string misfit =
      hides_doubt ? "it has a step in doubt that no check gets to" : job.verdict.misfit;
  if (misfit.empty()) return drawn;
  if (routing_.function_for(job.id, own) != nullptr) return std::string(own);
  Partition& partition = *partitions_[job.shard];
  const Table::Handle handle = find(job).value();
  partition.table().set_activity(handle, Activity::kIdle);
  hooks_.on_stranded(partition, handle,
                     text("its version ", unqualified(own), " is removed, and version ", unqualified(drawn),
                          " may not fit. Register its version again, or move it: ", misfit));
  return "";
}

void Pins::check(const Job& job, const std::string& version) {
  checks_.check_version(
      job.id, version, [this, next = job, version](const Reply<std::string>& misfit) mutable {
        if (!misfit && misfit.error().retry) return queue_after(Context::kPause, next);
        if (!misfit && ++next.failed_checks < kTriesOfACheck)
          return queue_after(doubled(Context::kPause, next.failed_checks, kMostDoublings), next);
        next.verdict = {version, misfit ? *misfit : misfit.error().message};
        queue_after(0s, next);
      });
}

void Pins::settle(const Job& job, Bytes version) {
  Partition& partition = *partitions_[job.shard];
  const Table::Handle handle = find(job).value();
  if (partition.table().version(handle).empty()) partition.table().set_version(handle, version);
  partition.table().set_activity(handle, Activity::kIdle);
  hooks_.on_settled(partition, handle, job.cause);
}

}  // namespace metalog::dispatcher

#include "server/workflows/tables/scheduler.h"

#include "server/ordering/incarnations.h"
#include "server/workflows/history/request_parts.h"
#include "server/workflows/schedules/cron.h"

namespace metalog::dispatcher {
namespace {

constexpr size_t kAtOnce = 64;
// One that takes longer may be waiting for a shard that is down. It goes on, but leaves its place to others.
constexpr Duration kLongestInPlace = 500ms;
constexpr Duration kPauseWithoutZone = 1min;

std::optional<client::Error> keep(MaybeSchedule& /*schedule*/) { return {}; }

// The workflow has come and gone, or its tag is something else's.
bool can_never_start(const client::Error& error) {
  return error.code == ErrorCode::kInvalid || (error.code == ErrorCode::kTrimmed && !error.retry);
}

}  // namespace

const std::string& draw_fairly(const std::set<std::string>& prefixes, Random& random) {
  auto first = prefixes.begin();
  for (auto end = prefixes.end(); std::next(first) != end;) {
    const size_t shared = std::ranges::mismatch(*first, *std::prev(end)).in1 - first->begin();
    std::vector branches{first};
    // UTF-8 has no byte FF.
    for (auto it = first; it != end; branches.push_back(it))
      it = prefixes.upper_bound(it->size() == shared ? *it
                                                     : std::max(*it, it->substr(0, shared + 1) + '\xff'));
    const size_t drawn = random.below(branches.size() - 1);
    std::tie(first, end) = std::tie(branches[drawn], branches[drawn + 1]);
  }
  return *first;
}

void Scheduler::wake(Bytes tag) {
  const auto [entry, is_new] = awake_.try_emplace(std::string(tag.substr(kSchedulesPrefix.size())),
                                                  Awake{.due_ms = context_.log_time_ms()});
  entry->second.was_woken_again = true;
  if (is_new) queue_.insert(entry->first);
  begin_next();
}

LateSchedule Scheduler::latest() const {
  const auto first = std::ranges::min_element(awake_, {}, [](const auto& it) { return it.second.due_ms; });
  const uint64_t now_ms = context_.log_time_ms();
  if (first == awake_.end() || first->second.due_ms >= now_ms) return {};
  return {first->first, now_ms - first->second.due_ms, first->second.cause};
}

void Scheduler::begin_next() {
  while (!queue_.empty() && places_.size() < kAtOnce) {
    const std::string prefix = std::move(queue_.extract(draw_fairly(queue_, context_.random)).value());
    places_[prefix] = ++attempts_;
    context_.after(kLongestInPlace, [this, prefix, attempt = attempts_] {
      const auto place = places_.find(prefix);
      if (place == places_.end() || place->second != attempt) return;
      places_.erase(place);
      begin_next();
    });
    read(prefix);
  }
}

void Scheduler::read(const std::string& prefix) {
  awake_.at(prefix).was_woken_again = false;
  if (!restore_) {
    return context_.log.erasures(UINT64_MAX, [this, prefix](const Reply<std::string>& reply) {
      if (!reply) return finish(prefix, Context::kPause);
      const auto last = static_cast<uint64_t>(decode<wire::ErasedTags>(*reply).value().last_restore);
      // The oldest restores may have cluster version 1.
      restore_ = pauses_every_function(last) && !is_lossless(IncarnationId{last}) ? last : 0;
      read(prefix);
    });
  }
  read_schedule(context_.log, prefix,
                [this, prefix, read_at = context_.now()](const Reply<StoredSchedule>& stored) {
                  if (!stored) return finish(prefix, Context::kPause);
                  stored->schedule ? start_if_due(prefix, *stored->schedule, read_at) : record(prefix, keep);
                });
}

void Scheduler::start_if_due(const std::string& prefix, const Schedule& schedule, Time read_at) {
  const auto now_s = static_cast<int64_t>(context_.log_time_ms() / 1000);
  const int64_t due_s = schedule.due_s();
  const Schedule& due = schedule.first();
  Awake& awake = awake_.at(prefix);
  awake.due_ms = 1000 * static_cast<uint64_t>(due_s == 0 ? now_s : std::min(due_s, now_s));
  if (due_s == 0 || due_s > now_s) return record(prefix, keep);
  const Result<Cron> cron = Cron::parse(due.cron, due.time_zone);
  if (!cron) {
    context_.report(Severity::kWarning, text("a schedule in ", due.time_zone,
                                             " can't start its workflows: ", cron.failure().message));
    awake.cause = cron.failure().message;
    return finish(prefix, kPauseWithoutZone);
  }
  // New rules for its zone have put this time off. A start now would be followed by a second one.
  if (const int64_t after_s = std::max(schedule.last_s, due.edited_s);
      after_s < due_s && cron->next_after(after_s) > due_s) {
    return record(prefix, [due_s](MaybeSchedule& current) {
      if (current && current->due_s() == due_s) current->pass(due_s);
      return std::nullopt;
    });
  }
  const int64_t expired_s = schedule.expired_s(now_s);
  // An edit, a pause or another dispatcher may come first.
  const bool has_caught_up = due_s > began_s_ || schedule.restore == restore_;
  const auto advance = [=, restore =
                               restore_.value_or(0)](MaybeSchedule& current) -> std::optional<client::Error> {
    if (!current) return {};
    if (has_caught_up) current->restore = restore;
    if (due_s > expired_s) current->last_s = std::max(current->last_s, due_s);
    current->pass(std::max(current->last_s, current->expired_s(now_s)));
    return {};
  };
  if (due_s <= std::max(expired_s, schedule.last_s)) return record(prefix, advance);
  // The date keeps a dispatcher that has frozen from starting a workflow that has been forgotten since.
  start_workflow(context_.log, {scheduled_id(prefix, due_s), client::Passed{read_at}}, due.input,
                 {.traits = due.traits,
                  .witness = text(kSchedulesPrefix, prefix),
                  .is_restored = restore_ != 0U && !has_caught_up},
                 [=, this](const Reply<bool>& started) {
                   if (!started && !can_never_start(started.error())) return fail(prefix, started.error());
                   starts_ += started && *started ? 1 : 0;
                   record(prefix, advance);
                 });
}

void Scheduler::record(const std::string& prefix, const ScheduleChange& change) {
  advance_schedule(context_.log, prefix, context_.fresh_id(""), change,
                   [this, prefix](const Reply<MaybeSchedule>& reply) {
                     if (!reply) return fail(prefix, reply.error());
                     awake_.at(prefix).cause.clear();
                     finish(prefix, std::nullopt);
                   });
}

void Scheduler::fail(const std::string& prefix, const client::Error& error) {
  context_.note_error(error);
  awake_.at(prefix).cause = error.message;
  finish(prefix, Context::kPause);
}

void Scheduler::finish(const std::string& prefix, std::optional<Duration> again_after) {
  places_.erase(prefix);
  if (again_after || awake_.at(prefix).was_woken_again) {
    context_.after(again_after.value_or(0s), [this, prefix] {
      queue_.insert(prefix);
      begin_next();
    });
  } else {
    awake_.erase(prefix);
  }
  begin_next();
}

}  // namespace metalog::dispatcher

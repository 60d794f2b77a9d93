#include "server/workflows/tables/lost_workflows.h"

#include "client/json/answers.h"
#include "server/workflows/history/erased_workflows.h"
#include "server/workflows/history/notes.h"
#include "server/workflows/history/standing.h"
#include "server/workflows/tables/partition.h"

namespace metalog::dispatcher {
namespace {

using Appended = Reply<client::Appended>;
using State = Standing::State;

constexpr size_t kAtOnce = 64;

}  // namespace

void tell_of_loss(Context& context, Bytes parent, Bytes child,
                  std::function<void(const std::optional<client::Error>&)> done) {
  // The note comes once. An SDK that doesn't know it must fail, and so be called again, and not suspend past
  // it.
  context.log.append_one({.tag = parent,
                          .data = text(R"({"child":)", json::quoted(child), R"(,"workflow_format":3})"),
                          .id = context.fresh_id(kLostPrefix),
                          .hold = client::Hold::kHoldIfNew},
                         [done = std::move(done)](const Appended& told) {
                           done(may_yet_succeed(told) ? std::optional(told.error()) : std::nullopt);
                         });
}

void LostWorkflows::add(Table::Handle handle) {
  if (partition_.table().at(handle).activity == Activity::kDropping) return;
  partition_.table().set_activity(handle, Activity::kDropping);
  queue_.push_back(handle);
  // The page's further tombstones may name its parent.
  context_.after(0s, lifetime_.guard([this] { begin_more(); }));
}

void LostWorkflows::begin_more() {
  const Table& table = partition_.table();
  for (; !queue_.empty() && under_way_ < kAtOnce; queue_.pop_front()) {
    const Workflow& workflow = table.at(queue_.front());
    if (workflow.phase != Phase::kLost) continue;
    Lost lost{std::string(workflow.id()), workflow.started};
    RecordView{.also = table.parents(queue_.front())}.for_each_also([&](Bytes tag) {
      if (!wire::is_dispatchers(tag)) lost.untold.emplace_back(tag);
    });
    ++under_way_;
    tell_parents(lost);
  }
}

bool LostWorkflows::is_still_lost(const Lost& lost) const {
  const Table& table = partition_.table();
  const auto handle = table.find(lost.id);
  return handle && table.at(*handle).phase == Phase::kLost && table.at(*handle).started == lost.started;
}

void LostWorkflows::tell_parents(const Lost& lost) {
  if (lost.untold.empty()) return end(lost);
  if (lost.started != 0) return tell_parent(lost);
  // A tombstone's further tag may be no workflow at all.
  read_standing(context_.log, lost.untold.back(),
                lifetime_.guard([this, lost](const Reply<Standing>& parent) {
                  if (!parent) return try_again(lost, parent.error());
                  parent->state == State::kLive ? tell_parent(lost) : tell_other_parents(lost);
                }));
}

void LostWorkflows::tell_parent(const Lost& lost) {
  tell_of_loss(context_, lost.untold.back(), lost.id,
               lifetime_.guard([this, lost](const std::optional<client::Error>& error) {
                 error ? try_again(lost, *error) : tell_other_parents(lost);
               }));
}

void LostWorkflows::tell_other_parents(Lost lost) {
  lost.untold.pop_back();
  tell_parents(lost);
}

// A tag that had no start isn't the cluster's to end.
void LostWorkflows::end(const Lost& lost) {
  if (lost.started != 0) return end_started(lost, lost.started);
  find_erased_workflow(context_.log, lost.id, lifetime_.guard([this, lost](const Reply<uint64_t>& start) {
    if (!start) return try_again(lost, start.error());
    *start == 0 ? drop(lost) : end_started(lost, *start);
  }));
}

// The result stops a run that is still under way, and ends the hold.
void LostWorkflows::end_started(const Lost& lost, uint64_t started) {
  read_standing(context_.log, lost.id, lifetime_.guard([=, this](const Reply<Standing>& standing) {
    if (!standing) return try_again(lost, standing.error());
    // A tag that has been forgotten is the next workflow's.
    if (standing->state == State::kUnstarted || standing->state == State::kEnded) return drop(lost);
    append_result(lost, started, context_.now());
  }));
}

// A conflict shows that the tag hasn't been forgotten, unless it is a later workflow's, which the notes then
// show. A busy run would overtake every condition, so the second attempt has only the date of the first.
void LostWorkflows::append_result(const Lost& lost, std::optional<uint64_t> if_last, Time began) {
  const auto on_reply = [=, this](const Appended& reply) {
    if (!reply && !if_last && reply.error().code == ErrorCode::kTrimmed)
      return try_again(lost, reply.error());
    if (reply || reply.error().code != ErrorCode::kConflict)
      return may_yet_succeed(reply) ? try_again(lost, reply.error()) : drop(lost);
    if (reply.error().seq < if_last) return drop(lost);
    partition_.soon_after_notes(
        [=, this] { is_still_lost(lost) ? append_result(lost, {}, began) : finish(); });
  };
  context_.log.append_one({.tag = lost.id,
                           .data = kLostResult,
                           .id = wire::kResultId,
                           .if_last = if_last,
                           .passed = if_last ? std::nullopt : std::optional(client::Passed{began}),
                           .hold = client::Hold::kEndWorkflow},
                          lifetime_.guard(on_reply));
}

void LostWorkflows::drop(const Lost& lost) {
  context_.log.append_one({.tag = partition_.note_tag(),
                           .data = gone_data(lost.id, lost.started),
                           .id = context_.fresh_id(kGonePrefix)},
                          lifetime_.guard([this, lost](const Appended& reply) {
                            reply ? finish() : try_again(lost, reply.error());
                          }));
}

void LostWorkflows::try_again(const Lost& lost, const client::Error& error) {
  context_.note_error(error);
  context_.after(Context::kPause,
                 lifetime_.guard([this, lost] { is_still_lost(lost) ? tell_parents(lost) : finish(); }));
}

void LostWorkflows::finish() {
  CHECK(under_way_-- > 0);
  context_.after(0s, lifetime_.guard([this] { begin_more(); }));
}

}  // namespace metalog::dispatcher

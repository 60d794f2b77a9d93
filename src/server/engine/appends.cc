#include "server/engine/appends.h"

#include <algorithm>

#include "common/wire/workflow.h"

namespace metalog::engine {
namespace {

using wire::AppendStatus;
using wire::ErrorCode;

// More would only queue behind what the path hasn't taken yet.
constexpr size_t kMaxBacklogBytes = 8 * kMiB;
constexpr Duration kTimeForEachKiB = 20us;
// A record with links is accepted only after a cut has ordered those.
constexpr Duration kLinkingTime = 16ms;
constexpr int kWaysWithLinks = 3;
constexpr int kMostSendsInOverload = 6;
constexpr Duration kStalledLinkPause = 500ms;

// A record is stored once for each of its tags.
uint64_t stored_bytes_of(Bytes valid_records) {
  uint64_t sum = valid_records.size();
  for (RecordView record; take_record(valid_records, record);)
    record.for_each_also([&](Bytes /*tag*/) { sum += record.bytes.size(); });
  return sum;
}

Refusal beyond_tail(const char* name, SeqNum number, SeqNum tail) {
  return {ErrorCode::kBeyondTail, text('`', name, "` is ", number, ", but the log ends at ", tail), tail};
}

}  // namespace

Appends::Appends(const Context& context, Reads& reads, Meters& meters, bool network_repeats)
    : context_(context),
      reads_(reads),
      meters_(meters),
      network_repeats_(network_repeats),
      slots_(Pool::kAppends, static_cast<uint32_t>(context.env.random.next())),
      barrier_queue_(context.feed),
      plain_credits_(context.env, context.clients),
      linked_credits_(context.env, context.clients, kWaysWithLinks),
      batch_credits_(context.env, context.clients, kWaysWithLinks) {}

[[gnu::flatten]] void Appends::start(Address client, const wire::DatedAppend& request, Form form) {
  CHECK(request.since != SeqNum());
  Append& append = slots_.acquire();
  append.caller.reset(client, request, context_.env.now);
  if (!context_.clients.admit(append.caller, request.records.size())) return slots_.release(append);
  context_.clients.track(append.caller, append.token);
  ++started_;
  context_.env.peers.earn(append.caller.tenant);
  const State& state = context_.state();
  CHECK(append.loan.state == Loan::State::kNone && append.records.empty());
  static_cast<Progress&>(append) = {};
  new (&append.form) Form{form.upto, form.dated, form.has_just_arrived, form.has_upto, form.lacks_since};
  append.hold = releases(request.hold) ? wire::HoldChange::kRelease : request.hold;
  append.terms = {};
  append.since = request.since;
  append.tail_at_start = state.tail();
  append.compacted = state.erasures().compacted();
  request.if_last ? void(append.if_last = *request.if_last) : append.if_last.reset();
  append.cost = append.further_tags = 0;
  RecordView record;
  for (Bytes rest = request.records; take_record(rest, record);) {
    size_t copies = 1;
    record.for_each_also([&](Bytes /*tag*/) { ++copies; });
    append.cost += copies * (kRequestCost + record.bytes.size());
    append.further_tags += copies - 1;
    append.terms.add(record, request.hold);
  }
  if (context_.may_serve()) append.tag = context_.hasher()(record.tag);
  append.records.append(request.records);
  if (Meter* meter = append.caller.account->tenant->meter) begin_metering(append, *meter);
  const Buffer& upcoming = slots_.upcoming().records;
  prefetch_memory(upcoming.view().data(), std::min(upcoming.capacity(), request.records.size()));
  if (context_.may_serve() && !is_command(append.hold) && append.if_last <= state.tail() &&
      append.form.upto <= state.tail() && append.since <= state.trims().before && context_.feed.connected())
    return send(append);
  barrier_queue_.add(append.token);
  set_timer(append, kNever);
}

void Appends::begin_metering(Append& append, Meter& meter) {
  const uint64_t bytes = stored_bytes_of(append.records.view());
  append.room = meter.room_for(append.first(), bytes, meters_.doubts().bytes_of(append.caller.tenant));
  append.is_metered = !is_command(append.hold) && append.room != wire::QuotaRoom::kNone;
  if (append.is_metered) meter.pending_bytes += bytes;
}

// The quota may have been removed meanwhile, and even set again.
void Appends::end_metering(Append& append, bool is_stored) {
  Meter* meter = append.caller.account->tenant->meter;
  if (!std::exchange(append.is_metered, false) || meter == nullptr) return;
  const uint64_t bytes = stored_bytes_of(append.records.view());
  meter->pending_bytes -= std::min(meter->pending_bytes, bytes);
  if (is_stored) meter->unreported.appended_bytes += bytes;
}

// Its caller waits no longer.
void Appends::leave_in_doubt(Append& append) {
  if (!append.is_metered) return;
  end_metering(append, append.appended);
  if (append.appended || append.sends == 0) return;
  const Bytes records = append.records.view();
  const TenantId tenant = append.caller.tenant;
  meters_.doubts().add({append.token, hash64(records, static_cast<uint64_t>(tenant)), tenant,
                        stored_bytes_of(records), append.shard, append.ordered_before, append.epoch});
  if (append.stage >= Stage::kAccepted && append.stage != Stage::kLooking)
    meters_.doubts().on_answer(append.token, append.answer.status, append.answer.epoch_offset);
}

void Appends::refuse_for_quota(Append& append) {
  const Meter* meter = append.caller.account->tenant->meter;
  const wire::Quota quota = meter != nullptr ? meter->quota() : wire::Quota();
  refuse(append, {ErrorCode::kDiskFull,
                  quota.stored_bytes == 0
                      ? "the tenant was over a quota that has just been lifted"
                      : text("tenant ", quota.tenant, " is over its quota of ", quota.stored_bytes,
                             " stored bytes; release its tags and trim the log, or raise the quota"),
                  {},
                  has_other_copies(append)});
}

void Appends::send_command(Append& append) {
  const SeqNum tail = context_.state().tail();
  const SeqNum before = decode<SeqNum>(append.first().data).value_or(SeqNum());
  if (before > tail + 1) return refuse(append, beyond_tail("before", before, tail));
  if (append.form.upto > tail) return refuse(append, beyond_tail("upto", append.form.upto, tail));
  // A primary that had yet to hear of a trim would place the command before it, and so before calls that
  // began earlier and may repeat one of its records.
  append.since = context_.state().trims().before;
  send_release(append);
}

void Appends::on_barrier(Append& append) {
  // It may have come before the founding, which says how tags are hashed.
  if (append.stage == Stage::kAwaitsBarrier) append.tag = context_.hasher()(append.first().tag);
  if (is_command(append.hold)) return send_command(append);
  const SeqNum trimmed_before = context_.state().trims().before;
  if (append.stage == Stage::kAwaitsBarrier) {
    if (append.since > trimmed_before) {
      return refuse(append,
                    {ErrorCode::kInvalid, text("`since` is ", append.since,
                                               ", but the log is trimmed only before ", trimmed_before)});
    }
    const SeqNum tail = context_.state().tail();
    if (append.form.upto > tail) return refuse(append, beyond_tail("upto", append.form.upto, tail));
    append.tail_at_start = tail;  // No copy has left yet.
    // No record had that number when the request began. A retry of one that won is still a duplicate.
    append.impossible = append.if_last > tail;
    return send(append);
  }
  if (append.stage != Stage::kConfirming) return;
  if (append.answer.status == AppendStatus::kEnded) return confirm_end(append);
  if (append.answer.seq >= trimmed_before) return confirm(append, trimmed_before);
  check_held(append);
}

// A primary that was cut off, or had missed a forgetting, may have spoken of an earlier workflow of that ID.
void Appends::confirm_end(Append& append) {
  const Answer& answer = append.answer;
  if (answer.epoch_offset.epoch != context_.state().shard(append.shard).epoch ||
      answer.forgotten_before < context_.state().trims().forgotten_before())
    return back_off(append);
  refuse(append, {ErrorCode::kEnded,
                  answer.seq < context_.state().trims().before
                      ? "the workflow can take nothing more: its history is trimmed or erased"
                      : "the workflow has ended, and takes nothing more",
                  answer.seq});
}

void Appends::start_check(const Append& append) {
  const RecordView first = append.first();
  const Caller& caller = append.caller;
  // A dispatcher's tag may have other tenants' records.
  if (append.stage == Stage::kChecking && append.if_last && !append.impossible &&
      caller.account->wants_missing && !wire::is_dispatchers(first.tag) &&
      context_.env.may_read(caller.client, first.tag))
    return reads_.check_after(*append.if_last, append.token, first.tag, first.id, caller);
  reads_.check(append.token, first.tag, first.id, caller);
}

void Appends::check_held(Append& append) {
  append.stage = Stage::kConfirmingHeld;
  start_check(append);
}

void Appends::confirm(Append& append, SeqNum trimmed_before) {
  const SeqNum seq = append.answer.seq;
  const Erasures& erasures = context_.state().erasures();
  if (erasures.covers(append.tag, seq)) return refuse_as_erased(append, seq);
  // The answer may be older than an erasure that is no longer listed. Every primary has purged that by now.
  if (seq <= erasures.compacted_upto() && append.compacted != erasures.compacted()) {
    slots_.rename(append);
    append.compacted = erasures.compacted();
    return back_off(append);
  }
  // After a trim of its own record, the ID may belong to someone else's.
  const bool own =
      append.appended && seq > append.tail_at_start && trimmed_before <= append.tail_at_start + 1;
  if (append.answer.status == AppendStatus::kDuplicate) return acknowledge(append, !own);
  refuse(append,
         {ErrorCode::kIdReused, text("record ", seq, " has this tag and request ID, but other content"), seq,
          may_have_lost_record(append, trimmed_before) && seq > append.tail_at_start});
}

void Appends::await_answer(Append& append) {
  append.stage = Stage::kSent;
  append.resting = false;
  const auto transfer = kTimeForEachKiB * static_cast<int64_t>(append.records.size() / kKiB);
  const Duration timeout = context_.router.timeout(append.timeouts);
  const int ways = append.further_tags > 0 ? kWaysWithLinks : 1;
  set_timer(append, append.sent_at + ways * timeout + kLinkingTime + transfer);
}

void Appends::send(Append& append) {
  Env& env = context_.env;
  append.sent_at = env.now;
  append.shard = context_.state().home_of(append.tag);
  if (!credits_for(append).borrow(
          append.shard, append.loan, append.cost,
          {append.caller.tenant, append.caller.client, append.token, append.sends == 0})) {
    if (append.loan.state == Loan::State::kNone) return refuse(append, too_busy(append.shard));
    append.stage = Stage::kWantsCredit;
    return set_timer(append, kNever);
  }
  await_answer(append);

  const ShardState& shard = context_.state().shard(append.shard);
  append.epoch = shard.epoch;
  if (append.sends == 0) append.ordered_before = shard.ordered.length;
  if (shard.epoch == Epoch()) return;
  const Address entrance =
      append.timeouts == 0
          ? context_.router.entrance(append.shard, append.sends == 0 && append.further_tags == 0)
          : shard.primary;
  if (append.timeouts == 0) append.gateway = entrance == shard.primary ? Address() : entrance;
  const Address path = context_.router.path_to(entrance, append.timeouts);
  if (append.sends > 0 && env.backlog_bytes(path) > kMaxBacklogBytes) return;
  wire::ShardAppend& request = request_;
  context_.router.fill(request.route, entrance, append.token);
  request.primary = shard.primary;
  request.tenant = append.caller.tenant;
  request.room = append.room;
  request.shard = append.shard;
  request.tag = append.tag;
  request.epoch = shard.epoch;
  request.since = append.since;
  request.forgotten_before = context_.state().trims().forgotten_before();
  request.ordered = shard.ordered.length;
  request.if_last.reset();
  if (append.if_last) request.if_last = append.impossible ? SeqNum::max() : *append.if_last;
  request.records = append.records.view();
  request.incarnation = context_.state().incarnations().current_in_short();
  request.hold = append.hold;
  request.upto = append.form.upto;
  request.holder = append.terms.holder;
  if (append.terms.ends && context_.state().version() >= kThirdClusterVersion)
    request.holder = wire::Holder::kWorkflow;
  request.guarded = append.terms.guarded;
  if (request.guarded)
    request.records = guarded_records_ = encoded(wire::kUnlessWorkflow).append(request.records);
  env.send(path, request);
  resent_ += append.sends > 0 ? 1 : 0;
  if (append.further_tags == 0) env.peers.asked(entrance);
  env.trace.request("append sent", env.self, append.token, env.now);
  append.sends += append.sends < UINT16_MAX ? 1 : 0;
}

// Sends it again, and at once unless that has happened several times.
void Appends::back_off(Append& append) {
  if (append.sends < 4) return send(append);
  append.stage = Stage::kSent;
  append.resting = true;
  set_timer(append,
            context_.env.now + context_.env.random.between(1ms, 1ms * std::min<int>(append.sends, 20)));
}

// Overload can make primaries look dead. If each failover brought all appends again, the next would follow.
void Appends::send_to_new_primary(Append& append) {
  append.timeouts = 0;
  const bool first = append.sends == 0 || !std::exchange(append.met_failover, true);
  if (first || context_.env.peers.may_repeat(append.caller.tenant, append.sent_at)) return send(append);
  append.stage = Stage::kSent;
  set_timer(append, context_.env.peers.next_try(append.sent_at));
}

[[gnu::flatten]] void Appends::on_replies(const Message& message) {
  using Reply = wire::ShardAppendReply;
  message.for_each<Reply>([&](const Reply& reply) { slots_.prefetch_slot(reply.route.token); },
                          [&](const Reply& reply) {
                            if (reply.route.engine != context_.env.self) return;
                            context_.router.note_answer(reply.route);
                            on_reply(reply);
                          });
}

void Appends::on_reply(const wire::ShardAppendReply& reply) {
  Append* append = slots_.find(reply.route.token);
  if (append == nullptr)
    return meters_.doubts().on_answer(reply.route.token, reply.status, reply.epoch_offset);
  if (append->stage == Stage::kAsking) return on_answer_to_question(*append, reply);
  // Once it is accepted, another answer could only say the same, or call its own record a duplicate.
  if (append->stage != Stage::kSent || append->sends == 0) return;
  context_.env.trace.request("accepted", context_.env.self, append->token, context_.env.now);
  // One with links may be late through no fault of its gateway.
  if (append->gateway != Address() && reply.route.replica != append->gateway && append->further_tags == 0)
    context_.env.peers.failed(append->gateway);
  const bool ended = reply.status == AppendStatus::kEnded;
  if (reply.status > AppendStatus::kConflict && !ended) return on_refusal(*append, reply);

  append->keep(reply);
  if (ended) return on_numbered(*append);
  if (reply.seq != SeqNum() && reply.status != AppendStatus::kConflict) return on_numbered(*append);
  append->stage = Stage::kAccepted;
  set_timer(*append, kNever);
  if (settle(*append)) return;
  std::vector<Accepted>& of_shard = accepted_[append->shard];
  if (of_shard.size() > 2 * slots_.size()) {  // A stalled shard keeps the entries of requests that timed out.
    accepted_count_ -=
        std::erase_if(of_shard, [&](const Accepted& accepted) { return !slots_.find(accepted.token); });
  }
  of_shard.push_back({append->token, reply.epoch_offset});
  ++accepted_count_;
}

// Its credit is its home's, and appends with links to other shards need that.
void Appends::wait_for_stalled_link(Append& append) {
  if (context_.clients.is_short_of_memory()) return put_off(append, Clients::kShardOfALink);
  credits_for(append).cancel(append.loan);
  append.met_stalled_link = true;
  rest(append, kStalledLinkPause);
}

void Appends::put_off(Append& append, ShardId awaited) {
  leave_in_doubt(append);
  context_.clients.put_off(append.caller, awaited, append.sends > 0);
  close(append);
}

void Appends::rest(Append& append, Duration longest) {
  append.resting = true;
  set_timer(append, context_.env.now + context_.env.random.between(longest / 2, longest));
}

void Appends::on_refusal(Append& append, const wire::ShardAppendReply& reply) {
  const AppendStatus status = reply.status;
  if (status == AppendStatus::kTrimmed || status == AppendStatus::kTooOld ||
      status == AppendStatus::kErased || status == AppendStatus::kForgotten) {
    // That primary may have been replaced, and the next may have given the ID to a new record.
    append.keep(reply);
    append.stage = Stage::kConfirmingTrim;
    set_timer(append, kNever);
    return start_check(append);
  }
  if (status == AppendStatus::kLate || status == AppendStatus::kOvertaken)
    return on_late_release(append, reply);
  if (status == AppendStatus::kOverQuota) return refuse_for_quota(append);
  if (status == AppendStatus::kLinkStalled) return wait_for_stalled_link(append);
  const bool maybe_applied = has_other_copies(append);
  if (status == AppendStatus::kOverloaded) {
    // A primary's limit is mostly reached for a moment, so the append keeps its credit and waits. One with
    // links would waste them at each try.
    if (append.further_tags == 0 && append.sends < kMostSendsInOverload)
      return rest(append, 1ms * (1 << append.sends));
    credits_for(append).repay(append.loan, true);
    refuse(append,
           {ErrorCode::kOverloaded, text("shard ", append.shard, " is overloaded"), {}, maybe_applied});
  } else if (status == AppendStatus::kDiskFull) {
    refuse(append, {ErrorCode::kDiskFull,
                    text("shard ", append.shard, " has no disk space left; trim the log or add storage"),
                    {},
                    maybe_applied});
  } else if (status == AppendStatus::kForeignKey) {
    refuse(append, {ErrorCode::kInvalid, std::string(kForeignKeyRefusal), {}, maybe_applied});
  } else if (status == AppendStatus::kGuarded) {
    refuse(append, {ErrorCode::kInvalid,
                    "this tag is a workflow's, and the request ID `result` would end it; use another ID, or "
                    "upgrade the SDK that runs it",
                    {},
                    maybe_applied});
  } else if (status == AppendStatus::kTooMuchHeld) {
    refuse(append,
           {ErrorCode::kDiskFull,
            text("held records take half of shard ", append.shard,
                 "'s disk, so it holds no further tag; release tags and trim the log, or add storage"),
            {},
            maybe_applied});
  }
}

// The engine's own date may be too early, so only the caller's shows that the hold came after the call.
void Appends::on_late_release(Append& append, const wire::ShardAppendReply& reply) {
  const bool has_own_date = append.form.has_upto;
  if (has_own_date && reply.status == AppendStatus::kOvertaken) return acknowledge_command(append);
  refuse(append, {has_own_date ? ErrorCode::kConflict : ErrorCode::kUnavailable,
                  has_own_date ? text("the release would touch a record or a hold after ", append.form.upto)
                               : "the tag changed just as the release arrived; send it again",
                  reply.seq, has_other_copies(append)});
}

void Appends::confirm_trim(Append& append, const Check& check) {
  const Answer& reply = append.answer;
  const bool is_erased = reply.status == AppendStatus::kErased;
  // An erased record keeps its ID until it is trimmed.
  if (check.has_id && !(is_erased && reply.seq >= check.kept_from)) return back_off(append);
  if (is_erased) return refuse_as_erased(append, reply.seq);
  if (reply.status == AppendStatus::kTooOld) return refuse_as_too_old(append);
  if (reply.status == AppendStatus::kForgotten) return refuse_as_forgotten(append);
  // A forgetting that the primary had yet to hear of may have freed the ID.
  if (reply.forgotten_before < context_.state().trims().forgotten_before()) return back_off(append);
  refuse_as_trimmed(append, reply.seq, reply.trimmed_before);
}

void Appends::refuse_as_too_old(Append& append) {
  const State& state = context_.state();
  const SeqNum trimmed_before = append.answer.trimmed_before;
  if (trimmed_before <= append.since) return back_off(append);  // That copy had an earlier date.
  // A restore has dropped IDs within their window, so with a new date a timely repeat would land. The
  // oldest date says nothing of a call's age, since HTTP gives it to those that have none.
  const bool is_timely = append.since > SeqNum(1) && append.since >= state.ids_before();
  // Otherwise a new date is safe, unless a copy may have made a record that is trimmed.
  const bool may_begin_again = !is_timely && !may_have_lost_record(append, trimmed_before);
  if (may_begin_again && append.form.has_just_arrived &&
      context_.env.now - append.caller.began < kRedatingTime) {
    append.since = std::min(trimmed_before, state.trims().before);
    return send(append);
  }
  ++met_trim_;
  // Another primary may yet admit what this one refused. And without the doubt, a refusal that allows no
  // retry would say that the ID had been appended before.
  const bool maybe_applied = has_other_copies(append) || is_timely;
  const std::string why =
      "so much was trimmed while the append was on its way that it can't be told from a repeat";
  if (may_begin_again && (append.form.lacks_since || append.form.has_just_arrived))
    return refuse(append, {ErrorCode::kUnavailable, why, state.tail(), maybe_applied});
  refuse(append, {ErrorCode::kTrimmed, why, trimmed_before, maybe_applied, may_begin_again});
}

bool Appends::may_have_made(const Append& append, SeqNum record) const {
  return has_other_copies(append) && record > append.tail_at_start;
}

// Another copy may have made that record. Or the record had gone before the call's date, and then a copy that
// outlasts the window is admitted.
void Appends::refuse_as_trimmed(Append& append, SeqNum record, SeqNum trimmed_before) {
  ++met_trim_;
  refuse(append, {ErrorCode::kTrimmed,
                  text("this tag and request ID were appended before, and the log is now trimmed before ",
                       trimmed_before),
                  trimmed_before,
                  may_have_made(append, record) || (has_other_copies(append) && record < append.since)});
}

// Clients take `trimmed` to mean that a signal has arrived before. But this one may be meant for a new
// workflow.
void Appends::refuse_as_forgotten(Append& append) {
  ++met_trim_;
  const Bytes id = append.first().id;
  const bool is_signal = id.starts_with(wire::kSignalPrefix);
  const bool maybe_applied = may_have_made(append, append.answer.seq);
  const std::string why = text(
      is_signal              ? "an earlier workflow with this ID has had a signal with this ID"
      : id == wire::kInputId ? "an earlier workflow has had this ID, and so the same keys for its steps"
                             : "this tag and request ID were appended before",
      ". Its tag is forgotten, but such an ID counts once for retention.chosen_ids. ",
      id == wire::kInputId ? "If this is new work, start it with a key of its own that this ID has not had. "
                             "If the earlier one was erased, it may need a new ID"
                           : "Give new work a new ID");
  if (is_signal) return refuse(append, {ErrorCode::kIdReused, why, append.answer.seq, maybe_applied});
  refuse(append, {ErrorCode::kTrimmed, why, append.answer.trimmed_before, maybe_applied});
}

// Clients date their next appends by the error's point, so that is the log's and not the tag's.
void Appends::refuse_as_erased(Append& append, SeqNum record) {
  // A workflow that starts another takes `trimmed` to mean that nobody knows whether that has run.
  if (append.terms.holder == wire::Holder::kStartedWorkflow && append.first().also.empty() &&
      append.further_tags > 0)
    return refuse(append,
                  {ErrorCode::kEnded, "the workflow has been erased", {}, may_have_made(append, record)});
  refuse(append, {ErrorCode::kTrimmed, text("record ", record, " had this tag and request ID, and is erased"),
                  context_.state().trims().before, may_have_made(append, record)});
}

// False while the verdict is pending.
bool Appends::settle(Append& append) {
  const ShardState& shard = context_.state().shard(append.shard);
  Answer& answer = append.answer;
  const Verdict verdict = shard.judge(answer.epoch_offset);
  if (verdict == Verdict::kPending) return false;

  if (answer.status == AppendStatus::kConflict) {
    append.stage = Stage::kChecking;
    start_check(append);
    return true;
  }
  if (verdict != Verdict::kOrdered) {
    // An earlier copy's answer may come after the new primary has been sent its own.
    append.epoch == shard.epoch ? await_answer(append) : send_to_new_primary(append);
    return true;
  }
  if (is_command(append.hold)) {
    acknowledge_command(append);
    return true;
  }
  append.appended = append.appended || answer.status == AppendStatus::kAppended;
  const SeqRange* seq_range = context_.seq_ranges.find(append.shard, answer.ordinal);
  if (seq_range == nullptr) {  // Ordered so long ago that only the shard has its number.
    back_off(append);
    return true;
  }
  answer.seq = seq_range->seq_of(answer.ordinal);
  if (answer.status == AppendStatus::kAppended) {
    Env& env = context_.env;
    env.trace.entries("sent", append.shard, answer.epoch_offset.length - 1, answer.epoch_offset.length,
                      append.sent_at);
    env.trace.entries("done", append.shard, answer.epoch_offset.length - 1, answer.epoch_offset.length,
                      env.now);
  }
  on_numbered(append);
  return true;
}

void Appends::on_numbered(Append& append) {
  if (append.answer.status == AppendStatus::kAppended) return acknowledge(append, false);
  append.stage = Stage::kConfirming;
  set_timer(append, kNever);
  barrier_queue_.add(append.token);
}

void Appends::on_check(const Check& check) {
  Append* append = slots_.find(check.append);
  if (append != nullptr && append->stage == Stage::kLooking) return on_look(*append, check);
  if (append != nullptr && append->stage == Stage::kConfirmingHeld) {
    if (check.trimmed_before <= append->answer.seq) return check_held(*append);  // That replica lags.
    if (check.kept_from <= append->answer.seq) return confirm(*append, check.trimmed_before);
    if (check.has_id) return back_off(*append);  // That primary was replaced, and the ID has a newer record.
    // Another attempt may have begun after that trim, and would then be taken as new.
    return refuse_as_trimmed(*append, append->answer.seq, check.trimmed_before);
  }
  if (append != nullptr && append->stage == Stage::kConfirmingTrim) return confirm_trim(*append, check);
  if (append == nullptr || append->stage != Stage::kChecking) return;
  if (check.has_id) return back_off(*append);
  if (!append->if_last || check.last == append->if_last) {
    append->impossible = false;
    return back_off(*append);
  }
  // A forgetting lowers a tag's last record. A primary that hadn't seen it may have admitted another copy of
  // this request, which the read can't see yet. So the primary must have found the same, in an ordered log.
  const bool agreed =
      append->answer.seq < append->if_last &&
      context_.state().shard(append->shard).judge(append->answer.epoch_offset) == Verdict::kOrdered;
  if (check.last < append->if_last && !append->impossible && !agreed) return back_off(*append);
  if (may_repeat_a_trimmed_record(*append, check)) return begin_asking(*append);
  ++conflicts_;
  // The read would have missed a record that another copy made, if that is trimmed already.
  context_.clients.refuse_as_conflict(
      append->caller,
      {ErrorCode::kConflict, text("the tag's last record is ", check.last, ", not ", *append->if_last),
       check.last, append->may_be_repeat || may_have_lost_record(*append, check.trimmed_before)},
      check.missing.view());
  close(*append);
}

[[gnu::flatten]] void Appends::settle_accepted(ShardId shard) {
  const ShardState& ordered = context_.state().shard(shard);
  for (const Accepted& accepted : accepted_[shard]) {
    if (accepted.epoch_offset.length <= ordered.ordered.length) slots_.prefetch_slot(accepted.token);
  }
  accepted_count_ -= std::erase_if(accepted_[shard], [&](const Accepted& accepted) {
    if (ordered.judge(accepted.epoch_offset) == Verdict::kPending) return false;
    if (Append* append = slots_.find(accepted.token)) settle(*append);
    return true;
  });
}

void Appends::on_entry(const Change& change) {
  if (!change.only_cut) notice_epochs();
  for (const entry::Advance& advance : change.advances) {
    if (!accepted_[advance.shard].empty()) settle_accepted(advance.shard);
  }
}

void Appends::on_snapshot() {
  notice_epochs();
  for (size_t shard = 0; shard < accepted_.size(); ++shard) settle_accepted(static_cast<ShardId>(shard));
}

void Appends::notice_epochs() {
  const State& state = context_.state();
  accepted_.resize(state.shard_count());
  epochs_.resize(state.shard_count());
  const auto has_changed = [&](ShardId shard) { return epochs_[shard] != state.shard(shard).epoch; };
  slots_.for_each([&](Append& append) {
    if (append.stage == Stage::kSent && has_changed(append.shard)) send_to_new_primary(append);
  });
  for (size_t shard = 0; shard < state.shard_count(); ++shard) {
    if (has_changed(shard)) settle_accepted(shard);
    epochs_[shard] = state.shard(shard).epoch;
  }
}

void Appends::resend_unanswered() {
  slots_.for_each([&](Append& append) {
    if (append.stage != Stage::kSent) return;
    append.timeouts = 0;
    send(append);
  });
}

void Appends::set_timer(const Append& append, Time due) {
  slots_.set_timer(append, std::min(due, append.caller.deadline));
}

// Its gateway has fallen behind, and the primary hasn't.
bool Appends::is_stranded(const Append& append) const {
  PeerHealth& peers = context_.env.peers;
  return append.timeouts == 0 && append.gateway != Address() && peers.suspects(append.gateway) &&
         !peers.suspects(context_.state().shard(append.shard).primary);
}

void Appends::on_timer(Append& append) {
  if (append.stage == Stage::kCounting) return answer_appended(append);
  if (context_.env.now >= append.caller.deadline) {
    const bool awaits_barrier = append.stage == Stage::kAwaitsBarrier || append.stage == Stage::kConfirming;
    Refusal refusal = context_.timed_out(awaits_barrier            ? "the sequencers"
                                         : append.met_stalled_link ? "the shard of a further tag"
                                                                   : text("shard ", append.shard));
    refusal.maybe_applied = append.sends > 0;
    leave_in_doubt(append);
    return refuse(append, refusal);
  }
  if (append.stage == Stage::kLooking) return send_anew(append);
  if (append.stage == Stage::kAsking) return ask(append);
  context_.feed.expect_entry();  // It may have missed a new epoch.
  PeerHealth& peers = context_.env.peers;
  const Address primary = context_.state().shard(append.shard).primary;
  const bool moving = peers.is_in_transit(context_.router.path_to(primary, append.timeouts), append.sent_at);
  if (!append.resting &&
      (moving || (!is_stranded(append) && !peers.may_repeat(append.caller.tenant, append.sent_at)))) {
    return set_timer(append, peers.next_try(append.sent_at));
  }
  ++append.timeouts;
  send(append);
}

void Appends::acknowledge(Append& append, bool duplicate) {
  duplicates_ += duplicate ? 1 : 0;
  append.duplicate = duplicate;
  credits_for(append).repay(append.loan, append.answer.congested);
  if (append.noted_value != SeqNum()) return after_note(append, std::nullopt);
  if (!append.is_metered || !awaits_count(append)) answer_appended(append);
}

bool Appends::awaits_count(Append& append) {
  const bool is_new = !append.duplicate || (append.sends > 1 && append.answer.seq > append.tail_at_start);
  end_metering(append, is_new);
  const Meter* meter = append.caller.account->tenant->meter;
  const uint64_t report = is_new && meter != nullptr ? meters_.report_to_await(*meter) : 0;
  if (report == 0) return false;
  append.stage = Stage::kCounting;
  counting_.push_back({append.token, report});
  const Time now = context_.env.now;
  set_timer(append, std::min(meters_.patient_until(), now + (append.caller.deadline - now) / 2));
  return true;
}

void Appends::answer_appended(Append& append) {
  const Caller& caller = append.caller;
  latencies_.add(context_.env.now - caller.began);
  const SeqNum seq = append.answer.seq;
  CHECK(seq != SeqNum());
  if (append.form.dated) {
    context_.clients.answer(
        caller, wire::DatedAppended{caller.request, seq, append.duplicate, context_.state().trims().before});
  } else {
    context_.clients.answer(caller, wire::Appended{caller.request, seq, append.duplicate});
  }
  close(append);
}

void Appends::acknowledge_command(Append& append) {
  credits_for(append).repay(append.loan, append.answer.congested);
  if (append.ends_afterwards) return after_give_up(append);
  context_.clients.answer(append.caller, wire::Done{append.caller.request});
  close(append);
}

void Appends::refuse(Append& append, const Refusal& refusal) {
  const bool may_pass = refusal.code == ErrorCode::kUnavailable || refusal.code == ErrorCode::kOverloaded;
  if (append.noted_value != SeqNum() && !may_pass) return after_note(append, refusal.code);
  context_.clients.refuse(append.caller, refusal);
  close(append);
}

void Appends::close(Append& append) {
  if (append.is_metered) end_metering(append, false);
  credits_for(append).cancel(append.loan);
  recycle(append.records);
  slots_.release(append);
}

void Appends::abandon(Token token, const std::optional<Refusal>& refusal) {
  Append& append = slots_.in_slot_of(token);
  leave_in_doubt(append);
  context_.clients.abandon(append.caller, refusal, append.sends > 0);
  close(append);
}

void Appends::poll() {
  for (; !counting_.empty() && counting_.front().report <= meters_.answered_report(); counting_.pop_front()) {
    if (Append* append = slots_.find(counting_.front().token)) answer_appended(*append);
  }
  barrier_queue_.drain(slots_, [&](Append& append) { on_barrier(append); });
  slots_.fire_timers(context_.env.now, [&](Append& append) { on_timer(append); });
  for (Credits* credits : {&plain_credits_, &linked_credits_, &batch_credits_}) {
    credits->shed(slots_, [&](Append& append) { put_off(append, append.shard); });
    credits->grant(slots_, [&](Append& append) { send(append); });
  }
  if (accepted_count_ > 0 && slots_.size() > 0) context_.feed.expect_entry();
}

void Appends::describe(Health& health) const {
  latencies_.describe(health, "engine_append_seconds", "From taking an append to acknowledging it.");
  health.counter("engine_appends_total", "Appends admitted.", started_);
  health.counter("engine_duplicates_total", "Appends answered as duplicates.", duplicates_);
  health.counter("engine_conflicts_total", "Appends whose condition didn't hold.", conflicts_);
  health.counter("engine_resent_appends_total", "Times that an append was sent again.", resent_);
  health.counter("engine_outdated_appends_total", "Appends refused because they met a trim.", met_trim_);
  health.gauge("engine_appends_in_flight", "Appends that await their answer.", slots_.size());
}

}  // namespace metalog::engine

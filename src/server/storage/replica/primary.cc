#include "server/storage/replica/primary.h"

#include "server/storage/intake.h"

namespace metalog::storage {
namespace {

using wire::AppendStatus;
using wire::ShardAppendReply;

constexpr size_t kMaxPendingBytes = 64 * kMiB;
constexpr size_t kMaxAskers = 8;
constexpr size_t kMaxKeptLinkBytes = kMiB;
// Until the first of those entries is settled. The last may go beyond it.
constexpr size_t kMostSparedCost = 256 * kKiB;
// One look at the room for appends does for so many bytes of them.
constexpr size_t kUncheckedBytes = 4 * kKiB;
// An append that no engine has asked about for this long is dropped.
constexpr Duration kPendingLifetime = 3s;

bool refuses_link(AppendStatus status) {
  return status == AppendStatus::kDiskFull || status == AppendStatus::kForeignKey ||
         status == AppendStatus::kTrimmed;
}

bool is_answer_to_link(AppendStatus status) {
  return status == AppendStatus::kAppended || status == AppendStatus::kOverloaded ||
         status == AppendStatus::kNotPrimary || refuses_link(status);
}

size_t cost_of(const Proposal& proposal) {
  size_t cost = 0;
  for (const RecordView& record : proposal.records) {
    cost += kRequestCost + record.bytes.size();
    record.for_each_also([&](Bytes /*tag*/) { cost += kRequestCost + record.bytes.size(); });
  }
  return cost;
}

}  // namespace

Primary::Arrival::Arrival(Address from, const wire::ShardAppend& request)
    : asker{from, request.route},
      conditions{request.since,   request.forgotten_before,
                 request.ordered, request.if_last,
                 request.hold,    request.upto,
                 request.room,    request.holder,
                 request.guarded},
      size_bytes(request.records.size()),
      tenant(request.tenant),
      tag(request.tag) {}

void Primary::on_append(Address from, const wire::ShardAppend& request) {
  arrivals_.emplace_back(from, request);
  arrived_bytes_.append(request.records);
}

size_t Primary::announce(size_t limit) {
  CHECK(announced_ == 0);
  if (next_arrival_ == arrivals_.size()) return 0;
  Env& env = context_.env;
  const bool congested = writer_.congested();
  for (; announced_ < limit && next_arrival_ < arrivals_.size(); ++next_arrival_) {
    Arrival& arrival = arrivals_[next_arrival_];
    const Bytes records = arrived_bytes_.view().substr(next_byte_, arrival.size_bytes);
    next_byte_ += arrival.size_bytes;
    Proposal& proposal = announced_ < proposals_.size() ? proposals_[announced_] : proposals_.emplace_back();
    proposal.tag = arrival.tag;
    proposal.conditions = arrival.conditions;
    if (!proposal.parse(context_, replica_log_.shard(), records)) continue;
    const uint32_t id = proposal.first_id_hash;
    context_.index.prefetch(replica_log_.shard(), proposal.tag, id);
    replica_log_.holds().file().prefetch(proposal.tag);
    proposal.tenant = arrival.tenant;
    wire::Route& route = arrival.asker.route;
    const size_t cost = cost_of(proposal);
    if (congested) route.congested |= env.shares->blames(arrival.tenant, route.engine, cost);
    // The intake has counted one record without links.
    if (const size_t counted = kRequestCost + arrival.size_bytes; cost > counted)
      context_.intake.charge(arrival.tenant, cost - counted);
    arrivals_[announced_++] = arrival;
  }
  return announced_;
}

void Primary::admit_announced() {
  if (announced_ == 0) return;
  // These are the same for all the usual appends of a group, and large enough to be worth clearing only once.
  Entry entry{.kind = EntryKind::kRecord};
  ShardAppendReply answer{.status = AppendStatus::kAppended};
  bool has_room = false;
  for (size_t i = 0, unchecked_bytes = kUncheckedBytes; i < announced_; ++i) {
    const Proposal& proposal = proposals_[i];
    if (unchecked_bytes >= kUncheckedBytes) {
      has_room = !context_.log.exhausted() && !writer_.overloaded();
      unchecked_bytes = 0;
    }
    unchecked_bytes += proposal.bytes.size();
    if (!has_room || context_.rations.apply_to(proposal.tenant) || !admission_.admits_as_usual(proposal)) {
      admit(arrivals_[i].asker, proposal);
      continue;
    }
    admission_.note_condition(proposal.conditions);
    entry.record = proposal.records.front();
    entry.home_key = &proposal.tag;
    answer.ordinal = replica_log_.end().records;
    writer_.make_room(proposal.bytes.size());
    writer_.add(entry);
    ++context_.counters.appended;
    answer.epoch_offset = writer_.epoch_offset();
    reply(arrivals_[i].asker, answer);
  }
  announced_ = 0;
}

void Primary::admit(const Asker& asker, const Proposal& proposal) {
  Ruling ruling = admission(proposal, false);
  if (ruling.kind == Ruling::Kind::kAdmit && !needs_links(proposal)) {
    ruling.reply = write(proposal, ruling.hold, nullptr);
  } else if (ruling.kind != Ruling::Kind::kAnswer) {
    return add_pending(asker, proposal);
  }
  // A repeat of a pending append adds no load, and the load may be that of its own links.
  if (ruling.reply.status == AppendStatus::kOverloaded && !pending_appends_.empty() &&
      join_twin(asker, proposal, hash64(proposal.bytes)))
    return;
  reply(asker, ruling.reply);
}

Ruling Primary::admission(const Proposal& proposal, bool under_way) {
  const Ruling ruling = admission_.rule(proposal);
  // A command takes next to no room, and is the way to get some.
  if (ruling.kind != Ruling::Kind::kAdmit || is_command(ruling.hold.change)) return ruling;
  const std::optional<AppendStatus> refusal =
      refuse_if_no_room(under_way, proposal.tenant, cost_of(proposal), proposal.bytes.size());
  return refusal ? Ruling{Ruling::Kind::kAnswer, {.status = *refusal}} : ruling;
}

std::optional<AppendStatus> Primary::refuse_if_no_room(bool under_way, TenantId tenant, size_t cost,
                                                       size_t size_bytes) {
  const bool full = context_.log.exhausted() || context_.rations.refuse(tenant);
  if (!full && (under_way || !writer_.overloaded() || spare(tenant, cost))) {
    context_.rations.charge(tenant, size_bytes);
    return std::nullopt;
  }
  ++context_.counters.refused;
  return full ? AppendStatus::kDiskFull : AppendStatus::kOverloaded;
}

bool Primary::spare(TenantId tenant, size_t cost) {
  if (spared_cost_ == 0 || replica_log_.settled().length > spared_from_) {
    spared_cost_ = 0;
    spared_from_ = replica_log_.end().length;
  }
  if (spared_cost_ >= kMostSparedCost || context_.env.shares->is_heavy(tenant)) return false;
  spared_cost_ += cost;
  return true;
}

bool Primary::needs_links(const Proposal& proposal) const {
  return std::ranges::any_of(proposal.records, [&](const RecordView& record) {
    return storage::needs_links(context_, replica_log_.shard(), record);
  });
}

ShardAppendReply Primary::write(const Proposal& proposal, const HoldEntry& hold, const Linking* linking) {
  CHECK(epoch() == replica_log_.ordering().epoch);  // A primary ends with its epoch.
  const Ordinal first = replica_log_.end().records;
  writer_.make_room(proposal.bytes.size());
  if (is_command(hold.change)) {
    writer_.add({.kind = EntryKind::kHold, .hold = hold});
    return {.status = AppendStatus::kAppended, .epoch_offset = writer_.epoch_offset()};
  }
  admission_.note_condition(proposal.conditions);
  if (hold.change == wire::HoldChange::kRelease) admission_.note_release_written(proposal.tag);
  // A hold goes with a batch's first record, and a release with its last.
  const size_t changes_at = hold.change == wire::HoldChange::kRelease ? proposal.records.size() - 1 : 0;
  for (size_t i = 0; i < proposal.records.size(); ++i) {
    if (hold.change != wire::HoldChange::kNone && i == changes_at)
      writer_.add({.kind = EntryKind::kHold, .hold = hold});
    Entry entry{.kind = EntryKind::kRecord, .record = proposal.records[i]};
    entry.continues = i + 1 < proposal.records.size();
    entry.home_key = &proposal.tag;
    if (linking != nullptr) {
      entry.kind = EntryKind::kLinkedRecord;
      entry.link.attempt = linking->attempt(i);
    }
    writer_.add(entry);
  }
  context_.counters.appended += proposal.records.size();
  return {.status = AppendStatus::kAppended, .epoch_offset = writer_.epoch_offset(), .ordinal = first};
}

void Primary::reply(const Asker& asker, ShardAppendReply& answer) {
  answer.route = asker.route;
  context_.env.trace.request("primary", asker.route.engine, asker.route.token, context_.env.now);
  context_.env.send(asker.via, answer);
}

bool Primary::join_twin(const Asker& asker, const Proposal& proposal, uint64_t hash) {
  const auto found = pending_by_hash_.find(hash);
  if (found == pending_by_hash_.end()) return false;
  PendingAppend& twin = *found->second;
  // Each copy knows of more of the log, and the newest speaks for all.
  Conditions conditions = proposal.conditions;
  Offset& ordered = twin.proposal.conditions.ordered;
  conditions.ordered = ordered;
  if (twin.bytes != proposal.bytes || twin.proposal.conditions != conditions) return false;
  ordered = std::max(ordered, proposal.conditions.ordered);
  if (twin.askers.size() == kMaxAskers) twin.askers.erase(twin.askers.begin());
  twin.askers.push_back(asker);
  twin.expires = context_.env.now + kPendingLifetime;
  return true;
}

void Primary::add_pending(const Asker& asker, const Proposal& proposal) {
  const uint64_t hash = hash64(proposal.bytes);
  if (join_twin(asker, proposal, hash)) return;
  if (pending_appends_.size() >= kMaxPendingAppends || pending_bytes_ > kMaxPendingBytes) {
    ++context_.counters.refused;
    ShardAppendReply refusal{.status = AppendStatus::kOverloaded};
    return reply(asker, refusal);
  }
  const Age age{context_.state().tail(), {replica_log_.shard(), epoch(), next_attempt_++}};
  PendingAppend& pending = pending_appends_[age.first_attempt.counter];
  pending.bytes = proposal.bytes;
  pending.hash = hash;
  pending.askers = {asker};
  pending.age = age;
  pending.expires = context_.env.now + kPendingLifetime;
  pending.proposal = proposal;
  CHECK(pending.proposal.parse(context_, replica_log_.shard(), pending.bytes));
  active_.insert(pending.id());
  pending_by_hash_[hash] = &pending;
  pending_bytes_ += pending.bytes.size();
  advance_at_ = {};
}

std::optional<ShardAppendReply> Primary::advance(PendingAppend& pending) {
  if (pending.linking && !pending.linking->poll()) {
    const std::optional<AppendStatus> refusal = pending.linking->refusal();
    if (!refusal) return std::nullopt;
    const SeqNum repeated = pending.linking->repeated();
    end_attempt(pending, false);
    if (repeated != SeqNum()) {
      // The link's shard may be the first to have heard of the trim.
      if (repeated >= context_.state().trims().before) return std::nullopt;
      return admission_.refuse_for_trim(AppendStatus::kTrimmed, repeated).reply;
    }
    return ShardAppendReply{.status = *refusal};
  }
  if (pending.linking && pending.linking->only_asks()) {
    end_attempt(pending, false);
    pending.has_asked = true;
  }
  if (pending.ticket > owners_.served()) return std::nullopt;
  // The IDs and the condition may have gone stale while the links were being ordered.
  // Refusing it for load now would waste its links, which may be that load.
  const Ruling ruling = admission(pending.proposal, pending.linking || pending.has_asked);
  if (ruling.kind == Ruling::Kind::kWait) {
    pending.ticket = ruling.ticket;
    // Two conditions may each wait for the other's link. The younger yields, and tries again later.
    if (ruling.rival && *ruling.rival < pending.age) end_attempt(pending, false);
    return std::nullopt;
  }
  if (ruling.kind == Ruling::Kind::kAnswer) {
    end_attempt(pending, false);
    return ruling.reply;
  }
  if (!pending.linking && needs_links(pending.proposal)) {
    start_attempt(pending);
    return std::nullopt;
  }
  const ShardAppendReply answer =
      write(pending.proposal, ruling.hold, pending.linking ? &*pending.linking : nullptr);
  end_attempt(pending, true);
  return answer;
}

// A further tag's hold may keep an erased record whose ID the home tag has dropped. That tag's shard refuses
// a repeat, but the others would have written its data by then, where no erasure covers it.
bool Primary::must_ask(const PendingAppend& pending) const {
  const State& state = context_.state();
  return !pending.has_asked && state.erasures().count() > 0 && state.trims().before > SeqNum(1) &&
         spreads_data(context_, replica_log_.shard(), pending.proposal);
}

void Primary::start_attempt(PendingAppend& pending) {
  CHECK(!pending.linking);
  const Attempt first{replica_log_.shard(), epoch(), next_attempt_};
  next_attempt_ += pending.proposal.records.size();
  const auto& conditions = pending.proposal.conditions;
  const bool waits_for_links = conditions.if_last || conditions.hold == wire::HoldChange::kHoldIfNew;
  const LinkHeader header{first, {}, pending.age, waits_for_links};
  attempts_[first] = &pending;
  pending.linking.emplace(context_, pending.proposal, header,
                          must_ask(pending) ? Linking::Purpose::kAsk : Linking::Purpose::kAppend);
  pending.linking->poll();
}

void Primary::end_attempt(PendingAppend& pending, bool appended) {
  if (!pending.linking) return;
  if (!appended) pending.linking->give_up();
  CHECK(attempts_.erase(pending.linking->attempt(0)) == 1);
  pending.linking.reset();
}

Primary::PendingAppend* Primary::find(const Attempt& attempt) const {
  const auto later = attempts_.upper_bound(attempt);
  if (later == attempts_.begin()) return nullptr;
  PendingAppend* pending = std::prev(later)->second;
  return pending->linking->covers(attempt) ? pending : nullptr;
}

void Primary::on_link(Address from, const AddLink& request) {
  Entry entry{.kind = EntryKind::kLink, .link = request.header};
  const Attempt& attempt = request.header.attempt;
  Bytes rest = request.record;
  if (rest.size() > kMaxAppendBytes || !take_record(rest, entry.record) ||
      attempt.home >= context_.state().shard_count()) {
    return;
  }
  // Its record can no longer be ordered, and no one waits for the answer.
  if (attempt.epoch < context_.state().shard(attempt.home).epoch) return;
  if (context_.redactor().covers_link(entry)) return;  // The same, and the purge may be over.
  // It has been on its way for so long that an erasure which covers it may no longer be listed.
  if (context_.state().erasures().outdates(request.erasures)) return;

  const KeyOwners::Finding finding = owners_.bind(entry.record);
  if (finding.kind == KeyOwners::Finding::Kind::kWait || admission_.holds_back(entry.record))
    return keep_link(from, request, finding.ticket);
  SeqNum repeated;
  if (admission_.find_held_repeat(entry.record, repeated) != Lookup::kReady)
    return keep_link(from, request, 0);

  // A large append's own links may overload the loop, and the rest would each have to wait for the one
  // before.
  Age& newest_linked = context_.newest_linked[attempt.home];
  const bool under_way = newest_linked == request.header.age;
  LinkAdded added{attempt.home, replica_log_.shard(), attempt,     AppendStatus::kAppended,
                  {},           request.way,          request.sent};
  if (finding.kind == KeyOwners::Finding::Kind::kForeign) {
    added.status = AppendStatus::kForeignKey;
  } else if (const OpenLink* first = replica_log_.links().find(attempt)) {
    // It may be of an earlier epoch. Then it is ordered, and so is this offset.
    added.epoch_offset = {epoch(), first->offset + 1};
  } else if (repeated != SeqNum()) {
    added.status = AppendStatus::kTrimmed;
    added.epoch_offset.length = Offset(repeated.value);
  } else if (request.erasures == kLinkOnlyAsks) {
    added.epoch_offset.epoch = epoch();
  } else if (const std::optional<AppendStatus> refusal = refuse_if_no_room(
                 under_way, request.tenant, kRequestCost + request.record.size(), request.record.size())) {
    added.status = *refusal;
  } else {
    newest_linked = request.header.age;
    ++context_.counters.links;
    writer_.make_room(request.record.size());
    writer_.add(entry);
    added.epoch_offset = writer_.epoch_offset();
  }
  context_.send(from, attempt.home, request.way, added);
}

// The home repeats a link that isn't kept.
void Primary::keep_link(Address from, const AddLink& request, uint64_t ticket) {
  if (kept_link_bytes_ > kMaxKeptLinkBytes) return;
  kept_links_.push_back({from, encoded(request), ticket});
  kept_link_bytes_ += kept_links_.back().request.size();
}

void Primary::retry_kept_links() {
  for (KeptLink& link : std::exchange(kept_links_, {})) {
    if (link.ticket > owners_.served()) {
      kept_links_.push_back(std::move(link));
      continue;
    }
    kept_link_bytes_ -= link.request.size();
    on_link(link.from, *decode<AddLink>(link.request));
  }
}

void Primary::on_link_added(const LinkAdded& added) {
  if (added.way == Way::kRiding) context_.link_router.note_answer(added.sent);
  context_.link_stalls.note_answer(added.shard);
  if (refuses_link(added.status)) context_.link_stalls.note_refusal(added.shard);
  PendingAppend* pending = find(added.attempt);
  if (pending == nullptr || !is_answer_to_link(added.status)) return;
  pending->linking->on_added(added);
  waitlist_.remove(pending->id());
  active_.insert(pending->id());
  advance_at_ = {};
}

void Primary::on_ask_ended(Address from, const AskEnded& ask) {
  std::vector<AttemptRange> open{{next_attempt_, next_attempt_}};
  for (const auto& [attempt, pending] : attempts_) {
    if (pending->linking->has_link_in(ask.shard)) open.push_back(pending->linking->attempts());
  }
  for (const LinkedRecords& linked : replica_log_.pending_linked().all()) {
    if (linked.shard == ask.shard) open.push_back({linked.attempt, linked.attempt + linked.count});
  }
  std::ranges::sort(open, {}, &AttemptRange::begin);
  TellEnded told{ask.shard, ask.home, epoch(), {}, replica_log_.through()};
  uint64_t begin = 0;
  for (const AttemptRange& range : open) {
    if (begin < range.begin && range.begin <= next_attempt_) told.ended.push_back({begin, range.begin});
    begin = std::max(begin, range.end);
  }
  context_.send(from, ask.shard, ask.way, told);
}

// An attempt that went on would have links before the boundary, and its record after. Its engine sends it
// again.
void Primary::on_ask_boundary(Address asker, const wire::AskBoundary& ask) {
  if (ask.epoch != epoch() ||
      !boundaries_.add(asker, ask, {epoch(), replica_log_.end().length, next_attempt_}))
    return;
  const TagKey tag = context_.key_of(ask.tag);
  for (auto next = attempts_.begin(); next != attempts_.end();) {
    PendingAppend& pending = *next++->second;
    if (pending.proposal.tag != tag) continue;
    end_attempt(pending, false);
    waitlist_.remove(pending.id());
    active_.erase(pending.id());
    remove(pending);
  }
}

void Primary::remove(PendingAppend& pending) {
  CHECK(!pending.linking && pending_bytes_ >= pending.bytes.size());
  pending_by_hash_.erase(pending.hash);
  pending_bytes_ -= pending.bytes.size();
  pending_appends_.erase(pending.id());
}

bool Primary::advance_and_park(Waitlist::Id id) {
  PendingAppend& pending = pending_appends_.at(id);
  context_.next_turn = kNever;  // Collects the earliest time that it waits for.
  std::optional<ShardAppendReply> answer = advance(pending);
  if (!answer && !context_.due(pending.expires)) {
    const std::optional<Waitlist::Wait> wait = pending.linking ? pending.linking->wait() : std::nullopt;
    if (wait) waitlist_.add(id, {wait->shard, wait->epoch_offset, context_.next_turn});
    if (!wait) advance_at_ = std::min(advance_at_, context_.next_turn);
    return wait.has_value();
  }
  end_attempt(pending, false);
  for (size_t i = 0; answer && i < pending.askers.size(); ++i) {
    reply(pending.askers[i], *answer);
    if (answer->status == AppendStatus::kAppended) answer->status = AppendStatus::kDuplicate;
  }
  remove(pending);
  return true;
}

void Primary::advance_all() {
  const size_t were_active = active_.size();
  waitlist_.take_ended(context_.state(), context_.env.now, active_);
  if (active_.size() > were_active) advance_at_ = {};
  const uint64_t records = replica_log_.end().records.value;
  if (std::exchange(seen_records_, records) != records && admission_.awaits_records()) advance_at_ = {};
  const uint64_t events = context_.state().index().value + replica_log_.settled().length.value +
                          replica_log_.links().news() + context_.loads_finished() +
                          context_.link_line.turns() + owners_.served();
  if (std::exchange(seen_events_, events) != events || advance_at_ <= context_.env.now) {
    const Time others = context_.next_turn;
    advance_at_ = kNever;
    admission_.begin_review();
    std::erase_if(active_, [this](Waitlist::Id id) { return advance_and_park(id); });
    context_.next_turn = others;
  }
  context_.wake_at(std::min(advance_at_, waitlist_.next_time()));
}

void Primary::poll() {
  CHECK(announced_ == 0 && next_arrival_ == arrivals_.size());
  arrivals_.clear();
  arrived_bytes_.clear_and_shrink();
  next_arrival_ = next_byte_ = 0;
  replica_log_.links().review();
  if (!owners_.is_idle()) owners_.poll();
  if (!kept_links_.empty()) retry_kept_links();
  if (!pending_appends_.empty()) advance_all();
  CHECK(attempts_.size() <= pending_appends_.size());
  boundaries_.poll();
  writer_.poll();
}

}  // namespace metalog::storage

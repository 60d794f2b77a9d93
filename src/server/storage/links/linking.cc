#include "server/storage/links/linking.h"

namespace metalog::storage {
namespace {

constexpr Duration kNewPrimaryPause = 20ms;
// A link that rides is small, and is lost with any of four more nodes, so it is repeated sooner.
constexpr Duration kRidingPatience = 100ms;
// An open link keeps its shard from freeing space, and a client may wait for a dead shard for ever.
constexpr Duration kLongestStandstill = 5s;
// A loop that gets no large packets has only such records to link, and must not blame its peers.
constexpr size_t kSmallRecordBytes = kKiB;
// Each link carries the whole record. Any more would only queue in the sockets, ahead of every shard's
// entries.
constexpr size_t kMostBytesUnderWay = 2 * kMiB;
constexpr size_t kLargeRecordBytes = 64 * kKiB;
// Other traffic may keep a connection busy while the link is lost.
constexpr int kPatiencesInTransit = 16;

}  // namespace

bool needs_links(const Context& context, ShardId home, const RecordView& record) {
  bool elsewhere = false;
  record.for_each_also([&](Bytes tag) { elsewhere |= context.home_of(tag) != home; });
  return elsewhere;
}

bool spreads_data(const Context& context, ShardId home, const Proposal& proposal) {
  std::optional<std::pair<const RecordView*, ShardId>> first_link;
  bool has_second = false;
  bool has_data = false;
  for (const RecordView& record : proposal.records) {
    record.for_each_also([&](Bytes tag) {
      const std::pair link{&record, context.home_of(tag)};
      if (link.second == home) return;
      if (!first_link) first_link = link;
      has_second |= link != *first_link;
      has_data |= !record.data.empty();
    });
  }
  return has_second && has_data;
}

Linking::Linking(Context& context, const Proposal& proposal, const LinkHeader& first, Purpose purpose)
    : context_(context),
      first_(first),
      purpose_(purpose),
      tenant_(proposal.tenant),
      records_(proposal.records.size()),
      blanks_(only_asks() ? records_ : 0) {
  for (size_t i = 0; i < records_; ++i) {
    if (only_asks()) append_without_data(blanks_[i], proposal.records[i], proposal.records[i].id);
    const Bytes bytes = only_asks() ? blanks_[i].view() : proposal.records[i].bytes;
    const auto own_links = static_cast<ptrdiff_t>(links_.size());
    proposal.records[i].for_each_also([&](Bytes tag) {
      const ShardId shard = context.home_of(tag);
      const auto same_shard = [&](const Link& link) { return link.shard == shard; };
      if (shard == first.attempt.home || std::any_of(links_.begin() + own_links, links_.end(), same_shard))
        return;
      links_.push_back({i, bytes, shard});
    });
  }
  CHECK(!links_.empty());
  // A function's single record must not wait behind loaders' batches, and engines' credits bound its links.
  if (links_.size() <= kMaxAlsoTags) return;
  std::vector<uint32_t> counts(context.state().shard_count());
  for (const Link& link : links_) ++counts[link.shard];
  place_.join(std::move(counts));
}

Attempt Linking::attempt(size_t record) const {
  return {first_.attempt.home, first_.attempt.epoch, first_.attempt.counter + record};
}

bool Linking::covers(const Attempt& other) const { return attempt(0) <= other && other < attempt(records_); }

void Linking::on_added(const LinkAdded& added) {
  CHECK(covers(added.attempt));
  // An append may have 31,000 links, and each is answered.
  const size_t record = added.attempt.counter - first_.attempt.counter;
  for (auto link = std::ranges::lower_bound(links_, record, {}, &Link::record);
       link != links_.end() && link->record == record; ++link) {
    if (link->shard != added.shard || link->epoch_offset) continue;
    if (added.status == wire::AppendStatus::kAppended) {
      link->epoch_offset = added.epoch_offset;
    } else if (added.status == wire::AppendStatus::kNotPrimary) {
      // A new primary may get the link before it hears of its epoch.
      link->unanswered = false;
      link->sending = Backoff(kNewPrimaryPause, 1s);
      link->sending.tried(context_.env.now);
    } else if (added.status == wire::AppendStatus::kOverloaded) {
      link->unanswered = false;
      link->still_since = context_.env.now;  // Its shard has no reason to move, so that is no stall.
      refused_for_load_ += std::exchange(link->met_overload, true) ? 0 : 1;
    } else if (added.status != wire::AppendStatus::kTrimmed) {
      refusal_ = added.status;
    } else if (added.epoch_offset.length != Offset()) {
      refusal_ = added.status;
      repeated_ = SeqNum(added.epoch_offset.length.value);
    }
  }
}

bool Linking::poll() {
  if (meets_stall()) {
    refusal_ = wire::AppendStatus::kLinkStalled;
    context_.wake_at(context_.env.now);
    return false;
  }
  if (place_.waiting()) return false;
  // Links that were written may be the very load that keeps the others out, and a new attempt would write
  // them again. So once a shard has taken one, the others are repeated until there is room.
  if (refused_for_load_ > 0 && refused_for_load_ == begun_ && std::ranges::none_of(links_, &Link::is_taken)) {
    refusal_ = wire::AppendStatus::kOverloaded;
    return false;
  }
  bool ordered = true;
  size_t under_way_bytes = 0;
  for (size_t i = 0; i < links_.size() && (i < begun_ || under_way_bytes < kMostBytesUnderWay); ++i) {
    Link& link = links_[i];
    begun_ = std::max(begun_, i + 1);
    if (link.ordered) continue;
    const ShardState& shard = context_.state().shard(link.shard);
    const Verdict verdict = link.epoch_offset ? shard.judge(*link.epoch_offset) : Verdict::kPending;
    if (verdict == Verdict::kOrdered) {
      link.ordered = true;
      ordered_at_ = context_.env.now;
      place_.on_ordered(link.shard);
      if (!only_asks()) context_.link_stalls.note_ordered(link.shard, context_.env.now - link.still_since);
      continue;
    }
    ordered = false;
    under_way_bytes += link.bytes.size();
    if (verdict == Verdict::kDead) link.epoch_offset.reset();
    if (is_in_transit(link)) {
      link.still_since = context_.env.now;
      if (ordered_at_) ordered_at_ = context_.env.now;
      context_.link_stalls.note_answer(link.shard);
      context_.wake_at(context_.env.now + kRidingPatience);
      continue;
    }
    if (!link.epoch_offset && (shard.epoch != link.sent_in || context_.due(link.sending.next()))) send(link);
    watch_for_stall(link);
  }
  // On this answer the engine sends the append again, for a new attempt.
  if (!ordered && ordered_at_ && context_.due(*ordered_at_ + kLongestStandstill))
    refusal_ = wire::AppendStatus::kNotPrimary;
  return ordered;
}

// Then another copy would only queue behind it, and its shard has no reason to move.
bool Linking::is_in_transit(const Link& link) const {
  const ShardState& shard = context_.state().shard(link.shard);
  const Env& env = context_.env;
  return link.bytes.size() >= kLargeRecordBytes && link.first_sent_at != kNever &&
         link.sent_in == shard.epoch && (link.unanswered || link.is_taken()) &&
         env.now - link.first_sent_at < kPatiencesInTransit * context_.link_stalls.patience(link.shard) &&
         std::ranges::any_of(shard.replicas,
                             [&](Address loop) { return env.peers.is_in_transit(loop, env.now); });
}

bool Linking::meets_stall() {
  bool meets = false;
  for (Link& link : links_) {
    if (link.ordered || !context_.link_stalls.is_stalled(link.shard)) continue;
    meets = true;
    if (context_.link_stalls.take_turn_to_probe(link.shard, context_.env.now)) send(link);
  }
  return meets;
}

void Linking::watch_for_stall(Link& link) {
  const Offset length = context_.state().shard(link.shard).ordered.length;
  if (link.still_since == kNever || link.still_length != length) {
    link.has_seen_movement = link.still_since != kNever;
    link.still_length = length;
    link.still_since = context_.env.now;
  }
  // What moved the log may have been this link, whose answer got lost. So several repeats get their chance.
  const Duration least = link.has_seen_movement && !link.epoch_offset ? kLongestStandstill : Duration();
  LinkStalls& stalls = context_.link_stalls;
  const Duration patience = stalls.patience(link.shard);
  const Time asked_at =
      link.epoch_offset ? kNever : std::max(stalls.silent_since(link.shard), link.first_sent_at);
  const bool silent = asked_at != kNever && context_.due(asked_at + std::max(kLongestStandstill, patience));
  if (!silent && !context_.due(link.still_since + std::max(least, patience))) return;
  stalls.note_stall(link.shard, context_.env.now, silent);
  refusal_ = wire::AppendStatus::kLinkStalled;
}

std::optional<Waitlist::Wait> Linking::wait() const {
  if (links_.size() > kMaxAlsoTags) return std::nullopt;
  const auto link = std::ranges::find(links_, false, &Link::ordered);
  if (link == links_.end()) return std::nullopt;
  // One that has no answer is sent again when its shard's epoch ends.
  return Waitlist::Wait{link->shard, link->epoch_offset.value_or(EpochOffset{link->sent_in, Offset::max()})};
}

void Linking::send(Link& link) {
  const ShardState& shard = context_.state().shard(link.shard);
  LinkHeader header = first_;
  header.attempt = attempt(link.record);
  // Only silence speaks against the way. After a failover, every loop would open a connection to the new
  // primary.
  const bool was_lost = std::exchange(link.unanswered, true) && link.sent_in == shard.epoch;
  if (link.bytes.size() > kSmallRecordBytes && (was_lost || context_.link_stalls.is_stalled(link.shard)))
    context_.feed.on_large_repeat(shard.primary);
  Way way = was_lost ? Way::kDirect : first_way();
  // Only a link that is written can show that a stalled shard's log moves again.
  const bool needs_entry = !only_asks() || context_.link_stalls.is_stalled(link.shard);
  const AddLink request{link.shard,
                        header,
                        link.bytes,
                        way,
                        needs_entry ? context_.state().erasures().count() : kLinkOnlyAsks,
                        wire::Timestamp::of(context_.env.now),
                        tenant_};
  if (shard.primary != Address{}) way = context_.send(shard.primary, link.shard, way, request);
  if (way == Way::kRiding) link.sending = Backoff(kRidingPatience, 1s);
  // A new primary drops the link if it is still reading its log.
  if (link.sent_in != Epoch() && link.sent_in != shard.epoch) link.sending = Backoff(kNewPrimaryPause, 1s);
  link.sent_in = shard.epoch;
  link.first_sent_at = std::min(link.first_sent_at, context_.env.now);
  context_.link_stalls.note_link(link.shard, context_.env.now);
  link.sending.tried(context_.env.now + context_.link_router.timeout(shard.primary, way));
  context_.wake_at(link.sending.next());
}

void Linking::give_up() {
  ++context_.counters.attempts_given_up;
  std::set<ShardId> told;
  for (const Link& link : links_) {
    const Address primary = context_.state().shard(link.shard).primary;
    const bool has_no_entry =
        link.sent_in == Epoch() || (link.is_taken() && link.epoch_offset->length == Offset());
    if (has_no_entry || primary == Address() || !told.insert(link.shard).second) continue;
    context_.send(primary, link.shard, first_way(),
                  TellEnded{link.shard, first_.attempt.home, first_.attempt.epoch, {attempts()}});
  }
}

}  // namespace metalog::storage

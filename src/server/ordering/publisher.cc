#include "server/ordering/publisher.h"

#include <algorithm>

namespace metalog {
namespace {

// Only a later message reveals a lost update, so heartbeats follow the last entry closely and then thin out.
constexpr Duration kFirstHeartbeat = 5ms;
// How long hints wait for a cut to travel with.
constexpr Duration kHintDelay = 5ms;
constexpr Duration kSubscriptionLife = 5 * wire::kKeepaliveInterval;
// A subscriber with more than this unread is skipped. It catches up once it reads again.
constexpr size_t kMaxBacklogBytes = 4 * kMiB;
constexpr size_t kMaxUnsentBytes = 4 * kMiB;
constexpr size_t kEntryOverheadBytes = 48;

}  // namespace

Publisher::Publisher(Env& env, const State& committed, PublisherOptions options)
    : env_(env), state_(committed), options_(options) {}

bool Publisher::receive(Address from, const Message& message) {
  switch (message.type) {
    case wire::Subscribe::kType:
      if (const auto request = message.as<wire::Subscribe>()) subscribe(from, *request);
      return true;
    case wire::CatchUp::kType:
      if (const auto request = message.as<wire::CatchUp>()) catch_up(from, *request);
      return true;
    case wire::HintsUp::kType:
      if (const auto hints = message.as<wire::HintsUp>();
          hints && hints->incarnation == state_.incarnations().current_in_short())
        add_hints(hints->hint_batches);
      return true;
    default:
      return false;
  }
}

void Publisher::lost(Address peer) { subscribers_.erase(peer); }

uint32_t Publisher::subscribed_engines() const {
  return static_cast<uint32_t>(std::ranges::count_if(
      subscribers_, [](const auto& item) { return role_of(item.first) == Role::kEngine; }));
}

void Publisher::subscribe(Address from, const wire::Subscribe& request) {
  // A shard that was listed twice would be sent twice.
  if (std::ranges::adjacent_find(request.tags_of, std::greater_equal()) != request.tags_of.end()) return;
  if (request.stream) {
    subscribers_[from] = {request, env_.now};
    if (!request.tags_of.empty()) tags_wanted_until_ = env_.now + 2 * wire::kKeepaliveInterval;
  } else {
    subscribers_.erase(from);
  }
  forget_entries_before_a_jump(state_.index());
  env_.send(from, vouches() ? update({}, {}) : wire::Update{});
}

wire::Update Publisher::update(MetaIndex first, Bytes entries) const {
  const IncarnationId incarnation = state_.incarnations().at(newest_).value_or(IncarnationId{});
  return {term_, newest_, incarnation, first, entries, leader_, !asks_for_tags_};
}

// A learner may be the only sequencer that was restored, and its history would halt whoever has the real one.
bool Publisher::vouches() const {
  return serving() || role_of(env_.self) != Role::kSequencer || state_.boot_of(env_.self) == env_.boot;
}

void Publisher::catch_up(Address from, const wire::CatchUp& request) {
  if (!vouches() || env_.backlog_bytes(from) > kMaxBacklogBytes) return;
  forget_entries_before_a_jump(state_.index());
  const uint64_t missing = newest_ - std::min(request.have, newest_);
  const bool newcomer = request.have == MetaIndex() && missing > 1;
  if (missing > recent_.size() || newcomer) return send_snapshot(from, request);

  Buffer entries;
  for (size_t i = recent_.size() - missing; i < recent_.size() && entries.size() < options_.piece_bytes;
       ++i) {
    encode(entries, request.abridged ? abridged(recent_[i]) : Bytes(recent_[i]));
  }
  env_.send(from, update(request.have + 1, entries.view()));
}

void Publisher::send_snapshot(Address to, const wire::CatchUp& request) {
  const bool resuming =
      !snapshot_.empty() && request.snapshot == snapshot_index_ && request.snapshot_bytes < snapshot_.size();
  // Many may ask at once, so a snapshot is kept while the entries that follow it are sure to last.
  const bool fresh = !snapshot_.empty() && newest_ - snapshot_index_ <= recent_.size() / 2;
  if (!resuming && !fresh) {
    snapshot_ = state_.snapshot();
    snapshot_index_ = newest_;
  }
  const uint64_t offset = resuming ? request.snapshot_bytes : 0;
  env_.send(to, wire::SnapshotPiece{snapshot_index_, snapshot_.size(), offset,
                                    Bytes(snapshot_).substr(offset, options_.piece_bytes)});
}

void Publisher::forget_entries_before_a_jump(MetaIndex expected_newest) {
  if (newest_ == expected_newest) return;
  newest_ = expected_newest;
  recent_.clear();
  recent_bytes_ = 0;
  clear_unsent_entries();
  if (serving()) broadcast_at_ = env_.now;
}

void Publisher::publish(Bytes entry) {
  forget_entries_before_a_jump(state_.index() - 1);
  if (unsent_entries_.size() > kMaxUnsentBytes) broadcast();
  ++newest_;
  CHECK(header_of(entry).hash == state_.hash());  // Subscribers number the entries by their place here.
  recent_.emplace_back(entry);
  recent_bytes_ += entry.size() + kEntryOverheadBytes;
  while (recent_bytes_ > options_.recent_bytes) {
    recent_bytes_ -= recent_.front().size() + kEntryOverheadBytes;
    recent_.pop_front();
  }
  if (!serving()) return;
  encode(unsent_entries_, entry);
  encode(unsent_abridged_, abridged(entry));
  ++unsent_count_;
  broadcast_at_ = env_.now;
  quiet_ = kFirstHeartbeat;
}

void Publisher::add_hints(Bytes hint_batches) {
  if (!serving() || unsent_hint_bytes_ + hint_batches.size() > kMaxUnsentBytes) return;
  unsent_hint_bytes_ += hint_batches.size();
  tag_hints_.resize(state_.shard_count());
  for (HintBatchView hint_batch; take_hint_batch(hint_batches, hint_batch);) {
    if (hint_batch.shard < tag_hints_.size()) tag_hints_[hint_batch.shard] += hint_batch.bytes;
  }
  broadcast_at_ = std::min(broadcast_at_, env_.now + kHintDelay);
}

void Publisher::serve(Term term, Address leader) {
  CHECK(term != Term());
  if (term == term_) return;
  term_ = term;
  leader_ = leader;
  broadcast_at_ = env_.now;
  quiet_ = kFirstHeartbeat;
}

void Publisher::ask_for_tags(bool wanted) {
  if (std::exchange(asks_for_tags_, wanted) != wanted && serving()) broadcast_at_ = env_.now;
}

void Publisher::pause() {
  if (!serving()) return;
  term_ = Term();
  broadcast();  // What was committed is still worth having, and the subscribers learn that this has stopped.
  broadcast_at_ = kNever;
}

void Publisher::send_hints(Address to, const wire::Subscribe& request) {
  scratch_.clear();
  for (const ShardId shard : request.tags_of) {
    if (shard < tag_hints_.size()) scratch_.append(tag_hints_[shard]);
  }
  const uint32_t incarnation = state_.incarnations().current_in_short();
  if (!scratch_.empty()) env_.send(to, wire::HintsDown{scratch_.view(), incarnation});
}

void Publisher::clear_unsent_entries() {
  unsent_entries_.clear();
  unsent_abridged_.clear();
  unsent_count_ = 0;
}

void Publisher::broadcast() {
  CHECK(unsent_count_ <= newest_.value && newest_ <= state_.index());
  const bool has_hints = std::exchange(unsent_hint_bytes_, 0) > 0;
  wire::Update entries = update(newest_ + 1 - unsent_count_, {});
  for (const auto& [address, subscriber] : subscribers_) {
    if (env_.backlog_bytes(address) > kMaxBacklogBytes) continue;
    send_hints(address, subscriber.request);
    entries.entries = (subscriber.request.abridged ? unsent_abridged_ : unsent_entries_).view();
    env_.send(address, entries);
  }
  clear_unsent_entries();
  if (!has_hints) return;
  for (std::string& hints : tag_hints_) hints.clear();
}

void Publisher::expire() {
  std::erase_if(subscribers_,
                [&](const auto& item) { return env_.now - item.second.renewed > kSubscriptionLife; });
  expire_at_ = env_.now + kSubscriptionLife;
}

Time Publisher::poll() {
  forget_entries_before_a_jump(state_.index());
  if (env_.now >= expire_at_) expire();
  if (env_.now >= broadcast_at_) {
    broadcast();
    broadcast_at_ = env_.now + quiet_;
    quiet_ = std::min(quiet_ * 3, wire::kHeartbeatInterval);
  }
  return broadcast_at_;
}

}  // namespace metalog

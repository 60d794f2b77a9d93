#include "server/ordering/feed.h"

#include <algorithm>

namespace metalog {
namespace {

constexpr size_t kMaxUnappliedFences = 1024;
constexpr int kReportsInAFenceTimeout = 32;

}  // namespace

Feed::Feed(Env& env, const FeedOptions& options, Listener& listener)
    : env_(env),
      listener_(listener),
      is_engines_(options.engine.role == Role::kEngine),
      applier_(env, *this, options.keeps_seq_ranges),
      hints_(applier_.state()),
      upstream_(env, options.seeds, !options.keeps_seq_ranges, options.is_near),
      fences_(env, applier_.state(), upstream_),
      connectivity_(env, applier_.state(), upstream_, options.seeds, options.engine, options.anchored) {}

bool Feed::receive(Address from, const Message& message) {
  if (connectivity_.receive(from, message)) return true;
  if (role_of(from) != Role::kSequencer && role_of(from) != Role::kRelay) return false;
  switch (message.type) {
    case wire::Update::kType:
      if (const auto update = message.as<wire::Update>()) on_update(from, *update);
      return true;
    case wire::SnapshotPiece::kType:
      if (const auto piece = message.as<wire::SnapshotPiece>()) applier_.on_piece(from, *piece);
      return true;
    case wire::HintsDown::kType:
      if (const auto hints = message.as<wire::HintsDown>();
          hints && hints->incarnation == state().incarnations().current_in_short())
        hints_.add(hints->hint_batches);
      return true;
    case wire::RelayLoad::kType:
      if (const auto load = message.as<wire::RelayLoad>()) upstream_.on_load(from, load->engines);
      return true;
    case wire::FenceReply::kType:
      if (auto reply = message.as<wire::FenceReply>()) on_fence_reply(from, std::move(*reply));
      return true;
    default:
      return false;
  }
}

std::string Feed::problem() const {
  if (!connected()) return outage();
  if (state().index() != MetaIndex() && !state().may_serve()) return kAwaitsSecondVersion;
  if (is_engines_ && state().handover().stops_log) return kHandedOver;
  return fences_.failing() ? "it hears the leading sequencer, but gets no answer from a majority" : "";
}

void Feed::lost(Address peer) {
  if (role_of(peer) == Role::kRelay || role_of(peer) == Role::kStorage) env_.peers.failed(peer);
  upstream_.lost(peer);
  connectivity_.lost(peer);
}

// A publisher in another incarnation of the log may be ahead, or may have slept through a restore. Its
// entries would then halt this node, and its term would hide the real leader. Only one that has the real log
// can give a fence. A sequencer needs none while no one else serves.
bool Feed::believes(Address publisher, IncarnationId incarnation) const {
  const bool unrivalled =
      role_of(publisher) == Role::kSequencer && (!connected() || publisher == upstream_.current());
  return unrivalled || incarnation == IncarnationId{} || incarnation == state().incarnations().current() ||
         std::ranges::find(unapplied_, publisher, &Fence::source) != unapplied_.end();
}

void Feed::on_update(Address from, const wire::Update& update) {
  if (!believes(from, update.incarnation)) {
    if (role_of(from) == Role::kRelay) return upstream_.to_test().push_back(from);
    if (update.term != Term()) fences_.request();
    return;
  }
  upstream_.on_update(from, update);
  const bool streaming = from == upstream_.current();
  if (streaming) tags_wanted_ = !update.tags_unwanted;
  if (!streaming && update.newest > state().index()) upstream_.expect_entry();
  // Others are often a little ahead, and asking them for the entries would pass a slow relay's load to a
  // leader that is busier still. A fence will show whether the spare does better.
  if (streaming || !update.entries.empty() || !connected() || upstream_.spare() == Address()) {
    applier_.on_update(from, update, streaming);
  }
  notice_upstream();
}

void Feed::on_fence_reply(Address from, wire::FenceReply reply) {
  // A reply to an earlier boot may carry a round number that this one has used too.
  if (reply.boot != env_.boot) return;
  const bool is_relays = role_of(from) == Role::kRelay;
  const Duration took = reply.asked.age(env_.now);
  if (is_relays) env_.peers.answered(from, reply.asked);
  const std::optional<Fence> fence = fences_.on_reply(from, std::move(reply));
  if (is_relays) {
    upstream_.on_fence_from(from, took, fence.has_value());
    notice_upstream();
  }
  if (!fence) return;
  // No leader has an empty log, and whoever passes a fence may count on the founding.
  if (fence->index == MetaIndex() && fence->applied_at_start == MetaIndex()) return (void)fences_.request();
  if (fence->index < fence->applied_at_start) {
    return applier_.halt_on_other_history(text("its leader has committed only ", fence->index, " entries"));
  }
  if (unapplied_.size() == kMaxUnappliedFences) unapplied_.pop_back();
  unapplied_.push_back(*fence);
  applier_.want(fence->index, fence->source);
  pass_fences();
}

void Feed::pass_fences() {
  if (is_engines_ && state().handover().stops_log) return;  // The standby may have later records.
  while (state().may_serve() && !unapplied_.empty() && unapplied_.front().index <= state().index()) {
    if (!applier_.check_incarnation(unapplied_.front().index, unapplied_.front().incarnation)) return;
    CHECK(unapplied_.front().ticket > fenced_);
    fenced_tail_ = std::max(fenced_tail_, applier_.tail_at(unapplied_.front().index));
    while (fenced_ < unapplied_.front().ticket)
      fenced_tails_[(++fenced_).value % fenced_tails_.size()] = fenced_tail_;
    CHECK(fenced_tail_ <= state().tail());
    unapplied_.pop_front();
  }
}

void Feed::applied(Bytes entry, const Change& change) {
  notice_members();
  pass_fences();
  listener_.on_entry_bytes(entry);
  listener_.on_entry(change);
}

void Feed::jumped() {
  notice_members();
  pass_fences();
  listener_.on_snapshot();
}

void Feed::notice_members() {
  if (members_index_ == state().members_index()) return;
  members_index_ = state().members_index();
  env_.advertise(state().members());
  upstream_.set_members(state().members());
  connectivity_.on_new_members();
  fences_.hurry();
}

bool Feed::notice_upstream() {
  if (!upstream_.take_change()) return false;
  fences_.hurry();
  connectivity_.on_new_upstream();
  listener_.on_new_upstream();
  return true;
}

void Feed::send_report(const wire::Report& report, Address way, bool heartbeat) {
  env_.send(way, report);
  if (!upstream_.through_relay()) return;
  // A report rides on any frame, so no connection's round trip holds it back. A fence takes the same way to
  // the leader, and as that slows, fewer reports say more each.
  if (upstream_.in_large_cluster())
    next_report_ = env_.now + env_.peers.timeout(Role::kRelay) / kReportsInAFenceTimeout;
  const Address other_way = way == upstream_.current() ? upstream_.spare() : upstream_.current();
  if (heartbeat && other_way != Address()) env_.send(other_way, report);
  const auto awaits_cut = [&](const wire::ShardReport& shard) {
    return shard.shard < state().shard_count() &&
           shard.durable.length > state().shard(shard.shard).ordered.length;
  };
  if (std::ranges::any_of(report.shards, awaits_cut)) upstream_.expect_entry();
}

void Feed::pass_up(const Message& message) {
  if (upstream_.current() != Address()) env_.send(upstream_.current(), message);
}

Time Feed::poll() {
  if (!unsent_hints_.empty() && upstream_.current() != Address()) {
    env_.send(upstream_.current(),
              wire::HintsUp{unsent_hints_.view(), state().incarnations().current_in_short()});
  }
  unsent_hints_.clear();
  const Time next = upstream_.poll();
  // The listener may leave work for its own poll, which has run already, so it gets another turn.
  const Time again = notice_upstream() ? env_.now : kNever;
  return std::min({next, again, applier_.poll(), fences_.poll(), connectivity_.poll()});
}

}  // namespace metalog

#include "server/ordering/feed.h"

#include <algorithm>

namespace metalog {
namespace {

constexpr size_t kMaxUnappliedBarriers = 1024;
constexpr int kReportsInABarrierTimeout = 32;

}  // namespace

Feed::Feed(Env& env, const FeedOptions& options, Listener& listener)
    : env_(env),
      listener_(listener),
      is_engines_(options.engine.role == Role::kEngine),
      applier_(env, *this, options.keeps_seq_ranges),
      hints_(applier_.state()),
      upstream_(env, options.seeds, !options.keeps_seq_ranges, options.is_near),
      barriers_(env, applier_.state(), upstream_),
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
    case wire::BarrierReply::kType:
      if (auto reply = message.as<wire::BarrierReply>()) on_barrier_reply(from, std::move(*reply));
      return true;
    default:
      return false;
  }
}

std::string Feed::problem() const {
  if (!connected()) return outage();
  if (state().index() != MetaIndex() && !state().may_serve()) return kAwaitsSecondVersion;
  if (is_engines_ && state().handover().stops_log) return kHandedOver;
  return barriers_.failing() ? "it hears the leading sequencer, but gets no answer from a majority" : "";
}

void Feed::lost(Address peer) {
  if (role_of(peer) == Role::kRelay || role_of(peer) == Role::kStorage) env_.peers.failed(peer);
  upstream_.lost(peer);
  connectivity_.lost(peer);
}

// A publisher in another incarnation of the log may be ahead, or may have slept through a restore. Its
// entries would then halt this node, and its term would hide the real leader. Only one that has the real log
// can give a barrier. A sequencer needs none while no one else serves.
bool Feed::believes(Address publisher, IncarnationId incarnation) const {
  const bool unrivalled =
      role_of(publisher) == Role::kSequencer && (!connected() || publisher == upstream_.current());
  return unrivalled || incarnation == IncarnationId{} || incarnation == state().incarnations().current() ||
         std::ranges::find(unapplied_, publisher, &Barrier::source) != unapplied_.end();
}

void Feed::on_update(Address from, const wire::Update& update) {
  if (!believes(from, update.incarnation)) {
    if (role_of(from) == Role::kRelay) return upstream_.to_test().push_back(from);
    if (update.term != Term()) barriers_.request();
    return;
  }
  upstream_.on_update(from, update);
  const bool streaming = from == upstream_.current();
  if (streaming) tags_wanted_ = !update.tags_unwanted;
  if (!streaming && update.newest > state().index()) upstream_.expect_entry();
  // Others are often a little ahead, and asking them for the entries would pass a slow relay's load to a
  // leader that is busier still. A barrier will show whether the spare does better.
  if (streaming || !update.entries.empty() || !connected() || upstream_.spare() == Address()) {
    applier_.on_update(from, update, streaming);
  }
  notice_upstream();
}

void Feed::on_barrier_reply(Address from, wire::BarrierReply reply) {
  // A reply to an earlier boot may carry a round number that this one has used too.
  if (reply.boot != env_.boot) return;
  const bool is_relays = role_of(from) == Role::kRelay;
  const Duration took = reply.asked.age(env_.now);
  if (is_relays) env_.peers.answered(from, reply.asked);
  const std::optional<Barrier> barrier = barriers_.on_reply(from, std::move(reply));
  if (is_relays) {
    upstream_.on_barrier_from(from, took, barrier.has_value());
    notice_upstream();
  }
  if (!barrier) return;
  // No leader has an empty log, and whoever passes a barrier may count on the founding.
  if (barrier->index == MetaIndex() && barrier->applied_at_start == MetaIndex())
    return (void)barriers_.request();
  if (barrier->index < barrier->applied_at_start) {
    return applier_.halt_on_other_history(text("its leader has committed only ", barrier->index, " entries"));
  }
  if (unapplied_.size() == kMaxUnappliedBarriers) unapplied_.pop_back();
  unapplied_.push_back(*barrier);
  applier_.want(barrier->index, barrier->source);
  pass_barriers();
}

void Feed::pass_barriers() {
  if (is_engines_ && state().handover().stops_log) return;  // The standby may have later records.
  while (state().may_serve() && !unapplied_.empty() && unapplied_.front().index <= state().index()) {
    if (!applier_.check_incarnation(unapplied_.front().index, unapplied_.front().incarnation)) return;
    CHECK(unapplied_.front().ticket > passed_barrier_);
    barrier_tail_ = std::max(barrier_tail_, applier_.tail_at(unapplied_.front().index));
    while (passed_barrier_ < unapplied_.front().ticket)
      barrier_tails_[(++passed_barrier_).value % barrier_tails_.size()] = barrier_tail_;
    CHECK(barrier_tail_ <= state().tail());
    unapplied_.pop_front();
  }
}

void Feed::applied(Bytes entry, const Change& change) {
  notice_members();
  pass_barriers();
  listener_.on_entry_bytes(entry);
  listener_.on_entry(change);
}

void Feed::jumped() {
  notice_members();
  pass_barriers();
  listener_.on_snapshot();
}

void Feed::notice_members() {
  if (members_index_ == state().members_index()) return;
  members_index_ = state().members_index();
  env_.advertise(state().members());
  upstream_.set_members(state().members());
  connectivity_.on_new_members();
  barriers_.hurry();
}

bool Feed::notice_upstream() {
  if (!upstream_.take_change()) return false;
  barriers_.hurry();
  connectivity_.on_new_upstream();
  listener_.on_new_upstream();
  return true;
}

void Feed::send_report(const wire::Report& report, Address way, bool heartbeat) {
  env_.send(way, report);
  if (!upstream_.through_relay()) return;
  // A report rides on any frame, so no connection's round trip holds it back. A barrier takes the same way to
  // the leader, and as that slows, fewer reports say more each.
  if (upstream_.in_large_cluster())
    next_report_ = env_.now + env_.peers.timeout(Role::kRelay) / kReportsInABarrierTimeout;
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
  return std::min({next, again, applier_.poll(), barriers_.poll(), connectivity_.poll()});
}

}  // namespace metalog

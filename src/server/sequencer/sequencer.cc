#include "server/sequencer/sequencer.h"

#include <cerrno>

#include "common/actor/folder_owner.h"
#include "server/ordering/carrier.h"
#include "server/ordering/connectivity.h"
#include "server/ordering/publisher.h"
#include "server/sequencer/admin/status.h"
#include "server/sequencer/health/leader_watch.h"
#include "server/sequencer/health/presence.h"
#include "server/sequencer/health/sightings.h"
#include "server/sequencer/leader.h"
#include "server/sequencer/whole_barriers.h"

namespace metalog {
namespace {

constexpr Duration kHandOverTimeout = 500ms;
// Long enough for the others to elect a leader, from which it can copy the metalog.
constexpr Duration kReadAgainAfter = 2s;

class Sequencer final : public Actor {
 public:
  Sequencer(Env& env, const SequencerOptions& options)
      : env_(env),
        options_(options),
        clock_(env.now),
        log_(env, {options.file_bytes, std::max<uint64_t>(options.snapshot_every_entries, 1)}),
        owner_(FolderOwner::read(env)),
        started_(start()),
        publisher_(env, log_.committed()),
        raft_(env, clock_, log_,
              {.members = options.members,
               .founding = [this] { return plan_founding(options_, env_.random.next()); },
               .on_commit = [this](Bytes entry) { on_commit(entry); },
               .stamp_key = options.stamp_key}) {}

  void receive(Address from, const Message& message) override {
    if (!started_) return;
    clock_.advance(env_.now);
    presence_.hear(from);
    if (message.type == wire::Subscribe::kType) seekers_.on_subscribe(from);
    if (const auto seekers = message.as<Seekers>()) seekers_.on_seekers(*seekers);
    if (message.type == wire::Subscribe::kType && role_of(from) == Role::kStorage) raft_.on_seeker(from);
    if (message.type == wire::Subscribe::kType && !raft_.serving())
      env_.send(from, wire::NotLeading{!raft_.voter(), raft_.has_leader(), raft_.obstacle()});
    if (leader_ && leader_->awaits_first_look() &&
        (message.type == wire::BarrierRequest::kType || message.type == wire::WholeBarrierRequest::kType))
      return;  // The asker repeats it.
    if (answer_probe(env_, log_.committed(), from, message) || whole_barriers_.receive(from, message)) return;
    if (const auto request = message.as<wire::BarrierRequest>()) {
      ++barriers_;
      env_.send(from, raft_.barrier(*request));
    } else if (message.type == PolicyRequest::kType && role_of(from) == Role::kSequencer) {
      env_.send(from, PolicyReply{env_.boot, options_.policy});
      env_.send(from, WindowReply{env_.boot, options_.id_window});
    } else if (const auto twin = message.as<TwinSeen>()) {
      sightings_.note(*twin);
    } else if (raft_.receive(from, message)) {
      follow_role();
    } else if (!publisher_.receive(from, message) && !leader_watch_.receive(from, message) && leader_) {
      leader_->receive(from, message);
    }
  }

  Time poll() override {
    if (!started_) return give_up();
    const bool lacks_unread = raft_.spares_its_disk() || (log_.has_failed_read() && log_.lacks_committed());
    if (lacks_unread && !raft_.has_leader() && env_.now - booted_at_ >= kReadAgainAfter)
      env_.reboot("can't read the metalog");
    clock_.advance(env_.now);
    raft_.step();
    follow_role();
    label_folder();
    sightings_.note_members();
    seekers_.poll(raft_.sequencers());
    if (const wire::Presence* own = presence_.poll(); own != nullptr && leader_)
      leader_->receive(env_.self, {wire::Presence::kType, encoded(*own)});
    whole_barriers_.poll();
    const Time carrier_due = carrier_->poll(log_.committed(), *owner_);
    const Time leader_due = leader_ ? leader_->poll() : kNever;
    const Time watch_due = leader_watch_.poll();
    const Time raft_due = raft_.flush();
    follow_role();
    env_.awaits_answer = raft_.leading() && log_.last() > log_.commit();
    publisher_.ask_for_tags(publisher_.tags_wanted());
    return std::min(
        {publisher_.poll(), carrier_due, clock_.wake_for(std::min({leader_due, watch_due, raft_due}))});
  }

  void lost(Address peer) override {
    clock_.advance(env_.now);
    publisher_.lost(peer);
    raft_.lost(peer);
    if (leader_) leader_->lost(peer);
  }

  bool hand_over() override {
    raft_.retire();
    if (hand_over_by_ == kNever) {
      if (!raft_.leading() || raft_.sequencers().size() == 1) return true;
      hand_over_by_ = env_.now + kHandOverTimeout;
    }
    if (raft_.leading()) raft_.resign();
    // Its vote may be needed, so it stays until it hears from its successor.
    return (!raft_.leading() && raft_.has_leader()) || env_.now >= hand_over_by_;
  }

  Tenure tenure(Address loop) const override { return log_.committed().tenure(loop); }

  void on_twin(Address loop, const std::string& host) override {
    for (const Address sequencer : raft_.sequencers()) env_.send(sequencer, TwinSeen{loop, host});
  }

  void describe(Health& health) const override {
    if (!started_) {
      health.problem = started_.failure().message;
    } else if (raft_.disk_hangs()) {
      health.problem = "its disk hangs";
    } else if (const std::string obstacle = raft_.obstacle(); !obstacle.empty()) {
      health.problem = "no sequencer leads: " + obstacle;
    } else if (!raft_.has_leader()) {
      health.problem = "no sequencer leads: that takes a majority of voters, or else all the sequencers";
    } else if (!raft_.voter()) {
      health.problem = "it is a learner, and is catching up";
    } else if (!log_.committed().in_use()) {
      health.problem = "no shard has begun: storage nodes are down, or have refused this metalog";
    } else if (raft_.serving()) {
      health.problem = obstacle_of_witnesses(raft_);
    }
    health.gauge("sequencer_leader", "1 while this sequencer leads.", raft_.serving() ? 1 : 0);
    health.gauge("sequencer_voter", "0 while this sequencer is a learner.", raft_.voter() ? 1 : 0);
    health.gauge("sequencer_term", "The newest term that it knows.", log_.term().value);
    health.gauge("sequencer_commit_index", "The newest committed metalog entry.", log_.commit().value);
    health.gauge("sequencer_tail", "The newest committed sequence number.", log_.committed().tail().value);
    health.gauge("sequencer_subscribers", "Loops that follow the metalog from here.",
                 publisher_.subscribers());
    health.counter("sequencer_cuts_total", "Cuts committed.", cuts_);
    health.counter("sequencer_fences_total", "Barrier requests answered.", barriers_);
    if (leader_) leader_->describe(health);
  }

 private:
  Status start() {
    if (!owner_) return owner_.failure();
    Result<wire::Carried> carried = load_carried(env_);
    if (!carried) return carried.failure();
    carrier_.emplace(env_, std::move(*carried), std::bind_front(&Sequencer::pass_on, this));
    if (Status status = log_.recover(); !status || log_.commit() > MetaIndex()) return status;
    if (Status status = check_founding(options_); !status) return Failure{status.failure().message, EPROTO};
    return {};
  }

  void pass_on(const wire::Carried& carried) {
    if (leader_) return leader_->receive(env_.self, {wire::Carried::kType, encoded(carried)});
    if (raft_.has_leader() && !raft_.leading()) env_.send(raft_.leader(), carried);
  }

  // Another sequencer's files are no worse than an old disk. But a node that isn't a member may be misnamed.
  void label_folder() {
    const State& state = log_.committed();
    if (owner_->version() >= state.version() || !raft_.voter()) return;
    if (const Member* self = state.member_at(env_.self)) owner_->write_label(self->name, state.version());
  }

  Time give_up() {
    const Failure& failure = started_.failure();
    if (failure.error_number == EPROTO) {
      env_.halt(failure.message);
    } else {
      env_.reboot(text("can't open the metalog: ", failure.message));
    }
    return kNever;
  }

  void on_commit(Bytes entry) {
    if (is_cut(entry)) {
      ++cuts_;
      leader_watch_.on_cut();
    }
    if (leader_ && is_cut(entry) && decode_cut(abridged(entry), cut_)) {
      trace_cut(env_.trace, "committed", log_.committed(), cut_.advances, env_.now);
    }
    publisher_.publish(entry);
  }

  void follow_role() {
    if (raft_.serving() == leader_.has_value()) return;
    if (leader_) {
      leader_.reset();
      publisher_.pause();
    } else {
      leader_.emplace(env_, clock_, raft_, options_, sightings_, outage_, seekers_);
      publisher_.serve(log_.term(), env_.self);
    }
  }

  Env& env_;
  const SequencerOptions options_;
  const Time booted_at_ = env_.now;
  AwakeClock clock_;
  raft::Log log_;
  Result<FolderOwner> owner_;
  std::optional<Carrier> carrier_;  // Once it has started.
  const Status started_;
  Publisher publisher_;
  raft::Raft raft_;
  LeaderWatch leader_watch_{env_, clock_, raft_};
  WholeBarriers whole_barriers_{env_, raft_};
  SeekerCount seekers_{env_};
  SequencerPresence presence_{env_, clock_, raft_, options_};
  Sightings sightings_{clock_, log_.committed(), env_.self, options_.members};
  Outage outage_;
  std::optional<Leader> leader_;
  Time hand_over_by_ = kNever;
  entry::Cut cut_;
  uint64_t cuts_ = 0;
  uint64_t barriers_ = 0;
};

}  // namespace

std::unique_ptr<Actor> make_sequencer(Env& env, const SequencerOptions& options) {
  return std::make_unique<Sequencer>(env, options);
}

}  // namespace metalog

// A sequencer that has been elected.
#include <algorithm>

#include "common/base/backoff.h"
#include "server/sequencer/lifetime/object_terms.h"
#include "server/sequencer/raft/panel_choice.h"
#include "server/sequencer/raft/raft.h"

namespace metalog::raft {
namespace {

constexpr Duration kMajorityTimeout = 150ms;
constexpr Duration kWitnessTimeout = 1s;
constexpr unsigned kMostDoublings = 3;

}  // namespace

void Raft::take_office(const std::vector<entry::Boot>& elected_by_all) {
  CHECK(!leading() && log_.durable_term() == log_.term());
  CHECK((voted_for_ == entry::Boot{env_.self, env_.boot}));
  CHECK(elected_by_all.empty() ? voter_ : elected_by_all.size() == sequencers_.size());
  campaign_.reset();
  forget_storages_answers();
  Result<State> tip = log_.tip();
  if (!tip) return env_.halt(tip.failure().message);
  leader_ = env_.self;
  office_.emplace(Office{std::move(*tip), Followers(env_, clock_, log_, agreed_clock_, elected_by_all),
                         Witnesses(env_, clock_, log_), Panel(env_, clock_, log_, excused_), MetaIndex::max(),
                         clock_.now(), !elected_by_all.empty()});
  office_->followers.set_members(sequencers_);
  const bool begins_a_history = office_->tip.tail() == SeqNum() || office_->tip.lineage().restore();
  if (log_.last() == MetaIndex()) {
    propose(setup_.founding());
    if (env_.release.newest > kFirstClusterVersion) propose(entry::Upgrade{env_.release.newest});
  } else if (!elected_by_all.empty()) {
    // Every restore ends in an election by all. This goes first, so that no voter's log lacks it.
    propose(entry::NewIncarnation{id_for_election(env_.random.next())});
  }
  // No record has been ordered in this history, so there is nothing to hand over to its first panel.
  if (begins_a_history && awaits_all() && office_->tip.version() >= kThirdClusterVersion &&
      office_->tip.panel().sets.empty())
    propose(plan_panel(office_->tip));
  // The last leader may have fallen just after an upgrade.
  if (!elected_by_all.empty() || !office_->tip.object_terms().is_set) propose_object_terms();
  office_->first = propose(entry::TermStart{elected_by_all});
  env_.log(Severity::kInfo,
           text("leads term ", log_.term(), elected_by_all.empty() ? "" : ", elected by all"));
}

void Raft::propose_upgrade(ClusterVersion version) {
  propose(entry::Upgrade{version});
  propose_object_terms();
}

void Raft::propose_object_terms() {
  if (tip().version() >= kSecondClusterVersion)
    propose(entry::SetObjectTerms{next_object_terms(tip(), env_.wall_clock_ms(), setup_.stamp_key)});
}

MetaIndex Raft::propose(const Entry& entry) {
  CHECK(leading() && tip().index() == log_.last());
  const std::string bytes = encode_entry(tip().hash(), entry, log_.term());
  CHECK(office_->tip.apply(bytes).ok());
  CHECK(log_.put(log_.last() + 1, bytes));
  on_new_entry(bytes);
  return log_.last();
}

void Raft::step_office() {
  // An earlier term's entry on a majority can still be overwritten, until one of this term follows it.
  // After an election by all, a sequencer that lacked the first entry could still side with a displaced twin.
  const MetaIndex durable = awaits_all() ? followers().durable_on_all() : followers().durable_on_majority();
  if (durable >= office_->first) commit_witnessed(durable);
  if (serving()) review_panel();
  // Another sequencer may reach them. If none does, it can at least take commands.
  if (panel().is_blocked_for(patience_with_witnesses()) && !panel().answers()) {
    env_.log(Severity::kWarning,
             text("steps down in term ", log_.term(), ": too few witnesses answer and sync"));
    if (serving() || !resign()) step_down(Address{});
    return;
  }

  // By then, followers whose disks have hung together with this one have said so.
  if (disk_wait() >= 2 * kDiskHangsAfter && resign())
    return env_.log(Severity::kWarning, "passes the lead on: its disk hangs");

  const Time since = clock_.now() - patience(kMajorityTimeout);
  const size_t needed = awaits_all() ? sequencers_.size() : majority_of(sequencers_.size());
  if (office_->since < since && followers().count_heard_since(since, disk_hangs()) < needed) {
    env_.log(Severity::kWarning,
             text("steps down in term ", log_.term(), ": too few sequencers answer and sync"));
    step_down(Address{});
  }
}

void Raft::commit_witnessed(MetaIndex durable) {
  // Without a panel, no storage node can witness before the new incarnation has begun, and then each saves
  // its anchor at once.
  const MetaIndex without_panel = awaits_all() ? durable : office_->witnesses.poll(durable);
  for (MetaIndex next = log_.commit() + 1; next <= durable && next == log_.commit() + 1; ++next) {
    if (log_.committed().panel().sets.empty() ? next <= without_panel
                                              : office_->panel.allows_next(office_->first))
      commit_to(next);
  }
}

// After the first panel, cuts wait for the witnesses before it, so it is proposed only when those answer.
void Raft::review_panel() {
  if (log_.committed().version() < kThirdClusterVersion) return;
  if (tip().panel().sets.empty() && (witnesses().may_object() || !witnesses().has_outvoted(log_.commit())))
    return;
  if (const std::optional<entry::SetWitnesses> better = office_->panel.review(tip())) propose(*better);
}

// Witnesses whose answers are only very late must not lose every cut to a retraction.
Duration Raft::patience_with_witnesses() const {
  const bool is_in_a_row = clock_.now() - retracted_at_ < kRetractionsRememberedFor;
  return doubled(kWitnessTimeout, is_in_a_row ? retractions_ : 0, kMostDoublings);
}

void Raft::on_append_reply(Address from, const AppendEntriesReply& reply) {
  const bool stranger = is_stranger(from, reply.lineage);
  if (!stranger) enter_term(reply.term);
  if (!leading() || reply.term != log_.term() || followers().find(from) == nullptr) return;
  if (stranger || reply.commit > log_.last() ||
      (reply.commit >= log_.base() && log_.hash_at(reply.commit) != reply.commit_hash)) {
    if (!stranger && (reply.voter || awaits_all())) return halt_on_other_history(from);
    // The voters do without this disk, which may be the only one that was restored. It finds that out once it
    // is sent the entry that differs.
    return office_->followers.on_reply(from, reply, false);
  }
  // A late reply from a boot that has ended can't name the boot that came after it.
  const BootId named = tip().boot_of(from);
  if (reply.boot != named && reply.replaces == named) propose(entry::Registration{{from, reply.boot}});
  office_->followers.on_reply(from, reply, reply.boot == tip().boot_of(from));
}

void Raft::invite(const Member& joiner) {
  env_.introduce(joiner);
  office_->followers.invite(joiner.address());
}

bool Raft::resign(std::optional<Address> heir) {
  const Follower* best = nullptr;
  for (const Follower& follower : followers().all()) {
    const bool fit = follower.member && followers().works(follower) && follower.durable >= log_.commit() &&
                     heir.value_or(follower.address) == follower.address;
    if (fit && (best == nullptr || follower.matched > best->matched)) best = &follower;
  }
  if (best != nullptr) office_->successor = best->address;
  return best != nullptr;
}

// Followers that still hear this one would stay loyal for a while, so they are told.
void Raft::step_down(Address successor) {
  // Until it has committed in its term, earlier leaders may have committed what it would retract. A
  // successor's votes could overtake the retraction, and then a longer log would win.
  const bool retracts = serving() && panel().is_blocked_for(panel().answers() ? kMajorityTimeout : 0s);
  if (const Member* heir = retracts ? nullptr : tip().member_at(successor))
    env_.log(Severity::kInfo, "hands the lead to " + heir->name);
  for (const Follower& follower : followers().all()) {
    if (retracts) {
      env_.send(follower.address, Retract{log_.term(), log_.commit()});
    } else {
      env_.send(follower.address, Resign{log_.term(), successor});
    }
  }
  office_.reset();
  if (retracts) retract_after(log_.commit());
  wait_for_leader();
}

}  // namespace metalog::raft

// A sequencer that takes entries from a leader.
#include <algorithm>
#include <cerrno>

#include "server/sequencer/raft/raft.h"

namespace metalog::raft {

// False if the sender has been deposed, which it is then told, or leads another history. A voter has a
// cluster to go on with. A learner's disk has just come back, and is the odd one out.
bool Raft::heed(Address from, Term term, const Lineage& lineage) {
  if (is_stranger(from, lineage)) {
    if (!voter_) halt_on_other_history(from);
    return false;
  }
  if (term < log_.term()) {
    env_.send(from, append_reply());
    return false;
  }
  enter_term(term);
  if (leading()) {
    halt_on_other_history(from);
    return false;
  }
  campaign_.reset();
  forget_storages_answers();
  following_ = true;
  fruitless_terms_ = 0;
  leader_ = from;
  leader_heard_ = clock_.now();
  wait_for_leader();
  // Under load the acknowledgements of syncs are answer enough, unless the disk is slow.
  owes_reply_ |= clock_.now() - acknowledged_at_ >= kHeartbeatInterval / 2;
  return true;
}

// Its entries have shown what its lineage couldn't. Within one incarnation, no restore explains that.
void Raft::shun_leader(Address from, const Lineage& lineage) {
  if (!voter_ || log_.committed().incarnations().knows(lineage.incarnation))
    return halt_on_other_history(from);
  shunned_ = lineage.incarnation;
  following_ = false;
  miss_leader();
}

void Raft::on_append(Address from, const AppendEntries& append) {
  if (!heed(from, append.term, append.lineage)) return;
  agreed_clock_.set(append.agreed_ms, env_.now);
  if (append.previous > log_.last()) {
    resend_after_ = log_.last();
    return;
  }
  if (append.previous >= log_.base() && log_.hash_at(append.previous) != append.previous_hash) {
    if (append.previous <= log_.commit()) return shun_leader(from, append.lineage);
    resend_after_ = log_.commit();
    return;
  }
  log_.put_earlier(append.previous + 1, append.entries);
  MetaIndex index = append.previous;
  for (const Bytes entry : append.entries) {
    if (++index <= log_.base()) continue;
    if (index <= log_.commit()) {
      if (log_.at(index) != entry) return shun_leader(from, append.lineage);
      continue;
    }
    const bool replaces = index <= log_.last() && log_.at(index) != entry;
    if (!log_.put(index, entry)) return;
    if (replaces) read_members();
    on_new_entry(entry);
  }
  matched_ = std::max(matched_, index);
  owes_reply_ |= append.entries.empty();
  commit_to(std::min(append.commit, matched_));
}

void Raft::on_snapshot(Address from, const Snapshot& snapshot) {
  if (!heed(from, snapshot.term, snapshot.lineage)) return;
  owes_reply_ = true;
  if (snapshot.offset_bytes == 0) snapshot_.clear();
  if (snapshot.offset_bytes != snapshot_.size()) return;
  snapshot_ += snapshot.piece;
  if (snapshot_.size() < snapshot.total_bytes) return;
  // Its checksum fails if the pieces are of two snapshots.
  Result<State> state = State::from_snapshot(std::exchange(snapshot_, {}), env_.release);
  if (!state && state.failure().error_number == EPROTO) return env_.halt(state.failure().message);
  if (!state || state->index() <= log_.commit()) return;
  const State& own = log_.committed();
  if (own.index() > MetaIndex() && (state->origin() != own.origin() || state->has_parted_from(own.lineage())))
    return shun_leader(from, state->lineage());
  const MetaIndex index = state->index();
  // Entries that follow a matching one may have been acknowledged, so they must stay.
  if (index > log_.last() || log_.hash_at(index) != state->hash()) {
    log_.install(std::move(*state));
    read_members();
    follow_admission();
  }
  matched_ = std::max(matched_, index);
  commit_to(index);
}

void Raft::on_resign(Address from, const Resign& resign) {
  if (resign.term != log_.term() || leading() || from != leader_) return;
  if (resign.successor == env_.self && voter_ && !retired_) {
    begin_pre_vote();
    if (campaign_) begin_vote();
  } else if (resign.successor == Address{}) {
    miss_leader();
  }
}

void Raft::on_retract(Address from, const Retract& retract) {
  if (retract.term != log_.term() || !following_ || from != leader_) return;
  retract_after(retract.commit);
  miss_leader();
}

void Raft::retract_after(MetaIndex commit) {
  log_.truncate(commit);
  matched_ = std::min(matched_, log_.last());
  read_members();
  campaign_.reset();
  forget_storages_answers();
  retractions_ = clock_.now() - retracted_at_ < kRetractionsRememberedFor ? retractions_ + 1 : 1;
  retracted_at_ = clock_.now();
}

AppendEntriesReply Raft::append_reply() const {
  return {.term = log_.term(),
          .boot = env_.boot,
          .replaces = log_.committed().boot_of(env_.self),
          .voter = voter_,
          .matched = matched_,
          .durable = std::min(matched_, log_.durable()),
          .commit = log_.commit(),
          .commit_hash = log_.committed().hash(),
          .resend_after = resend_after_,
          .wall_clock_ms = env_.wall_clock_ms(),
          .lineage = log_.committed().lineage(),
          .disk_hangs = disk_hangs()};
}

void Raft::acknowledge() {
  if (!following_) return;
  CHECK(!leading() && matched_ <= log_.last());
  const AppendEntriesReply reply = append_reply();
  if (!owes_reply_ && !resend_after_ && reply.durable == acknowledged_) return;
  env_.send(leader_, reply);
  owes_reply_ = false;
  resend_after_.reset();
  acknowledged_ = reply.durable;
  acknowledged_at_ = clock_.now();
}

}  // namespace metalog::raft

// Consensus on the metalog: Raft with pre-vote, a leader that steps down without a majority, and learners.
//
// A node can't tell that its disk is old or empty. So after every boot it is a learner, and counts toward no
// majority. It becomes a voter by holding a committed entry that names its boot. That entry was committed
// without it, or else all the sequencers elected its leader and then synced it.
//
// Two processes may run under one name, and both think that they are voters. So a vote, an acknowledgement or
// a barrier reply counts only if it is from the boot that the counting sequencer's log admits.
//
// A restore begins a second history under the same names, and its terms and lengths say nothing about the
// first's. So nothing is taken from a sequencer whose committed entries have parted from this one's.
#pragma once

#include <functional>
#include <optional>

#include "common/wire/feed.h"
#include "server/sequencer/raft/campaign.h"
#include "server/sequencer/raft/consent.h"
#include "server/sequencer/raft/followers.h"
#include "server/sequencer/raft/inquiry.h"
#include "server/sequencer/raft/panel.h"
#include "server/sequencer/raft/witnesses.h"

namespace metalog::raft {

class Raft {
 public:
  struct Setup {
    std::vector<Member> members;                 // Until the log has some.
    std::function<entry::Founding()> founding;   // For a leader that finds the log empty.
    std::function<void(Bytes entry)> on_commit;  // After the committed State has applied it.
    StampKey stamp_key{};                        // For a leader that finds none in the log.
  };

  // `log` has been recovered. Times, here and in what is returned, are `clock`'s.
  Raft(Env& env, const AwakeClock& clock, Log& log, Setup setup);

  // False if the message isn't one of Raft's.
  bool receive(Address from, const Message& message);
  void lost(Address peer);
  // A storage loop looks for a leader, so it can be asked for its consent.
  void on_seeker(Address loop) const;
  // A turn ends with `step`, then any proposals, then `flush`, which returns the next deadline.
  void step();
  Time flush();

  bool voter() const { return voter_; }
  bool leading() const { return office_.has_value(); }
  // It couldn't read its metalog, which may be sound and the last copy. So it casts no vote and writes
  // nothing until the voters have admitted it, and it has all that they have.
  bool spares_its_disk() const { return log_.unreadable() && !voter_; }
  bool disk_hangs() const { return disk_wait() >= kDiskHangsAfter; }
  // It leads, and has committed in its own term.
  bool serving() const { return leading() && log_.commit() >= office_->first; }
  // Whether it leads or has lately heard from a leader.
  bool has_leader() const;
  // What keeps it from serving as the leader, other than too few votes, for a person. Empty if nothing does.
  std::string obstacle() const;
  // The newest known, perhaps of an earlier term.
  Address leader() const { return leader_; }
  const Log& log() const { return log_; }
  const std::vector<Address>& sequencers() const { return sequencers_; }
  // Until a shard has begun, and while witnesses may object, even a leader answers as a mere voter.
  wire::BarrierReply barrier(const wire::BarrierRequest& request) const;
  // Never campaigns again.
  void retire() { retired_ = true; }

  // The rest is for a leader only.

  // The State at the end of its log.
  const State& tip() const { return office_->tip; }
  // The entry must fit `tip`, which applies it at once.
  MetaIndex propose(const Entry& entry);
  // Raises the cluster's version.
  void propose_upgrade(ClusterVersion version);
  const Followers& followers() const { return office_->followers; }
  Panel& panel() { return office_->panel; }
  const Panel& panel() const { return office_->panel; }
  // These are for the time before the first panel.
  Witnesses& witnesses() { return office_->witnesses; }
  const Witnesses& witnesses() const { return office_->witnesses; }
  void invite(const Member& joiner);
  // Passes the lead to a voter that is up to date, in `flush`. False if there is none.
  // With `heir`, no other will do.
  bool resign(std::optional<Address> heir = std::nullopt);

 private:
  static constexpr Duration kRetractionsRememberedFor = 15s;

  struct Office {
    State tip;
    Followers followers;
    Witnesses witnesses;
    Panel panel;
    MetaIndex first;  // Its TermStart.
    Time since;
    bool elected_by_all = false;
    Address successor{};
  };

  // raft.cc: what every role does.
  Duration disk_wait() const { return log_.writing() ? clock_.now() - disk_moved_at_ : 0s; }
  void enter_term(Term term);
  void on_new_entry(Bytes entry);
  std::vector<Member> members() const;
  void read_members();
  void commit_to(MetaIndex index);
  void follow_admission();
  bool is_stranger(Address from, const Lineage& lineage);
  std::string describe_stranger(Address peer) const;
  void halt_on_other_history(Address peer) { env_.halt(describe_stranger(peer)); }

  // following.cc
  bool heed(Address from, Term term, const Lineage& lineage);
  void shun_leader(Address from, const Lineage& lineage);
  void on_append(Address from, const AppendEntries& append);
  void on_snapshot(Address from, const Snapshot& snapshot);
  void on_resign(Address from, const Resign& resign);
  void on_retract(Address from, const Retract& retract);
  void retract_after(MetaIndex commit);
  void acknowledge();
  AppendEntriesReply append_reply() const;

  // election.cc
  Duration patience(Duration base) const;
  Duration stagger() const;
  void wait_for_leader();
  void miss_leader();
  void step_election();
  void ask_storage(const std::vector<entry::Boot>& electors);
  void forget_storages_answers();
  bool has_consent();
  // Whether an operator's excuse could end a wait.
  bool awaits_first_commit() const { return !has_leader() || log_.committed().term() != log_.term(); }
  // Returns why it can't, or nothing.
  std::string take_excuse(const std::string& name, bool is_for_consent);
  void begin_pre_vote();
  void begin_vote(Term least = {});
  // Takes those that fit and make the log newer. False if none does.
  bool take_salvaged(const std::vector<Bytes>& entries);
  // False if there is none.
  bool take_branch(const std::optional<Campaign::Branch>& branch);
  void campaign_with_new_log();
  void on_vote_request(Address from, const VoteRequest& request);
  void on_vote_reply(Address from, const VoteReply& reply);
  VoteReply vote_reply(const VoteRequest& request, bool granted) const;

  // leading.cc
  void propose_object_terms();
  void take_office(const std::vector<entry::Boot>& elected_by_all);
  void step_office();
  void commit_witnessed(MetaIndex durable);
  void review_panel();
  Duration patience_with_witnesses() const;
  // It was elected by all, and they don't all hold its first entry yet.
  bool awaits_all() const { return office_->elected_by_all && !serving(); }
  void on_append_reply(Address from, const AppendEntriesReply& reply);
  void step_down(Address successor);

  Env& env_;
  const AwakeClock& clock_;
  Log& log_;
  const Setup setup_;
  std::vector<Address> sequencers_;
  bool voter_ = false;
  bool retired_ = false;
  uint64_t finished_writes_ = 0;
  Time disk_moved_at_{};  // When it last finished a write, or had none.
  AgreedClock agreed_clock_;

  // Only the term is stored, so a boot counts as having voted in the term that it finds.
  std::optional<entry::Boot> voted_for_ = entry::Boot{};
  std::optional<VoteRequest> unsent_vote_;  // Granted, and waiting for the term to be durable.
  std::optional<Campaign> campaign_;
  // Until it leads or follows. If each term asked anew, two candidates would get it at once, and split the
  // vote again.
  std::optional<Consent> consent_;
  std::optional<Inquiry> inquiry_;
  // Until a leader has committed. It is never stored, so no old disk brings it back.
  std::set<std::string> excused_;
  uint64_t rounds_ = 0;
  Time campaign_at_{};
  Time ask_at_{};
  int fruitless_terms_ = 0;   // Since it last heard from a leader, or committed as one.
  unsigned retractions_ = 0;  // In a row, by any leader.
  Time retracted_at_{};

  Address leader_{};
  Time leader_heard_{};
  MetaIndex matched_;  // With this term's leader.
  std::optional<MetaIndex> resend_after_;
  std::string snapshot_;    // The pieces so far.
  bool following_ = false;  // `leader_` is this term's.
  bool owes_reply_ = false;
  MetaIndex acknowledged_;
  Time acknowledged_at_{};

  IncarnationId shunned_{};    // One whose leader has sent what doesn't continue this log.
  Address stranger_{};         // The last sequencer of another history that was heard,
  Time stranger_heard_{};      // when,
  Lineage strangers_lineage_;  // and what it had.

  std::optional<Office> office_;
};

}  // namespace metalog::raft

// What a sequencer does for one term while it leads, beyond consensus. It decides everything from the end of
// its log, uncommitted entries included, and from reports that it has received itself.
#pragma once

#include "server/sequencer/admin/admin.h"
#include "server/sequencer/admin/declarations.h"
#include "server/sequencer/health/outage.h"
#include "server/sequencer/health/seekers.h"
#include "server/sequencer/lifetime/first_look.h"
#include "server/sequencer/lifetime/trimmer.h"
#include "server/sequencer/placement/readings.h"
#include "server/sequencer/placement/refiller.h"

namespace metalog {

class Leader {
 public:
  // `raft` is serving. This must be destroyed as soon as it no longer is.
  // `outage` and `seekers` last from term to term.
  Leader(Env& env, const AwakeClock& clock, raft::Raft& raft, const SequencerOptions& options,
         const Sightings& sightings, Outage& outage, SeekerCount& seekers);

  void receive(Address from, const Message& message);
  void lost(Address peer) { progress_.lost(peer); }
  // Proposes what is due. Returns the next deadline, by `clock`.
  Time poll();
  void describe(Health& health) const;
  // A standby may have later records, so no barrier may pass.
  bool awaits_first_look() const { return first_look_.is_awaited(); }

 private:
  struct Sought {
    Time at;
    std::vector<Address> loops;
  };

  void on_report(const wire::Report& report, Address relay);
  void on_news(const wire::HandoverNews& news);
  Time cut();
  void review();
  void do_chores();
  void propose_upkeep();
  void keep_time();
  void move_replicas();
  void resign_if_cut_off();
  bool suits_an_engine(Address sequencer) const;
  std::optional<Address> sought_by_engines() const;
  // The engines that ask this sequencer for a leader, and that the lead has not been passed on for yet.
  std::vector<Address> engines_lost_to(Address sequencer) const;
  // A sequencer that would serve more engines, and that no other role misses.
  std::optional<Address> reached_by_more_engines() const;
  // To the heir, or else to the next sequencer in turn, or else to any. False if none is fit.
  bool pass_the_lead(std::optional<Address> heir);
  // How many shards have too few replicas that are heard or among `seekers`.
  size_t count_unheard(const std::vector<Address>& seekers = {}) const;
  bool hears_enough(size_t unheard) const { return unheard <= raft_.tip().shard_count() / 2U; }
  void propose(const entry::ShardChanges& entry);
  void limit_epochs();
  uint64_t in_flight() const { return raft_.log().last() - raft_.log().commit(); }

  Env& env_;
  const AwakeClock& clock_;
  raft::Raft& raft_;
  const SequencerOptions& options_;
  Outage& outage_;
  SeekerCount& seekers_;
  Progress progress_;
  Failover failover_;
  Declarations declarations_;
  Timekeeper timekeeper_;
  Trimmer trimmer_;
  Readings readings_{env_, clock_, raft_.tip(), progress_};
  Refiller refiller_{env_, clock_, raft_.tip(), progress_};
  Forgetter forgetter_{clock_, raft_};
  WindowKeeper window_keeper_;
  QuotaKeeper quota_keeper_{env_, raft_, progress_};
  Admin admin_;
  FirstLook first_look_{env_, raft_.tip(), options_.has_backup};

  wire::Report report_;  // These two are kept for their memory.
  Entry cut_ = entry::Cut{};
  std::deque<MetaIndex> open_cuts_;  // Proposed, and perhaps not committed.
  Time next_cut_at_{};
  Time review_at_{};
  Time chores_at_{};
  Time shards_checked_until_{};
  bool has_shard_down_ = false;
  Time moves_at_{};
  Time in_touch_at_;
  std::map<Address, Sought> sought_;  // By the sequencer that was asked.
};

}  // namespace metalog

// The table of what the leader has heard from storage loops, read against the State at the end of its log.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "common/actor/tuning.h"
#include "server/ordering/state.h"
#include "server/sequencer/health/attendance.h"
#include "server/sequencer/health/delays.h"
#include "server/sequencer/health/grade.h"
#include "server/sequencer/health/quorum.h"
#include "server/sequencer/health/strains.h"
#include "server/sequencer/placement/shard_weights.h"

namespace metalog {

struct LoopProgress {
  BootId boot{};  // Zero until it has reported to this leader.
  Time heard{};
  Time steady_since{};                        // It has been live without a break since then,
  Time heard_since{};                         // and heard since then, though perhaps with stale news.
  Duration interval = wire::kReportInterval;  // Its last report promised the next within this.
  Time next_report = kNever;                  // When that is due.
  MetaIndex applied;
  Time relayed_at;            // When a report last came through a relay,
  Address relay{};            // and through which.
  bool disconnected = false;  // Since its last report.
  bool leaving = false;
  bool disk_full = false;
  bool would_fit = false;
  bool disk_hangs = false;
  MetaIndex anchored;
  Time writable_at{};  // When its disk last had room and answered, or when this leader first heard of it.
  uint64_t stored_bytes = 0;
  uint64_t purged = 0;
  bool has_replaced_data = false;
  wire::Untrimmable untrimmable;
  std::vector<wire::KeptBytes> kept;
  MetaIndex kept_as_of;
  std::optional<wire::Room> room;
  std::vector<wire::ShardPages> pages;
  uint64_t page_bytes = 0;
  Time frees_room_until{};          // It deletes the segments of a replica that has left it, a few at a time.
  uint64_t least_stored_bytes = 0;  // Since that replica left.
};

class Progress {
 public:
  // A loop that is silent for this long is suspected.
  static constexpr Duration kSilence = 150ms;

  Progress(const AwakeClock& clock, const State& tip, const Tuning& tuning);

  // The report is from the boot that `tip` names. `relay` is zero if it came directly.
  void on_report(const wire::Report& report, Address relay);
  void on_room(wire::Room room);
  void on_warmth(wire::Warmth warmth);
  void on_strain(const wire::Strain& strain);
  // Whether another replica has far more of the shard's tag pages. As a primary, this one would read its disk
  // several times as often.
  bool is_cold(ShardId shard, Address replica) const;
  bool is_warm(ShardId shard, Address replica) const;  // One with few pages is neither.
  // Whether it alone has those, and another is still copying them.
  bool is_handing_pages_on(ShardId shard, Address replica) const;
  // Whether some loop may be about to have more room, since a replica has just left it.
  bool is_freeing_room() const;
  void note_restart(Address loop);
  // Whether it has restarted under load, and has had too little time since it caught up to take its primaries
  // back and fill its caches. The next restart would then find the cluster still short of capacity.
  bool warms_up(Address loop) const;
  // `relayed`: the connection was to one of its relays.
  void lost(Address loop, bool relayed = false);
  // Call it every turn, with the newest entry that storage loops have been sent.
  void observe(MetaIndex commit);

  // Rises with every report that says something new.
  uint64_t news() const { return news_; }

  // Moves each shard that f+1 replicas have got further with into the cut.
  void fill_cut(entry::Cut& cut);
  bool may_cut() const { return !advanced_.empty(); }
  // Call it when more of the shard's reports count than did before.
  void check_for_advance(ShardId id);
  // What replicas have said of their closed links, as far as the metalog lacks it.
  entry::LinksClosed closed_links() const;
  // The newcomers that are healthy by now.
  entry::CaughtUp caught_up() const;
  // Under load, the replicas that stay may always trail one that is to go. So for a moment, the shard's cuts
  // order only what they could order without that one, and what the primary has synced.
  void cut_without(ShardId shard, Address replica);
  // The longest that f+1 replicas hold of the current epoch, or the ordered extent.
  Extent durable_on_quorum(ShardId shard) const;

  Attendance& attendance() { return attendance_; }
  const Attendance& attendance() const { return attendance_; }
  // How late each loop's reports come, and how far they trail the metalog.
  const Delays& delays() const { return delays_; }
  // Moving a replica costs much more than moving a primary, so it waits longer for a load to pass.
  const ShardWeights& primary_weights() const { return primary_weights_; }
  const ShardWeights& replica_weights() const { return replica_weights_; }
  const LoopProgress& loop(Address address) const;
  // For how long it has been silent, or has trailed the metalog.
  Duration absence(Address loop) const;
  // The absence that three loops in four have at least, now or repeatedly of late. It is long when the
  // leader, the network or the whole cluster is slow.
  Duration usual_absence() const { return usual_absence_; }
  // The absence that is held against a loop: kSilence, unless the others are late too.
  Duration patience() const { return std::max(kSilence, 3 * usual_absence_); }
  // How far it trailed the metalog when it last reported. Nothing if it has been silent for kSilence.
  std::optional<Duration> lag(Address loop) const;
  const Strains& strains() const { return strains_; }
  Contact contact(Address loop) const;
  bool live(Address loop) const { return contact(loop) == Contact::kLive; }
  bool heard(Address loop) const { return contact(loop) >= Contact::kHeard; }
  // For people. In a large cluster every report passes relays, and a short silence may be theirs.
  bool seems_up(Address loop) const;
  // When it was last heard. That may have been in an earlier term, if absences were inherited.
  Time away_since(Address loop) const;
  // The same for every replica that isn't live.
  std::map<Address, Time> absences() const;
  void inherit_absences(std::map<Address, Time> absences) { inherited_ = std::move(absences); }
  // The newest report of its present boot. Null if there is none.
  const wire::ShardReport* report(ShardId shard, Address replica) const;
  // How much of the shard's log, dead entries aside, it has reported as durable.
  Offset stored(ShardId shard, Address replica) const;
  Grade grade(ShardId shard, Address replica) const;
  // The shard's replicas whose grades pass a test, such as &Grade::is_healthy.
  size_t count(ShardId shard, auto test, Address except = {}) const {
    return std::ranges::count_if(tip_.shard(shard).replicas, [&](Address replica) {
      return replica != except && std::invoke(test, grade(shard, replica));
    });
  }
  // Whether those could make a cut.
  bool has_quorum(ShardId shard, const std::function<bool(const Grade&)>& test, Address except = {}) const;
  // Its primary and f more replicas work, and requests reach the primary.
  bool serves(ShardId shard) const;

 private:
  wire::ShardPages pages(ShardId shard, Address replica) const;
  struct Replica {
    Address address{};
    BootId boot{};
    wire::ShardReport report;
  };
  struct Shard {
    std::vector<Replica> replicas;
    bool advanced = false;
    wire::ClosedLinks closed;
    Offset lately_ordered[2];  // At the last two samples, the older first.
    Address left_out{};        // Of cuts,
    Time left_out_until{};     // until then.
  };
  struct Restart {
    Time behind_at;  // When the loop last lacked entries,
    SeqNum tail;     // and the tail then.
  };
  struct Commit {
    MetaIndex index;
    Time at;
  };

  void on_shard_report(const wire::Report& sender, const wire::ShardReport& report);

  Grade grade_as_reported(ShardId shard, Address replica) const;
  // The report whose `durable` that is. Null if it is the ordered extent.
  const wire::ShardReport* report_of_quorum(ShardId shard) const;
  // For an advance up to the report, which follows so many records in the cut. False if the list is
  // malformed.
  bool list_linked(const wire::ShardReport& report, uint64_t records_before, entry::Cut& cut);
  void weigh_absences();

  const AwakeClock& clock_;
  const State& tip_;
  const uint32_t fan_out_;
  const LoopProgress unheard_;
  Attendance attendance_{clock_};
  Delays delays_;
  Strains strains_{clock_};
  ShardWeights primary_weights_{tip_, 5s, clock_.now()};
  ShardWeights replica_weights_{tip_, 5min, clock_.now()};
  boost::unordered_flat_map<Address, LoopProgress> loops_;
  std::map<Address, Time> inherited_;
  std::map<Address, Restart> restarts_;
  std::vector<Shard> shards_;
  std::vector<ShardId> advanced_;
  std::vector<LinkedRecords> linked_;  // Kept for its memory.
  std::deque<Commit> commits_;
  Time sample_at_{};
  Duration usual_absence_{};
  Time weighed_at_{};
  uint64_t news_ = 0;
};

}  // namespace metalog

// Which dispatchers are at work. Each appends a *beat* to one tag, and all follow it. A wrong view only makes
// calls late, or makes them twice.
//
// It matters that one is alive only while it has something to do. So they beat only then, and an idle
// cluster's log doesn't grow.
#pragma once

#include <deque>

#include "server/workflows/base/context.h"
#include "server/workflows/roster/beat.h"
#include "server/workflows/tables/note_watch.h"

namespace metalog::dispatcher {

class Roster {
 public:
  struct Hooks {
    std::function<void(Beat&)> describe;  // It fills in all but the members and the bids.
    std::function<void()> on_change;
    std::function<void(const Beat&)> on_others_beat;
    // One has been dropped, has left or has begun again. These were its bids, if they are known.
    std::function<void(const std::optional<Bids>&)> on_loss;
  };

  // At most `seats` dispatchers work, and the others stand by in silence.
  Roster(Context& context, Pools& pools, size_t seats, const std::vector<std::string>& note_tags,
         Hooks hooks);

  // Sorted by name.
  const std::vector<std::string>& active() const { return active_; }
  // Those who will have the seats if the members that are overdue get dropped.
  const std::vector<std::string>& expected() const { return expected_; }
  // Its place among those.
  std::optional<size_t> seat() const;
  // Others have all the seats.
  bool stands_by() const { return !seat() && active_.size() == seats_; }
  // Whether the log has answered lately. If not, others may have taken over.
  bool is_in_touch() const;
  // Until then the others can't have dropped it, and so taken its places.
  Time sure_until() const { return sure_until_; }
  // Whether each active one has said, with these members, that it isn't searching.
  bool have_all_searched() const;
  // False only if all active ones say that no dispatcher has lately gone without listing its calls.
  bool may_have_lost_calls() const;
  // The last beats of those who say that they reach this function.
  std::vector<const Beat*> witnesses_of(const std::string& prefix) const;
  bool is_alive(const std::string& name, uint64_t boot) const;
  // The beats that it is reading, or has yet to, lie after this.
  uint64_t position() const { return position_; }
  // The metalog has at least so many.
  void note_erasures(uint64_t count) { erasures_ = std::max(erasures_, count); }
  // So if it has found no beat, no dispatcher has gone before it.
  void note_that_nothing_is_trimmed() { guess_until_ = {}; }
  // Nobody takes a pool's places until all have said that they have none.
  void note_new_pools() { owes_beat_ = true; }
  // For one that comes and goes with its demand, and can't wait for that.
  void introduce(const std::string& name, Pool& pool) const;
  // Beats ahead of time if a pool needs that. Returns when to call it again.
  Time hurry();
  // While it can't reach a shard, it gives its seat up to any other that is alive.
  void set_cut_off(bool is_cut_off) { is_cut_off_ = is_cut_off; }
  // Lets the others take over at once. Unless it has listed its limited calls, they search for those.
  void leave(bool has_listed_calls, std::function<void()> done);

 private:
  struct Member {
    std::deque<uint64_t> beats;  // The sequence numbers of its last ones that weren't early.
    uint64_t heard = 0;          // That of its last one.
    uint64_t boot = 0;
    Beat last;
    std::optional<Bids> bids;
    bool is_in_pools = true;
  };

  void join();
  void follow();
  void on_page(const client::Page& page);
  void take_members(const std::optional<client::Record>& last);
  void take(const client::Record& record);
  void update_members(const Beat& beat, uint64_t seq);
  Duration doubt() const;
  void note_loss(const std::optional<Bids>& bids);
  void drop_silent(uint64_t since);
  void update_bids(Member& member, const Beat& beat);
  void update_pools(const Beat& beat, uint64_t seq);
  std::vector<std::string> first_members(size_t count, uint64_t heard_since = 0) const;
  std::vector<std::string> punctual_members() const;
  std::vector<std::string> pools_members() const;
  void keep_beating();
  Beat own_beat() const;
  void add_bids(Beat& beat);
  void beat(std::function<void()> done, bool is_early = false);
  // Whether an active one may have something to do, by its last beat.
  bool has_work() const;
  bool has_news() const;
  bool may_step_down() const;
  void check_own_beat();

  Context& context_;
  Pools& pools_;
  const size_t seats_;
  NoteWatch notes_;
  const Hooks hooks_;
  std::map<std::string, Member> members_;
  std::vector<std::string> active_;
  std::vector<std::string> expected_;
  uint64_t position_ = 0;
  uint64_t erasures_ = 0;
  Time read_at_{};
  std::string sent_id_;  // Of its last beat,
  Time sent_at_{};       // and when that went out.
  Duration round_trip_{};
  Time sure_until_{};
  Time calm_at_{};      // When an active one was last heard, or had no need to be.
  Time doubt_until_{};  // As in a beat.
  Time guess_until_{};  // The same, if it has found no beat, until another says that it has no doubt.
  Time look_at_{};
  Time check_at_{};
  Time hurry_at_{};
  bool owes_beat_ = false;  // Someone lacks bids, here or elsewhere.
  bool owes_all_bids_ = false;
  Bids told_bids_;
  uint64_t told_at_ = 0;  // Zero unless the beat with those has been acknowledged.
  bool is_beat_due_ = false;
  size_t beats_under_way_ = 0;
  uint64_t newest_beat_ = 0;  // Of its own.
  uint64_t trimmed_beat_ = 0;
  bool has_joined_ = false;
  bool leaving_ = false;
  bool has_listed_calls_ = false;
  bool was_dropped_ = false;
  bool is_cut_off_ = false;
  bool is_stepping_down_ = false;
  Time step_down_at_{};
};

// Which of the active dispatchers has each partition. Each gets as many as any other, or one fewer, and a
// change among them moves few.
std::vector<size_t> assign_partitions(size_t partitions, const std::vector<std::string>& active);

}  // namespace metalog::dispatcher

// Which dispatchers are at work. Each appends a *beat* to one tag, and all follow it. A wrong view only makes
// calls late, or makes them twice.
//
// It matters that one is alive only while it has something to do. So they beat only then, and an idle
// cluster's log doesn't grow.
#pragma once

#include <deque>

#include "server/workflows/context.h"
#include "server/workflows/note_watch.h"
#include "server/workflows/pool.h"

namespace metalog::dispatcher {

inline constexpr Bytes kRosterTag = "$workflows/dispatchers";
inline constexpr Bytes kBeatPrefix = "beat/";  // Of their request IDs.

// Of workflows.
struct Counts {
  bool operator==(const Counts&) const = default;

  uint64_t running = 0;
  uint64_t waiting = 0;
  uint64_t retrying = 0;
};

// What a dispatcher has done, and when it has more to do. By default, it has everything yet to do.
struct Progress {
  uint64_t notes = 0;     // It has applied those up to this number,
  uint64_t erasures = 0;  // and so many of the metalog's erasures.
  uint64_t due_ms = 0;    // If no more of either come, it is idle until the log's time is past this.
};

struct Beat {
  static std::optional<Beat> parse(const client::Record& record);
  std::string data() const;
  // Whether its writer would call a function for this workflow.
  bool serves(Bytes id) const;

  std::string name;
  std::vector<std::string> members;  // As its writer sees them. It is leaving unless it is among them.
  Counts counts;                     // Its writer's, for `metalog status`.
  Progress progress;
  std::map<std::string, Bid> claims;   // The bids, by pool. Empty ones are left out.
  std::vector<std::string> functions;  // Their prefixes,
  std::vector<std::string> paused;     // and those of the paused ones.
  bool is_early = false;               // It came before its period had passed, so it is no measure of time.
};

// What the dispatchers at work last said.
struct Overview {
  // From the roster's newest records, newest first. Nothing if there is no beat among them.
  static std::optional<Overview> of(const client::Page& newest);

  std::vector<std::string> dispatchers;
  uint64_t time_ms = 0;
  Counts counts;
  uint64_t due_ms = UINT64_MAX;  // Until then they have no reason to say more.
};

class Roster {
 public:
  // At most `seats` dispatchers work, and the others stand by in silence.
  // `describe` fills in this dispatcher's counts, progress and functions.
  Roster(Context& context, Pools& pools, size_t seats, const std::vector<std::string>& note_tags,
         std::function<void(Beat&)> describe, std::function<void()> on_change);

  // Sorted by name.
  const std::vector<std::string>& active() const { return active_; }
  // Those who will have the seats if the members that are overdue get dropped.
  const std::vector<std::string>& expected() const { return expected_; }
  // Its place among those.
  std::optional<size_t> seat() const;
  // Whether the log has answered lately. If not, others may have taken over.
  bool is_in_touch() const;
  // The metalog has at least so many.
  void note_erasures(uint64_t count) { erasures_ = std::max(erasures_, count); }
  // Nobody takes a pool's places until all have said that they have none.
  void note_new_pools() { has_new_pools_ = true; }
  // For one that comes and goes with its demand, and can't wait for that.
  void introduce(const std::string& name, Pool& pool) const;
  // Beats ahead of time if a pool needs that. Returns when to call it again.
  Time hurry();
  // While it is, it gives its seat up to any other that is alive.
  void set_cut_off(bool is_cut_off) { is_cut_off_ = is_cut_off; }
  // Lets the others take over at once.
  void leave(std::function<void()> done);

 private:
  struct Member {
    std::deque<uint64_t> beats;  // The sequence numbers of its last ones that weren't early.
    uint64_t heard = 0;          // That of its last one.
    Beat last;
  };

  void join();
  void follow();
  void on_page(const client::Page& page);
  void take(const client::Record& record, bool first);
  void update_members(const Beat& beat, uint64_t seq);
  void update_pools(const Beat& beat, uint64_t seq);
  std::vector<std::string> first_members(size_t count, uint64_t heard_since = 0) const;
  std::vector<std::string> punctual_members() const;
  void keep_beating();
  Beat own_beat() const;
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
  const std::function<void(Beat&)> describe_;
  const std::function<void()> on_change_;
  std::map<std::string, Member> members_;
  std::vector<std::string> active_;
  std::vector<std::string> expected_;
  uint64_t position_ = 0;
  uint64_t erasures_ = 0;
  Time read_at_{};
  Time calm_at_{};  // When an active one was last heard, or had no need to be.
  Time look_at_{};
  Time check_at_{};
  Time hurry_at_{};
  bool has_new_pools_ = false;  // Here or elsewhere, since its last beat.
  bool is_beat_due_ = false;
  size_t beats_under_way_ = 0;
  uint64_t newest_beat_ = 0;  // Of its own.
  uint64_t trimmed_beat_ = 0;
  bool leaving_ = false;
  bool is_cut_off_ = false;
  bool is_stepping_down_ = false;
  Time step_down_at_{};
};

// Which of the active dispatchers has each partition. Each gets as many as any other, or one fewer, and a
// change among them moves few.
std::vector<size_t> assign_partitions(size_t partitions, const std::vector<std::string>& active);

}  // namespace metalog::dispatcher

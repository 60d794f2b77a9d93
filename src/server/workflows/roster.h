// Which dispatchers are at work. Each appends a *beat* to one tag, and all follow it. A wrong view only makes
// calls late, or makes them twice.
#pragma once

#include <deque>

#include "server/workflows/context.h"

namespace metalog::dispatcher {

inline constexpr Bytes kRosterTag = "$workflows/dispatchers";

// Of workflows.
struct Counts {
  uint64_t running = 0;
  uint64_t waiting = 0;
  uint64_t retrying = 0;
};

struct Beat {
  static std::optional<Beat> parse(Bytes data);
  std::string data() const;

  std::string name;
  std::vector<std::string> members;  // As its writer sees them. It is leaving unless it is among them.
  Counts counts;                     // Its writer's, for `metalog status`.
};

// What the dispatchers at work last said.
struct Overview {
  // From the roster's newest records, newest first. Nothing if there is no beat among them.
  static std::optional<Overview> of(const client::Page& newest);

  std::vector<std::string> dispatchers;
  uint64_t time_ms = 0;
  Counts counts;
};

class Roster {
 public:
  // At most `seats` dispatchers work, and the others stand by in silence.
  Roster(Context& context, size_t seats, std::function<Counts()> count, std::function<void()> on_change);

  // Sorted by name.
  const std::vector<std::string>& active() const { return active_; }
  // Its place among those.
  std::optional<size_t> seat() const;
  // Whether the log has answered lately. If not, others may have taken over.
  bool is_in_touch() const;
  // Lets the others take over at once.
  void leave(std::function<void()> done);

 private:
  void join();
  void follow();
  void take(const client::Record& record, bool first);
  void keep_beating();
  void beat(std::function<void()> done);

  Context& context_;
  const size_t seats_;
  const std::function<Counts()> count_;
  const std::function<void()> on_change_;
  std::map<std::string, std::deque<uint64_t>> members_;  // The sequence numbers of their last beats.
  std::vector<std::string> active_;
  uint64_t position_ = 0;
  Time heard_at_{};  // From an active one.
  bool leaving_ = false;
};

// Which of the active dispatchers has each partition. Each gets as many as any other, or one fewer, and a
// change among them moves few.
std::vector<size_t> assign_partitions(size_t partitions, const std::vector<std::string>& active);

// A seat's part of something that is shared out evenly.
constexpr size_t share_of(size_t total, size_t seat, size_t seats) {
  return total / seats + (seat < total % seats ? 1 : 0);
}

}  // namespace metalog::dispatcher

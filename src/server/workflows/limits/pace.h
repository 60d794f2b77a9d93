// Spaces the starts under one rate limit, across all dispatchers. The last record of a tag says up to which
// time of the log the starts are reserved, and a dispatcher reserves the next few with a conditional append.
#pragma once

#include "server/workflows/base/context.h"

namespace metalog::dispatcher {

inline constexpr Bytes kPacesPrefix = "$workflows/limits/";

// The tag of a slow rate is held, or a trim would take a reservation that is still in force.
inline bool holds_its_tag(double per_second) { return per_second > 0 && per_second < 1; }
double reserved_until_ms(const client::Record& reservation);

class Pace {
 public:
  Pace(Context& context, std::string tag, double per_second)
      : context_(context), tag_(std::move(tag)), interval_ms_(1000 / per_second) {}

  // Its first start also waits for those that another pace has reserved by that time.
  void follow(std::string tag, Time until);
  // The most that it reserves at once.
  uint32_t batch() const;
  // Does nothing while it has starts left, or before `next_change`.
  void reserve(size_t wanted);
  bool is_reserving() const { return is_reserving_; }
  // Uses up to so many of the starts that are due.
  uint32_t take(uint32_t most);
  bool has_due_start() const;
  // A call has begun so long after it took its start. If that is much, the next start is put off.
  void note_use(Duration delay);
  // Until then there is nothing to take or to reserve.
  Time next_change() const;
  void note_skip(Duration skip) { reserve_at_ -= skip; }

 private:
  bool has_starts() const;
  double free_from_ms(const client::Record& reservation) const;
  void read_last(uint32_t count);
  void append(uint32_t count, double begin_ms);
  void give_up(Duration pause);

  Context& context_;
  const std::string tag_;
  const double interval_ms_;
  std::vector<std::string> predecessors_;  // Their tags, until they have been read.
  double taken_over_ms_ = 0;
  uint32_t left_ = 0;
  double next_start_ms_ = 0;
  double not_before_ms_ = 0;
  uint64_t last_ = 0;  // The tag's last record.
  bool is_reserving_ = false;
  Time reserve_at_{};
  Lifetime lifetime_;
};

}  // namespace metalog::dispatcher

// What a history proves about the log's two ends at each moment: how far it had got, and how far it was
// trimmed. Add everything, then `finish`, then ask.
#pragma once

#include <vector>

#include "checker/history/operation.h"

namespace metalog::history {

inline constexpr uint64_t kNoBound = UINT64_MAX;

// A number that never falls, and the answers that showed it to have reached a value.
class Watermark {
 public:
  struct Mark {
    uint64_t time = 0;
    uint64_t value = 0;
    LinePosition place;
  };

  void add(const Mark& mark);
  void finish();
  // The highest that was shown before `time`.
  Mark before(uint64_t time) const;

 private:
  std::vector<Mark> marks_;
};

class TrimHistory {
 public:
  // Takes a trim that was done, or whose outcome is unknown. The latter may take effect at any later time.
  void add(const Operation& trim);
  // Until the log reached `tail`, any number of unseen trims may have trimmed and forgotten all of it.
  void allow_past(uint64_t tail);
  void finish(const Watermark& tail);

  // Every record below the mark's value was trimmed before `time`.
  Watermark::Mark surely_trimmed(uint64_t time) const { return done_.before(time); }
  // No record from here on was ever trimmed.
  uint64_t highest_point() const { return trims_.empty() ? 0 : trims_.back().before; }
  // Whether `seq` may have been trimmed by `time`, and while the tail was below `next`.
  bool may_be_trimmed(uint64_t seq, uint64_t time, uint64_t next = kNoBound) const;
  // The same for a trim that forgets: whether a tag whose records run ..., seq, next may be new from `next`
  // on.
  bool may_be_forgotten(uint64_t seq, uint64_t time, uint64_t next) const;
  // A trim past `seq` that forgot, and was done before `time`.
  std::optional<LinePosition> surely_forgotten(uint64_t seq, uint64_t time) const;

 private:
  // After `finish` these are sorted by `before`, and the other fields are minima over all from here on.
  struct Bounds {
    uint64_t before = 0;
    uint64_t start = 0;
    uint64_t tail = 0;
    uint64_t done = kNoBound;
    LinePosition place;  // Of the one that was done first.
    bool is_past = false;
  };

  static void take_minima(std::vector<Bounds>& trims, const Watermark& tail);
  static const Bounds* past(const std::vector<Bounds>& trims, uint64_t seq);

  Watermark done_;
  std::vector<Bounds> trims_;
  std::vector<Bounds> forgettings_;
};

}  // namespace metalog::history

// Writes a point whenever the log has changed. The copier of the first stream does that all the time, and
// also deletes what has expired outside the streams. The others write one only after new bases.
#pragma once

#include "server/backup/continuous/context.h"
#include "server/backup/continuous/task.h"

namespace metalog::backup {

class PointKeeper {
 public:
  explicit PointKeeper(Context& context) : context_(context) {}

  // The bucket has a point with all that was ordered by then.
  std::optional<Time> complete_at() const { return complete_at_; }
  // No sweep walks the older lives, so they may have erased data until they are deleted.
  uint64_t erasures_in_older_lives() const;
  const std::string& problem() const {
    return writing_.problem().empty() ? expiry_.problem() : writing_.problem();
  }

  void poll(bool is_first_streams);

 private:
  struct Draft {
    PointName name;
    std::string snapshot;
    uint64_t erasures = 0;
    uint64_t digest = 0;
    Time at;
  };

  void look_at_log(bool is_first_streams);
  void write();
  void expire();

  Context& context_;
  Time look_at_{};
  std::shared_ptr<const Draft> draft_;
  std::optional<uint64_t> written_digest_;
  std::optional<Time> complete_at_;
  Task writing_{context_.env};
  Task expiry_{context_.env};
  Time expire_at_{};
  // So many erasures were listed when the older lives were last found empty.
  std::optional<uint64_t> emptied_at_;
};

}  // namespace metalog::backup

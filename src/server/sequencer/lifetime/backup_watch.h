// What the leader knows of the continuous backup, from its copiers' reports.
#pragma once

#include <map>

#include "common/actor/env.h"
#include "common/wire/backup_report.h"

namespace metalog {

class BackupWatch {
 public:
  explicit BackupWatch(const Env& env) : env_(env) {}

  // It must be of the present incarnation.
  void on_report(wire::BackupReport report);
  // Any restore from the bucket applies so many erasures.
  uint64_t listed_erasures() const { return is_split() ? 0 : listed_erasures_; }
  wire::BackupStatus status() const;
  void describe(Health& health) const;

 private:
  struct Heard {
    Time at;
    wire::BackupReport report;
  };
  struct Stream {
    Time complete_at;
    bool is_known = false;
  };

  bool is_fresh(const Heard& heard) const;
  bool is_split() const;
  Time complete_at() const;

  const Env& env_;
  std::map<std::string, Heard> heard_;  // By node.
  std::pair<uint64_t, uint64_t> life_;  // The newest one's number and ID.
  std::vector<Stream> streams_{{env_.now}};
  uint64_t listed_erasures_ = 0;
};

}  // namespace metalog

// A cluster that starts may have been replaced by its standby while it was down. So it serves nothing until a
// copier has looked at the backup's place. The wait is bounded, since no append may depend on the bucket.
#pragma once

#include "common/actor/env.h"
#include "common/wire/admin.h"
#include "common/wire/backup_report.h"
#include "server/ordering/state.h"

namespace metalog {

class FirstLook {
 public:
  FirstLook(const Env& env, const State& tip, bool has_backup) : env_(env) {
    const auto& incarnations = tip.incarnations().kept;
    if (has_backup && incarnations.size() > 1 && incarnations.back().tail_before == tip.tail())
      ends_at_ = kNever;
  }

  bool is_awaited() const { return env_.now < ends_at_; }
  // Commands that manage the cluster pass, since they may be what brings its storage nodes back.
  bool holds_back(const wire::AdminRequest& request) const {
    const auto command = is_awaited() ? decode<wire::Command>(request.command) : std::nullopt;
    return command && (std::holds_alternative<wire::TrimCommand>(*command) ||
                       std::holds_alternative<wire::EraseCommand>(*command));
  }
  // The copiers start with the storage nodes, which may be long after the sequencers.
  void on_storage_heard() { ends_at_ = std::min(ends_at_, env_.now + wire::kLongestFirstLook); }
  // The metalog has what the copier found.
  void on_look() { ends_at_ = {}; }

 private:
  const Env& env_;
  Time ends_at_{};
};

}  // namespace metalog

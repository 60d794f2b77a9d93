// Carries out erase commands. It asks the tag's primary for a boundary, and gathers all the erasures that
// come while one entry is being committed into the next. See docs/protocol/erasing.md.
#pragma once

#include <map>

#include "common/wire/admin.h"
#include "common/wire/erasure.h"
#include "server/sequencer/health/progress.h"
#include "server/sequencer/lifetime/backup_watch.h"
#include "server/sequencer/raft/raft.h"
#include "server/sequencer/sequencer.h"

namespace metalog {

class Eraser {
 public:
  Eraser(Env& env, raft::Raft& raft, const Progress& progress, const std::optional<BackupWatch>& backup,
         const SequencerOptions& options)
      : env_(env),
        raft_(raft),
        progress_(progress),
        backup_(backup),
        kept_erasures_(options.kept_erasures),
        linger_(options.erasures_linger) {}

  // Either message may be lost, and then the engine repeats its command.
  void on_command(const wire::Commander& commander, const wire::EraseCommand& command);
  void on_boundary(Address from, wire::TellBoundary told);
  void pause(Duration duration);
  void poll();

 private:
  struct Gathered {
    wire::Commander commander;
    Erasure erasure;
    bool is_repeat = false;  // Of one that may no longer be listed.
  };
  struct Call {
    wire::Commander commander;
    TagKey tag;
  };
  // The storage node that has purged the fewest erasures, or the backup if it lists fewer, and how many.
  struct Slowest {
    uint64_t purged = 0;
    std::string name;
    const char* task = " to purge the erased data";
    std::string with_replaced_data;  // A node that keeps data from before a restore, if any does.
  };

  Slowest slowest() const;
  bool have_erasures_spread();
  uint64_t compactable(uint64_t purged);
  void propose(const Slowest& slowest);
  void answer(const Call& call, const Slowest& slowest);
  void refuse(const wire::Commander& commander, wire::ErrorCode code, const std::string& why);

  Env& env_;
  raft::Raft& raft_;
  const Progress& progress_;
  const std::optional<BackupWatch>& backup_;
  const uint32_t kept_erasures_;
  const Duration linger_;
  std::map<Address, Time> unanswered_since_;  // Primaries that were asked, and haven't answered directly.
  // A call goes through these in turn. One that only asks about the purge begins at the last.
  std::deque<Gathered> gathered_;
  std::vector<Call> proposed_;
  std::vector<Call> committed_;
  MetaIndex proposed_at_;
  uint64_t spread_ = 0;     // So many erasures have reached a replica.
  uint64_t spreading_ = 0;  // So many will have,
  MetaIndex spreading_at_;  // once one has applied this entry.
  MetaIndex followed_at_;   // It was proposed after that one was committed.
  Time compact_at_{};
  Time paused_until_{};
  std::deque<std::pair<Time, uint64_t>> purges_;  // When each count of purged erasures was first seen.
};

}  // namespace metalog

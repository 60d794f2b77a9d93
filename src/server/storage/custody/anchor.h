// Remembers, across boots, which metalog this loop followed and about how far. Sequencers that have lost most
// of their disks offer another or a shorter one. Obeying that would delete records and reuse their numbers.
// It also remembers how much of its own log was synced, so that a boot can tell a loss from a torn write.
#pragma once

#include "common/actor/env.h"
#include "common/wire/consent.h"
#include "server/ordering/state.h"
#include "server/storage/erase/erasure_list.h"
#include "server/storage/log/synced_log.h"

namespace metalog::storage {

class Anchor {
 public:
  static constexpr const char* kFile = "anchor";

  // For an empty folder.
  explicit Anchor(Env& env) : env_(env) {}
  // Blocking. A missing file vouches for nothing. One that is damaged or can't be read is a failure.
  static Result<Anchor> read(Env& env);

  // Why this loop must not follow the metalog, if it mustn't. `current` says that the State is newer than
  // anything that an earlier boot saw. `witnessed` is the last cut that this boot has witnessed.
  std::optional<std::string> objection(const State& state, bool current,
                                       const wire::SeenEntry& witnessed = {}) const;
  // Whether the disk has said which metalog it followed.
  bool known() const { return saved_.origin != 0; }
  // Whether the disk says that it has seen this entry, so that no metalog without it is followed.
  bool covers(MetaIndex index) const { return saved_.index >= index; }
  // How many erasures are among the entries that this boot has saved.
  uint64_t erasures() const { return erasures_; }
  // The newest entry that the disk says it has seen.
  wire::SeenEntry seen() const;
  SeqNum tail() const { return saved_.tail; }
  const SyncedLog& synced_log() const { return saved_.log; }
  // Empty unless the last save failed.
  const std::string& problem() const { return problem_; }
  // Saves at the next poll. Call it when a replica comes, since an older placement would delete it.
  void hurry() { save_at_ = {}; }
  // Call it every turn once the State has been accepted. It saves the ErasureList too. Returns when to call
  // it again.
  Time poll(const State& state, const SyncedLog& log);

 private:
  struct Point {
    bool operator==(const Point&) const = default;

    uint64_t origin = 0;
    SeqNum tail;
    IncarnationId incarnation{};  // Version 1 ends before this.
    MetaIndex index;
    SyncedLog log;  // Version 2 ends before this.
  };

  Env& env_;
  Point saved_;
  uint64_t erasures_ = 0;
  ErasureList::Edition listed_;
  std::optional<std::string> foreign_;  // The file is of another cluster or version.
  IncarnationId incarnation_{};         // These three are as of the last poll.
  MetaIndex members_index_;
  uint64_t fence_offset_ = 0;
  bool saving_ = false;
  Time save_at_{};
  std::string problem_;
  std::string list_problem_;
};

// Answers a sequencer that needs this loop's consent to lead. False for any other message. A loop that waits
// for a leader's word must answer too.
bool tell_what_it_has_seen(Env& env, const State& state, const wire::SeenEntry& anchored, Address from,
                           const Message& message);

}  // namespace metalog::storage

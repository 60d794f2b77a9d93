// An erasure can't be undone, so a restore repeats those that came after its backup. It finds them in what
// the sequencers' folders held before. docs/protocol/backup.md has the rules.
#pragma once

#include <map>

#include "common/wire/consent.h"
#include "server/backup/manifest.h"

namespace metalog::backup {

class OldMetalogs {
 public:
  // A sequencer gives each of its files `file_bytes` before it writes to them.
  OldMetalogs(const Manifest& manifest, size_t file_bytes) : manifest_(manifest), file_bytes_(file_bytes) {}

  // Blocks, and changes no file. A folder that can't be read, or whose history isn't the backup's, adds
  // nothing. `is_newest` unless an earlier restore has set it aside.
  void read(Disk& folder, Address sequencer, bool is_newest);
  // A storage loop's folder shows how far the metalog went, and so whether the sequencers have lost its end.
  void read_anchor(Disk& folder, Address loop);

  // Oldest first. None reaches past the backup's cut, and each reaches further than those of its tag before.
  const std::vector<Erasure>& erasures() const { return erasures_; }
  // Of two hosts, the one with the greater weight has every acknowledged erasure that the other has.
  uint64_t weight() const;
  // How many sequencers still listed every erasure that they had got since the backup,
  size_t complete_count() const;
  // and how many it takes for one of them to have got each.
  size_t needed_count() const;
  // Without one, old copies of the sequencers' folders look whole.
  bool has_read_an_anchor() const { return has_read_an_anchor_; }
  // For the operator to compare across hosts: how far the metalogs go, and how far storage has seen them go
  // since the backup. Zero if no folder says.
  MetaIndex last_entry() const { return last_entry_; }
  MetaIndex last_anchored_entry() const { return last_anchored_entry_; }
  // Before cluster version 2, an acknowledged erasure may weigh no more than a deposed leader's.
  bool may_be_outweighed() const { return has_first_version_ && erasures_.size() > committed_count_; }

 private:
  // What one sequencer's folders show of the time since the backup.
  struct Coverage {
    bool has_start = false;  // A folder that an earlier restore wrote has only what that one found.
    bool has_end = false;
    bool has_gap = false;
  };

  using Furthest = std::map<TagKey, SeqNum>;

  // Those of the listed ones that reach further, which it notes.
  std::vector<Erasure> news_in(const Erasures& listed, Furthest& furthest) const;
  bool is_lost(const wire::SeenEntry& seen) const;

  const Manifest& manifest_;
  const size_t file_bytes_;
  State newest_ = manifest_.state;
  std::vector<wire::SeenEntry> anchored_;
  bool has_read_an_anchor_ = false;
  bool has_first_version_ = false;
  MetaIndex last_entry_{};
  MetaIndex last_anchored_entry_{};
  std::vector<std::pair<MetaIndex, Incarnations>> ends_;  // Of every metalog that was read.
  std::vector<Erasure> erasures_;
  Furthest furthest_;
  Furthest furthest_committed_;
  uint64_t committed_count_ = 0;
  uint64_t inherited_weight_ = 0;  // From a restore whose cluster never started.
  std::map<Address, Coverage> coverage_;
};

// The shards will use the numbers, epochs and offsets past the cut again, for records that must stay.
Erasure limited_to(const State& cut, Erasure erasure);

}  // namespace metalog::backup

// An erasure can't be undone, and a lock's fence must not fall. So a restore looks for both in what its
// host's folders held before. docs/protocol/backup.md has the rules.
#pragma once

#include <map>
#include <set>

#include "common/actor/env.h"
#include "common/wire/carried.h"
#include "common/wire/consent.h"
#include "server/backup/manifest.h"

namespace metalog::backup {

// Stands among the folders' names.
inline constexpr const char* kBucketsList = "the backup itself";

class OldMetalogs {
 public:
  // A sequencer gives each of its files `file_bytes` before it writes to them.
  OldMetalogs(const Manifest& manifest, size_t file_bytes, uint64_t unix_ms);

  // Blocks, and changes no file. A folder that can't be read adds nothing, and one whose history isn't the
  // backup's adds no erasures. `is_newest` unless an earlier restore has set it aside.
  void read(Disk& folder, Address loop, bool is_newest, const std::string& name = "");
  // The same for erasures that a bucket lists, from that number on. The rest is of the State that had them.
  void read_listed(const Incarnations& incarnations, MetaIndex index, uint64_t first,
                   const std::vector<Erasure>& erasures);
  // Once all are read: the names of those with an erasure that this restore would undo. It followed the
  // restore of another backup, and may cover records that this one has too. But its boundary is a place in
  // the other history's logs, so it can't be carried.
  std::set<std::string> folders_with_stranded_erasures() const;
  void forget_stranded(const std::string& name) {
    std::erase_if(stranded_, [&](const Stranded& one) { return one.folder == name; });
  }

  // The new history's fences go on above this one too. With the first, they need no clock.
  void take_fence(uint64_t fence);
  void raise_fence(uint64_t fence) { last_fence_ = std::max(last_fence_, fence); }

  uint64_t last_fence() const { return last_fence_; }
  // Of every metalog that was read.
  const std::vector<std::pair<MetaIndex, Incarnations>>& ends() const { return ends_; }

  // For the new folders of the restore that begins this State.
  wire::Carried carried_to(const State& restored) const;
  // The furthest of each tag. None reaches past the backup's cut.
  const std::map<TagKey, Erasure>& erasures() const { return erasures_; }
  // How many sequencers still listed every erasure that they had got since the backup,
  size_t complete_count() const;
  // and how many it takes for one of them to have got each.
  size_t needed_count() const;
  // Whether a storage loop still listed all of them, up to its last anchor.
  bool has_complete_storage() const { return has_complete_storage_; }
  // Without one, old copies of the sequencers' folders look whole.
  bool has_read_an_anchor() const { return has_read_an_anchor_; }
  // If not, only clocks say how far fences went after the backup.
  bool has_read_fences() const { return has_read_fences_; }

 private:
  // What one sequencer's folders show of the time since the backup.
  struct Coverage {
    bool has_start = false;  // A folder that an earlier restore wrote has only what that one found.
    bool has_end = false;
    bool has_gap = false;
  };

  struct Stranded {
    std::string folder;
    TagKey tag;
    SeqNum upto;  // In the backup's history.
  };

  struct Fork {
    SeqNum shared;                   // The records up to this one are in both histories.
    SeqNum left_at = SeqNum::max();  // The other history's tail when it left the backup's.
  };

  void read_sequencer(Env& env, bool is_newest);
  void read_storage(Env& env, bool is_newest);
  bool continues_cut(const Incarnations& incarnations, MetaIndex index) const;
  void take_erasures(const Erasures& listed, const wire::Carried& carried);
  void note_stranded(const Incarnations& incarnations, const Erasures& listed, const wire::Carried& carried);
  // One that strands nothing, if that history didn't leave the backup's by its own act.
  Fork fork_of(const Incarnations& incarnations, bool only_by_restore) const;
  SeqNum reach_in_backup(const Erasure& erasure, const Fork& fork) const;
  void note_stranded(const Erasure& erasure, const Fork& fork);
  void take_erasure(const Erasure& found);
  bool has_gap(const Erasures& listed) const { return listed.outdates(manifest_.state.erasures().count()); }
  bool is_lost(const wire::SeenEntry& seen) const;

  const Manifest& manifest_;
  const size_t file_bytes_;
  State newest_ = manifest_.state;
  std::vector<wire::SeenEntry> anchored_;
  bool has_read_an_anchor_ = false;
  bool has_complete_storage_ = false;
  bool has_read_fences_ = false;
  std::vector<std::pair<MetaIndex, Incarnations>> ends_;
  std::map<TagKey, Erasure> erasures_;
  std::string reading_;
  std::vector<Stranded> stranded_;
  uint64_t last_fence_;
  std::map<Address, Coverage> coverage_;
};

// The shards will use the numbers, epochs and offsets past the cut again, for records that must stay. And
// a record past the cut must not be spared, since its twin may lie before it.
Erasure limited_to(const State& cut, Erasure erasure);

}  // namespace metalog::backup

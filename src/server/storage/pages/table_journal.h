// Keeps a loop's tables of pages across boots. See journal/page-store.md.
//
// It is a chain of commits, each with the slots that have changed and with some of the others. Each record
// gives a slot's whole state, so any unbroken end of the chain gives only true slots. A file holds one round
// over all the slots, and then the older files go.
#pragma once

#include "common/actor/env.h"
#include "server/ordering/state.h"
#include "server/storage/pages/page_table.h"

namespace metalog::storage {

class TableJournal {
 public:
  // What the metalog had when a commit was made.
  struct Seen {
    IncarnationId incarnation{};
    MetaIndex index;
    SeqNum tail;
  };

  // Blocks, and changes nothing on the disk. A file holds at least `least_file_bytes`.
  TableJournal(Env& env, PageTables& tables, bool loads, uint64_t least_file_bytes);
  // Whether the metalog has all that the loaded tables reflect.
  bool is_of(const State& state) const;

  void note(ShardId shard, uint64_t key, const PackedSlot& slot);
  void note_discard(ShardId shard);
  // Adds as many unchanged slots as are due. It gives each to `is_dead` first, and drops those.
  void copy_slots(const std::function<bool(ShardId, const PackedSlot&)>& is_dead);
  bool has_news() const;

  // One at a time. `cut` fixes its content, and the tables' positions must be up to date then.
  void cut(const State& state);
  void write(std::function<void()> done);
  uint64_t size_bytes() const { return file_bytes_ + older_bytes_; }
  uint64_t written_bytes() const { return written_bytes_; }

 private:
  struct Commit;

  void load(const std::string& name, bool loads);
  bool apply(Bytes content);
  void begin_round();
  void break_chain();

  Env& env_;
  PageTables& tables_;
  const uint64_t least_file_bytes_;
  Seen seen_;
  uint64_t last_id_ = 0;  // Zero if the next commit follows none.
  Buffer records_;
  std::shared_ptr<Commit> commit_;

  uint64_t number_ = 0;  // Of the file that takes the next commit.
  std::shared_ptr<File> file_;
  uint64_t file_bytes_ = 0;
  uint64_t older_bytes_ = 0;
  uint64_t written_bytes_ = 0;

  size_t next_part_ = 0;  // Among those of all shards.
  int64_t due_slots_ = 0;
};

}  // namespace metalog::storage

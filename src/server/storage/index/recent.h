// The tables in memory: the one that takes postings, and the last few. A table stays for a while after it
// is on disk, so that a tag that is still in use needs no disk read.
#pragma once

#include <memory>
#include <vector>

#include "common/actor/disk.h"
#include "server/storage/index/table.h"

namespace metalog::tag_index {

// The postings numbered (after, upto] in one table, which had `tags` tags by then.
struct Slice {
  std::shared_ptr<const Table> table;
  uint64_t generation = 0;
  uint32_t after = 0;
  uint32_t upto = 0;
  uint32_t tags = 0;
};

class Recent {
 public:
  struct Kept {
    std::shared_ptr<Table> table;
    uint64_t generation = 0;  // Counts tables from 1, in this boot.
    uint32_t frozen = 0;      // How many of its postings belong to a checkpoint,
    uint32_t written = 0;     // and how many are in files.
  };

  Recent(Disk& disk, size_t table_postings);

  void add(Space space, const TagKey& tag, const Posting& posting) {
    if (tables_.front().table->full()) open_table();
    tables_.front().table->add(space, tag, posting);
  }
  const Table& active() const { return *tables_.front().table; }
  // Newest first. Never empty.
  const std::vector<Kept>& tables() const { return tables_; }

  bool wants_checkpoint() const;
  bool congested() const;
  uint64_t unwritten_postings() const;
  // All that was added since the last call.
  std::vector<Slice> freeze();
  // What was frozen is in files now.
  void mark_written();
  // Lets go of old tables, and has the next one made ready off the loop.
  void poll();

 private:
  void open_table();
  void prepare_spare(const std::shared_ptr<Table>& table);

  Disk& disk_;
  const size_t table_postings_;
  std::vector<Kept> tables_;
  std::shared_ptr<Table> spare_;
  bool preparing_ = false;
};

}  // namespace metalog::tag_index

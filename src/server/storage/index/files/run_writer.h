// Writes a run as a stream. It blocks, so it is for jobs.
#pragma once

#include "server/storage/index/files/block.h"
#include "server/storage/index/files/parity.h"
#include "server/storage/index/files/run.h"

namespace metalog::tag_index {

// The sizes follow the table's, so that a small index has the same structure as a large one.
struct Geometry {
  explicit Geometry(size_t table)
      : table_postings(table),
        block_bytes(std::clamp<size_t>(table, 128, 4096)),
        group_postings(block_bytes / 16),
        section_blocks(std::clamp<size_t>(table / 64, 4, 128)) {}

  size_t table_postings;
  size_t block_bytes;
  size_t group_postings;
  size_t section_blocks;
};

struct RunTarget {
  Disk& disk;
  ClusterId cluster;
  Geometry geometry;
  RunInfo info;        // Its directory is filled in at the end.
  uint64_t spare = 0;  // The number of a run whose file it takes over, or zero.
};

// Parts come by rising space, tags by rising key, and a tag's postings by rising sequence number.
// After a failure the calls do nothing, and `finish` reports it.
class RunWriter {
 public:
  explicit RunWriter(const RunTarget& target);

  // Without `summaries_on_disk`, that is decided at the end, and they take memory until then.
  void begin_part(Space space, SeqNum forgotten_before, bool summaries_on_disk = false);
  // All of a tag, which it may reorder. The calls that follow do the same a posting at a time.
  void add_tag(const TagKey& tag, std::span<Posting> postings);
  void begin_tag(const TagKey& tag);
  void add_marker(SeqNum seq);
  void add(const Posting& posting) {
    part_.stats.min_kept = std::min(part_.stats.min_kept, posting.seq);
    buffer(posting);
  }
  // True if the tag is too long to search for a request ID. Then its postings that have one must follow,
  // in the order ById, and after them `end_ids`.
  [[nodiscard]] bool end_postings();
  void add_id(const Posting& posting) { buffer({.seq = posting.seq, .id_hash = posting.id_hash}); }
  void end_ids() { write_group(); }
  void end_part();

  const Status& status() const { return status_; }
  // The run is synced, but its name is not. Null if it would be empty. Unless it returns a run, it
  // leaves no file.
  Result<std::shared_ptr<Run>> finish();
  void abandon();

 private:
  void buffer(const Posting& posting) {
    if (group_.size() == target_.geometry.group_postings) write_full_group();
    group_.push_back(posting);
  }
  void write_full_group();
  void write_group();
  void write(std::span<const Posting> group);
  Place place_of(const Posting& first) const;
  void note(std::span<const Posting> group);
  void end_block();
  void end_section();
  Region seal_from(uint64_t offset);
  uint64_t position() const { return written_bytes_ + out_.size(); }
  void write_out(size_t size_bytes);
  void write_pages(Bytes pages);
  Status open_file();

  const RunTarget target_;
  std::shared_ptr<Run> run_;
  Status status_;
  Buffer out_;  // What follows the written bytes.
  uint64_t written_bytes_ = 0;
  Mirror mirror_;
  ParityWriter parity_;
  std::vector<PartInfo> directory_;

  PartInfo part_;
  bool summaries_on_disk_ = false;
  std::vector<Summary> summaries_;

  uint64_t section_offset_ = 0;
  std::vector<Signpost> signposts_;
  std::vector<uint64_t> tag_hashes_;
  std::vector<uint64_t> id_hashes_;

  BlockWriter block_;
  uint64_t block_offset_ = 0;

  TagKey tag_;
  GroupKind kind_ = GroupKind::kWhole;
  bool tag_begun_ = false;
  uint32_t last_id_ = 0;
  std::vector<Posting> group_;
};

}  // namespace metalog::tag_index

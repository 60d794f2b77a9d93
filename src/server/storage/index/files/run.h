// A run is one sorted index file, which never changes. It has a part for each shard, a part has sections,
// and a section has blocks and a summary of them. Only the summaries are kept in memory, and not even those
// of a large run of markers. run.cc and block.cc have the bytes.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/actor/file_format.h"
#include "server/storage/index/files/filter.h"
#include "server/storage/index/files/mirror.h"
#include "server/storage/index/order.h"

namespace metalog::tag_index {

inline constexpr uint32_t kFormatVersion = 2;
inline constexpr uint32_t kOldestFormatVersion = 1;  // Its postings only lack `id_check`.

// A point in a part's order: by tag, then the tag's postings by sequence number, then its request IDs.
struct Place {
  static constexpr uint64_t kIds = uint64_t{1} << 63;
  static Place start_of(const TagKey& tag) { return {tag, 0}; }
  static Place end_of(const TagKey& tag) { return {tag, UINT64_MAX}; }
  static Place of_seq(const TagKey& tag, SeqNum seq) { return {tag, std::min(seq.value, kIds - 1)}; }
  // `repeated`: past the first posting with this hash.
  static Place of_id(const TagKey& tag, uint32_t id_hash, bool repeated) {
    return {tag, kIds + 2 * uint64_t{id_hash} + (repeated ? 1 : 0)};
  }
  auto operator<=>(const Place&) const = default;

  TagKey tag;
  uint64_t order = 0;
};

// Describes one block. If the block begins a tag, `first` is that tag's start.
struct Signpost {
  Place first;
  uint32_t end_bytes = 0;  // From the section's start.
  uint32_t postings = 0;
};

struct Summary {
  size_t memory_bytes() const;
  // `offset` is where the file has it.
  void leave_on_disk(uint64_t offset);

  Filter tags;
  Filter ids;
  std::vector<Signpost> signposts;
  StoredFilter stored_tags;  // If the summary stays on disk, it has this in place of `tags` and `signposts`.
};

struct SectionInfo {
  Place first;
  Region blocks;
  uint32_t summary_bytes = 0;  // It follows the blocks.
};

struct Section {
  bool loaded() const { return !summary.signposts.empty() || !summary.stored_tags.empty(); }
  Region summary_region() const { return {info.blocks.end(), info.summary_bytes}; }
  Region block(const std::vector<Signpost>& signposts, size_t index) const;

  // After a restart it arrives later. Once it has, it never changes.
  Summary summary;
  SectionInfo info;
};

struct PartStats {
  uint64_t postings = 0;  // With the markers.
  uint64_t markers = 0;
  SeqNum min_seq = SeqNum::max();
  SeqNum max_seq;
  SeqNum max_marker;
  SeqNum min_kept = SeqNum::max();  // Of those that are not markers.
  SeqNum forgotten_before;          // How far forgetting had come when it was written.
};

struct Run;

struct Part {
  // How many sections begin at or before `place`.
  size_t sections_upto(const Place& place) const;
  // One that has the tag if any does. Null if none can.
  Section* section_with(const TagKey& tag);

  Run* run = nullptr;
  Space space = 0;
  bool summaries_on_disk = false;
  PartStats stats;
  std::vector<uint64_t> starts;  // The top of each section's first key, close together for searching.
  std::vector<Section> sections;
};

// The directory at the end of the file is a list of these.
struct PartInfo {
  Space space = 0;
  PartStats stats;
  std::vector<SectionInfo> sections;
};

// All that it takes to open a run.
struct RunInfo {
  uint64_t number = 0;
  uint64_t salt = 0;  // Random, and in every checksum, so that no other file's bytes pass for this one's.
  Region directory;
};

struct Run : std::enable_shared_from_this<Run> {
  // Blocking, and loads no summary. Fails with EBADMSG if it is damaged, and EPROTO if it is foreign.
  static Result<std::shared_ptr<Run>> open(Disk& disk, ClusterId cluster, const RunInfo& info);

  void add_part(const PartInfo& part);
  uint64_t seed(Region region) const { return info.salt + region.offset; }
  uint64_t size_bytes() const { return round_up(info.directory.end()); }
  Failure damaged(Region region) const;
  // For these two, the mirror covers the bytes.
  Status check(Region sealed, const Mirror& mirror) const;
  Result<Summary> parse_summary(const Section& section, const Mirror& mirror) const;
  // These block, and mend what they find bad. `verify` judges what the mirror has.
  Status read(Region region, Mirror& mirror, const std::function<Status()>& verify) const;
  Result<Summary> read_summary(const Section& section, Mirror& mirror) const;
  // The same, and leaves the section's sound blocks in the mirror.
  Result<Summary> read_section(const Section& section, Mirror& mirror) const;
  void mend(Region region) const;
  // Once it has all its parts: gives up the summaries that are to stay on disk.
  void limit_summaries(size_t table_postings);

  RunInfo info;
  std::shared_ptr<File> file;
  std::vector<Part> parts;  // By space.
  uint64_t postings = 0;
  uint64_t markers = 0;
  mutable std::atomic<size_t> mended_pages = 0;  // That the loop has yet to count.

  // The rest belongs to the loop.
  uint64_t generation = 0;  // The newest that it has postings from. Zero after a restart.
  size_t summary_bytes = 0;
  bool merging = false;
  Time merge_after{};
};

using Runs = std::vector<std::shared_ptr<Run>>;

// Markers pile up for ever, unless tags are forgotten. So they gather in runs of their own, and from this
// many on, a run keeps their summaries on disk.
inline bool are_mostly_markers(uint64_t markers, uint64_t postings) { return 4 * markers >= 3 * postings; }
inline uint64_t most_summarized_markers(size_t table_postings) { return 64 * uint64_t{table_postings}; }

std::vector<Part*> parts_of(const Runs& runs, Space space);

inline constexpr Bytes kRunPrefix = "index-";
std::string run_name(uint64_t number);
FileFormat run_format(ClusterId cluster);
void encode_summary(Buffer& out, const Summary& summary);
// Keeps the one that is there, if two loads have crossed.
void install_summary(Part& part, Section& section, Summary summary);

}  // namespace metalog::tag_index

// One replica's copies of the held records that trims have passed, and those tags' holds: a file that grows
// at its end and can be cut off at its front, and its postings. The checkpoint says which part counts.
#pragma once

#include "common/wire/record.h"
#include "server/storage/holds/held_disk.h"
#include "server/storage/holds/hold.h"
#include "server/storage/holds/spaces.h"
#include "server/storage/index/files/filter.h"

namespace metalog::storage {

// Tells a copy's location from one in the log.
inline constexpr uint64_t kCopyBit = uint64_t{1} << 62;
inline bool is_copy(Location location) { return (location.position & kCopyBit) != 0; }
inline uint64_t position_of(Location copy) { return copy.position - kCopyBit; }

// Whether these are whole, sound chunks that belong at this position of a held file.
bool are_sound_chunks(Bytes chunks, uint64_t position);
// Lets `edit` change the entry of each copy among such chunks, and signs them anew.
void edit_copies(std::string& chunks, uint64_t position,
                 const std::function<void(SeqNum, std::span<char>)>& edit);

// Gives each record among such chunks, with the tag that it was copied for.
void for_each_record(Bytes chunks, const std::function<void(const TagKey&, const RecordView&)>& visit);

// As id_digest, for a copy under a further tag. It stands for the home tag too.
uint64_t further_id_digest(ClusterId cluster, const RecordView& record);

class HeldFile {
 public:
  static constexpr uint64_t kIdChunkBytes = 53;  // A copy without its entry.
  // Its time is then the digest of its ID, unless the record was lost, or the format 2 wrote it.
  static bool has_only_id(Location location) {
    return is_copy(location) && location.size_bytes == kIdChunkBytes;
  }

  // `generation` is 0 or 1, and chooses the spaces. They must have exactly the postings of `info`.
  HeldFile(Env& env, Index& index, HeldDisk& disk, ShardId shard, uint8_t generation,
           const HeldFileInfo& info);

  const HeldFileInfo& info() const { return *info_; }
  bool empty() const { return info_->size_bytes == 0; }
  uint8_t generation() const { return generation_; }
  void set_live_bytes(uint64_t bytes) { info_->live_bytes = bytes; }
  // A read has failed, or met a bad checksum.
  bool damaged() const { return damaged_; }
  // It may have data that has since been erased.
  bool is_stale() const { return disk_.is_stale(info_->number); }
  void mark_fresh() { disk_.mark_fresh(info_->number); }
  // Whether all that takes room below its end can be read.
  bool can_be_checked() const { return !empty() && begin() == 0 && !damaged_ && flushed(); }
  // For such a file. It counts the copies that are no longer needed too.
  Lookup may_have_copies(const TagKey& tag, bool& may_have);
  // Removes what lies past its end. Add nothing until that has an outcome.
  HeldDisk::Outcome cut_off_rest() { return disk_.start_write(info_, std::make_shared<std::string>(), 0); }
  // It has lost all that it had when the damage was found.
  void mark_sound() { damaged_ = false; }
  void note_lost() { note(Lookup::kDamaged); }
  // It is of no use afterwards.
  void drop_postings();

  // The chunks below this are of no use, though the index may still have postings of them.
  uint64_t begin() const { return info_->begin_bytes; }
  void set_begin(uint64_t position);
  // Gives their room back to the disk. Call it until it is true.
  bool discard_front() { return disk_.discard_front(info_); }

  // `chunk` is where the tag's name is. Both are zero if the file doesn't have the tag.
  // `scanned` are its postings, if `scan` has given them.
  Lookup find_hold(const TagKey& tag, StoredHold& hold, Location& chunk,
                   std::span<const Posting> scanned = {});
  // Announces that a lookup of the tag will follow shortly.
  void prefetch(const TagKey& tag) const { tags_.prefetch(hash_of(tag)); }
  // Most tags aren't in the file. Once it has been told of all that are, their lookups stop at a filter.
  static uint64_t hash_of(const TagKey& tag) { return tag_index::tag_hash(tag); }
  void set_tags(std::span<const uint64_t> hashes);
  Lookup find_copies(const TagKey& tag, const PostingRange& range, std::vector<Posting>& found);
  Lookup find_id(const TagKey& tag, uint32_t id_hash, std::vector<Posting>& found);
  // The copies under a further tag that may have this record's home tag and ID. It waits until it
  // `has_further_ids`.
  Lookup find_further_id(const TagKey& tag, const RecordView& record, std::vector<Posting>& found);
  // Releases up to 0.4.0 indexed none of those. Each call does so for a page of what they wrote.
  Lookup index_further_ids();
  bool has_further_ids() const { return empty() || further_ids_end_ == info_->size_bytes; }
  // As Index::scan, of the holds.
  Lookup scan(std::optional<TagKey>& cursor, TagPage& page) {
    return index_.scan(roster_, {}, SeqNum(2), cursor, page);
  }
  // A restart writes other chunks in place of those past the checkpoint, so a sound chunk may be of an
  // earlier life of the file. The reads take that for damage.
  //
  // The entry of the tag's record `seq`, or for zero the tag's name. The bytes stay until the turn ends.
  Lookup read(const TagKey& tag, SeqNum seq, Location chunk, Bytes& content);
  // Some whole chunks from `position` on, which must be where one begins.
  Lookup read_chunks(uint64_t position, Bytes& chunks);
  // The same for a file that has only the chunks from `begin` on. Peers and backups copy that one.
  Lookup read_for_copy(uint64_t position, std::string& chunks);

  // What is added can be found once it is durable. These return where it is.
  Location add_copy(const TagKey& tag, const Posting& posting, Bytes entry);
  Location add_hold(const TagKey& tag, const StoredHold& hold, Bytes name);
  // Another replica's, which belong at `end`. False if they aren't sound.
  [[nodiscard]] bool add_chunks(Bytes chunks);
  uint64_t end() const { return info_->size_bytes + (writing_ ? writing_->size() : 0) + unwritten_.size(); }
  bool congested() const;
  bool flushed() const { return end() == info_->size_bytes; }
  // Writes what was added, once that is at least `least_bytes`. If it fails, all that isn't durable is
  // dropped.
  Status poll(uint64_t spare_bytes, size_t least_bytes = 1);

 private:
  bool may_have(const TagKey& tag) const { return !empty() && tags_.may_hold(hash_of(tag)); }
  Location add_chunk(const TagKey& tag, const auto& header, Bytes content);
  void take_number();
  Lookup read_sealed(uint64_t position, std::span<const Posting> seals, Bytes& chunks);
  Lookup read_unsealed(uint64_t position, uint64_t end, Bytes& chunks);
  void seal(Bytes chunks);
  void index_chunks(Bytes chunks);
  Lookup find_id_under(const TagKey& key, uint32_t id_hash, std::vector<Posting>& found);
  TagKey further_key(const TagKey& tag) const;
  // For the chunks that begin at `further_ids_end_`.
  void add_further_ids(Bytes chunks);
  Lookup note(Lookup lookup);

  Env& env_;
  Index& index_;
  HeldDisk& disk_;
  const uint8_t generation_;
  const ShardId roster_;
  const ShardId copies_;
  const std::shared_ptr<HeldFileState> info_;
  tag_index::Filter tags_;
  std::string unwritten_;
  std::shared_ptr<const std::string> writing_;
  HeldDisk::Outcome outcome_;
  bool damaged_ = false;
  std::optional<uint64_t> further_ids_end_;  // Empty until the index has told it.
  std::vector<Posting> scratch_;
};

}  // namespace metalog::storage

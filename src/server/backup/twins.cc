#include "server/backup/twins.h"

#include "server/backup/pieces.h"
#include "server/storage/erase/redaction.h"
#include "server/storage/erase/spared.h"

namespace metalog::backup {
namespace {

using storage::EntryKind;

// An entry's number follows it in the log, or else the cut's State has it.
class TwinSearch {
 public:
  TwinSearch(const Manifest& manifest, ShardId shard, const std::vector<Erasure>& erasures)
      : cut_(manifest.state.shard(shard)),
        hasher_(manifest.state.hasher(manifest.cluster)),
        next_record_(manifest.shards[shard].base.extent.records) {
    for (const Erasure& erasure : erasures) {
      if (!erasure.spared.empty() && !storage::has_details(erasure)) sparing_[erasure.tag] = &erasure;
    }
  }

  bool is_needed() const { return !sparing_.empty(); }

  void add(const Batch& batch) {
    storage::Entry entry;
    Offset offset = batch.first;
    for (Bytes rest = batch.entries; take_entry(rest, entry); ++offset) {
      if (entry.is_record() || entry.kind == EntryKind::kLink) note(entry, offset);
      if (entry.is_record()) ++next_record_;
      if (entry.kind == EntryKind::kOutcome)
        number_link(entry.outcome_entry.link, entry.outcome_entry.outcome.seq);
      const bool numbers = entry.kind == EntryKind::kNumbering || entry.kind == EntryKind::kOldNumbering;
      if (std::deque<SeqRange> ranges;
          numbers && !records_.empty() && unpack_seq_ranges(entry.numbering, ranges))
        number_records(ranges);
    }
  }

  std::set<Offset> finish() {
    number_records(cut_.seq_ranges);
    for (const auto& [offset, link] : links_) {
      const Attempt& attempt = link.attempt;
      for (const Completion& done : cut_.links.completions) {
        if (done.home == attempt.home && done.epoch == attempt.epoch &&
            attempt.counter - done.counter < done.count)
          judge(link, done.seq + (attempt.counter - done.counter));
      }
    }
    return std::move(twins_);
  }

 private:
  struct Suspect {
    Offset offset;
    SeqNum upto;
    Attempt attempt;
  };

  void note(const storage::Entry& entry, Offset offset) {
    const auto erasure = sparing_.find(hasher_(entry.record.tag));
    if (erasure == sparing_.end() || !storage::spares_as_copy(*erasure->second, entry.record)) return;
    (entry.is_record() ? records_[next_record_] : links_[offset]) = {offset, erasure->second->upto,
                                                                     entry.link.attempt};
  }

  void judge(const Suspect& suspect, SeqNum seq) {
    if (seq <= suspect.upto) twins_.insert(suspect.offset);
  }

  void number_link(Offset offset, SeqNum seq) {
    if (const auto link = links_.extract(offset)) judge(link.mapped(), seq);
  }

  void number_records(const std::deque<SeqRange>& ranges) {
    for (const SeqRange& range : ranges) {
      for (auto next = records_.lower_bound(range.first);
           next != records_.end() && next->first < range.first + range.count; next = records_.erase(next))
        judge(next->second, range.seq_of(next->first));
    }
  }

  const ShardState& cut_;
  const TagHasher hasher_;
  std::map<TagKey, const Erasure*> sparing_;
  Ordinal next_record_;
  std::map<Ordinal, Suspect> records_;  // These two await their numbers.
  std::map<Offset, Suspect> links_;
  std::set<Offset> twins_;
};

}  // namespace

Result<std::set<Offset>> find_twins(Disk& folder, const Manifest& manifest, ShardId shard,
                                    const std::vector<Erasure>& erasures) {
  TwinSearch search(manifest, shard, erasures);
  for (ShardReader reader(folder, manifest, shard); search.is_needed() && !reader.done();) {
    if (Status read = reader.advance(); !read) return read.failure();
    for (const Batch& batch : reader.batches()) search.add(batch);
  }
  return search.finish();
}

Batch without_twins(Batch batch, const std::set<Offset>& twins, std::string& storage) {
  if (twins.lower_bound(batch.first) == twins.lower_bound(batch.end())) return batch;
  storage = batch.entries;
  storage::Entry entry;
  Offset offset = batch.first;
  for (Bytes rest = batch.entries; !rest.empty(); ++offset) {
    const size_t begin = storage.size() - rest.size();
    CHECK(take_entry(rest, entry));
    if (twins.contains(offset)) storage::erase_entry({&storage[begin], storage.size() - rest.size() - begin});
  }
  batch.entries = storage;
  return batch;
}

}  // namespace metalog::backup

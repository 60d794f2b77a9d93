// Tags and request IDs.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <deque>
#include <utility>
#include <vector>

#include "cuts.h"
#include "stream.h"

namespace yardstick {

// Of one stream's records in memory, ordered or not. Its size is fixed: 56 bytes for each that the ring can
// hold.
class Index {
 public:
  struct Posting {
    u64 seq;
    u32 time_ms, offset, size, id_hash;
    u32 previous;     // The tag's record before this one.
    u32 previous_id;  // The record before this one in the same slot of `ids_`.
  };
  struct alignas(32) Head {
    Key key;
    u32 newest;   // 0 in a free slot.
    u32 flushed;  // The runs have the tag's records up to here.
  };
  // Goes back along a tag while its records are beyond both bounds.
  struct Walk {
    u32 at, above_number;
    u64 above_seq;
  };

  explicit Index(const Stream& stream)
      : stream_(stream),
        capacity_(std::bit_ceil(stream.size / 320)),
        slots_(capacity_ / 2),
        postings_(allocate<Posting>(capacity_)),
        ids_(allocate<u32>(2 * capacity_)),
        heads_(allocate<Head>(slots_)),
        filters_(allocate<Line>(kRunsKept * slots_ / 128)) {}

  Posting& operator[](u32 number) const { return postings_[number & (capacity_ - 1)]; }
  Record& record(u32 number) const {
    return *reinterpret_cast<Record*>(stream_.at_offset((*this)[number].offset));
  }
  bool keeps(u32 number) const { return number > trimmed_; }
  u32 ordered() const { return ordered_; }
  u32& id_slot(u32 id_hash) const { return ids_[id_hash & (2 * capacity_ - 1)]; }
  Head* home(Key key) const { return heads_ + scale(key.place, slots_); }
  void prefetch_slots(Key key, u32 id_hash) const { prefetch(home(key), 64), prefetch(&id_slot(id_hash)); }

  // The tag's slot, or the free one that it would take.
  Head& find(Key key) const {
    Head* head = home(key);
    while (head->newest != 0 && head->key != key) head = next(head);
    return *head;
  }
  // A tag that isn't in memory could be in a run. No such tag comes back in this job, so this only pays the
  // price.
  void ask_runs(Key key) {
    for (u32 run = 0; run < kRunsKept; ++run) mistakes_ = mistakes_ + filter_line(run, key).has(key.route);
  }
  void prefetch_runs(Key key) const {
    for (u32 run = 0; run < kRunsKept; ++run) prefetch(&filter_line(run, key));
  }
  u32 find_id(u32 id_hash, const Record& wanted) const {
    for (u32 number = id_slot(id_hash); keeps(number); number = (*this)[number].previous_id) {
      if ((*this)[number].id_hash != id_hash) continue;
      if (record(number).id() == wanted.id() && record(number).tag() == wanted.tag()) return number;
    }
    return 0;
  }
  void add(Head& head, Key key, u32 id_hash, u32 offset, u32 size) {
    if (head.newest == 0) {
      require(++tags_ < slots_ / 8 * 7, "too many tags in memory");
      head = {key, 0, 0};
    }
    ++length_, ++unswept_;
    (*this)[length_] = {0, 0, offset, size, id_hash, head.newest, id_slot(id_hash)};
    head.newest = id_slot(id_hash) = length_;
    prefetch(&(*this)[length_ + 16]);
  }
  void apply(const Cuts& cuts) {
    while (cut_ < cuts.last() && cuts[cut_ + 1].length[stream_.id] <= length_) {
      const Cut& cut = cuts[++cut_];
      const u64 base = cuts.base(cut_, stream_.id);
      while (ordered_ < cut.length[stream_.id]) {
        Posting& posting = (*this)[++ordered_];
        posting.seq = base + ordered_;
        posting.time_ms = cut.time_ms;
      }
    }
  }
  bool goes_on(const Walk& walk) const {
    if (walk.at <= std::max(walk.above_number, trimmed_)) return false;
    return walk.at > ordered_ || (*this)[walk.at].seq > walk.above_seq;
  }
  // Takes one step of every walk in turn, so that their misses overlap. It only warms the cache, and uses
  // `walks` up.
  void warm(std::vector<Walk>& walks, bool with_records) const {
    while (opt.prefetch && !walks.empty()) {
      size_t left = 0;
      for (Walk walk : walks) {
        if (!goes_on(walk)) continue;
        const Posting& posting = (*this)[walk.at];
        if (with_records) prefetch(stream_.at_offset(posting.offset), posting.size);
        prefetch(&(*this)[walk.at = posting.previous]);
        walks[left++] = walk;
      }
      walks.resize(left);
    }
    walks.clear();
  }

  // A hand goes round the heads four times while the ring goes round once. The table is in the order of its
  // keys, so each round gives a sorted run of postings, a little in every turn, with no checkpoint and no
  // large sort.
  void sweep(Buffer* run) {
    forget_what_the_ring_will_lose();
    if (unswept_ < 512) return;
    for (u32 left = 2 * std::exchange(unswept_, 0); left > 0; --left) {
      Head& head = heads_[hand_];
      while (head.newest != 0 && !keeps(head.newest)) erase(&head);
      if (head.newest > head.flushed && run) {
        changed_.push_back(head);
        prefetch(&(*this)[head.newest]);
        head.flushed = std::min(head.newest, ordered_);
      }
      if (++hand_ < slots_) continue;
      if (run) write_section(*run);
      hand_ = 0;
      std::fill_n(&filter_line(++run_ % kRunsKept, {}), slots_ / 128, Line{});
    }
    if (run) write_section(*run);
  }

 private:
  static constexpr u32 kRunsKept = 8;
  struct alignas(64) Line {  // Of a Bloom filter.
    void add(u64 hash) {
      for (int i = 0; i < 8; ++i) words[i] |= u64{1} << (hash >> 6 * i & 63);
    }
    bool has(u64 hash) const {
      u64 all = 1;
      for (int i = 0; i < 8; ++i) all &= words[i] >> (hash >> 6 * i & 63);
      return all;
    }
    u64 words[8];
  };
  Line& filter_line(u32 run, Key key) const {
    return filters_[run * (slots_ / 128) + scale(key.place, slots_ / 128)];
  }
  Head* next(Head* head) const { return head + 1 == heads_ + slots_ ? heads_ : head + 1; }

  void erase(Head* hole) {
    for (Head* head = next(hole); head->newest != 0; head = next(head)) {
      const auto distance = [&](const Head* from) { return (head - from) & (slots_ - 1); };
      if (distance(home(head->key)) >= distance(hole)) *std::exchange(hole, head) = *head;
    }
    *hole = {};
    --tags_;
  }
  void forget_what_the_ring_will_lose() {
    if (marks_.empty() || stream_.end() > marks_.back().first + kMiB)
      marks_.push_back({stream_.end(), length_});
    while (stream_.end() - marks_[0].first > stream_.size - kMaxLag ||
           length_ - trimmed_ > capacity_ / 8 * 7) {
      marks_.pop_front();
      trimmed_ = marks_[0].second;
    }
  }
  // What the product's runs hold: for each tag its key and postings, and then a filter of request IDs.
  void write_section(Buffer& run) {
    std::sort(changed_.begin(), changed_.end(), [](auto& a, auto& b) { return a.key.place < b.key.place; });
    for (const Head& head : changed_) walks_.push_back({head.newest, head.flushed, 0});
    warm(walks_, false);
    hashes_.clear();
    for (const Head& head : changed_) {
      filter_line(run_ % kRunsKept, head.key).add(head.key.route);
      run.put(head.key);
      Posting later{};
      for (Walk walk{head.newest, head.flushed, 0}; goes_on(walk); walk.at = (*this)[walk.at].previous) {
        if (walk.at > ordered_) continue;
        const Posting& posting = (*this)[walk.at];
        char *begin = run.room(64), *at = begin + 2;
        u16 widths = 0;
        for (u64 field : {later.seq ^ posting.seq, u64{later.time_ms ^ posting.time_ms}, u64{posting.offset},
                          u64{later.size ^ posting.size}}) {
          const int width = (std::bit_width(field) + 7) / 8;
          memcpy(std::exchange(at, at + width), &field, 8);
          widths = widths << 4 | width;
        }
        memcpy(begin, &widths, 2);
        memcpy(at, &posting.id_hash, 4);
        run.extend(at + 4 - begin);
        hashes_.push_back(mix(head.key.route ^ posting.id_hash));
        later = posting;
      }
      run.put(u16{0});
    }
    id_filter_.assign((hashes_.size() + 31) / 32, Line{});
    for (u64 hash : hashes_) id_filter_[scale(hash, id_filter_.size())].add(hash);
    for (const Line& line : id_filter_) run.put(line);
    changed_.clear();
  }

  const Stream& stream_;
  const u32 capacity_, slots_;
  Posting* postings_;  // A ring, by the record's place in the stream.
  u32* ids_;           // The newest record with each hash of (tag, request ID). Nothing is ever deleted.
  Head* heads_;
  Line* filters_;
  u32 length_ = 0, ordered_ = 0, trimmed_ = 0, tags_ = 0, unswept_ = 0, hand_ = 0, run_ = 0;
  volatile u32 mistakes_ = 0;
  u64 cut_ = 0;
  std::deque<std::pair<u64, u32>> marks_;  // Positions in the stream, and its lengths there.
  std::vector<Head> changed_;
  std::vector<Walk> walks_;
  std::vector<u64> hashes_;
  std::vector<Line> id_filter_;
};

}  // namespace yardstick

// Turns the log's order into a pass's. The pass adds *orders*, each a note of its own with the places of some
// entries. The gathering reads all of those in one sweep of the log, and gives the orders back in their turn,
// with the entries. What doesn't fit in memory is sorted on the disk. See journal/one-sweep.md.
//
//   add ─▶ places, by stretch of the log ─▶ sweep ─▶ entries, by batch ─▶ front
//       └▶ notes, by batch of orders ───────────────────────────────────┘
#pragma once

#include "server/storage/holds/spool.h"

namespace metalog::storage {

class Gathering {
 public:
  // It stays valid until `pop`.
  struct Order {
    Bytes note;
    std::span<const Bytes> entries;  // One that was damaged is empty.
  };

  // The loop has so many passes, which share its memory and its disk's room.
  Gathering(Context& context, size_t sharers, bool may_spill);

  // These three are for the time before `seal`.
  bool is_full() const { return batches_.size() >= most_batches_ && batch_is_full(); }
  // The entries must stay in the log for as long as this lives.
  void add(Bytes note, std::span<const Location> locations);
  void seal();

  bool is_sealed() const { return stage_ != Stage::kAdding; }
  bool is_done() const { return stage_ == Stage::kDone; }
  // Ready if it can take more orders, has a front, or is done. kDamaged if its file has failed, for good.
  Lookup poll();
  bool has_front() const { return !notes_.empty(); }
  Order front() const;
  void pop();

 private:
  enum class Stage : uint8_t { kAdding, kSweeping, kGiving, kDone };

  // Entries are numbered in the order in which they were asked for.
  struct Place {
    uint64_t position;
    uint32_t size_bytes;
    uint32_t number;
  };
  struct Batch {
    uint32_t first_number = 0;
    uint64_t note_bytes = 0;
  };

  bool batch_is_full() const { return batch_bytes_ >= memory_bytes_; }
  bool spills() const { return batches_.size() > 1; }
  uint32_t end_number(size_t batch) const;
  void announce(uint64_t position);
  Lookup sweep();
  Lookup start_request();
  void sort_entries();
  Lookup load_batch();

  Context& context_;
  const size_t memory_bytes_;
  const uint64_t stretch_bytes_;
  const size_t most_batches_;
  Stage stage_ = Stage::kAdding;
  Spool spool_;

  std::vector<Batch> batches_{1};
  size_t batch_bytes_ = 0;  // That the last will take in memory.
  uint32_t next_number_ = 0;
  std::map<uint64_t, uint64_t> stretches_;  // Those that have yet to be read, with their entries' memory.

  std::shared_ptr<BulkReader::Intent> intent_;
  std::vector<Place> places_;
  std::shared_ptr<const BulkReader::Request> request_;  // For those.
  size_t sorted_ = 0;                                   // So many of them are in their batches.

  size_t next_batch_ = 0;
  std::string batch_;  // The one that is being given.
  Bytes notes_;
  std::vector<Bytes> entries_;
  size_t given_entries_ = 0;
};

}  // namespace metalog::storage

// The work on one replica's pages that no fetch waits for. Any of it may be left undone.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "server/storage/pages/cleaner.h"
#include "server/storage/pages/filler.h"

namespace metalog::storage {

class Chores {
 public:
  Chores(Context& context, const ReplicaLog& replica_log, Shelf& shelf, Filler& filler);
  Chores(const Chores&) = delete;
  Chores& operator=(const Chores&) = delete;
  ~Chores();

  // A held tag gets a page before its records leave memory. One that ends sooner is never copied.
  void expect_birth(const TagKey& tag);
  void cancel_birth(const TagKey& tag) { unborn_.erase(slot_key(tag)); }
  // The page is behind, or has many small chunks.
  void tend(uint64_t key);

  void poll();
  bool is_idle() const {
    return running_.empty() && to_tend_.empty() && cleaning_.empty() && to_clean_.empty();
  }

 private:
  struct Chore {
    enum class Kind : uint8_t { kBirth, kTending, kHealing, kCleaning };

    Kind kind{};
    TagKey tag;  // Only a birth has more of it than its slot's key.
  };
  struct Birth {
    TagKey tag;
    uint64_t position = 0;  // Of the log's end, when it is due.
  };

  // A birth or a tending.
  std::optional<Chore> next();
  // `in_loop` counts those of their kind that run on the whole loop.
  void begin_some(std::vector<Chore>& running, size_t& in_loop, size_t most, auto next);
  static std::optional<Chore> take_last(std::vector<uint64_t>& keys, Chore::Kind kind);
  // If not, it asks for a turn when it may be.
  bool is_quiet();
  void heal();
  void clean();
  // False if it waits for a load.
  bool run(const Chore& chore);
  // These may drop the page.
  bool run_tending(CachedPage* cached, size_t most_records);
  bool run_cleaning(CachedPage* cached);

  Context& context_;
  Shelf& shelf_;
  Filler& filler_;
  TagHistory history_;
  Answerer answerer_{context_, history_};
  Cleaner cleaner_;
  std::deque<Birth> births_;
  boost::unordered_flat_set<uint64_t> unborn_;
  std::deque<uint64_t> to_tend_;
  boost::unordered_flat_set<uint64_t> tended_;  // Those, and the ones that are running.
  std::vector<uint64_t> to_clean_;
  std::vector<uint64_t> to_heal_;
  std::optional<uint64_t> heal_cursor_;  // While it walks the table.
  Time heal_at_;
  std::vector<Chore> running_;
  std::vector<Chore> cleaning_;   // And healing. The others must finish while their records are in memory.
  uint64_t answered_writes_ = 0;  // Of the shelf's, by cleanings.
  uint64_t seen_loads_ = 0;
};

// A page's head lists its chunks, so they must stay few.
inline bool has_many_chunks(const Page& page) { return page.chunks().size() >= 24; }

}  // namespace metalog::storage

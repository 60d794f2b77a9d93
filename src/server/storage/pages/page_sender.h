// A primary's part in keeping a successor's tag pages warm. In each round it lists its files and the slots
// that have changed, and the successor pulls what it lacks. See journal/warm-failovers.md.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "server/storage/pages/fresh_blocks.h"
#include "server/storage/pages/mirror_messages.h"
#include "server/storage/replica/replica_log.h"

namespace metalog::storage {

class PageSender {
 public:
  PageSender(Context& context, const ReplicaLog& replica_log);
  PageSender(const PageSender&) = delete;
  PageSender& operator=(const PageSender&) = delete;
  ~PageSender();

  void on_done(Address from, const PageRoundDone& done);
  void on_pull(Address from, const PullPages& pull);
  void poll();
  // If not, it waits for the disk.
  bool is_idle() const;

 private:
  enum class Stage : uint8_t {
    kResting,
    kFlushing,  // The round waits for the pieces that its slots name.
    kSent,
  };

  struct Successor {
    Stage stage = Stage::kResting;
    Time next_at;           // Of the next round. Each sign of life puts off that of one that was sent.
    Time trusted_until;     // After that, the next replica in the order gets the pages too.
    bool answers = false;   // If not, rounds carry no slots.
    bool keeps_up = false;  // It took the last round's.
    PageRound round;
    uint64_t flush_ticket = 0;
    boost::unordered_flat_set<uint64_t> changed;
    // A pass sends the whole table, a slice in each round. Both cursors are empty outside one.
    std::optional<uint64_t> cursor = 0;
    std::optional<uint64_t> cursor_after_round;
    Time pass_ended_at;
    bool is_reading = false;
  };

  void choose_successors();
  void on_set(uint64_t key);
  void on_write(const PageFile& file, Bytes blocks);
  bool is_due(const Successor& successor);
  void begin_round(Successor& successor);
  void add_slots(Successor& successor);
  void forget_round(Successor& successor);
  // The blocks have no data of the first `purged` erasures.
  void send_blocks(Address to, const PageFile& file, Bytes blocks, uint64_t purged);

  Context& context_;
  const ReplicaLog& replica_log_;
  const ShardId shard_;
  const Duration interval_;
  std::map<Address, std::shared_ptr<Successor>> successors_;
  FreshBlocks fresh_;
  Time choose_at_{};
  uint64_t rounds_ = 0;
};

}  // namespace metalog::storage

// A loop that can't go on without giving up data. Its peers may have the same trouble, and a file may come
// back. So the loop is silent and leaves its disk alone until the trouble ends, or the SpareCheck passes.
// Either way it then starts again. The next boot has peers read back what it lacks. If that boot is to empty
// the folder, they read all of it first.
#pragma once

#include "server/storage/custody/permit.h"
#include "server/storage/custody/read_back.h"
#include "server/storage/custody/spare_check.h"

namespace metalog::storage {

// The shards whose copies must be spare first.
enum class AtStake : uint8_t {
  kNone,    // The file holds nothing that the loop's other files lack.
  kPlaced,  // Those that the metalog places here.
  kAll,     // The folder can't show that it is this loop's.
};

class Standstill {
 public:
  // Whether the failure says anything against the loop's files.
  static bool is_cause(const Failure& failure);

  // `failure` is such a cause, or else ENOSPC, for a full loop that is to refill, and whose peers have read
  // it back. `found` are shards that the folder has, wherever they are placed.
  Standstill(Env& env, const Feed& feed, Failure failure, AtStake at_stake, std::vector<ShardId> found = {});

  void receive(Address from, const Message& message);
  // Returns when to call it again.
  Time poll();
  std::string problem() const;

 private:
  enum class Cause : uint8_t { kUnreadable, kMissing, kDamaged, kFull };

  static Cause cause_of(const Failure& failure);
  Permit permit() const;
  void read_again();
  void on_read(const Result<uint64_t>& size_bytes);
  void give_up();

  Env& env_;
  const Feed& feed_;
  const Failure failure_;
  const Cause cause_;
  const AtStake at_stake_;
  const std::vector<ShardId> found_;
  SpareCheck check_;
  ReadBack read_back_;
  int reads_left_;                      // That must fail before the trouble counts as lasting.
  Time read_at_;                        // It is kNever during a read, and if no read can help.
  std::optional<uint64_t> size_bytes_;  // Of a missing file that has come back.
  const Time resume_at_;                // Only a full loop can serve again as it is.
  bool giving_up_ = false;
};

}  // namespace metalog::storage

// A held tag that stores one value. Each change appends the whole value, on the condition that the tag's last
// record is still the one that was read. docs/protocol/objects.md has the whole.
#pragma once

#include <algorithm>

#include "common/base/buffer.h"
#include "common/wire/object_ids.h"
#include "server/objects/world.h"

namespace metalog::objects {

struct CommitMark {
  std::string home;
  std::string id;  // Or that of a tombstone.
};

struct Snapshot {
  uint64_t tail = 0;              // Of the log.
  uint64_t last = 0;              // The condition for a change.
  uint64_t seq = 0;               // Of the record that has the value.
  uint64_t changed = 0;           // The last record that may have changed the value.
  std::string value;              // Empty if there is none.
  std::vector<CommitMark> marks;  // Those that follow that record.
  bool is_lost = false;        // The value was erased, or released and trimmed. `last` may then be too high.
  Milliseconds courtesy{};     // How long the last record asks writers to give way, if it does.
  bool has_other_use = false;  // It has no value, and records that aren't this object's.
};

// A record that is appended together with a value.
struct Companion {
  std::string id;
  std::string data;
  std::vector<Bytes> also{};
};

struct WriteOptions {
  client::Hold hold = client::Hold::kHold;
  std::optional<uint64_t> since{};  // The oldest date of the calls whose IDs the companions have.
};

class Cell {
 public:
  // A writer that has lost this many races in a row asks for priority in the next.
  static constexpr unsigned kLossesForPriority = 4;

  // `kind` begins the request IDs of its values, as in "$state/".
  Cell(World& world, Bytes kind, std::string tag) : world_(world), kind_(kind), tag_(std::move(tag)) {}
  Cell(const Cell&) = delete;
  Cell& operator=(const Cell&) = delete;

  const std::string& tag() const { return tag_; }
  World& world() const { return world_; }
  // The tag's last number when this cell last replaced a lost value, or zero.
  uint64_t lost_upto() const { return lost_upto_; }
  // For a cell that serves one call, whose reads should not outlast it.
  void stop_looking_at(Time deadline) { deadline_ = deadline; }

  // A strong read. With `upto`, it fails as `trimmed` if that snapshot is too old: take a newer one.
  Task<Reply<Snapshot>> look(std::optional<uint64_t> upto = {});
  // A strong read by a writer, which is never `is_lost`. Other writers give way for a moment to one that
  // `asks_priority`, so that a busy writer can't keep a slower one out for ever.
  // A lost value is replaced by an empty one.
  Task<Reply<Snapshot>> open(bool asks_priority = false);
  // Whether the tag got a record after `last` in that time.
  Task<Reply<bool>> await_change(uint64_t last, Milliseconds wait);

  // Gives the number of the value's record.
  Task<Reply<uint64_t>> write(uint64_t if_last, std::string value, std::vector<Companion> companions = {},
                              WriteOptions options = {});
  // Makes sure that no write with this condition lands from now on.
  Task<Reply<Done>> fence(uint64_t if_last);
  // Asks other writers to give way until a client's next attempt has come. Gives its record's number.
  Task<Reply<client::Appended>> reserve() { return note(kReservationKind, std::nullopt); }
  // A record of no data, which shows in its further tags that it was appended.
  Companion new_mark() const { return {new_id(kMarkKind), ""}; }

  // Lets trims take what precedes the last write, if enough has gathered.
  Task<Done> tidy();
  // The same in the background, a few times a second at most.
  void tidy_meanwhile();
  bool is_tidy() const { return !owes_tidying_ && !tidying_.is_running(); }

 private:
  static constexpr Bytes kReservationKind = "$priority/long/";

  std::string new_id(Bytes kind) const;
  Task<Reply<client::Appended>> note(Bytes kind, std::optional<uint64_t> if_last);
  Task<Reply<Snapshot>> walk_back(std::optional<uint64_t> upto);
  Task<Reply<bool>> confirm_loss(const Snapshot& lost, std::optional<uint64_t> upto);

  World& world_;
  const Bytes kind_;
  const std::string tag_;
  Time deadline_ = kNever;
  uint64_t written_ = 0;
  uint64_t lost_upto_ = 0;
  size_t untidy_bytes_ = 0;  // As of the value that was last read.
  bool owes_tidying_ = false;
  Time next_tidying_{};
  Task<Done> tidying_;
};

// How long a writer waits for another that has asked for priority, or has a transaction under way.
inline constexpr Milliseconds kCourtesy{50};

}  // namespace metalog::objects

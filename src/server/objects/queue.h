// A queue. Producers append to its tag of items, and its own tag says which of those are leased or done.
#pragma once

#include <variant>

#include "server/objects/queue_lanes.h"
#include "server/objects/queue_sizes.h"

namespace metalog::objects {

inline constexpr Bytes kNoJobs = R"({"jobs":[]})";
// The status of a round's answer to an acknowledgement whose job is either done or a dead letter.
inline constexpr unsigned kJobIsGone = 410;

inline Error has_died() { return conflict("the job's last attempt had ended, so it is a dead letter"); }

// Names one delivery.
struct Receipt {
  static std::optional<Receipt> parse(Bytes text);
  std::string text() const;

  uint64_t seq = 0;
  uint32_t delivery = 0;
};

struct Take {
  size_t most = 1;
  Milliseconds lease{};
  uint64_t attempts = 0;
};

struct Settle {
  enum class Action { kAck, kRetry, kExtend, kGiveBack };

  Receipt receipt;
  Action action{};
  Milliseconds time{};  // The delay of a retry, or the new lease.
};

struct AckMany {
  std::vector<Receipt> receipts;
};

// The body of a round's answer to an AckMany is this, encoded. Its other jobs are done.
struct Unacknowledged {
  std::vector<Receipt> dead;
  std::vector<Receipt> gone;  // Each is either done or a dead letter.
};

using QueueRequest = std::variant<Take, Settle, AckMany>;

class Queue final : public Ledger<QueueLanes, QueueRequest> {
 public:
  Queue(World& world, const std::string& name, QueueSizes& sizes,
        std::function<void(const std::string& queue)> on_dead_letter)
      : Ledger(world, kQueueKind, name),
        items_(world, name),
        last_value_(sizes.last_value_of(name)),
        on_dead_letter_(std::move(on_dead_letter)),
        expiries_(world.lease_times.of(name)) {}

  // No consumer has got the answer, so its jobs go out again at once, and have lost no attempt.
  void take_back(const Answer& answer) override;

 private:
  bool waits_in_no_line(const QueueRequest& request) const override {
    return std::holds_alternative<Take>(request);
  }
  bool lingers() const override { return true; }
  bool needs_hold() const override { return true; }
  void on_written(uint64_t seq) override { last_value_->note(seq); }
  uint64_t rank_of(const QueueRequest& request) const override {
    return std::holds_alternative<Take>(request) ? 1 : 0;
  }
  Time observe(const QueueLanes& value) override;
  Task<Reply<Done>> reduce(QueueLanes& value, const Snapshot& snapshot, const Round& round) override;
  void on_waiting(const QueueLanes& value) override;
  Task<Done> tidy() override;

  Reply<Answer> settle_job(QueueLanes& value, const Settle& settle) const;
  Task<Done> bury(QueueLanes value);
  void end_expired_leases(LaneValue& value);
  static void reclaim_leases(QueueLanes& value, const Snapshot& snapshot, const Round& round);
  // An earlier delivery's consumer may have done a parked job after all.
  Task<Reply<Done>> unpark_acknowledged(QueueLanes& value, std::span<const Receipt> receipts);
  Task<Reply<Done>> arrange_parked_jobs(QueueLanes& value, bool has_takers);
  Task<Done> make_room(Lane& lane);
  Task<Reply<uint64_t>> deleted_upto(const Snapshot& empty);
  Task<Reply<Items::Found>> find_ready(QueueLanes& value, size_t wanted);
  Task<Reply<bool>> split_a_full_lane(QueueLanes& value);
  void deliver(QueueLanes& value, Items::Found ready, const Round& round);
  Task<Done> give_up_items();

  Items items_;
  const std::shared_ptr<LastValue> last_value_;
  const std::function<void(const std::string& queue)> on_dead_letter_;
  const std::shared_ptr<Expiries> expiries_;
  std::set<uint64_t> buried_;  // Jobs that the value still has as dying.
  bool has_unburied_ = false;
  Time next_burial_{};
  Time next_parking_{};
  uint64_t first_needed_ = 0;  // No earlier item is.
  uint64_t read_upto_ = 0;     // By every lane that had room, in the last round.
  uint64_t given_up_before_ = 0;
  Time next_giving_up_{};
  Task<Done> giving_up_;
  Task<Done> burying_;
  Task<Done> watching_items_;
};

}  // namespace metalog::objects

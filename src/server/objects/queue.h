// A queue. Producers append to its tag of items, and its own tag says which of those are leased or done.
#pragma once

#include <variant>

#include "server/objects/ledger.h"
#include "server/objects/limits.h"

namespace metalog::objects {

inline constexpr Bytes kQueueKind = "$queue/";
inline constexpr Bytes kNoJobs = R"({"jobs":[]})";

inline std::string items_of(Bytes queue) { return std::string(queue) + "/$items"; }
// It is a queue too.
inline std::string dead_letters_of(Bytes queue) { return std::string(queue).append(kDeadLettersEnding); }

// An item that the cursor has passed, and that isn't done.
struct OpenJob {
  enum class Phase : uint8_t { kWaiting, kLeased, kDying };

  uint64_t seq = 0;
  Phase phase{};
  uint32_t deliveries = 0;
  bool is_last_delivery = false;
  uint32_t renewals = 0;
  uint64_t ms = 0;  // The Unix time that it waits for, or the length of its lease.
};

struct QueueValue {
  uint8_t format = 1;
  uint64_t cursor = 0;        // Every item up to here is open or done.
  uint64_t passed = 0;        // How many those are.
  std::vector<OpenJob> open;  // In the order of their numbers.
};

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
  enum class Action { kAck, kRetry, kExtend };

  Receipt receipt;
  Action action{};
  Milliseconds time{};  // The delay of a retry, or the new lease.
};

// The data of an item's record.
std::string item_for(Bytes body, Milliseconds delay);

class Queue final : public Ledger<QueueValue, std::variant<Take, Settle>> {
 public:
  Queue(World& world, const std::string& name, std::function<void()> on_dead_letter)
      : Ledger(world, kQueueKind, name), items_(items_of(name)), on_dead_letter_(std::move(on_dead_letter)) {}

 private:
  using LeaseId = std::tuple<uint64_t, uint32_t, uint32_t>;
  // Jobs that can be delivered now, by their numbers.
  struct Ready {
    std::map<uint64_t, client::Record> items;
    bool has_more = false;  // It was cut short by the limits of a round.
  };

  static LeaseId lease_of(const OpenJob& job) { return {job.seq, job.deliveries, job.renewals}; }

  Time observe(const QueueValue& value) override;
  Task<Reply<Done>> reduce(QueueValue& value, const Snapshot& snapshot, const Round& round) override;
  void on_waiting(const QueueValue& value) override;
  Task<Done> tidy() override;

  // Reads the items of the jobs that are due in that phase, up to `most`. Jobs whose items were erased are
  // dropped.
  Task<Reply<Ready>> fetch(QueueValue& value, OpenJob::Phase phase, size_t most);
  Task<Reply<Done>> bury(QueueValue& value);
  Task<Reply<Ready>> find_ready(QueueValue& value, size_t wanted);
  void deliver(QueueValue& value, Ready ready, const Round& round);
  Task<Done> give_up_items();

  const std::string items_;
  const std::function<void()> on_dead_letter_;
  std::map<LeaseId, Time> expiries_;
  uint64_t first_needed_ = 0;  // No earlier item is.
  uint64_t given_up_before_ = 0;
  uint64_t tail_ = 0;
  Time next_giving_up_{};
  Task<Done> giving_up_;
  Task<Done> watching_items_;
};

}  // namespace metalog::objects

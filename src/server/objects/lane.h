// A lane has those of a queue's jobs whose delays lie in one range, in the order in which they were put.
#pragma once

#include "common/wire/object_ids.h"
#include "server/objects/limits.h"
#include "server/objects/world.h"

namespace metalog::objects {

// Every job is a record with this home tag, which is called an item.
inline std::string items_of(Bytes queue) { return std::string(queue).append(kItemsEnding); }
// It is a queue too.
inline std::string dead_letters_of(Bytes queue) { return std::string(queue).append(kDeadLettersEnding); }

// The request ID of a job's dead letter, from the number of its item,
inline std::string id_of_letter(uint64_t item) { return std::to_string(item); }
// and that of the item to which it moves while the dead letters have no room.
inline std::string id_of_dying(uint64_t item) { return "$dying/" + id_of_letter(item); }

// An item that the cursor has passed, and that isn't done.
struct OpenJob {
  // An entry that is parked stands for many jobs, as in parking.h. Written from the third cluster version on.
  enum class Phase : uint8_t { kWaiting, kLeased, kDying, kParked };

  uint64_t count() const { return phase == Phase::kParked ? attempts : 1; }

  uint64_t seq = 0;
  Phase phase{};
  uint32_t deliveries = 0;
  uint32_t attempts = 0;  // The deliveries that weren't given back.
  bool is_last_delivery = false;
  uint32_t renewals = 0;
  uint64_t ms = 0;  // The Unix time that it waits for, or its lease's length, with a part of its mark.
};

struct LaneValue {
  OpenJob* find(uint64_t seq);
  void drop(uint64_t seq);
  bool has_finished(uint64_t seq) const;
  bool is_sound() const;
  // It needs no earlier item.
  uint64_t first_needed() const { return open.empty() ? cursor + 1 : open.front().seq; }

  uint64_t cursor = 0;        // Every item of the lane up to here is open or done.
  uint64_t passed = 0;        // How many those are.
  std::vector<OpenJob> open;  // In the order of their numbers.
};

struct DelayRange {
  auto operator<=>(const DelayRange&) const = default;
  bool has(uint64_t delay_ms) const { return delay_ms >= least_ms && delay_ms < below_ms; }
  size_t most_open() const;

  uint64_t least_ms = 0;
  uint64_t below_ms = 0;
};

struct Lane {
  size_t room() const { return delays.most_open() - std::min(delays.most_open(), jobs.open.size()); }
  // Whether it is this lane's, and isn't done.
  bool has_job(uint64_t seq, uint64_t delay_ms) const {
    return seq > jobs.cursor ? delays.has(delay_ms) : !jobs.has_finished(seq);
  }

  DelayRange delays;  // Of the jobs that it has yet to open.
  LaneValue jobs{};
};

// The data of an item's record. It has the job's `id` only if that isn't the record's request ID.
std::string item_for(Bytes body, Milliseconds delay, Bytes id = {});
// No lane has that of a release's note, or of a list of parked jobs.
uint64_t delay_ms_of(const client::Record& item);
uint64_t due_ms_of(const client::Record& item, uint64_t unix_ms);
std::string id_of_job(const client::Record& item);
// Adds the members "id" and "body".
void append_job(std::string& out, const client::Record& item);
// The tag's record of that number. Nothing if it has been erased or trimmed.
using ItemRead = Task<Reply<std::optional<client::Record>>>;
ItemRead read_item(const World& world, const std::string& tag, uint64_t seq);
// The number of the value that the newest note among these items names, or zero.
Task<Reply<uint64_t>> find_released_value(const World& world, const std::string& tag);

// A queue's tag of items. Every lane reads it, and passes over the others' items.
class Items {
 public:
  // Items by their numbers.
  struct Found {
    std::map<uint64_t, client::Record> items;
    bool has_enough = false;  // For the takers, or for one round.
    bool has_more = false;    // It was cut short by the limits of a round.
    uint64_t read_upto = 0;   // The lane's cursor, or the last of the notes that follow it.
  };

  // What the lanes of one round share, since each passes over all the items.
  struct Reading {
    std::map<uint64_t, client::Page> pages;  // By the number that each follows.
    uint64_t upto = UINT64_MAX;              // No later item can go out in this round.
  };

  Items(World& world, const std::string& queue);
  Items(const Items&) = delete;
  Items& operator=(const Items&) = delete;

  const std::string& tag() const { return tag_; }

  // Opens jobs until `wanted` can be delivered now.
  Task<Reply<Found>> find_ready(Lane& lane, size_t wanted, Reading& reading);
  // Copies dying jobs to the dead letters, and tells each one's number. False if any has failed.
  Task<bool> bury(LaneValue& value, std::function<void(uint64_t)> on_buried);

 private:
  // Reads the items of the jobs that are due in that phase. Jobs whose items were erased are dropped.
  Task<Reply<Found>> fetch(LaneValue& value, OpenJob::Phase phase, size_t most);
  Task<bool> bury_one(const client::Record& item, const std::function<void(uint64_t)>& on_buried);
  Task<Reply<client::Appended>> append_dead_letter(const client::Record& item);
  Task<Reply<client::Appended>> append_copy(const std::string& tag, std::string id, std::string data);

  World& world_;
  const std::string tag_;
  const std::string dead_tag_;
};

}  // namespace metalog::objects

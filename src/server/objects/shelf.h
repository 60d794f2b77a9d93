// No trim passes the item of an open job, so a reminder for next week would keep a week of finished jobs.
// Such a job is therefore put on the queue's shelf, which is a held tag, with two records:
//
//   its label  It has the item's request ID, number and digest, so a producer's repeat stays a duplicate.
//   its copy   Its home is the tag of items, so erasing that reaches it. The shelf is its further tag.
//
// They count only once the queue's value names them. The job keeps its number, its place and its receipts.
#pragma once

#include "server/objects/queue_lanes.h"

namespace metalog::objects {

class Shelf {
 public:
  Shelf(World& world, const std::string& queue)
      : world_(world), items_(items_of(queue)), tag_(shelf_of(queue)) {}

  // Sees each value that is in the log, and works beside the rounds, since there may be no room or no shard.
  // True while it needs a further round.
  bool observe(const QueueLanes& value, uint64_t tail);
  // Enters the jobs that it has copied, and takes out those that are done.
  void update(QueueLanes& value) const;

 private:
  Task<Done> shelve_all(std::vector<uint64_t> jobs);
  Task<bool> shelve(uint64_t job);
  Task<Done> give_up(uint64_t before, uint64_t tail);

  World& world_;
  const std::string items_;
  const std::string tag_;
  std::vector<ShelvedJob> copied_;  // The value doesn't have them yet.
  Time next_try_{};
  std::optional<uint64_t> given_up_before_;
  Task<Done> shelving_;
  Task<Done> giving_up_;
};

// The jobs whose copies have an earlier number than this are erased or trimmed.
Task<Reply<uint64_t>> first_kept_copy(const World& world, std::string queue, ShelfValue shelf);

struct NewJob {
  std::string queue;
  std::string id;
  std::string item;
};

// Gives the answer that the log would give if it still had the item, or kJobIsGone if no shelved job has the
// ID.
Task<Done> find_shelved(World& world, NewJob put, CallPtr call);

}  // namespace metalog::objects

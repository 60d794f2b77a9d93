#include "server/backup/standby/supply.h"

namespace metalog::backup {
namespace {

// A queue may exceed it by its part of one object.
constexpr uint64_t kQueueBytes = 8 * kMiB;

}  // namespace

bool Supply::Queue::has_room() const { return size_bytes < kQueueBytes; }

Supply::Supply(const std::vector<Address>& loops) {
  for (const Address loop : loops) loops_[loop];
}

void Supply::offer(std::shared_ptr<const WholePoint> point) {
  const std::lock_guard lock(mutex_);
  const Life& life = point->life;
  for (auto& [key, queue] : queues_) {
    // What the last life had past its points may be of a history that was lost.
    if (point_->life.id != life.id) queue = {queue.from, queue.from};
    const Head& head = point->parts[key.second % life.streams].based;
    if (head.shards[key.second / life.streams].end <= queue.end)
      queue.next_object = std::max(queue.next_object, head.number + 1);
  }
  point_ = std::move(point);
}

std::optional<Supply::Want> Supply::want(uint32_t stream) const {
  const std::lock_guard lock(mutex_);
  std::optional<Want> earliest;
  for (const auto& [key, queue] : queues_) {
    const ShardId shard = key.second;
    if (shard % point_->life.streams != stream || !queue.has_room() ||
        queue.end >= point_->state.shard(shard).ordered.length)
      continue;
    if (!earliest || queue.next_object < earliest->object)
      earliest = Want{shard, queue.end, queue.next_object};
  }
  return earliest;
}

void Supply::deliver(const Life& life, uint32_t stream, const Delivery& delivery) {
  const std::lock_guard lock(mutex_);
  if (life.id != point_->life.id) return;
  for (auto& [key, queue] : queues_) {
    const ShardId shard = key.second;
    if (shard % life.streams != stream || !queue.has_room()) continue;
    for (const std::shared_ptr<const Stretch>& stretch : delivery.stretches) {
      if (stretch->chunk.shard != shard || stretch->first > queue.end || stretch->chunk.end <= queue.end)
        continue;
      queue.stretches.push_back(stretch);
      queue.size_bytes += stretch->chunk.body.size();
      queue.end = stretch->chunk.end;
    }
    if (delivery.head.shards[shard / life.streams].end <= queue.end)
      queue.next_object = std::max(queue.next_object, delivery.head.number + 1);
  }
}

Supply::Progress Supply::progress() const {
  const std::lock_guard lock(mutex_);
  Progress all{MetaIndex::max()};
  for (const auto& [loop, progress] : loops_) {
    all.has = std::min(all.has, progress.has);
    if (all.problem.empty()) all.problem = progress.problem;
    if (all.flaw.empty()) all.flaw = progress.flaw;
  }
  return all;
}

std::shared_ptr<const WholePoint> Supply::point() const {
  const std::lock_guard lock(mutex_);
  return point_;
}

void Supply::join(Address loop) {
  const std::lock_guard lock(mutex_);
  std::erase_if(queues_, [loop](const auto& item) { return item.first.first == loop; });
  loops_.at(loop) = {};
}

bool Supply::ask(Address loop, ShardId shard, Offset from) {
  const std::lock_guard lock(mutex_);
  CHECK(point_ != nullptr);
  Queue& queue = queues_[{loop, shard}];
  if (from < queue.from) return false;
  if (from > queue.end) queue = {from, from};
  queue.from = from;
  for (; !queue.stretches.empty() && queue.stretches.front()->chunk.end <= from; queue.stretches.pop_front())
    queue.size_bytes -= queue.stretches.front()->chunk.body.size();
  return true;
}

std::shared_ptr<const Supply::Stretch> Supply::next(Address loop, ShardId shard) const {
  const std::lock_guard lock(mutex_);
  const Queue& queue = queues_.at({loop, shard});
  return queue.stretches.empty() ? nullptr : queue.stretches.front();
}

void Supply::note(Address loop, Progress progress) {
  const std::lock_guard lock(mutex_);
  loops_.at(loop) = std::move(progress);
}

}  // namespace metalog::backup

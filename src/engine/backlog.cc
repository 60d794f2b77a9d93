#include "engine/backlog.h"

namespace metalog::engine {

std::optional<Backlog::Request> Backlog::pop() {
  auto queue = queues_.upper_bound(served_);
  for (size_t left = queues_.size(); left > 0; --left, ++queue) {
    if (queue == queues_.end()) queue = queues_.begin();
    if (clients_.quota_is_full(queue->first)) continue;
    served_ = queue->first;
    Request request = std::move(queue->second.front());
    queue->second.pop_front();
    if (queue->second.empty()) queues_.erase(queue);
    --size_;
    return request;
  }
  return std::nullopt;
}

void Backlog::abandon(Address client, const std::optional<Refusal>& refusal) {
  const auto queue = queues_.extract(client);
  if (!queue) return;
  for (const Request& request : queue.mapped()) clients_.abandon(request.caller, refusal);
  size_ -= queue.mapped().size();
}

}  // namespace metalog::engine

#include "engine/backlog.h"

namespace metalog::engine {

Backlog::Request Backlog::pop() {
  auto queue = queues_.upper_bound(served_);
  if (queue == queues_.end()) queue = queues_.begin();
  served_ = queue->first;
  Request request = std::move(queue->second.front());
  queue->second.pop_front();
  if (queue->second.empty()) queues_.erase(queue);
  --size_;
  return request;
}

void Backlog::drop_client(Address client) {
  const auto queue = queues_.extract(client);
  if (!queue) return;
  for (const Request& request : queue.mapped()) clients_.release(request.caller);
  size_ -= queue.mapped().size();
}

}  // namespace metalog::engine

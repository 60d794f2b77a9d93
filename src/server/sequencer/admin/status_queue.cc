#include "server/sequencer/admin/status_queue.h"

#include "common/wire/admin.h"

namespace metalog {
namespace {

constexpr size_t kMaxWaiting = 1024;
// Each is about ten times what the work takes.
constexpr Duration kPauseForComputedByte = 300ns;
constexpr Duration kPauseForSentByte = 10ns;
// So much unused time is saved up, which bounds the work of one turn.
constexpr Duration kBurst = 10ms;

}  // namespace

void StatusQueue::add(const wire::Commander& asker, uint8_t version) {
  if (waiting_.size() < kMaxWaiting && !round_.contains(asker)) waiting_[asker] = version;
}

void StatusQueue::poll() {
  busy_until_ = std::max(busy_until_, env_.now - kBurst);
  if (busy_until_ > env_.now) return;
  if (round_.empty()) round_.swap(waiting_);
  while (!round_.empty() && busy_until_ <= env_.now) {
    const auto asker = round_.extract(round_.begin());
    const auto [entry, is_new] = results_.try_emplace(asker.mapped());
    std::string& result = entry->second;
    if (is_new) result = compute_(asker.mapped());
    env_.send(asker.key().engine, wire::AdminReply{.token = asker.key().token, .result = result});
    busy_until_ += (kPauseForSentByte + (is_new ? kPauseForComputedByte : 0ns)) * std::ssize(result);
  }
  if (round_.empty()) results_.clear();
}

}  // namespace metalog

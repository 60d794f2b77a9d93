#include "server/storage/custody/read_back.h"

#include "common/base/backoff.h"
#include "server/storage/replica/messages.h"

namespace metalog::storage {
namespace {

// Peers that have restarted too answer only once the metalog names their boots.
constexpr Duration kFirstAskGap = 10ms;
constexpr uint32_t kAskGapDoublings = 4;
constexpr Duration kStuckAfter = 2s;
constexpr Duration kAbandonedAfter = 1min;

}  // namespace

void ReadBack::require(ShardId shard, Span range) {
  if (env_.now - std::exchange(required_at_, env_.now) > kAbandonedAfter || ranges_.empty()) {
    ranges_.clear();
    check_ = env_.random.next();
    rounds_ = 0;
    progressed_at_ = env_.now;
    review_at_ = env_.now + kStuckAfter;
  }
  Range& known = ranges_[shard];
  if (known.required.begin != range.begin) known.read_end = range.begin;
  if (known.required.end != range.end)
    known.ordered_end = std::min(range.end, feed_.state().shard(shard).ordered.length);
  known.required = range;
}

void ReadBack::receive(Address from, const Message& message) {
  const auto answer = message.as<Verified>();
  if (!answer || answer->check != check_ || role_of(from) != Role::kStorage ||
      !is_stamped_by(message, feed_.state()))
    return;
  const auto found = ranges_.find(answer->shard);
  if (found == ranges_.end() || found->second.required.begin != answer->read.begin) return;
  found->second.read_end = std::max(found->second.read_end, answer->read.end);
  if (answer->goes_on) progressed_at_ = env_.now;
}

Time ReadBack::poll() {
  if (has_passed()) return kNever;
  if (env_.now < ask_at_) return ask_at_;
  if (env_.now >= review_at_) review_problem();
  const State& state = feed_.state();
  for (const auto& item : ranges_) {
    if (is_read(item)) continue;
    const auto& [shard, range] = item;
    for (const Address peer : state.shard(shard).replicas) {
      if (peer != env_.self)
        append_stamped(env_.outbox.stream_to(peer),
                       Verify{shard, check_, {range.required.begin, range.ordered_end}}, state);
    }
  }
  return ask_at_ = env_.now + doubled(kFirstAskGap, rounds_++, kAskGapDoublings);
}

void ReadBack::review_problem() {
  review_at_ = env_.now + kStuckAfter;
  const auto& [shard, range] = *std::ranges::find_if_not(ranges_, is_read);
  const std::string problem =
      is_stuck() ? text(": no peer has read shard ", shard, " back from offset ", range.read_end)
                 : text(": a peer is verifying its copy of shard ", shard);
  if (std::exchange(problem_, problem) != problem)
    env_.log(is_stuck() ? Severity::kWarning : Severity::kInfo, text("it deletes nothing yet", problem));
}

bool ReadBack::is_stuck() const { return env_.now - progressed_at_ >= kStuckAfter; }

}  // namespace metalog::storage

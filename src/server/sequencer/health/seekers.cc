#include "server/sequencer/health/seekers.h"

namespace metalog {
namespace {

// More than a loop that has a leader sends in one interval.
constexpr int kSeekingRequests = 3;
constexpr Duration kSearchEnds = 5s;

}  // namespace

void SeekerCount::on_seekers(const Seekers& seekers) {
  for (const Address loop : seekers.loops) {
    if (was_tried(loop)) note_tried(loop);
  }
}

void SeekerCount::poll(const std::vector<Address>& sequencers) {
  if (env_.now < send_at_) return;
  send_at_ = env_.now + kSeekersInterval;
  std::erase_if(tried_, [&](const auto& item) { return env_.now - item.second > kSearchEnds; });
  Seekers seekers;
  for (const auto& [loop, requests] : std::exchange(requests_, {})) {
    if (requests >= kSeekingRequests) seekers.loops.push_back(loop);
  }
  if (seekers.loops.empty()) return;
  for (const Address sequencer : sequencers) {
    if (sequencer != env_.self) env_.send(sequencer, seekers);
  }
}

}  // namespace metalog

#include "server/sequencer/seekers.h"

namespace metalog {
namespace {

// More than a loop that has a leader sends in one interval.
constexpr int kSeekingRequests = 3;

}  // namespace

void SeekerCount::poll(const std::vector<Address>& sequencers) {
  if (env_.now < send_at_) return;
  send_at_ = env_.now + kSeekersInterval;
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

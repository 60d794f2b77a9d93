#include "server/sequencer/carried_intake.h"

namespace metalog {

// These don't wait in the Eraser's line. That waits for a replica's report, and the replicas wait for these.
void CarriedIntake::on_carried(Address from, wire::Carried carried) {
  const State& tip = raft_.tip();
  if (tip.incarnations().last_restore() != carried.restore) return;
  if (carried.is_empty() && role_of(from) == Role::kSequencer) done_.insert(from);
  if (carried.last_fence > tip.last_fence()) {
    ObjectTerms terms = tip.object_terms();
    terms.fence_offset += carried.last_fence - tip.last_fence();
    raft_.propose(entry::SetObjectTerms{terms});
  }
  std::erase_if(carried.erasures, [&](const Erasure& erasure) {
    return erasure.upto > tip.tail() || tip.erasures().covers(erasure.tag, erasure.upto);
  });
  if (!carried.erasures.empty())
    raft_.propose(entry::Erase{tip.erasures().compacted(), std::move(carried.erasures)});
}

const Member* CarriedIntake::awaited() const {
  if (!raft_.tip().is_newly_restored()) return nullptr;
  for (const Address sequencer : raft_.sequencers()) {
    if (!done_.contains(sequencer)) return raft_.tip().member_at(sequencer);
  }
  return nullptr;
}

std::string CarriedIntake::obstacle() const {
  const Member* sequencer = awaited();
  if (sequencer == nullptr) return "";
  return text("the restored cluster waits for ", sequencer->name,
              " to pass on the erasures that its host has found: start it, or remove it");
}

}  // namespace metalog

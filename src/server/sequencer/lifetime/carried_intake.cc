#include "server/sequencer/lifetime/carried_intake.h"

#include "server/ordering/stumps.h"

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
    return erasure.upto > tip.tail() || is_in_force(erasure, tip.erasures());
  });
  if (!carried.erasures.empty())
    raft_.propose(entry::Erase{tip.erasures().compacted(), std::move(carried.erasures)});
}

bool CarriedIntake::admits_report_of(Address loop) {
  if (!raft_.tip().is_newly_restored()) return true;
  done_.insert(with_loop(loop, 0));
  return obstacle().empty();
}

std::string CarriedIntake::obstacle() const {
  const State& tip = raft_.tip();
  if (!tip.is_newly_restored()) return "";
  for (const Address sequencer : raft_.sequencers()) {
    if (!done_.contains(sequencer)) {
      return text("the restored cluster waits for ", tip.member_at(sequencer)->name,
                  " to pass on the erasures that its host has found: start it, or remove it");
    }
  }
  const size_t nodes = std::ranges::count(tip.members(), Role::kStorage, &Member::role);
  const size_t needed = std::min(nodes, tip.f() + 1);
  if (std::cmp_greater_equal(std::ranges::count(done_, Role::kStorage, role_of), needed)) return "";
  return text("the restored cluster waits for ", needed,
              " storage nodes to pass on the erasures that their hosts have found: start them");
}

}  // namespace metalog

#include "server/ordering/policies.h"

#include <algorithm>

namespace metalog {
namespace {

template <class Limit>
Limit longer(Limit a, Limit b) {
  return a == Limit{} || b == Limit{} ? Limit{} : std::max(a, b);
}

Retention longer_of_each(const Retention& a, const Retention& b) {
  return {longer(a.age, b.age), longer(a.size_bytes, b.size_bytes), longer(a.forget_age, b.forget_age)};
}

}  // namespace

const entry::Declaration* Policies::declared_by(Address sequencer) const {
  const auto found = std::ranges::find(declarations, sequencer,
                                       [](const entry::Declaration& known) { return known.boot.address; });
  return found == declarations.end() ? nullptr : &*found;
}

void Policies::decide(const std::vector<Member>& members) {
  std::vector<Address> sequencers;
  for (const Member& member : members) {
    if (member.role == Role::kSequencer) sequencers.push_back(member.address());
  }
  std::erase_if(declarations, [&](const entry::Declaration& known) {
    return std::ranges::count(sequencers, known.boot.address) == 0;
  });
  Policy decided = declarations.empty() ? Policy() : declarations.front().policy;
  for (const auto& [boot, policy] : declarations) {
    decided.retention = longer_of_each(decided.retention, policy.retention);
    decided.rebuild_after = std::max(decided.rebuild_after, policy.rebuild_after);
    if (policy.pins != declarations.front().policy.pins) decided.pins = in_effect.pins;
  }
  if (declarations.size() < sequencers.size()) decided.retention = {};
  in_effect = std::move(decided);
}

}  // namespace metalog

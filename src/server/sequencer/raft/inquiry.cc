#include "server/sequencer/raft/inquiry.h"

#include <algorithm>
#include <boost/algorithm/string/join.hpp>

namespace metalog::raft {

Inquiry::Inquiry(Env& env, const Log& log, std::vector<entry::Boot> electors, uint64_t round,
                 const std::set<std::string>& excused)
    : env_(env), log_(log), electors_(std::move(electors)), excused_(excused) {
  State state = log.committed();
  add_panel_of(state);
  // With an entry that doesn't apply, the candidate halts on taking office.
  while (state.index() < log.last() && state.apply(log.at(state.index() + 1))) {
    if (names_witnesses(log.at(state.index()))) add_panel_of(state);
  }
  ask_ = {env.boot, round, state.panel().history, {log.last_term(), log.last()}};
  f_ = state.f();
  ask();
}

void Inquiry::add_panel_of(const State& state) {
  for (const WitnessSet& set : state.panel().sets) {
    sets_.insert(set);
    for (const Address loop : set) {
      if (const Member* node = state.member_at(loop)) witnesses_[loop].node = *node;
    }
  }
}

void Inquiry::ask() const {
  for (const auto& [loop, witness] : witnesses_) {
    if (!owes(witness) && witness.end <= ask_.end) continue;
    env_.introduce(witness.node);
    env_.send(loop, ask_);
  }
}

void Inquiry::on_answer(Address loop, const wire::TellKept& tell) {
  const auto found = witnesses_.find(loop);
  if (found == witnesses_.end() || tell.asker != ask_.asker || tell.round != ask_.round) return;
  Witness& witness = found->second;
  witness.has_answered = true;
  // A log with no cut is no reason to trust a blank one: the sequencers may have lost the first ones.
  witness.counts |= !tell.is_blank;
  witness.era = std::max(witness.era, tell.era);
  // Its disk may have been emptied since an answer that counted.
  if (tell.end < witness.end) return;
  witness.end = tell.end;
  witness.entries.assign(tell.entries.begin(), tell.entries.end());
}

bool Inquiry::owes(const Witness& witness) const {
  return ask_.era == 0 ? !witness.counts : witness.era < ask_.era;
}

// If more than f of a set are blank, it waits only for those that haven't answered. No more is to be learned.
std::vector<std::string> Inquiry::lacking() const {
  for (const WitnessSet& set : sets_) {
    size_t given = 0;
    std::vector<std::string> names;
    for (const Address loop : set) {
      const auto found = witnesses_.find(loop);
      if (found == witnesses_.end()) continue;
      const Witness& witness = found->second;
      if (!owes(witness)) {
        ++given;
      } else if (!excused_.contains(witness.node.name) && (ask_.era > 0 || !witness.has_answered)) {
        names.push_back(witness.node.name);
      }
    }
    if (!names.empty() && given < (ask_.era == 0 ? witnesses_to_hear(set, f_) : witnesses_to_write(set, f_)))
      return names;
  }
  return {};
}

const Inquiry::Witness* Inquiry::find_newer() const {
  const auto found =
      std::ranges::find_if(witnesses_, [&](const auto& item) { return item.second.end > ask_.end; });
  return found == witnesses_.end() ? nullptr : &found->second;
}

std::optional<Campaign::Branch> Inquiry::newer_branch() const {
  for (const auto& [loop, witness] : witnesses_) {
    if (witness.end <= ask_.end || witness.entries.size() > witness.end.index.value) continue;
    const MetaIndex before = witness.end.index - witness.entries.size();
    const MetaIndex previous = std::max(before, log_.commit());
    if (previous > log_.last() || previous >= witness.end.index) continue;
    Campaign::Branch branch{previous,
                            {witness.entries.end() - static_cast<ptrdiff_t>(witness.end.index - previous),
                             witness.entries.end()}};
    uint64_t hash = log_.hash_at(previous);
    const auto continues = [&](Bytes entry) {
      const std::optional<EntryHeader> header = verify_entry(entry, hash);
      if (header) hash = header->hash;
      return header && !is_abridged(entry);
    };
    if (std::ranges::all_of(branch.entries, continues) &&
        header_of(branch.entries.back()).term == witness.end.term)
      return branch;
  }
  return std::nullopt;
}

std::optional<Term> Inquiry::poll() {
  if (sets_.empty()) return Term();
  if (find_newer() != nullptr || !lacking().empty()) return std::nullopt;
  if (ask_.era > 0) return Term(ask_.era * wire::kTermsInEra);
  ask_.era = wire::era_of(log_.term()) + 1;
  for (const auto& [loop, witness] : witnesses_) ask_.era = std::max(ask_.era, witness.era + 1);
  ask();
  return std::nullopt;
}

std::string Inquiry::obstacle() const {
  if (const Witness* witness = find_newer()) {
    return text(
        "storage node ", witness->node.name,
        " has seen entries that every sequencer lacks, so their folders are old or restored: put back "
        "their newest folders, or finish the restore. Keep the storage nodes' folders");
  }
  const std::vector<std::string> names = lacking();
  if (names.empty()) return "";
  return text("all sequencers have restarted, so it needs more of these witnesses: start ",
              boost::join(names, ", "), ". If ", names.front(),
              " is dead, and the sequencers' folders are no old copies, run `metalog member excuse ",
              names.front(), '`');
}

}  // namespace metalog::raft

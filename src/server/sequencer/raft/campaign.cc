#include "server/sequencer/raft/campaign.h"

namespace metalog::raft {

Campaign::Campaign(const VoteRequest& request, const std::vector<Address>& sequencers) : request_(request) {
  for (const Address sequencer : sequencers) ballots_.push_back({.from = sequencer});
}

void Campaign::begin_voting(uint64_t round, Term least) {
  CHECK(request_.pre && round > request_.round);
  request_.pre = false;
  request_.round = round;
  request_.term = std::max(request_.term, least);
  for (Ballot& ballot : ballots_) ballot = {.from = ballot.from, .pre_vote_boot = ballot.boot};
}

void Campaign::ask(Env& env) const {
  for (const Ballot& ballot : ballots_) {
    if (ballot.from != env.self && !ballot.granted) env.send(ballot.from, request_);
  }
}

void Campaign::count(Address from, const VoteReply& reply) {
  if (!reply.granted || reply.asker != request_.boot || reply.round != request_.round) return;
  for (Ballot& ballot : ballots_) {
    if (ballot.from == from)
      ballot = {from, ballot.pre_vote_boot, reply.boot, true, reply.voter, reply.lineage.newest};
  }
  for (const Bytes entry : reply.entries) {
    if (entry.size() > kEntryHeaderBytes && !is_abridged(entry)) entries_.emplace(entry);
  }
}

std::optional<Campaign::Branch> Campaign::later_branch(const Log& log) const {
  for (auto last = entries_.begin(); last != entries_.end(); ++last) {
    if (header_of(*last).term <= log.last_term()) continue;
    std::deque<std::string> chain;
    const auto precedes = [&](Bytes entry) {
      return verify_entry(chain.front(), header_of(entry).hash).has_value();
    };
    for (auto first = last; first != entries_.end() && chain.size() < entries_.size();
         first = std::ranges::find_if(entries_, precedes)) {
      chain.push_front(*first);
      for (MetaIndex previous = log.commit(); previous <= log.last(); ++previous) {
        if (verify_entry(*first, log.hash_at(previous))) return Branch{previous, std::move(chain)};
      }
    }
  }
  return std::nullopt;
}

bool Campaign::won_by_voters(Address self, const Log& log) const {
  size_t voters = 0;
  for (const Ballot& ballot : ballots_) {
    const bool counts = ballot.voter && log.admits({ballot.from, ballot.boot}, ballot.commit);
    if (counts) ++voters;
    if (ballot.from == self && !counts) return false;
  }
  return voters >= majority_of(ballots_.size());
}

std::vector<entry::Boot> Campaign::won_by_all() const {
  std::vector<entry::Boot> boots;
  for (const Ballot& ballot : ballots_) {
    if (!ballot.granted || (!request_.pre && ballot.boot != ballot.pre_vote_boot)) return {};
    boots.push_back({ballot.from, ballot.boot});
  }
  return boots;
}

}  // namespace metalog::raft

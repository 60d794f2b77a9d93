// When to campaign, and whom to vote for.
#include <algorithm>
#include <tuple>

#include "common/base/backoff.h"
#include "server/sequencer/raft/raft.h"

namespace metalog::raft {
namespace {

constexpr Duration kElectionTimeout = 120ms;
// No pre-vote is granted this soon after word from a leader.
constexpr Duration kLoyalty = 90ms;
constexpr Duration kStagger = 15ms;
constexpr Duration kAskInterval = 15ms;
// Pre-votes change nothing, so one round of them can stay open for a slow network.
constexpr Duration kPreVoteLife = 1s;
constexpr int kMaxDoublings = 5;

}  // namespace

bool Raft::has_leader() const { return leading() || clock_.now() - leader_heard_ < kLoyalty; }

// An election takes a sync and two round trips, however slow those are.
Duration Raft::patience(Duration base) const {
  return doubled(base, std::max(fruitless_terms_ - 1, 0), kMaxDoublings);
}

// Sequencers take turns, beginning after the last leader, so votes seldom split.
Duration Raft::stagger() const {
  const auto place = [&](Address address) {
    return static_cast<size_t>(std::ranges::find(sequencers_, address) - sequencers_.begin());
  };
  const size_t count = sequencers_.size() + 1;
  const size_t turn = (place(env_.self) + count - place(leader_) - 1) % count;
  return kStagger * static_cast<int>(turn) + env_.random.between(0ms, kStagger / 3);
}

void Raft::wait_for_leader() { campaign_at_ = clock_.now() + patience(kElectionTimeout + stagger()); }

// A wrong guess does no harm: those who still hear the leader refuse the pre-vote.
void Raft::miss_leader() {
  leader_heard_ = Time{};
  campaign_at_ = clock_.now() + stagger();
}

void Raft::step_election() {
  const bool term_durable = log_.durable_term() == log_.term();
  if (unsent_vote_ && term_durable) {
    CHECK(voted_for_ && unsent_vote_->term == log_.term());
    env_.send(voted_for_->address, vote_reply(*unsent_vote_, true));
    unsent_vote_.reset();
  }
  // It would take the others' votes round after round, and never get to count its own.
  if (disk_wait() >= kElectionTimeout) campaign_at_ = std::max(campaign_at_, clock_.now() + kAskInterval);
  if (clock_.now() >= campaign_at_) begin_pre_vote();
  if (!campaign_) return;

  const VoteRequest& request = campaign_->request();
  // Those who vote for it give up their salvage, so what it took from them must be durable first.
  const bool is_fit = voter_ || (!log_.lacks_committed() && log_.durable() == log_.last());
  if (request.pre ? is_fit : term_durable) campaign_->count(env_.self, vote_reply(request, true));
  const bool by_voters = campaign_->won_by_voters(env_.self, log_);
  const std::vector<entry::Boot> all = by_voters ? std::vector<entry::Boot>() : campaign_->won_by_all();
  if (by_voters || !all.empty()) {
    if (!request.pre) return take_office(all);
    if (by_voters) {
      begin_vote();
    } else if (!take_branch(campaign_->later_branch(log_))) {
      ask_storage(all);
    }
  }
  if (campaign_ && clock_.now() >= ask_at_) {
    campaign_->ask(env_);
    if (inquiry_ && campaign_->request().pre) inquiry_->ask();
    ask_at_ = clock_.now() + kAskInterval;
  }
}

// The witnesses come first, since what they keep may be the very entries that a consent needs.
void Raft::ask_storage(const std::vector<entry::Boot>& electors) {
  if (!inquiry_ || inquiry_->electors() != electors)
    inquiry_.emplace(env_, log_, electors, ++rounds_, excused_);
  if (take_branch(inquiry_->newer_branch()))
    return env_.log(Severity::kInfo, text("takes the entries up to ", log_.last(), " from a witness"));
  const std::optional<Term> least = inquiry_->poll();
  if (has_consent() && least) begin_vote(*least);
}

void Raft::forget_storages_answers() {
  consent_.reset();
  inquiry_.reset();
}

bool Raft::has_consent() {
  if (sequencers_.size() > kMostThatNeedConsent) return true;
  if (!consent_) {
    Result<State> tip = log_.tip();
    if (!tip) return true;  // It halts on taking office.
    consent_.emplace(env_, std::move(*tip), setup_.members, excused_);
  }
  return consent_->given();
}

std::string Raft::take_excuse(const std::string& name, bool is_for_consent) {
  if (!is_for_consent && sequencers_.size() <= kMostThatNeedConsent) {
    return text("its metalog names only ", sequencers_.size(),
                " of the file's sequencers, so its folder may be an old copy: start them all. Take any that "
                "isn't a member out of the file");
  }
  // An election still waits for a witness whose removal it doesn't know to be committed.
  std::vector<Member> named = members();
  std::ranges::copy(log_.committed().members(), std::back_inserter(named));
  const auto node = std::ranges::find(named, name, &Member::name);
  if (node == named.end() || node->role != Role::kStorage)
    return text("its metalog has no storage node named '", name, "'");
  if (consent_ && consent_->is_refused()) return "no excuse counts, since " + consent_->obstacle();
  if (awaits_first_commit() && excused_.insert(name).second)
    env_.log(Severity::kWarning, text("an operator has excused ", name, " from this election"));
  return "";
}

void Raft::begin_pre_vote() {
  campaign_.reset();
  campaign_at_ = clock_.now() + kPreVoteLife;
  // Only a damaged message can have brought the last term.
  if (retired_ || log_.term() == Term::max() || std::ranges::count(sequencers_, env_.self) == 0) return;
  if (spares_its_disk()) return;
  if (take_salvaged(log_.salvage().sequel(log_.last(), log_.hash_at(log_.last())))) return;
  if (take_salvaged(log_.salvage().rivals(log_.last(), log_.last_term()))) return;
  campaign_.emplace(VoteRequest{log_.term() + 1, true, env_.boot, ++rounds_, log_.last_term(), log_.last(),
                                log_.committed().lineage(), log_.hash_at(log_.last())},
                    sequencers_);
  ask_at_ = clock_.now();
}

// By the hash chain, its log is then one that some leader had, as if that leader's message had come late.
bool Raft::take_salvaged(const std::vector<Bytes>& entries) {
  bool took = false;
  for (const Bytes entry : entries) {
    // It replaces nothing that a leader may count on.
    const MetaIndex fixed = voter_ ? log_.last() : std::max(log_.commit(), matched_);
    const bool is_later = entry.size() > kEntryHeaderBytes && header_of(entry).term > log_.last_term();
    MetaIndex previous = log_.last();
    while (is_later && previous > fixed && !verify_entry(entry, log_.hash_at(previous)))
      previous = previous - 1;
    took |= log_.put(previous + 1, entry);
  }
  if (took) campaign_with_new_log();
  return took;
}

// A newer log may be left only on witnesses, or damage may have spread it over several sequencers. Even a
// voter may take it, since its leader had all that was committed in this log's terms.
bool Raft::take_branch(const std::optional<Campaign::Branch>& branch) {
  if (!branch) return false;
  // Then no leader counts on the entries that it replaces.
  enter_term(std::max(log_.term() + 1, header_of(branch->entries.back()).term));
  MetaIndex index = branch->previous;
  for (const std::string& entry : branch->entries) CHECK(log_.put(++index, entry));
  campaign_with_new_log();
  return true;
}

void Raft::campaign_with_new_log() {
  read_members();
  campaign_.reset();
  forget_storages_answers();
  campaign_at_ = clock_.now();
}

void Raft::begin_vote(Term least) {
  CHECK(campaign_ && campaign_->request().term > log_.term());  // A newer term would have ended it.
  Campaign campaign = std::move(*campaign_);
  campaign.begin_voting(++rounds_, least);
  enter_term(campaign.request().term);
  voted_for_ = {env_.self, env_.boot};
  campaign_ = std::move(campaign);
  ask_at_ = clock_.now();
}

void Raft::on_vote_request(Address from, const VoteRequest& request) {
  if (spares_its_disk() || is_stranger(from, request.lineage)) return;
  const bool no_older =
      std::tuple(request.last_term, request.last) >= std::tuple(log_.last_term(), log_.last());
  const Salvage& salvage = log_.salvage();
  const std::vector<Bytes> sequel = salvage.sequel(request.last, request.last_hash);
  const bool up_to_date = no_older && sequel.empty() && !salvage.proves_loss(request.last, request.last_term);
  if (request.pre) {
    VoteReply reply = vote_reply(request, up_to_date && request.term > log_.term() && !has_leader());
    if (!reply.granted)
      reply.entries = sequel.empty() ? salvage.rivals(request.last, request.last_term) : sequel;
    // It can't stand with its own log, and the asker's has yet to remove it.
    if (!no_older && std::ranges::count(sequencers_, env_.self) == 0)
      reply.entries = log_.entries_after(request.lineage.newest);
    env_.send(from, reply);
    // The asker can't win, and this one may.
    const bool undecided = !has_leader() && !campaign_ && following_;
    if (!up_to_date && undecided) campaign_at_ = std::min(campaign_at_, clock_.now() + stagger());
    return;
  }
  enter_term(request.term);
  const entry::Boot asker{from, request.boot};
  if (!up_to_date || request.term < log_.term() || voted_for_.value_or(asker) != asker) {
    return env_.send(from, vote_reply(request, false));
  }
  log_.drop_salvage();
  unsent_vote_ = request;
  if (std::exchange(voted_for_, asker) == asker) return;
  campaign_.reset();
  wait_for_leader();
}

void Raft::on_vote_reply(Address from, const VoteReply& reply) {
  if (reply.asker != env_.boot || is_stranger(from, reply.lineage)) return;
  enter_term(reply.term);
  if (campaign_ && campaign_->request().pre && !reply.granted) take_salvaged(reply.entries);
  if (campaign_) campaign_->count(from, reply);
}

VoteReply Raft::vote_reply(const VoteRequest& request, bool granted) const {
  VoteReply reply{
      log_.term(), request.boot, request.round, granted, voter_, env_.boot, log_.committed().lineage()};
  if (request.pre && granted) reply.entries = log_.newest_entries(request.lineage.newest);
  return reply;
}

}  // namespace metalog::raft

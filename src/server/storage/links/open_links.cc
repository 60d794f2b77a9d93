#include "server/storage/links/open_links.h"

namespace metalog::storage {
namespace {

constexpr Duration kReviewInterval = 100ms;
// A home announces that it gave up, so asking is for when that got lost. It must come later than a record
// does under load, or the questions would keep that load up.
constexpr Duration kPatience = 500ms;
constexpr size_t kUnlistedQuestionsForHome = 256;  // In one review.
constexpr size_t kMaxSpares = 4;

}  // namespace

void OpenLinks::add(StoredLink stored) {
  CHECK(links_.empty() || links_.rbegin()->first < stored.offset);
  OpenLink& link = links_.try_emplace(links_.end(), stored.offset)->second;
  static_cast<StoredLink&>(link) = std::move(stored);
  link.maybe_unlisted = link.header.age.tail < context_.state().unlisted_through();
  link.ask_at = context_.env.now + kPatience;
  by_attempt_.emplace(link.header.attempt, &link);
  count(link);
}

void OpenLinks::place(Offset first, uint64_t position) {
  for (auto next = links_.rbegin(); next != links_.rend() && next->first >= first; ++next) {
    OpenLink& link = next->second;
    if (link.has_number()) uncount(link);
    link.location.position += position;
    if (link.has_number()) count(link);
  }
}

void OpenLinks::count(const OpenLink& link) {
  undecided_ += link.outcome ? 0 : 1;
  if (link.outcome && link.outcome->given_up()) return;
  for (const TagKey& tag : link.tags) {
    const auto [found, is_new] = by_tag_.try_emplace(tag);
    if (is_new && !spares_.empty()) {
      found->second = std::move(spares_.back());
      spares_.pop_back();
    }
    found->second.add(link);
  }
}

void OpenLinks::uncount(const OpenLink& link) {
  undecided_ -= link.outcome ? 0 : 1;
  if (link.outcome && link.outcome->given_up()) return;
  for (const TagKey& tag : link.tags) {
    const auto found = by_tag_.find(tag);
    CHECK(found != by_tag_.end());
    found->second.remove(link);
    if (!found->second.empty()) continue;
    if (spares_.size() < kMaxSpares) spares_.push_back(std::move(found->second));
    by_tag_.erase(found);
  }
}

void OpenLinks::set_outcome(OpenLink& link, const Outcome& outcome) {
  if (link.outcome && link.outcome->seq == outcome.seq) return;
  uncount(link);
  link.outcome = outcome;
  count(link);
  ++news_;
}

void OpenLinks::decide(OpenLink& link, const Outcome& outcome) {
  CHECK(!link.outcome);
  set_outcome(link, outcome);
  unlogged_.push_back(link.offset);
}

const TagLinks* OpenLinks::find(const TagKey& tag) const {
  const auto found = by_tag_.find(tag);
  return found == by_tag_.end() ? nullptr : &found->second;
}

const OpenLink* OpenLinks::find(const Attempt& attempt) const {
  const auto found = by_attempt_.lower_bound(attempt);
  return found == by_attempt_.end() || found->first != attempt ? nullptr : found->second;
}

void OpenLinks::add_outcome(const OutcomeEntry& outcome_entry, Offset offset) {
  const auto found = links_.find(outcome_entry.link);
  if (found == links_.end()) return;
  set_outcome(found->second, outcome_entry.outcome);
  found->second.outcome_at = offset;
}

void OpenLinks::truncate(Offset end) {
  while (!links_.empty() && links_.rbegin()->first >= end) erase(std::prev(links_.end()));
  for (auto& [offset, link] : links_) {
    if (link.outcome_at >= end) link.outcome_at = Offset::max();
  }
  ++news_;
}

SeqNum OpenLinks::close(Offset offset, std::vector<TaggedPosting>& indexed) {
  indexed.clear();
  const auto found = links_.find(offset);
  if (found == links_.end()) return {};
  const OpenLink& link = found->second;
  CHECK(link.outcome);  // Its outcome was noted when the batch arrived.
  const SeqNum seq = link.outcome->seq;
  if (link.has_number()) {
    Posting posting = link.posting();
    const IdHashes id = further_id_hashes(link.home_tag, link.id_hash);
    posting.id_hash = id.hash;
    posting.id_check = id.check;
    for (const TagKey& tag : link.tags) {
      context_.index.add(shard_, tag, posting);
      indexed.push_back({tag, posting});
    }
  }
  erase(found);
  return seq;
}

void OpenLinks::erase(std::map<Offset, OpenLink>::iterator link) {
  uncount(link->second);
  auto place = by_attempt_.lower_bound(link->second.header.attempt);
  while (place->second != &link->second) ++place;
  by_attempt_.erase(place);
  links_.erase(link);
}

void OpenLinks::learn(SeqNum through, bool complete) {
  CHECK(through >= known_through_);
  if (undecided_ > 0) {
    const ShardLinks& listed = context_.state().shard(shard_).links;
    // The State may have dropped a completion for an outcome that this log has yet to settle.
    if (through == known_through_ || (!complete && known_through_ < listed.closed_through)) return;
    for (const Completion& completion : listed.completions_after(known_through_)) {
      if (completion.seq > through) break;
      take(completion);
    }
    ++news_;
  }
  known_through_ = through;
}

void OpenLinks::take(const Completion& completion) {
  Attempt end = completion.attempt();
  end.counter += completion.count;
  for (auto next = by_attempt_.lower_bound(completion.attempt());
       next != by_attempt_.end() && next->first < end;) {
    const auto& [attempt, link] = *next;
    if (!link->outcome)
      decide(*link, {completion.seq + (attempt.counter - completion.counter), completion.time_ms});
    while (next != by_attempt_.end() && next->first == attempt) ++next;  // Later copies will be given up.
  }
}

std::optional<wire::ClosedLinks> OpenLinks::closed() const {
  const SeqNum unlisted_through = context_.state().unlisted_through();
  wire::ClosedLinks closed{shard_, known_through_,
                           unlisted_through != SeqNum() && known_through_ >= unlisted_through};
  const ShardLinks& listed = context_.state().shard(shard_).links;
  if (!listed.is_advanced_by(closed)) return std::nullopt;
  for (const auto& [tag, links] : by_tag_) {
    if (!links.postings().empty())
      closed.through = std::min(closed.through, links.postings().front().seq - 1);
  }
  const auto is_old = [&](const auto& item) { return item.second.header.age.tail < unlisted_through; };
  closed.unlisted = closed.unlisted && !listed.unlisted_closed && std::ranges::none_of(links_, is_old);
  return listed.is_advanced_by(closed) ? std::optional(closed) : std::nullopt;
}

void OpenLinks::take_over() {
  unlogged_.clear();
  for (const auto& [offset, link] : links_) {
    if (link.outcome) unlogged_.push_back(offset);
  }
  review_soon();
}

std::vector<OutcomeEntry> OpenLinks::take_outcomes() {
  std::vector<OutcomeEntry> outcome_entries;
  for (const Offset offset : unlogged_) {
    const auto found = links_.find(offset);
    if (found == links_.end() || found->second.outcome_at != Offset::max()) continue;
    CHECK(found->second.outcome);
    outcome_entries.push_back({offset, *found->second.outcome});
  }
  unlogged_.clear();
  return outcome_entries;
}

void OpenLinks::give_up_if_ended(OpenLink& link) {
  if (!link.outcome && !link.maybe_unlisted && link.latest <= known_through_) decide(link, Outcome{});
}

void OpenLinks::review() {
  if (undecided_ == 0 || !context_.due(review_at_)) return;
  ++reviews_;
  for (auto begin = by_attempt_.begin(); begin != by_attempt_.end();) {
    const auto end = by_attempt_.upper_bound({begin->first.home, Epoch::max(), UINT64_MAX});
    review(std::exchange(begin, end), end);
  }
  context_.wake_at(review_at_ = context_.env.now + kReviewInterval);
}

void OpenLinks::review(ByAttempt::iterator begin, ByAttempt::iterator end) {
  const ShardId home_id = begin->first.home;
  const ShardState& home = context_.state().shard(home_id);
  const Time now = context_.env.now;
  size_t questions = 0;
  bool overdue = false;
  for (auto next = begin; next != end; ++next) {
    const auto& [attempt, link] = *next;
    if (attempt.epoch < home.epoch) link->latest = std::min(link->latest, context_.state().tail());
    give_up_if_ended(*link);
    if (link->outcome) continue;
    overdue |= attempt.epoch == home.epoch && link->ask_at <= now;
    if (!link->maybe_unlisted || home.replicas.empty() || ++questions > kUnlistedQuestionsForHome) continue;
    context_.send(home.replicas[reviews_ % home.replicas.size()],
                  AskOutcome{home_id, shard_, link->offset, attempt, link->home_tag, link->id_hash});
  }
  if (!overdue || home.primary == Address()) return;
  const Way way = unanswered_.insert(home_id).second ? Way::kRiding : Way::kDirect;
  context_.send(home.primary, home_id, way, AskEnded{home_id, shard_, way});
  const Time again = now + kPatience + context_.link_router.timeout(home.primary, way);
  for (auto next = begin; next != end; ++next) next->second->ask_at = again;
}

void OpenLinks::on_ended(const TellEnded& told) {
  unanswered_.erase(told.home);
  for (const AttemptRange& range : told.ended) {
    const Attempt end{told.home, told.epoch, range.end};
    for (auto next = by_attempt_.lower_bound({told.home, told.epoch, range.begin});
         next != by_attempt_.end() && next->first < end; ++next) {
      next->second->latest = std::min(next->second->latest, told.latest);
      give_up_if_ended(*next->second);
    }
  }
}

void OpenLinks::on_outcome(const TellOutcome& told) {
  const auto found = links_.find(told.link);
  if (found == links_.end() || found->second.header.attempt != told.attempt || found->second.outcome) return;
  OpenLink& link = found->second;
  if (!told.outcome.given_up()) return decide(link, told.outcome);
  // The sender may have missed the record because it has dropped its outcome. Then this link's outcome was
  // ordered before that, under a primary that this one has yet to hear of.
  if (context_.state().index() < told.dropped_by) return;
  uncount(link);
  link.maybe_unlisted = false;
  count(link);
  ++news_;
  give_up_if_ended(link);
}

}  // namespace metalog::storage

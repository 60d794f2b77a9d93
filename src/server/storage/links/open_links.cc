#include "server/storage/links/open_links.h"

#include "server/storage/index/order.h"

namespace metalog::storage {
namespace {

// A home shard announces that it gave up, and hints show the rest, so asking is for when those got lost.
// It must come later than a record does under load, or the questions would keep that load up.
constexpr Duration kPrimaryPatience = 500ms;
constexpr Duration kFollowerPatience = 2s;

void take_question_back(const OpenLink& link) {
  if (const auto question = link.question.lock()) question->reset();
}
// Hints and reports take different ways to the leader, so a cut may overtake its hints.
constexpr Duration kLateHints = 10ms;

}  // namespace

void OpenLinks::add(StoredLink stored) {
  CHECK(links_.empty() || links_.rbegin()->first < stored.offset);
  OpenLink& link = links_.try_emplace(links_.end(), stored.offset)->second;
  static_cast<StoredLink&>(link) = std::move(stored);
  const State& state = context_.state();
  // A record enters its home shard only after its links are ordered.
  const bool is_ordered = link.offset < ordered();
  link.not_through = is_ordered ? link.header.age.tail : state.tail();
  if (is_ordered) next_ask_ = {};
  link.home_searched = link.header.home_from;
  link.place = undecided_.size();
  undecided_.push_back(&link);
  for (const TagKey& tag : link.tags) {
    TagLinks& of_tag = by_tag_[tag];
    of_tag.links.push_back(&link);
    count_undecided(link, of_tag.summary);
  }
  by_attempt_.try_emplace(link.header.attempt, &link);
}

void OpenLinks::count_undecided(const OpenLink& link, LinkSummary& summary) const {
  summary.undecided = true;
  if (link.offset >= ordered()) {
    summary.first_unordered = std::min(summary.first_unordered, link.offset);
  } else {
    summary.not_through = std::min(summary.not_through, link.not_through);
  }
  const Age& age = link.header.age;
  if (link.header.conditional)
    summary.oldest_condition = std::min(age, summary.oldest_condition.value_or(age));
}

const LinkSummary* OpenLinks::summarize(const TagKey& tag) const {
  const auto found = by_tag_.find(tag);
  if (found == by_tag_.end()) return nullptr;
  auto& [links, summary, summarized_at] = found->second;
  if (std::exchange(summarized_at, version()) == version()) return &summary;
  summary = {.postings = std::move(summary.postings)};
  summary.postings.clear();
  for (const OpenLink* link : links) {
    if (!link->outcome) {
      count_undecided(*link, summary);
    } else if (!link->outcome->given_up()) {
      summary.postings.push_back({link->outcome->seq, link->outcome->time_ms, link->location});
    }
  }
  tag_index::sort_by_seq(summary.postings);
  return &summary;
}

const OpenLink* OpenLinks::find(const Attempt& attempt) const {
  const auto found = by_attempt_.find(attempt);
  return found == by_attempt_.end() ? nullptr : found->second;
}

SeqNum OpenLinks::closed_through(std::optional<ShardId> home) const {
  SeqNum through = SeqNum::max();
  for (const auto& [offset, link] : links_) {
    if ((home && link.header.attempt.home != *home) || (link.outcome && link.outcome->given_up())) continue;
    through = std::min(through, link.outcome ? link.outcome->seq - 1 : link.not_through);
  }
  return through;
}

void OpenLinks::add_outcome(const OutcomeEntry& outcome_entry, Offset offset) {
  const auto found = links_.find(outcome_entry.link);
  if (found == links_.end()) return;
  found->second.outcome = outcome_entry.outcome;
  found->second.outcome_at = offset;
  ++news_;
}

void OpenLinks::truncate(Offset end) {
  while (!links_.empty() && links_.rbegin()->first >= end) erase(std::prev(links_.end()));
  for (auto& [offset, link] : links_) {
    if (link.outcome_at >= end) link.outcome_at = Offset::max();
  }
  recall_outcomes();
  ++news_;
}

void OpenLinks::recall_outcomes() {
  unlogged_.clear();
  for (const auto& [offset, link] : links_) {
    if (link.outcome) unlogged_.push_back(offset);
  }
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

SeqNum OpenLinks::close(Offset link) {
  const auto found = links_.find(link);
  if (found == links_.end()) return {};
  CHECK(found->second.outcome);  // Its outcome was noted when the batch arrived.
  const Outcome outcome = *found->second.outcome;
  if (!outcome.given_up()) {
    for (const TagKey& tag : found->second.tags) {
      context_.index.add(shard_, tag, {outcome.seq, outcome.time_ms, found->second.location});
    }
  }
  erase(found);
  return outcome.seq;
}

void OpenLinks::erase(std::map<Offset, OpenLink>::iterator link) {
  take_question_back(link->second);
  for (const TagKey& tag : link->second.tags) {
    const auto found = by_tag_.find(tag);
    CHECK(found != by_tag_.end());
    found->second.summarized_at.reset();
    auto& links = found->second.links;
    links.erase(std::find(links.begin(), links.end(), &link->second));
    if (links.empty()) by_tag_.erase(found);
  }
  if (find(link->second.header.attempt) == &link->second) by_attempt_.erase(link->second.header.attempt);
  if (link->second.place != SIZE_MAX) {
    CHECK(undecided_[link->second.place] == &link->second);
    undecided_[link->second.place] = nullptr;
  }
  links_.erase(link);
  if (links_.empty()) undecided_.clear();
}

void OpenLinks::poll(bool primary) {
  if (!primary) unlogged_.clear();
  if (undecided_.empty()) return;
  if (learned_at_ == context_.state().index() && !context_.due(next_ask_)) return;
  learned_at_ = context_.state().index();
  next_ask_ = kNever;
  asking_.clear();
  size_t kept = 0;
  for (OpenLink* link : undecided_) {
    if (link == nullptr) continue;
    if (!link->outcome) learn(*link, primary);
    if (link->outcome) take_question_back(*link);
    link->place = link->outcome ? SIZE_MAX : kept;
    if (!link->outcome) undecided_[kept++] = link;
  }
  undecided_.resize(kept);
  context_.wake_at(next_ask_);
  ++news_;
}

void OpenLinks::learn(OpenLink& link, bool primary) {
  const State& state = context_.state();
  if (link.offset >= ordered()) {
    link.not_through = state.tail();
    return;
  }
  const bool known = read_hints(link);
  if (link.outcome) return unlogged_.push_back(link.offset);
  const Time now = context_.env.now;
  link.quiet_since = std::min(link.quiet_since, now);
  // A batch waits for its slowest link, and a question for each of the others would be most of the load. They
  // are given up together, so one asks for all until that has happened.
  const Age& age = link.header.age;
  if (known && age != given_up_ && !asking_.insert(age.first_attempt).second) return;
  const Duration patience = primary ? kPrimaryPatience : kFollowerPatience;
  link.unknown_since = known ? kNever : std::min(link.unknown_since, now);
  // Every link lacks hints at once, and a follower soon has the outcome from its primary.
  const Time earliest = known || !primary ? link.quiet_since + patience : link.unknown_since + kLateHints;
  const Time due = std::max(earliest, link.asking.next());
  if (due <= now) ask(link);
  next_ask_ = std::min(next_ask_, due <= now ? link.asking.next() : due);
}

bool OpenLinks::read_hints(OpenLink& link) {
  const Attempt& attempt = link.header.attempt;
  const ShardState& home = context_.state().shard(attempt.home);
  const AttemptHint hint = context_.feed.hints().find(attempt, link.home_searched);
  if (hint.kind == AttemptHint::Kind::kNotOrdered) {
    link.not_through = context_.state().tail();
    link.home_searched = std::max(link.home_searched, home.ordered.length);
    if (home.epoch > attempt.epoch) link.outcome = Outcome{};
    return true;
  }
  const SeqRange* seq_range =
      hint.kind == AttemptHint::Kind::kOrdered ? home.seq_range_of(hint.record) : nullptr;
  if (seq_range != nullptr) link.outcome = Outcome{seq_range->seq_of(hint.record), seq_range->time_ms};
  return seq_range != nullptr;
}

void OpenLinks::ask(OpenLink& link) {
  const Attempt& attempt = link.header.attempt;
  link.asking.tried(link.quiet_since = context_.env.now);
  const ShardState& home = context_.state().shard(attempt.home);
  if (!link.question.expired() || home.replicas.empty()) return;
  // The primary knows most, so it is asked first.
  const size_t first = std::ranges::find(home.replicas, home.primary) - home.replicas.begin();
  link.question =
      context_.outcome_line.add(home.replicas[(first + link.questions++) % home.replicas.size()],
                                {attempt.home, shard_, link.offset, attempt, link.home_tag, link.id_hash});
}

void OpenLinks::on_outcome(const TellOutcome& told, bool complete) {
  const auto found = links_.find(told.link);
  if (found == links_.end() || found->second.header.attempt != told.attempt || found->second.outcome) return;
  OpenLink& link = found->second;
  // The sender may have missed the record because it has dropped its outcome. Then this link's outcome was
  // ordered before that, and a replica that lags must take it from the log.
  const bool found_record = told.outcome && !told.outcome->given_up();
  const bool maybe_dropped = told.dropped.through > link.not_through;
  const bool up_to_date = complete && context_.state().index() >= told.dropped.closed_by;
  if (!found_record && maybe_dropped && !up_to_date) return;
  link.outcome = told.outcome;
  if (link.outcome) unlogged_.push_back(link.offset);
  if (link.outcome && link.outcome->given_up()) {
    given_up_ = link.header.age;
    next_ask_ = {};
  }
  link.not_through = std::max(link.not_through, told.not_through);
  // Past the gap, the hints can take over again.
  link.home_searched = std::max(link.home_searched, told.searched);
  ++news_;
}

}  // namespace metalog::storage

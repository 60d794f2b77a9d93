#include "server/sequencer/raft/panel.h"

#include <algorithm>
#include <boost/algorithm/string/join.hpp>
#include <boost/container/small_vector.hpp>

#include "server/sequencer/raft/panel_choice.h"

namespace metalog::raft {
namespace {

constexpr Duration kReviewInterval = 50ms;
constexpr Duration kShareInterval = 50ms;
constexpr Duration kPingInterval = 100ms;
constexpr Duration kSilence = 1s;
// The quickest set gets at least this long before all are asked.
constexpr Duration kLeastPatience = 3ms;
constexpr Duration kFirstAnswersWithin = 150ms;
constexpr Duration kSlowWrite = 300ms;
constexpr Duration kMemoryOfWrites = 10s;
// A disk hangs if it finishes no write while each of the quickest set finishes so many.
constexpr uint64_t kWritesBesideAHungOne = 8;

std::set<Address> sequencers_among(const std::vector<Member>& members) {
  std::set<Address> sequencers;
  for (const Member& member : members) {
    if (member.role == Role::kSequencer) sequencers.insert(member.address());
  }
  return sequencers;
}

}  // namespace

const Panel::Witness& Panel::witness_at(Address loop) const {
  static const Witness kUnasked;
  const auto found = witnesses_.find(loop);
  return found == witnesses_.end() ? kUnasked : found->second;
}

// Only an operator can know that a node is gone for good.
bool Panel::is_awaited(Address loop) const {
  const Member* member = log_.committed().member_at(loop);
  return member != nullptr && !excused_.contains(member->name);
}

bool Panel::is_filled(const WitnessSet& set, const Counts& counts) const {
  const size_t counted = std::ranges::count_if(set, [&](Address loop) { return counts(witness_at(loop)); });
  return counted >= witnesses_to_write(set, log_.committed().f());
}

std::optional<size_t> Panel::find_quorum(const Counts& counts) const {
  for (size_t i = 0; i < sets().size(); ++i) {
    if (const size_t place = (quickest_ + i) % sets().size(); is_filled(sets()[place], counts)) return place;
  }
  for (const WitnessSet& set : sets()) {
    if (std::ranges::any_of(set, [&](Address loop) { return !counts(witness_at(loop)) && is_awaited(loop); }))
      return std::nullopt;
  }
  return quickest_;
}

bool Panel::answers() const {
  return find_quorum([this](const Witness& witness) { return is_heard(witness); }).has_value();
}

bool Panel::answers_without(const std::set<Address>& nodes) const {
  std::set<const Witness*> stopped;
  for (const auto& [loop, witness] : witnesses_) {
    if (nodes.contains(with_loop(loop, 0))) stopped.insert(&witness);
  }
  const auto counts = [&](const Witness& one) {
    return is_up(one) && !one.is_failing && !stopped.contains(&one);
  };
  return find_quorum(counts).has_value();
}

bool Panel::has_failing_witness(const Member& node) const {
  for (uint8_t loop = 0; loop < node.loops; ++loop) {
    if (witness_at(node.address(loop)).is_failing) return true;
  }
  return false;
}

Duration Panel::slow_write() const {
  const Time now = clock_.now();
  const auto took = [&](const Witness& witness) {
    const Duration last = now - witness.wrote_at < kMemoryOfWrites ? witness.last_write : 0s;
    return std::max(last, now - std::min(witness.writing_since, now));
  };
  if (!answers() || find_quorum([&](const Witness& one) { return is_heard(one) && took(one) < kSlowWrite; }))
    return {};
  Duration least = Duration::max();
  for (const auto& [loop, witness] : witnesses_) {
    if (is_heard(witness) && took(witness) >= kSlowWrite) least = std::min(least, took(witness));
  }
  return least;
}

bool Panel::needs_witnesses(Bytes entry) const {
  if (is_cut(entry) || names_witnesses(entry)) return true;
  const std::optional<Entry> decoded = decode_entry(entry);
  const auto* membership = decoded ? std::get_if<entry::Membership>(&*decoded) : nullptr;
  return membership != nullptr && needs_witnesses(*membership);
}

// Sequencers that had lost such changes could lead beside those who have replaced them.
bool Panel::needs_witnesses(const entry::Membership& membership) const {
  const State& state = log_.committed();
  return state.tail() > state.panel().first_tail &&
         sequencers_among(membership.members) != sequencers_among(state.members());
}

bool Panel::allows_next(MetaIndex first) {
  const MetaIndex next = log_.commit() + 1;
  const std::optional<size_t> quorum =
      find_quorum([&](const Witness& witness) { return witness.kept >= std::max(next, first); });
  if (quorum) quickest_ = *quorum;
  const bool waits = !quorum && (needs_witnesses(log_.at(next)) || answers());
  waits_since_ = waits ? std::min(waits_since_, clock_.now()) : kNever;
  return !waits;
}

bool Panel::has_witnessed(MetaIndex entry) const {
  return find_quorum([&](const Witness& witness) { return witness.kept >= entry; }).has_value();
}

bool Panel::is_blocked_for(Duration duration) const {
  if (waits_since_ == kNever || clock_.now() - waits_since_ < duration) return false;
  for (MetaIndex index = log_.commit() + 1; index <= log_.last(); ++index) {
    if (needs_witnesses(log_.at(index))) return true;
  }
  return false;
}

std::string Panel::obstacle() const {
  if (clock_.now() < began_ + kFirstAnswersWithin || answers()) return "";
  std::set<std::string> silent;
  for (const WitnessSet& set : sets()) {
    for (const Address loop : set) {
      if (!is_heard(witness_at(loop)) && is_awaited(loop))
        silent.insert(log_.committed().member_at(loop)->name);
    }
  }
  return text("too few of its witnesses answer: start ", boost::join(silent, ", "),
              ", with empty folders where disks are gone, or else ",
              log_.committed().term() == log_.term()
                  ? "replace or remove those that are dead"
                  : text("run `metalog member excuse ", *silent.begin(), "` for each that is dead"));
}

// For the quickest set's answers, beyond the sequencers'.
Duration Panel::patience() const {
  boost::container::small_vector<Duration, 8> round_trips;
  for (const Address loop : sets()[quickest_]) round_trips.push_back(env_.frames.round_trip(loop));
  std::ranges::sort(round_trips);
  return std::max(kLeastPatience,
                  round_trips[witnesses_to_write(sets()[quickest_], log_.committed().f()) - 1]);
}

Time Panel::send() {
  const Time now = clock_.now();
  Time due = kNever;
  if (!sets().empty()) {
    quickest_ %= sets().size();
    // The other sets get a chance now and then, and the first to answer is the quickest from then on.
    const Duration usual = patience();
    const Time share_at = waits_since_ == kNever ? share_at_ : std::min(share_at_, waits_since_ + usual);
    if (shared_ < log_.last() && now >= share_at) {
      shared_ = log_.last();
      share_at_ = now + kShareInterval;
    }
    if (shared_ < log_.last()) due = share_at;
    // Many frames to a slow loop would slow the leader's frames to all storage.
    for (const Address loop : sets()[quickest_]) {
      if (env_.frames.round_trip(loop) <= env_.tuning.round_trips_behind * usual)
        send_to(loop, witnesses_[loop], log_.last());
    }
  }
  for (const WitnessSet& set : sets()) {
    for (const Address loop : set) send_to(loop, witnesses_[loop], shared_);
  }
  for (auto& [loop, witness] : witnesses_) due = std::min(due, send_to(loop, witness, MetaIndex()));
  return due;
}

Time Panel::send_to(Address loop, Witness& witness, MetaIndex last) {
  const bool is_due = clock_.now() >= witness.ask_at;
  // One that has let a repeat go by gets only repeats, so a paused one has no backlog.
  if (!is_due && (last <= witness.sent || witness.repeats > 1)) return witness.ask_at;
  witness.first_asked_at = std::min(witness.first_asked_at, clock_.now());
  if (is_due || witness.sent == MetaIndex()) {
    if (const Member* member = log_.committed().member_at(loop)) env_.introduce(*member);
  }
  if (is_due && witness.owes_answer) {
    ++witness.repeats;
    // It may have restarted or missed some, and then it needs the earlier entries again.
    witness.sent = MetaIndex();
  }

  wire::Keep keep{env_.self, loop, log_.committed().panel().history, log_.commit()};
  if (last > std::max(witness.sent, log_.base())) {
    keep.first = witness.sent + 1;
    if (const MetaIndex settled = std::min(log_.commit(), last - 1); witness.sent < settled) {
      keep.first = std::max(witness.sent, log_.reach_back(settled)) + 1;
      keep.is_whole = keep.first > witness.sent + 1 || witness.sent <= log_.base();
    }
    for (MetaIndex index = keep.first; index <= last; ++index) keep.entries.push_back(log_.at(index));
    witness.sent = last;
    env_.frames.hurry(loop);
  } else if (!is_due) {
    return witness.ask_at;
  }
  env_.send(loop, keep);
  if (witness.relay != Address() && (witness.repeats > 0 || witness.needs_relay))
    env_.send(witness.relay, keep);
  if (!std::exchange(witness.owes_answer, true) || is_due)
    witness.ask_at = clock_.now() + env_.frames.timeout(loop, witness.repeats);
  return witness.ask_at;
}

void Panel::note_relay(Address loop, Address relay) {
  if (const auto found = witnesses_.find(loop); found != witnesses_.end()) found->second.relay = relay;
}

void Panel::on_answer(Address from, const wire::Kept& kept) {
  const Address loop = kept.witness;
  const auto found = witnesses_.find(loop);
  if (found == witnesses_.end()) return;
  Witness& witness = found->second;
  if (kept.end == wire::kCannotWrite) return void(witness.is_failing = true);
  if (kept.end == wire::kStillWriting) {
    if (witness.writing_since == kNever) {
      witness.writing_since = clock_.now();
      witness.writes_before = quick_writes_;
    }
    witness.repeats = std::min(witness.repeats, 1U);
    witness.ask_at = clock_.now() + kPingInterval;
    witness.silent_at = clock_.now() + kSilence;
    witness.is_blank = kept.is_blank;
    return;
  }
  if (kept.end > wire::LogEnd{log_.term(), log_.last()}) return;
  const Time writing_since = std::exchange(witness.writing_since, kNever);
  const bool has_more = kept.end.term == log_.term() && kept.end.index > witness.kept;
  if (has_more || from == loop) witness.needs_relay = from != loop;
  if (has_more) {
    witness.kept = kept.end.index;
    witness.last_write = clock_.now() - std::min(writing_since, clock_.now());
    witness.wrote_at = clock_.now();
  }
  if (has_more && quickest_ < sets().size()) quick_writes_ += std::ranges::count(sets()[quickest_], loop);
  if (!has_more && witness.kept < witness.sent) return;
  witness.owes_answer = witness.kept < witness.sent;
  witness.repeats = 0;
  witness.is_failing = false;
  witness.ask_at = clock_.now() + (witness.owes_answer ? env_.frames.timeout(loop) : kPingInterval);
  witness.silent_at = clock_.now() + kSilence;
  witness.is_blank = kept.is_blank;
}

bool Panel::is_up(const Witness& witness) const {
  const bool hangs = witness.writing_since < clock_.now() - kSilence &&
                     quick_writes_ - witness.writes_before >
                         kWritesBesideAHungOne * full_replica_count(log_.committed().f());
  return is_heard(witness) && !hangs;
}

bool Panel::may_be_up(const Witness& witness) const {
  return is_up(witness) || witness.first_asked_at > clock_.now() - kSilence;
}

bool Panel::is_fit(const WitnessSet& set, const Counts& is_up) const {
  const size_t f = log_.committed().f();
  const size_t fit = std::ranges::count_if(
      set, [&](Address loop) { return is_up(witness_at(loop)) && !witness_at(loop).is_blank; });
  return fit >= std::max(witnesses_to_write(set, f), witnesses_to_hear(set, f));
}

// Besides those that are named or chosen, it goes on asking those that have failed, to notice their return.
void Panel::ask_only_the_needed() {
  std::set<Address> asked;
  for (const WitnessSet& set : sets()) asked.insert(set.begin(), set.end());
  for (const WitnessSet& set : chosen_) asked.insert(set.begin(), set.end());
  std::erase_if(witnesses_, [&](const auto& item) {
    const bool has_failed = !may_be_up(item.second) || item.second.is_blank;
    return !asked.contains(item.first) && !(has_failed && log_.committed().member_at(item.first) != nullptr);
  });
  for (const Address loop : asked) witnesses_.try_emplace(loop);
}

// A set that doesn't answer leaves the panel, or an election by all would wait for it. But a panel of one set
// would stop every shard with that set, even those that have come back, so a second one stays.
std::optional<entry::SetWitnesses> Panel::review(const State& tip) {
  if (clock_.now() < review_at_ || tip.panel().sets != sets()) return std::nullopt;
  review_at_ = clock_.now() + kReviewInterval;
  const std::vector<WitnessSet> of_shards =
      sets_of_shards(tip, [this](Address loop) { return may_be_up(witness_at(loop)); });
  std::vector<WitnessSet> candidates;
  std::ranges::copy_if(of_shards, std::back_inserter(candidates), [this](const WitnessSet& set) {
    return is_fit(set, std::bind_front(&Panel::may_be_up, this));
  });
  if (candidates != candidates_) chosen_ = choose_sets(tip, candidates_ = std::move(candidates));
  ask_only_the_needed();

  const auto has_answered = [this](const WitnessSet& set) {
    return is_fit(set, std::bind_front(&Panel::is_up, this));
  };
  if (chosen_.empty() || !std::ranges::all_of(chosen_, has_answered) || !answers()) return std::nullopt;
  entry::SetWitnesses wanted{chosen_};
  if (chosen_.size() == 1) {
    std::vector<WitnessSet> staying = chosen_;
    std::ranges::copy_if(sets(), std::back_inserter(staying), [&](const WitnessSet& set) {
      return set != chosen_.front() && std::ranges::count(of_shards, set) > 0;
    });
    wanted.sets = choose_sets(tip, std::move(staying));
  }
  return wanted.sets == sets() ? std::nullopt : std::optional(std::move(wanted));
}

}  // namespace metalog::raft

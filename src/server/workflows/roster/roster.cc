#include "server/workflows/roster/roster.h"

#include "common/base/hash.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kBeatPeriod = 500ms;
// A member is dropped once another has had this many beats since its last. Counting beats needs no clock, so
// an outage of the log drops nobody.
constexpr size_t kMissedBeats = 5;
// An idle member answers another's second beat.
constexpr size_t kOverdueBeats = 3;
constexpr Duration kSilence = 3 * kBeatPeriod;
constexpr Duration kOutOfTouch = kMissedBeats * kBeatPeriod;
// While all are idle, these two come on top of the missed beats.
constexpr client::Milliseconds kWait = 500ms;
constexpr Duration kIdlePeriod = 100ms;
constexpr Duration kCheckPeriod = 4 * kBeatPeriod;
// Hundreds of engines may stand by, and they are needed only if all active ones have died.
constexpr size_t kStandbysLooks = 4;
constexpr Duration kStandbysPause = 100ms;
// Every engine reads every beat, so early ones come at most this often from all dispatchers together.
constexpr Duration kEarlyBeatPeriod = 4ms;
constexpr int kEarlyBeatsInABurst = 8;
// A beat for each new key of a limit would outweigh the workflows' own records, so a steady flow is batched.
constexpr Duration kBatchingPeriod = 50ms;
constexpr size_t kFullBatch = 32;

Bid bid_for(const std::string& pool, const Bids& bids) {
  const auto found = bids.find(pool);
  return found == bids.end() ? Bid() : found->second;
}

bool helps(const Beat& beat) { return !beat.reached.empty() || beat.runs_errands; }

}  // namespace

Roster::Roster(Context& context, Pools& pools, size_t seats, const std::vector<std::string>& note_tags,
               Hooks hooks)
    : context_(context), pools_(pools), seats_(seats), notes_(context, note_tags), hooks_(std::move(hooks)) {
  CHECK(seats_ > 0);
  join();
}

std::optional<size_t> Roster::seat() const {
  const auto found = std::ranges::find(active_, context_.options.name);
  return found == active_.end() || leaving_ ? std::nullopt : std::optional<size_t>(found - active_.begin());
}

bool Roster::is_in_touch() const { return context_.now() < read_at_ + kOutOfTouch; }

// The last beat names the members, so a newcomer needn't wait to hear from each.
void Roster::join() {
  const auto on_tail = [this](const Reply<client::Page>& tail) {
    if (!tail) {
      context_.note_error(tail.error());
      return context_.after(Context::kPause, [this] { join(); });
    }
    position_ = tail->upto;
    context_.log.read(client::Read::latest(kRosterTag), [this](const Reply<client::Page>& page) {
      has_joined_ = true;
      take_members(page ? page->first() : std::nullopt);
      if (!page || page->empty()) guess_until_ = context_.now() + context_.longest_timeout;
      follow();
      keep_beating();
    });
  };
  context_.log.read(client::Read::tail(), on_tail);
}

void Roster::follow() {
  const auto on_reply = [this](const Reply<client::Page>& page) {
    if (page) return on_page(*page);
    if (page.error().code != ErrorCode::kTrimmed) {
      context_.note_error(page.error());
      return context_.after(Context::kPause, [this] { follow(); });
    }
    position_ = page.error().seq - 1;
    for (auto& [name, member] : members_) member = {member.beats, member.heard, member.boot};
    for (auto& [name, pool] : pools_) pool.set_members({}, seats_);
    follow();
  };
  context_.log.read({.tag = kRosterTag, .after = position_, .wait = kWait}, on_reply);
}

void Roster::on_page(const client::Page& page) {
  for (const client::Record& record : page) take(record);
  position_ = page.next;
  const bool pauses = !page.more && stands_by();
  pauses ? context_.after(kStandbysPause, [this] { follow(); }) : follow();
  if (page.more) return;
  read_at_ = context_.now();
  if (read_at_ >= look_at_ && !leaving_ && !has_work()) {
    look_at_ = read_at_ + kWait / 2;
    notes_.look(seat() ? SIZE_MAX : kStandbysLooks, position_);
  }
  // Its own next beat may have brought it back already, but others have had its partitions meanwhile.
  if (std::exchange(was_dropped_, false)) {
    active_.clear();
    expected_.clear();
    hooks_.on_change();
  }
  const std::vector<std::string> active = first_members(seats_);
  const std::vector<std::string> expected = punctual_members();
  if (std::tie(active, expected) == std::tie(active_, expected_)) return;
  std::tie(active_, expected_) = std::tie(active, expected);
  hooks_.on_change();
}

std::vector<std::string> Roster::punctual_members() const {
  uint64_t since = 0;
  for (const auto& [name, member] : members_) {
    if (member.beats.size() >= kOverdueBeats) since = std::max(since, *(member.beats.end() - kOverdueBeats));
  }
  return first_members(seats_, since);
}

std::vector<std::string> Roster::first_members(size_t count, uint64_t heard_since) const {
  std::vector<std::string> names;
  for (const auto& [name, member] : members_) {
    if (names.size() < count && member.heard >= heard_since) names.push_back(name);
  }
  return names;
}

void Roster::take_members(const std::optional<client::Record>& last) {
  const std::optional<Beat> beat = last ? Beat::parse(*last) : std::nullopt;
  if (beat) {
    for (const std::string& name : beat->members) members_[name] = {{last->seq}, last->seq};
  }
  // Its own last boot may have died unnoticed, and so may those whose partitions it gets.
  const std::string& self = context_.options.name;
  const bool has_all_bids = beat && beat->name == self && members_.size() == members_.count(self) &&
                            beat->base == 0 && !beat->is_searching;
  if (beat) {
    const bool has_unlisted_calls = !members_.contains(beat->name) && !beat->claims.empty();
    doubt_until_ = context_.now() + (members_.contains(self) || has_unlisted_calls
                                         ? context_.longest_timeout
                                         : std::chrono::milliseconds(beat->doubt_ms));
  }
  hooks_.on_loss(has_all_bids ? std::optional(beat->claims) : std::nullopt);
}

void Roster::take(const client::Record& record) {
  std::optional<Beat> beat = Beat::parse(record);
  if (!beat) return;
  context_.set_log_time(record.time_ms);
  if (record.id == sent_id_) {
    // One slow beat may be a pause. Two are a slow log, which spaces the others' beats out too.
    const Duration earlier = std::exchange(round_trip_, context_.now() - sent_at_);
    sure_until_ = sent_at_ + kOutOfTouch - kBeatPeriod + 2 * std::min(earlier, round_trip_);
  }
  std::ranges::sort(beat->members);
  update_members(*beat, record.seq);
  update_pools(*beat, record.seq);
  if (beat->name == context_.options.name) return;
  if (beat->doubt_ms == 0 && newest_beat_ != 0 && record.seq > newest_beat_) guess_until_ = {};
  hooks_.on_others_beat(*beat);
}

// Hundreds of engines may join at once, and each reads all their beats. So the pools leave out those that
// have no seat and are known to have no bid, or each beat would cost each pool all the members.
void Roster::update_pools(const Beat& beat, uint64_t seq) {
  std::vector<std::string> returned;
  size_t rank = 0;
  for (auto& [name, member] : members_) {
    const bool counts = rank++ < seats_ || !member.bids || !member.bids->empty();
    if (!std::exchange(member.is_in_pools, counts) && counts && name != context_.options.name)
      returned.push_back(name);
  }
  const std::vector<std::string> names = pools_members();
  const auto writer = members_.find(beat.name);
  for (auto& [name, pool] : pools_) {
    pool.set_members(names, seats_);
    for (const std::string& other : returned) pool.apply(other, {}, seq);
    if (writer == members_.end() || (!writer->second.is_in_pools && beat.name != context_.options.name))
      continue;
    const std::optional<Bids>& bids = writer->second.bids;
    bids ? pool.apply(beat.name, bid_for(name, *bids), seq) : pool.forget(beat.name);
  }
}

std::vector<std::string> Roster::pools_members() const {
  std::vector<std::string> names;
  for (const auto& [name, member] : members_) {
    if (member.is_in_pools) names.push_back(name);
  }
  return names;
}

void Roster::introduce(const std::string& name, Pool& pool) const {
  pool.set_members(pools_members(), seats_);
  for (const auto& [other, member] : members_) {
    if (other != context_.options.name && member.bids && member.is_in_pools)
      pool.assume(other, bid_for(name, *member.bids), member.heard);
  }
}

void Roster::update_members(const Beat& beat, uint64_t seq) {
  if (std::ranges::count(beat.members, beat.name) == 0) {
    if (members_.erase(beat.name) > 0) note_loss(beat.claims);
    return;
  }
  Member& member = members_[beat.name];
  owes_beat_ |= beat.name != context_.options.name && beat.functions != member.last.functions;
  if (const uint64_t boot = std::exchange(member.boot, beat.boot); boot != 0 && boot != beat.boot) {
    note_loss(member.bids);
    owes_all_bids_ = true;  // It calls nothing until it has heard them.
  }
  update_bids(member, beat);
  member.last = beat;
  member.heard = seq;
  if (!beat.is_early) member.beats.push_back(seq);
  if (member.beats.size() > kMissedBeats) member.beats.pop_front();
  if (member.beats.size() == kMissedBeats) drop_silent(member.beats.front());
  if (static_cast<size_t>(std::distance(members_.begin(), members_.find(beat.name))) < seats_)
    calm_at_ = context_.now();
}

Duration Roster::doubt() const {
  return std::max({doubt_until_, guess_until_, context_.now()}) - context_.now();
}

void Roster::note_loss(const std::optional<Bids>& bids) {
  if (!bids || !bids->empty())
    doubt_until_ = std::max(doubt_until_, context_.now() + context_.longest_timeout);
  hooks_.on_loss(bids);
}

void Roster::drop_silent(uint64_t since) {
  std::erase_if(members_, [&](const auto& it) {
    if (it.second.heard >= since) return false;
    was_dropped_ |= it.first == context_.options.name;
    note_loss(it.second.bids);
    return true;
  });
}

bool Roster::have_all_searched() const {
  return active_ == first_members(seats_) && std::ranges::all_of(active_, [&](const std::string& name) {
           const Beat& last = members_.at(name).last;
           return last.members == active_ && !last.is_searching;
         });
}

bool Roster::may_have_lost_calls() const {
  return context_.version < kThirdClusterVersion || doubt() > 0s ||
         std::ranges::any_of(members_, [&](const auto& it) {
           const Beat& last = it.second.last;
           return std::ranges::count(active_, it.first) > 0 && (last.members != active_ || last.doubt_ms > 0);
         });
}

std::vector<const Beat*> Roster::witnesses_of(const std::string& prefix) const {
  std::vector<const Beat*> beats;
  for (const auto& [name, member] : members_) {
    if (name != context_.options.name && member.boot != 0 &&
        std::ranges::count(member.last.reached, prefix) > 0)
      beats.push_back(&member.last);
  }
  return beats;
}

bool Roster::is_alive(const std::string& name, uint64_t boot) const {
  const auto found = members_.find(name);
  return found != members_.end() && found->second.boot == boot;
}

// A newcomer lacks a beat's base, and so do all if a beat that had been given up has landed in between.
void Roster::update_bids(Member& member, const Beat& beat) {
  if (beat.base == 0) {
    member.bids = beat.claims;
  } else if (member.bids && member.heard == beat.base) {
    beat.apply_changes(*member.bids);
  } else {
    member.bids.reset();
  }
  const std::string& self = context_.options.name;
  owes_all_bids_ |= beat.name == self ? !member.bids : std::ranges::count(beat.lacks, self) > 0;
  owes_beat_ |= owes_all_bids_ || !member.bids;
}

void Roster::keep_beating() {
  if (leaving_) return;
  const auto again = [this](Duration pause) { context_.after(pause, [this] { keep_beating(); }); };
  // Two beats could overtake each other, and the older bid would then stand.
  is_beat_due_ = beats_under_way_ > 0;
  if (is_beat_due_) return;
  const bool works = has_work();
  if (!works) calm_at_ = context_.now();
  is_stepping_down_ = may_step_down();
  // Two that step down together both come back.
  if (is_stepping_down_)
    step_down_at_ = context_.now() + context_.random.between(kOutOfTouch, 4 * kOutOfTouch);
  const bool has_free_seat = active_.size() < (is_cut_off_ ? 1 : seats_);
  if (seat() ? works || is_cut_off_ || has_news()
             : has_free_seat || context_.now() > calm_at_ + kSilence || helps(own_beat()))
    return beat([again] { again(kBeatPeriod); });
  if (seat()) check_own_beat();
  again(kIdlePeriod);
}

// One that is cut off keeps beating, so any other that is alive soon answers.
bool Roster::may_step_down() const {
  const auto self = members_.find(context_.options.name);
  if (!is_cut_off_ || !seat() || self == members_.end() || context_.now() < step_down_at_) return false;
  const std::deque<uint64_t>& own = self->second.beats;
  // The other's beats may always come just before its own.
  return own.size() >= 2 && std::ranges::any_of(members_, [&](const auto& other) {
           return other.first != self->first && other.second.heard > own[own.size() - 2];
         });
}

Time Roster::hurry() {
  // Its last bid may yet be granted.
  if (!seat() || is_stepping_down_ || beats_under_way_ > 0 || position_ < newest_beat_) return kNever;
  // A newcomer takes no place until it knows everyone's bids.
  const auto self = members_.find(context_.options.name);
  const bool has_newcomer = self != members_.end() && self->second.last.members != active_;
  if (!has_newcomer && !owes_beat_ &&
      std::ranges::none_of(pools_, [](const auto& pool) { return pool.second.is_pressing(); }))
    return kNever;
  if (context_.now() < hurry_at_) return hurry_at_;
  const bool batches = told_bids_.size() > kFullBatch && self != members_.end() &&
                       self->second.last.base != 0 && self->second.last.changes.size() < kFullBatch;
  const Duration period = std::max(kEarlyBeatPeriod * std::ssize(active_), batches ? kBatchingPeriod : 0s);
  hurry_at_ = std::max(hurry_at_, context_.now() - kEarlyBeatsInABurst * period) + period;
  beat(
      [this] {
        if (std::exchange(is_beat_due_, false)) keep_beating();
      },
      true);
  return kNever;
}

// Without beats the log's time is a guess, so the wall clock gives a second one.
bool Roster::has_work() const {
  const uint64_t now_ms = std::max(context_.log_time_ms(), context_.wall_clock_ms());
  return std::ranges::any_of(active_, [&](const std::string& name) {
    const auto member = members_.find(name);
    if (member == members_.end()) return true;
    const Beat& last = member->second.last;
    // With other members, it spoke of other partitions.
    return last.members != active_ || last.progress.due_ms <= now_ms ||
           last.progress.notes < notes_.newest() || last.progress.erasures < erasures_;
  });
}

bool Roster::has_news() const {
  const Member& self = members_.at(context_.options.name);
  const Beat now = own_beat();
  if (now.counts != self.last.counts || now.progress.due_ms != self.last.progress.due_ms) return true;
  if (!now.unreached.empty() || helps(now) || now.is_searching != self.last.is_searching) return true;
  if ((now.doubt_ms > 0) != (self.last.doubt_ms > 0) || context_.wants_log_time()) return true;
  if (std::ranges::any_of(pools_, [](const auto& pool) { return pool.second.has_news(); })) return true;
  // One that beats again and again sees work, and will drop those who stay silent.
  return trimmed_beat_ == self.heard || std::ranges::any_of(members_, [&](const auto& other) {
           const std::deque<uint64_t>& beats = other.second.beats;
           return beats.size() >= 2 && beats[beats.size() - 2] > self.heard;
         });
}

// Newcomers and `metalog status` need the last beats, and a trim may take them.
void Roster::check_own_beat() {
  if (context_.now() < check_at_) return;
  check_at_ = context_.now() + kCheckPeriod;
  const uint64_t seq = members_.at(context_.options.name).heard;
  context_.log.read(
      {.tag = kRosterTag, .after = seq - 1, .limit = 1}, [this, seq](const Reply<client::Page>& page) {
        if (page ? page->empty() || page->first()->seq != seq : page.error().code == ErrorCode::kTrimmed)
          trimmed_beat_ = seq;
      });
}

Beat Roster::own_beat() const {
  Beat beat{.name = context_.options.name, .members = active_.empty() ? first_members(seats_) : active_};
  std::erase(beat.members, beat.name);
  if (!leaving_ && !is_stepping_down_) beat.members.push_back(beat.name);
  if (context_.version >= kThirdClusterVersion) beat.doubt_ms = doubt() / 1ms;
  hooks_.describe(beat);
  return beat;
}

// Unless one that goes has listed its calls, its last bids tell the others where to search.
void Roster::add_bids(Beat& beat) {
  for (auto& [name, pool] : pools_) {
    if (const Bid bid = pool.make_bid(); bid != Bid() && !has_listed_calls_) beat.claims[name] = bid;
  }
  const Bids earlier = std::exchange(told_bids_, beat.claims);
  const bool are_many = std::min(earlier.size(), beat.claims.size()) > context_.options.most_repeated_bids;
  if (are_many && told_at_ != 0 && !owes_all_bids_ && !is_stepping_down_ && !leaving_)
    beat.shorten(told_at_, earlier);
  for (const auto& [name, member] : members_) {
    if (!member.bids && member.last.base != 0) beat.lacks.push_back(name);
  }
  told_at_ = 0;
  owes_beat_ = owes_all_bids_ = false;
}

void Roster::beat(std::function<void()> done, bool is_early) {
  Beat beat = own_beat();
  beat.is_early = is_early;
  add_bids(beat);
  ++beats_under_way_;
  sent_id_ = context_.fresh_id(kBeatPrefix);
  sent_at_ = context_.now();
  context_.log.append_one({.tag = kRosterTag, .data = beat.data(), .id = sent_id_},
                          [this, done = std::move(done)](const Reply<client::Appended>& appended) {
                            --beats_under_way_;
                            if (appended) told_at_ = newest_beat_ = std::max(newest_beat_, appended->seq);
                            if (!appended) {
                              context_.note_error(appended.error());
                              hurry_at_ = context_.now() +
                                          context_.random.between(Context::kPause / 2, Context::kPause);
                            }
                            done();
                          });
}

void Roster::leave(bool has_listed_calls, std::function<void()> done) {
  has_listed_calls_ = has_listed_calls;
  leaving_ = true;
  // Its beat would name no members, and tell its next boot that nobody else has calls.
  if (!has_joined_) return done();
  hooks_.on_change();
  beat(std::move(done));
}

// Rendezvous hashing, in which a dispatcher that has its share is passed over.
std::vector<size_t> assign_partitions(size_t partitions, const std::vector<std::string>& active) {
  std::vector<size_t> loads(active.size());
  std::vector<size_t> owners;
  while (owners.size() < partitions) {
    std::optional<std::pair<uint64_t, size_t>> best;
    for (size_t seat = 0; seat < active.size(); ++seat) {
      if (loads[seat] == allotment_of(partitions, seat, active.size())) continue;
      best = std::max(best, std::optional(std::pair(hash64(active[seat], owners.size()), seat)));
    }
    CHECK(best);
    owners.push_back(best->second);
    ++loads[best->second];
  }
  return owners;
}

}  // namespace metalog::dispatcher

#include "server/workflows/roster.h"

#include <nlohmann/json.hpp>

#include "common/base/hash.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kBeatPeriod = 500ms;
// A member is dropped once another has had this many beats since its last. Counting beats needs no clock, so
// an outage of the log drops nobody.
constexpr size_t kMissedBeats = 5;
constexpr Duration kSilence = 3 * kBeatPeriod;
constexpr Duration kOutOfTouch = kMissedBeats * kBeatPeriod;

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Counts, running, waiting, retrying)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Beat, name, members, counts)

std::optional<Beat> Beat::parse(Bytes data) {
  try {
    return nlohmann::json::parse(data).get<Beat>();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

std::string Beat::data() const { return nlohmann::json(*this).dump(); }

std::optional<Overview> Overview::of(const client::Page& newest) {
  std::optional<Overview> overview;
  std::vector<std::string> uncounted;
  for (const client::Record& record : newest) {
    const std::optional<Beat> beat = Beat::parse(record.data);
    if (!beat) continue;
    if (!overview) {
      uncounted = beat->members;
      std::ranges::sort(uncounted);
      overview = {uncounted, record.time_ms};
    }
    if (std::erase(uncounted, beat->name) == 0) continue;
    overview->counts.running += beat->counts.running;
    overview->counts.waiting += beat->counts.waiting;
    overview->counts.retrying += beat->counts.retrying;
  }
  return overview;
}

Roster::Roster(Context& context, size_t seats, std::function<Counts()> count, std::function<void()> on_change)
    : context_(context), seats_(seats), count_(std::move(count)), on_change_(std::move(on_change)) {
  CHECK(seats_ > 0);
  join();
}

std::optional<size_t> Roster::seat() const {
  const auto found = std::ranges::find(active_, context_.options.name);
  return found == active_.end() || leaving_ ? std::nullopt : std::optional<size_t>(found - active_.begin());
}

bool Roster::is_in_touch() const { return context_.now() < heard_at_ + kOutOfTouch; }

// The last beat names the members, so a newcomer needn't wait to hear from each.
void Roster::join() {
  const auto on_tail = [this](const Reply<client::Page>& tail) {
    if (!tail) {
      context_.note_error(tail.error());
      return context_.after(Context::kPause, [this] { join(); });
    }
    position_ = tail->upto;
    context_.log.read(client::Read::latest(kRosterTag), [this](const Reply<client::Page>& page) {
      if (const auto last = page ? page->first() : std::nullopt) take(*last, true);
      follow();
      keep_beating();
    });
  };
  context_.log.read(client::Read::tail(), on_tail);
}

void Roster::follow() {
  context_.log.read({.tag = kRosterTag, .after = position_, .wait = 5s},
                    [this](const Reply<client::Page>& page) {
                      if (!page && page.error().code == ErrorCode::kTrimmed) {
                        position_ = page.error().seq - 1;
                        return follow();
                      }
                      if (!page) {
                        context_.note_error(page.error());
                        return context_.after(Context::kPause, [this] { follow(); });
                      }
                      for (const client::Record& record : *page) take(record, false);
                      position_ = page->next;
                      follow();
                      if (page->empty() || page->more) return;
                      std::vector<std::string> active;
                      for (const auto& [name, beats] : members_) {
                        if (active.size() < seats_) active.push_back(name);
                      }
                      if (std::exchange(active_, active) != active) on_change_();
                    });
}

void Roster::take(const client::Record& record, bool first) {
  const std::optional<Beat> beat = Beat::parse(record.data);
  if (!beat) return;
  if (first) {
    for (const std::string& name : beat->members) members_[name] = {record.seq};
    return;
  }
  context_.set_log_time(record.time_ms);
  if (std::ranges::count(beat->members, beat->name) == 0) return void(members_.erase(beat->name));
  std::deque<uint64_t>& beats = members_[beat->name];
  beats.push_back(record.seq);
  if (beats.size() > kMissedBeats) beats.pop_front();
  if (beats.size() == kMissedBeats)
    std::erase_if(members_,
                  [since = beats.front()](const auto& member) { return member.second.back() < since; });
  if (static_cast<size_t>(std::distance(members_.begin(), members_.find(beat->name))) < seats_)
    heard_at_ = context_.now();
}

void Roster::keep_beating() {
  if (leaving_) return;
  const auto again = [this] { context_.after(kBeatPeriod, [this] { keep_beating(); }); };
  const bool needed = seat() || active_.size() < seats_ || context_.now() > heard_at_ + kSilence;
  needed ? beat(again) : again();
}

void Roster::beat(std::function<void()> done) {
  Beat beat{.name = context_.options.name, .members = active_, .counts = count_()};
  std::erase(beat.members, beat.name);
  if (!leaving_) beat.members.push_back(beat.name);
  context_.log.append_one({.tag = kRosterTag, .data = beat.data(), .id = context_.fresh_id("beat/")},
                          [this, done = std::move(done)](const Reply<client::Appended>& appended) {
                            if (!appended) context_.note_error(appended.error());
                            done();
                          });
}

void Roster::leave(std::function<void()> done) {
  leaving_ = true;
  on_change_();
  beat(std::move(done));
}

// Rendezvous hashing, in which a dispatcher that has its share is passed over.
std::vector<size_t> assign_partitions(size_t partitions, const std::vector<std::string>& active) {
  std::vector<size_t> loads(active.size());
  std::vector<size_t> owners;
  while (owners.size() < partitions) {
    std::optional<std::pair<uint64_t, size_t>> best;
    for (size_t seat = 0; seat < active.size(); ++seat) {
      if (loads[seat] == share_of(partitions, seat, active.size())) continue;
      best = std::max(best, std::optional(std::pair(hash64(active[seat], owners.size()), seat)));
    }
    CHECK(best);
    owners.push_back(best->second);
    ++loads[best->second];
  }
  return owners;
}

}  // namespace metalog::dispatcher

#include "server/objects/lane.h"

#include <algorithm>
#include <charconv>

#include "client/json/answers.h"
#include "common/base/joined.h"
#include "common/base/json_view.h"
#include "common/base/text.h"
#include "common/wire/record.h"
#include "common/wire/release_note.h"
#include "server/objects/parking.h"

namespace metalog::objects {
namespace {

using client::Page;
using enum OpenJob::Phase;

constexpr Bytes kDelayedStart = R"({"delay_ms":)";
constexpr Bytes kDyingStart = R"({"dying":)";  // The number of the job's first item follows.
// These bound a round's memory and time.
constexpr size_t kMostJobsInARound = 1000;
constexpr size_t kMostFetchedInARound = 256;  // One by one, and whatever their sizes.
constexpr size_t kMostPassedInARound = 8192;  // A large item counts once for each KiB.

bool is_note(const client::Record& item) {
  return wire::released_value_in(item.id, item.data) != 0 || lists_parked_jobs(item);
}

std::string id_of_job(const client::Record& item, const json::View& given) {
  const std::string id = given.text().substr(0, kMaxIdBytes);
  return id.empty() ? std::string(item.id) : id;
}

}  // namespace

OpenJob* LaneValue::find(uint64_t seq) {
  const auto found = std::ranges::lower_bound(open, seq, {}, &OpenJob::seq);
  return found != open.end() && found->seq == seq ? &*found : nullptr;
}

void LaneValue::drop(uint64_t seq) {
  if (const OpenJob* job = find(seq)) open.erase(open.begin() + (job - open.data()));
}

bool LaneValue::has_finished(uint64_t seq) const {
  return seq <= cursor && !std::ranges::binary_search(open, seq, {}, &OpenJob::seq);
}

// Whoever may append to the queue's tag can have written it, and a round's work grows with its size. Jobs
// that come back from their lists take a lane to two and a half times its limit at most.
bool LaneValue::is_sound() const {
  const auto is_job = [](const OpenJob& job) { return job.seq > 0 && job.phase <= kParked; };
  return open.size() <= 3 * kMaxOpenJobs && std::ranges::all_of(open, is_job) &&
         std::ranges::adjacent_find(open, std::greater_equal(), &OpenJob::seq) == open.end() &&
         (open.empty() || open.back().seq <= cursor);
}

size_t DelayRange::most_open() const { return least_ms == 0 ? kMaxOpenJobs : kMaxOpenDelayedJobs; }

std::string item_for(Bytes body, Milliseconds delay, Bytes id) {
  const std::string start =
      delay == 0ms ? "{" : joined(kDelayedStart, static_cast<uint64_t>(delay.count()), ",");
  return joined(start, id.empty() ? "" : joined(R"("id":)", json::quoted(id), ","), R"("body":)", body, "}");
}

uint64_t delay_ms_of(const client::Record& item) {
  if (is_note(item)) return UINT64_MAX;
  if (!item.data.starts_with(kDelayedStart)) return 0;
  uint32_t delay_ms = 0;
  std::from_chars(item.data.begin() + kDelayedStart.size(), item.data.end(), delay_ms);
  return std::max<uint64_t>(delay_ms, 1);
}

// A record's time never decreases, so it stays ahead after the sequencers' clocks have been.
uint64_t due_ms_of(const client::Record& item, uint64_t unix_ms) {
  return std::min(item.time_ms, unix_ms) + json::View::of(item.data)["delay_ms"].count();
}

std::string id_of_job(const client::Record& item) { return id_of_job(item, json::View::of(item.data)["id"]); }

// Anyone with the right may have appended anything to the tag, and that mustn't spoil other jobs' answer.
void append_job(std::string& out, const client::Record& item) {
  const auto [id, body] = json::members_of(item.data, "id", "body");
  json::append_string(out += R"("id":)", id_of_job(item, id));
  out += R"(,"body":)";
  fault_in_value("", body.spelling()) ? json::append_string(out, item.data.substr(0, kMaxValueBytes / 8))
                                      : void(out += body.spelling());
}

ItemRead read_item(const World& world, const std::string& tag, uint64_t seq) {
  const client::Read read{.tag = tag, .after = seq - 1, .limit = 1};
  const Reply<Page> page = co_await world.read(read);
  if (!page && !failed_with(page, ErrorCode::kTrimmed)) co_return page.error();
  const std::optional<client::Record> item = page ? page->first() : std::nullopt;
  co_return (item && item->seq == seq) ? item : std::nullopt;
}

Task<Reply<uint64_t>> find_released_value(const World& world, const std::string& tag) {
  const Reply<Page> first = co_await world.read(client::Read::by_id(tag, wire::kReleaseNoteKind));
  if (!first && !failed_with(first, ErrorCode::kTrimmed)) co_return first.error();
  if (first && first->empty()) co_return 0;
  for (client::Read read{.tag = tag, .backward = true};;) {
    const Reply<Page> page = co_await world.read(read);
    if (failed_with(page, ErrorCode::kTrimmed)) {
      const uint64_t gone_upto = page.error().seq - 1;
      if (gone_upto <= read.after || gone_upto >= read.upto.value_or(UINT64_MAX)) co_return 0;
      read.after = gone_upto;
      continue;
    }
    if (!page) co_return page.error();
    for (const client::Record& item : *page) {
      const uint64_t value = wire::released_value_in(item.id, item.data);
      if (value != 0 && value < item.seq && item.tag == tag) co_return value;
    }
    if (!page->more) co_return 0;
    read.upto = page->next;
  }
}

Items::Items(World& world, const std::string& queue)
    : world_(world), tag_(items_of(queue)), dead_tag_(items_of(dead_letters_of(queue))) {}

Task<Reply<Items::Found>> Items::fetch(LaneValue& value, OpenJob::Phase phase, size_t most) {
  std::map<uint64_t, ItemRead> reads;
  const uint64_t unix_ms = world_.timers.unix_ms();
  for (const OpenJob& job : value.open) {
    if (job.phase == phase && (phase == kDying || job.ms <= unix_ms) && reads.size() < most)
      reads[job.seq] = read_item(world_, tag_, job.seq);
  }
  Found ready;
  for (const auto& read : reads) {
    const Reply<std::optional<client::Record>> found = co_await read.second;
    if (!found) co_return found.error();
    if (const std::optional<client::Record>& item = *found) {
      ready.items[read.first] = *item;
    } else {
      value.drop(read.first);
      ready.has_more = true;
    }
  }
  co_return ready;
}

Task<Reply<Items::Found>> Items::find_ready(Lane& lane, size_t wanted, Reading& reading) {
  LaneValue& value = lane.jobs;
  Reply<Found> due_again = co_await fetch(value, kWaiting, std::min(wanted, kMostFetchedInARound));
  if (!due_again) co_return due_again;
  Found ready = take_value(due_again);
  // Older jobs may be due beyond those that were fetched.
  const size_t most = ready.items.size() == kMostFetchedInARound ? kMostFetchedInARound : kMostJobsInARound;
  wanted = std::min(wanted, most);
  // A run of items that aren't ready is passed in ever longer steps.
  size_t unready = 0;
  size_t passed = 0;
  uint64_t& after = ready.read_upto = value.cursor;
  const auto wants_more = [&] {
    return ready.items.size() < wanted && lane.room() > 0 && after < reading.upto;
  };
  while (wants_more() && passed < kMostPassedInARound) {
    const size_t limit = std::min(wanted - ready.items.size() + unready, lane.room());
    const client::Read read{.tag = tag_, .after = after, .limit = static_cast<uint32_t>(limit)};
    const bool is_known = reading.pages.contains(after);
    Reply<Page> page = is_known ? reading.pages.at(after) : Page();
    if (!is_known) page = co_await world_.read(read);
    if (page && lane.delays.least_ms == 0) reading.pages.emplace(after, *page);
    if (failed_with(page, ErrorCode::kTrimmed) && page.error().seq > after + 1) {
      after = value.cursor = page.error().seq - 1;
      continue;
    }
    if (!page) co_return page.error();
    for (const client::Record& item : *page) {
      if (!wants_more()) break;
      after = item.seq;
      // A note alone must not change the value, whose writing would undo the release.
      if (is_note(item)) continue;
      value.cursor = item.seq;
      passed += 1 + item.data.size() / kKiB;
      ++unready;
      const uint64_t delay_ms = delay_ms_of(item);
      if (!lane.delays.has(delay_ms)) continue;
      const uint64_t due_ms = delay_ms > 0 ? due_ms_of(item, world_.timers.unix_ms()) : 0;
      const bool is_dying = item.data.starts_with(kDyingStart);
      value.open.push_back({.seq = item.seq, .phase = is_dying ? kDying : kWaiting, .ms = due_ms});
      ++value.passed;
      if (is_dying || due_ms > world_.timers.unix_ms()) continue;
      ready.items[item.seq] = item;
      --unready;
    }
    if (!page->more) break;
  }
  ready.has_enough = ready.items.size() == wanted || passed >= kMostPassedInARound;
  ready.has_more |= ready.items.size() == most || passed >= kMostPassedInARound;
  co_return ready;
}

Task<bool> Items::bury(LaneValue& value, std::function<void(uint64_t)> on_buried) {
  const std::vector<OpenJob> before = value.open;
  const Reply<Found> dying = co_await fetch(value, kDying, kMostFetchedInARound);
  if (!dying) co_return false;
  for (const OpenJob& job : before) {
    if (value.find(job.seq) == nullptr) on_buried(job.seq);
  }
  std::vector<Task<bool>> burials;
  burials.reserve(dying->items.size());
  for (const auto& [seq, item] : dying->items) burials.push_back(bury_one(item, on_buried));
  bool has_all = true;
  for (const Task<bool>& burial : burials) {
    const bool is_buried = co_await burial;
    has_all &= is_buried;
  }
  co_return has_all;
}

// Each is told at once, since the others may be waiting for the room of its item.
Task<bool> Items::bury_one(const client::Record& item, const std::function<void(uint64_t)>& on_buried) {
  const Reply<client::Appended> appended = co_await append_dead_letter(item);
  if (appended) on_buried(item.seq);
  co_return appended.ok();
}

// The dead letters' tag may get room only once the backlog is trimmed, and no trim passes the item of a dying
// job. So then the job moves to the end of its own tag, which is held, and can still grow.
Task<Reply<client::Appended>> Items::append_dead_letter(const client::Record& item) {
  const bool has_moved = item.data.starts_with(kDyingStart);
  const uint64_t first = has_moved ? json::View::of(item.data)["dying"].count() : item.seq;
  std::string rest;
  append_job(rest, item);
  rest += '}';
  const Task<Reply<client::Appended>> appending = append_copy(dead_tag_, id_of_letter(first), "{" + rest);
  const Reply<client::Appended> appended = co_await appending;
  if (has_moved || !failed_with(appended, ErrorCode::kDiskFull)) co_return appended;
  const Task<Reply<client::Appended>> moving =
      append_copy(tag_, id_of_dying(first), text(kDyingStart, first, ',', rest));
  const Reply<client::Appended> moved = co_await moving;
  co_return moved;
}

// The job's number in the ID makes a repeat harmless. If that ID is refused, a second copy is better than
// none.
Task<Reply<client::Appended>> Items::append_copy(const std::string& tag, std::string id, std::string data) {
  client::Batch::Entry entry{data, id};
  const client::Batch batch{.tag = tag, .entries = {&entry, 1}, .hold = client::Hold::kHold};
  Reply<client::Appended> appended = co_await world_.append(batch);
  if (failed_with(appended, ErrorCode::kTrimmed) || failed_with(appended, ErrorCode::kIdReused)) {
    entry.id = id += text('/', world_.timers.random.next());
    appended = co_await world_.append(batch);
  }
  co_return appended;
}

}  // namespace metalog::objects

#include "common/actor/frames.h"

#include <algorithm>
#include <cmath>

namespace metalog {
namespace {

// Beyond this, the bytes cost more than the write.
constexpr size_t kFullFrameBytes = 60 * kKiB;
// A peer that is sent nothing still needs its round trip, so it gets a bare stamp after so many frames.
constexpr uint32_t kMostUnanswered = 16;
constexpr Duration kCountPeriod = 50ms;
constexpr Duration kForgetAfter = 10s;
constexpr Duration kMessageMemory = 2ms;

// Requests flow from engines through relays and storage to the sequencers, and among relays to lower
// addresses.
bool serves(Address server, Address asker) {
  constexpr std::array kOrder{Role::kEngine, Role::kRelay, Role::kStorage, Role::kSequencer};
  if (role_of(server) == Role::kRelay && role_of(asker) == Role::kRelay) return server < asker;
  return std::ranges::find(kOrder, role_of(asker)) < std::ranges::find(kOrder, role_of(server));
}

}  // namespace

Frames::Lane& Frames::lane_to(Address peer) {
  std::unique_ptr<Lane>& lane = lanes_[peer];
  if (!lane) lane = std::make_unique<Lane>(Lane{.peer = peer});
  return *lane;
}

Time Frames::ready_at(Address peer) const {
  const auto found = lanes_.find(peer);
  return found == lanes_.end() ? Time() : found->second->ready_at;
}

Duration Frames::round_trip(Address peer) const {
  const auto found = lanes_.find(peer);
  return found == lanes_.end() ? Duration() : found->second->round_trip;
}

Duration Frames::timeout(Address peer, unsigned failures) const {
  const auto found = lanes_.find(peer);
  if (found == lanes_.end()) return tuning_.timeout(2 * totals_of(peer).round_trip, failures);
  const Lane& lane = *found->second;
  return tuning_.timeout(2 * (lane.round_trip + gap(lane, crowd(lane))), failures);
}

void Frames::on_stamp(Address from, const Message& message, Time now) {
  const auto stamp = message.as<wire::Stamp>();
  if (!stamp || role_of(from) == Role::kClient) return;
  Lane& lane = lane_to(from);
  lane.heard_at = now;
  lane.heard = stamp->sent;
  lane.crowd = stamp->crowd;
  lane.messages += std::exchange(unstamped_messages_, 0);
  if (++lane.unanswered >= kMostUnanswered) list(lane);
  if (!stamp->echo) return;
  // A pause at either end says nothing of the frames after it, so one sample can do little.
  const Duration sample = std::min(stamp->echo->age(now), 2 * lane.round_trip + 1ms);
  lane.round_trip += (sample - lane.round_trip) / 8;
}

void Frames::list(Lane& lane) {
  if (!std::exchange(lane.listed, true)) waiting_.push_back(&lane);
}

// Messages wait least in all when each connection's frames go by the square root of its messages. One that
// has just become busy needn't wait for the period's end.
uint16_t Frames::crowd(const Lane& lane) const {
  const double weight = std::max({lane.weight, std::sqrt(lane.messages), 1.0});
  const double others = totals_of(lane.peer).weight - lane.weight;
  return static_cast<uint16_t>(std::lround(std::min(1 + others / weight, 1.0 * UINT16_MAX)));
}

Duration Frames::gap(const Lane& lane, uint16_t crowd) const {
  const int peers = std::max(lane.crowd, crowd);
  const bool reports =
      std::minmax({role_of(self_), role_of(lane.peer)}) == std::pair(Role::kSequencer, Role::kStorage);
  const Duration share =
      lane.round_trip * peers / (reports ? tuning_.frames_of_reports : tuning_.frames_per_role);
  return std::min(std::max(lane.round_trip / tuning_.frames_per_peer, share), tuning_.longest_gap);
}

bool Frames::is_due(const Lane& lane, size_t size_bytes, Time now) const {
  return now >= lane.ready_at || size_bytes >= kFullFrameBytes ||
         (lane.unanswered > 0 && serves(self_, lane.peer));
}

void Frames::send(Lane& lane, Buffer& frame, Time now, const Write& write) {
  Totals& totals = totals_of(lane.peer);
  wire::Stamp stamp{.sent = wire::Timestamp::of(now), .crowd = crowd(lane)};
  if (lane.heard) stamp.echo = *lane.heard + (now - lane.heard_at);
  append_message(frame, stamp);
  write(lane.peer, frame.view());
  // After a quiet time two frames may leave in a row. Answers may run half a gap into debt, so that what
  // rides with them doesn't leave just before the next one.
  const Duration gap = this->gap(lane, stamp.crowd);
  lane.ready_at = std::min(std::max(lane.ready_at + gap, now), now + gap * 3 / 2);
  lane.unanswered = 0;
  ++totals.frames;
}

Time Frames::flush(Outbox& outbox, Time now, const Write& write, bool all) {
  outbox.drain([&](Address to, Buffer& messages, uint32_t count) {
    if (role_of(to) == Role::kClient || to == self_) return write(to, messages.view());
    Lane& lane = lane_to(to);
    lane.messages += count;
    if (!lane.listed && is_due(lane, messages.size(), now)) return send(lane, messages, now, write);
    lane.gathered.append(messages.view());
    list(lane);
  });
  Time next = kNever;
  std::erase_if(waiting_, [&](Lane* lane) {
    if (!all && !is_due(*lane, lane->gathered.size(), now)) {
      next = std::min(next, lane->ready_at);
      return false;
    }
    send(*lane, lane->gathered, now, write);
    if (lane->gathered.capacity() > 2 * kFullFrameBytes) lane->gathered = Buffer();
    lane->gathered.clear();
    lane->listed = false;
    return true;
  });
  if (now >= count_at_) weigh_lanes(now);
  return next;
}

void Frames::weigh_lanes(Time now) {
  const int64_t periods = 1 + (now - std::exchange(count_at_, now + kCountPeriod)) / kCountPeriod;
  for (Totals& totals : totals_) totals = {.frames = totals.frames};
  erase_if(lanes_, [&](const auto& item) {
    Lane& lane = *item.second;
    Totals& totals = totals_of(lane.peer);
    lane.weight = std::sqrt(std::exchange(lane.messages, 0) / periods);
    totals.weight += lane.weight;
    if (lane.weight > 0) {
      totals.round_trip +=
          std::chrono::round<Duration>((lane.round_trip - totals.round_trip) * (lane.weight / totals.weight));
    }
    return !lane.listed && now - std::max(lane.heard_at, lane.ready_at) > kForgetAfter;
  });
}

Duration Frames::period(Time now) {
  recent_messages_ /= 1 + (now - std::exchange(faded_at_, now)) / (1.0 * kMessageMemory);
  // Far peers' messages have gathered already.
  const Duration round_trip = std::ranges::max(totals_, {}, &Totals::round_trip).round_trip;
  if (round_trip / tuning_.frames_per_peer > tuning_.longest_period) return {};
  return std::min(static_cast<int64_t>(recent_messages_) * tuning_.period_for_each_message,
                  tuning_.longest_period);
}

void Frames::describe(Health& health) const {
  struct Names {
    Role role;
    const char* frames;
    const char* round_trip;
  };
  for (const Names& names :
       {Names{Role::kSequencer, "frames_to_sequencers_total", "round_trip_to_sequencers_seconds"},
        Names{Role::kStorage, "frames_to_storage_total", "round_trip_to_storage_seconds"},
        Names{Role::kRelay, "frames_to_relays_total", "round_trip_to_relays_seconds"},
        Names{Role::kEngine, "frames_to_engines_total", "round_trip_to_engines_seconds"}}) {
    const Totals& totals = totals_[static_cast<size_t>(names.role)];
    health.counter(names.frames, "Writes to loops of that role.", totals.frames);
    health.gauge(names.round_trip,
                 "The mean over the connections in use to that role, with queueing. 0 if there are none.",
                 totals.round_trip);
  }
}

}  // namespace metalog

#include "actor/frames.h"

#include <algorithm>

namespace metalog {
namespace {

// Beyond this, the bytes cost more than the write.
constexpr size_t kFullFrameBytes = 60 * kKiB;
// A peer that is sent nothing still needs its round trip, so it gets a bare stamp after so many frames.
constexpr uint32_t kMostUnanswered = 16;
// A peer is busy if more frames pass in a period than heartbeats would, and a quarter as many as with the
// busiest.
constexpr Duration kCountPeriod = 50ms;
constexpr uint32_t kBusyFrames = 8;
constexpr Duration kForgetAfter = 10s;
constexpr Duration kMessageMemory = 2ms;

// Requests flow from engines through relays and storage to the sequencers.
bool serves(Role server, Role asker) {
  constexpr std::array kOrder{Role::kEngine, Role::kRelay, Role::kStorage, Role::kSequencer};
  return std::ranges::find(kOrder, asker) < std::ranges::find(kOrder, server);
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

void Frames::on_stamp(Address from, const Message& message, Time now) {
  const auto stamp = message.as<wire::Stamp>();
  if (!stamp || role_of(from) == Role::kClient) return;
  Lane& lane = lane_to(from);
  lane.heard_at = now;
  lane.heard = stamp->sent;
  lane.busy_peers = stamp->busy_peers;
  ++lane.recent_frames;
  if (++lane.unanswered >= kMostUnanswered) list(lane);
  if (!stamp->echo) return;
  // A pause at either end says nothing of the frames after it, so one sample can do little.
  const Duration sample = std::min(stamp->echo->age(now), 2 * lane.round_trip + 1ms);
  lane.round_trip += (sample - lane.round_trip) / 8;
}

void Frames::list(Lane& lane) {
  if (!std::exchange(lane.listed, true)) waiting_.push_back(&lane);
}

Duration Frames::gap(const Lane& lane) const {
  const int peers = std::max(lane.busy_peers, totals_of(lane.peer).busy_peers);
  const bool reports =
      std::minmax({role_of(self_), role_of(lane.peer)}) == std::pair(Role::kSequencer, Role::kStorage);
  const Duration share =
      lane.round_trip * peers / (reports ? tuning_.frames_of_reports : tuning_.frames_per_role);
  return std::min(std::max(lane.round_trip / tuning_.frames_per_peer, share), tuning_.longest_gap);
}

bool Frames::is_due(const Lane& lane, size_t size_bytes, Time now) const {
  return now >= lane.ready_at || size_bytes >= kFullFrameBytes ||
         (lane.unanswered > 0 && serves(role_of(self_), role_of(lane.peer)));
}

void Frames::send(Lane& lane, Buffer& frame, Time now, const Write& write) {
  Totals& totals = totals_of(lane.peer);
  wire::Stamp stamp{.sent = wire::Timestamp::of(now), .busy_peers = totals.busy_peers};
  if (lane.heard) stamp.echo = *lane.heard + (now - lane.heard_at);
  append_message(frame, stamp);
  write(lane.peer, frame.view());
  // After a quiet time two frames may leave in a row. Answers may run half a gap into debt, so that what
  // rides with them doesn't leave just before the next one.
  const Duration gap = this->gap(lane);
  lane.ready_at = std::min(std::max(lane.ready_at + gap, now), now + gap * 3 / 2);
  lane.unanswered = 0;
  ++lane.recent_frames;
  ++totals.frames;
}

Time Frames::flush(Outbox& outbox, Time now, const Write& write, bool all) {
  outbox.drain([&](Address to, Buffer& messages) {
    if (role_of(to) == Role::kClient || to == self_) return write(to, messages.view());
    Lane& lane = lane_to(to);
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
  if (now >= count_at_) count_busy_peers(now);
  return next;
}

void Frames::count_busy_peers(Time now) {
  const int64_t periods = 1 + (now - std::exchange(count_at_, now + kCountPeriod)) / kCountPeriod;
  for (Totals& totals : totals_) totals = {.frames = totals.frames};
  for (const auto& [peer, lane] : lanes_)
    totals_of(peer).most_frames = std::max(totals_of(peer).most_frames, lane->recent_frames);
  erase_if(lanes_, [&](const auto& item) {
    Lane& lane = *item.second;
    if (std::exchange(lane.recent_frames, 0) >=
        std::max<int64_t>(kBusyFrames * periods, totals_of(lane.peer).most_frames / 4)) {
      ++totals_of(lane.peer).busy_peers;
      totals_of(lane.peer).round_trip += lane.round_trip;
    }
    return !lane.listed && now - std::max(lane.heard_at, lane.ready_at) > kForgetAfter;
  });
  for (Totals& totals : totals_) totals.round_trip /= std::max<int>(totals.busy_peers, 1);
}

Duration Frames::period(Time now) {
  recent_messages_ /= 1 + (now - std::exchange(faded_at_, now)) / (1.0 * kMessageMemory);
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
                 "The mean over the busy connections to that role, with queueing. 0 if there are none.",
                 totals.round_trip);
  }
}

}  // namespace metalog

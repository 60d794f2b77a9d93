#include "server/sequencer/raft/followers.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

namespace metalog::raft {
namespace {

constexpr size_t kMaxAppendBytes = 256 * kKiB;
// A follower with more than this unread gets only heartbeats.
constexpr size_t kMaxBacklogBytes = kMiB;
constexpr Duration kSnapshotInterval = 200ms;
// The others' readings are late by a message's delay, so a clock this close to them is the better one.
constexpr uint64_t kClockToleranceMs = 1000;
constexpr Duration kReadingLife = 1s;
constexpr Duration kResponsiveWithin = 5 * kHeartbeatInterval;
// More than a cluster can take. Beyond that, the oldest invitation gives way: its command may be long gone.
constexpr int kMaxJoiners = 8;

}  // namespace

void Followers::set_members(const std::vector<Address>& sequencers) {
  std::vector<Follower> members;
  for (const Address address : sequencers) {
    if (address == env_.self) continue;
    const Follower* known = find(address);
    members.push_back(known != nullptr ? *known : Follower{.address = address, .sent = log_.last()});
    members.back().member = true;
  }
  followers_ = std::move(members);
}

void Followers::invite(Address joiner) {
  if (find(joiner) != nullptr) return;
  const auto is_joiner = [](const Follower& follower) { return !follower.member; };
  if (std::ranges::count_if(followers_, is_joiner) >= kMaxJoiners)
    followers_.erase(std::ranges::find_if(followers_, is_joiner));
  followers_.push_back({.address = joiner, .sent = log_.last()});
}

const Follower* Followers::find(Address address) const {
  const auto found = std::ranges::find(followers_, address, &Follower::address);
  return found == followers_.end() ? nullptr : &*found;
}

bool Followers::responsive(const Follower& follower) const {
  return clock_.now() - follower.heard < kResponsiveWithin;
}

void Followers::on_reply(Address from, const AppendEntriesReply& reply, bool named) {
  const auto follower = std::ranges::find(followers_, from, &Follower::address);
  if (follower == followers_.end() || reply.durable > reply.matched || reply.matched > log_.last()) return;
  // What an earlier boot held says nothing about this one's disk.
  if (reply.boot != follower->boot) {
    *follower = {.address = from, .member = follower->member, .boot = reply.boot, .sent = follower->sent};
    follower->elector = std::ranges::count(electors_, entry::Boot{from, reply.boot}) > 0;
  }
  follower->heard = clock_.now();
  follower->wall_clock_ms = reply.wall_clock_ms;
  follower->wall_clock_at = env_.now;
  follower->disk_hangs = reply.disk_hangs;
  follower->voter =
      named && (follower->voter || (reply.voter && log_.admits({from, reply.boot}, reply.commit)));
  follower->elector &= named;
  follower->matched = std::max(follower->matched, reply.matched);
  follower->durable = std::max(follower->durable, reply.durable);
  if (reply.resend_after) follower->sent = std::min(follower->sent, *reply.resend_after);
  follower->sent = std::max(follower->sent, follower->matched);
}

Time Followers::send() {
  const auto is_read = [this](const Follower& follower) {
    return !follower.member || has_fresh_clock(follower);
  };
  if (std::ranges::all_of(followers_, is_read))
    agreed_.set(majoritys_clock_ms(env_.wall_clock_ms()), env_.now);
  Time next = kNever;
  for (Follower& follower : followers_) {
    send_to(follower);
    next = std::min(next, follower.heartbeat_at);
  }
  return next;
}

void Followers::send_to(Follower& follower) {
  CHECK(follower.durable <= follower.matched && follower.sent <= log_.last());
  const bool listening = responsive(follower) && env_.backlog_bytes(follower.address) < kMaxBacklogBytes;
  if (listening && follower.sent < log_.base()) send_snapshot(follower);

  const MetaIndex previous = std::max(follower.sent, log_.base());
  AppendEntries append{log_.term(),
                       log_.commit(),
                       previous,
                       log_.hash_at(previous),
                       {},
                       log_.committed().lineage(),
                       agreed_.read_ms(env_.now)};
  // One that hasn't answered yet is most likely up to date, and a new leader's first entry is urgent.
  const bool untried = follower.heartbeat_at == Time{};
  if ((listening || untried) && follower.sent == previous) {
    for (size_t bytes = 0; follower.sent < log_.last() && bytes < kMaxAppendBytes;) {
      bytes += append.entries.emplace_back(log_.at(++follower.sent)).size();
    }
  }
  // Only a learner is waiting to hear of a commit.
  const bool news = listening && !follower.voter && follower.sent_commit < log_.commit();
  if (append.entries.empty() && !news && clock_.now() < follower.heartbeat_at) return;
  env_.send(follower.address, append);
  follower.sent_commit = log_.commit();
  follower.heartbeat_at = clock_.now() + kHeartbeatInterval;
}

void Followers::send_snapshot(Follower& follower) {
  if (clock_.now() < follower.snapshot_at) return;
  const std::string snapshot = log_.committed().snapshot();
  for (size_t offset = 0; offset < snapshot.size(); offset += kMaxAppendBytes) {
    env_.send(follower.address,
              Snapshot{log_.term(), snapshot.size(), offset, Bytes(snapshot).substr(offset, kMaxAppendBytes),
                       log_.committed().lineage()});
  }
  follower.sent = log_.reach_back(log_.commit());
  follower.snapshot_at = clock_.now() + kSnapshotInterval;
}

size_t Followers::majority() const {
  return majority_of(1 + std::ranges::count_if(followers_, &Follower::member));
}

MetaIndex Followers::durable_on_majority() const {
  const auto on_majority = [&](MetaIndex index) {
    const size_t others = std::ranges::count_if(followers_, [&](const Follower& follower) {
      return follower.member && follower.voter && follower.durable >= index;
    });
    return others + (log_.durable() >= index ? 1 : 0) >= majority();
  };
  MetaIndex best = on_majority(log_.durable()) ? log_.durable() : MetaIndex();
  for (const Follower& follower : followers_) {
    if (follower.durable > best && on_majority(follower.durable)) best = follower.durable;
  }
  return best;
}

MetaIndex Followers::durable_on_all() const {
  MetaIndex least = log_.durable();
  for (const Follower& follower : followers_) {
    if (follower.member) least = std::min(least, follower.elector ? follower.durable : MetaIndex());
  }
  return least;
}

bool Followers::has_fresh_clock(const Follower& follower) const {
  return follower.boot != BootId{} && env_.now - follower.wall_clock_at < kReadingLife;
}

uint64_t Followers::majoritys_clock_ms(uint64_t own_ms) const {
  boost::container::small_vector<uint64_t, 8> readings{own_ms};
  for (const Follower& follower : followers_) {
    const uint64_t reading_ms = has_fresh_clock(follower)
                                    ? follower.wall_clock_ms + (env_.now - follower.wall_clock_at) / 1ms
                                    : agreed_.read_ms(env_.now);
    if (follower.member && reading_ms != 0) readings.push_back(reading_ms);
  }
  std::ranges::sort(readings, std::greater());
  return readings[std::min(majority(), readings.size()) - 1];
}

uint64_t Followers::agreed_wall_clock_ms() const {
  const uint64_t own_ms = env_.wall_clock_ms();
  const uint64_t agreed_ms = majoritys_clock_ms(own_ms);
  return std::max(own_ms, agreed_ms) - std::min(own_ms, agreed_ms) <= kClockToleranceMs ? own_ms : agreed_ms;
}

size_t Followers::count_heard_since(Time since, bool own_disk_hangs) const {
  size_t members = 1;
  size_t heard = 1;
  size_t hung = own_disk_hangs ? 1 : 0;
  for (const Follower& follower : followers_) {
    members += follower.member ? 1 : 0;
    if (!follower.member || !(follower.voter || follower.elector) || follower.heard < since) continue;
    ++heard;
    hung += follower.disk_hangs ? 1 : 0;
  }
  return members - hung >= majority() ? heard - hung : heard;
}

}  // namespace metalog::raft

#include "sequencer/trimmer.h"

#include <algorithm>

namespace metalog {
namespace {

// Each trim disturbs caches and each forgetting is kept for a while, so a long age has few of them.
constexpr int kTrimsPerAge = 64;

uint64_t in_ms(Duration duration) { return static_cast<uint64_t>(duration / 1ms); }

}  // namespace

bool changes_anything(const entry::Trim& trim, const Trims& trims) {
  const SeqNum forgotten = trims.forgettings.empty() ? SeqNum(1) : trims.forgettings.back().before;
  return trim.before > trims.before || trim.forget_before > forgotten;
}

Trimmer::Trimmer(const Env& env, const raft::Raft& raft, const Progress& progress, const Retention& retention)
    : env_(env),
      followers_(raft.followers()),
      tip_(raft.tip()),
      progress_(progress),
      retention_(retention),
      began_(env.now),
      began_ms_(followers_.agreed_wall_clock_ms()),
      began_tail_(tip_.tail()) {}

std::optional<entry::Trim> Trimmer::trim() {
  entry::Trim trim{.before = std::max(tip_.trims().before, before_by_size())};
  if (retention_.age > 0s && env_.now >= age_at_) {
    age_at_ = env_.now + retention_.age / kTrimsPerAge;
    trim.before = std::max(trim.before, before_by_age(retention_.age));
  }
  if (retention_.forget_age > 0s && env_.now >= forget_at_) {
    forget_at_ = env_.now + retention_.forget_age / kTrimsPerAge;
    trim.forget_before = std::min(trim.before, before_by_age(retention_.forget_age));
  }
  return changes_anything(trim, tip_.trims()) ? std::optional(trim) : std::nullopt;
}

std::optional<entry::Reclaim> Trimmer::reclaim() {
  if (!to_reclaim_ && tip_.trims().index != tip_.reclaimable().index) to_reclaim_ = tip_.trims();
  if (!to_reclaim_ || progress_.reclaimable_before() < to_reclaim_->before) return std::nullopt;
  return entry::Reclaim{*std::exchange(to_reclaim_, std::nullopt)};
}

// A wall clock that jumps ahead must not make the whole log look old.
uint64_t Trimmer::wall_ms() const {
  return std::min(followers_.agreed_wall_clock_ms(), began_ms_ + in_ms(env_.now - began_));
}

SeqNum Trimmer::before_by_age(Duration age) const {
  const uint64_t now_ms = wall_ms();
  return now_ms < in_ms(age) ? SeqNum(1) : tip_.last_by(now_ms - in_ms(age)) + 1;
}

// Disks free trimmed records late and by whole files. Trimming until they shrink would overshoot, so the
// point comes from the size of recent records, and the disks only say whether a trim is needed.
SeqNum Trimmer::before_by_size() {
  if (retention_.size_bytes == 0) return SeqNum(1);
  const auto limit = static_cast<double>(retention_.size_bytes);
  const Progress::Appended appended = progress_.appended();
  const auto bytes = static_cast<double>(appended.bytes - counted_.bytes);
  const auto records = static_cast<double>(appended.records - counted_.records);
  counted_ = appended;
  // The average is over about as much as is kept.
  const double fading = limit / (limit + bytes / static_cast<double>(tip_.f() + 1));
  recent_bytes_ = recent_bytes_ * fading + bytes;
  recent_records_ = recent_records_ * fading + records;
  const double at_least = surely_fitting_records();
  if (recent_bytes_ < 1 || recent_records_ < 1 || stored_bytes() <= limit) return SeqNum(1);

  const double kept = std::max(limit * recent_records_ / recent_bytes_, at_least);
  const uint64_t held = tip_.tail() + 1 - tip_.trims().before;
  if (static_cast<double>(held) <= kept + kept / kTrimsPerAge) return SeqNum(1);
  return tip_.tail() + 1 - static_cast<uint64_t>(kept);
}

// A new leader's first few records may be far larger than the rest. So until its own fill the limit, the
// room that they leave goes to earlier ones, at the size that the disks showed for those.
double Trimmer::surely_fitting_records() {
  const uint64_t held = tip_.tail() + 1 - tip_.trims().before;
  if (inherited_record_bytes_ == 0 && held > 0)
    inherited_record_bytes_ = stored_bytes() / static_cast<double>(held);
  const uint64_t own_bytes = counted_.bytes / tip_.shard(0).replicas.size();
  if (inherited_record_bytes_ == 0 || own_bytes >= retention_.size_bytes) return 0;
  return static_cast<double>(tip_.tail() - began_tail_) +
         static_cast<double>(retention_.size_bytes - own_bytes) / inherited_record_bytes_;
}

// Of one replica of every shard, judging by the loops that are live.
double Trimmer::stored_bytes() const {
  uint64_t bytes = 0;
  size_t replicas = 0;
  for (const Member& member : tip_.members()) {
    for (uint8_t i = 0; i < member.loops; ++i) {
      if (progress_.live(member.address(i))) bytes += progress_.loop(member.address(i)).stored_bytes;
    }
  }
  for (ShardId shard = 0; shard < tip_.shard_count(); ++shard) {
    replicas += std::ranges::count_if(tip_.shard(shard).replicas,
                                      [&](Address replica) { return progress_.live(replica); });
  }
  if (replicas == 0) return 0;
  return static_cast<double>(bytes) * static_cast<double>(tip_.shard_count()) / static_cast<double>(replicas);
}

}  // namespace metalog

// A snapshot is a State::Image and State::Additions in the common encoding, and then a u64 checksum.
#include <algorithm>

#include "server/ordering/state.h"

namespace metalog {
namespace {

struct ShardImage {
  Address primary{};
  BootId primary_boot{};
  std::vector<Address> replicas;
  Epoch last_removal;
  Extent ordered;
  std::vector<EpochStart> epochs;
  std::string streaks;  // As `append_streak` writes them.
};

std::string pack_streaks(const std::deque<Streak>& streaks) {
  Buffer out;
  Streak last;
  for (const Streak& streak : streaks) {
    append_streak(out, streak, last);
    last = streak;
  }
  return std::string(out.view());
}

bool unpack_streaks(Bytes in, ShardState& shard) {
  uint64_t total = 0;
  for (Streak streak; !in.empty(); total += streak.count) {
    if (!take_streak(in, streak)) return false;
    if (streak.count == 0 || streak.count > shard.ordered.records.value - total) return false;
    shard.streaks.push_back(streak);
  }
  for (Streak& streak : shard.streaks) streak.first += shard.ordered.records.value - total;
  return true;
}

}  // namespace

struct State::Image {
  MetaIndex index;
  uint64_t hash = 0;
  uint64_t origin = 0;
  Term term;
  SeqNum tail;
  uint64_t time_ms = 0;
  Timeline timeline;
  uint8_t f = 0;
  std::vector<ShardId> slot_pattern;
  std::vector<Member> members;
  MetaIndex members_index;
  std::vector<Address> draining;
  std::vector<entry::Boot> boots;
  Trims trims;
  Trims unused;
  std::vector<ShardImage> shards;
};

// Snapshots of the formats 1 and 2 end before this.
struct State::Additions {
  std::optional<uint64_t> served_ms;
  Policies policies;
  Lives lives;
  std::vector<std::vector<TrimPoint>> trim_points;  // By shard.
  Erasures::Image erasures;
};

std::string State::snapshot() const {
  CHECK(keeps_streaks_);
  Image image{index_, hash_,         origin_,  term_,          tail_,     time_ms_, timeline_,
              f_,     slot_pattern_, members_, members_index_, draining_, boots_,   trims_};
  Additions additions{served_ms_, policies_, lives_};
  additions.erasures = erasures_.image();
  for (const ShardState& shard : shards_) {
    additions.trim_points.push_back(shard.trim_points);
    image.shards.push_back({shard.primary, shard.primary_boot, shard.replicas, shard.last_removal,
                            shard.ordered, shard.epochs, pack_streaks(shard.streaks)});
  }
  const std::string content = encoded(image) + encoded(additions);
  return content + encoded(hash64(content));
}

Result<State> State::from_snapshot(Bytes snapshot) {
  const Failure damaged{"the metalog's snapshot is damaged"};
  if (snapshot.size() < sizeof(uint64_t)) return damaged;
  const Bytes content = snapshot.substr(0, snapshot.size() - sizeof(uint64_t));
  if (load<uint64_t>(snapshot.data() + content.size()) != hash64(content)) return damaged;
  Bytes rest = content;
  std::optional<Image> image(std::in_place);
  if (!take(rest, *image)) return damaged;
  std::optional<Additions> additions = rest.empty() ? Additions() : decode<Additions>(rest);
  if (!additions) return damaged;

  State state;
  if (image->index == MetaIndex(0)) return state;
  if (!state.set_slots(image->slot_pattern, image->shards.size())) return damaged;
  state.index_ = image->index;
  state.hash_ = image->hash;
  state.origin_ = image->origin;
  state.term_ = image->term;
  state.tail_ = image->tail;
  state.time_ms_ = image->time_ms;
  state.timeline_ = std::move(image->timeline);
  state.served_ms_ = additions->served_ms;
  state.policies_ = std::move(additions->policies);
  state.lives_ = std::move(additions->lives);
  if (state.lives_.kept.empty()) state.lives_.begin({LifeId{state.origin_}, MetaIndex(1), SeqNum()});
  state.erasures_ = Erasures(additions->erasures);
  state.f_ = image->f;
  state.members_ = std::move(image->members);
  state.members_index_ = image->members_index;
  state.draining_ = std::move(image->draining);
  for (const entry::Boot& boot : image->boots) state.set_boot(boot);
  state.trims_ = std::move(image->trims);
  if (!state.trims_are_in_order() || state.tail_ > SeqNum(uint64_t{1} << 63)) return damaged;
  additions->trim_points.resize(image->shards.size());
  for (ShardImage& shard : image->shards) {
    if (shard.ordered.numbered > shard.ordered.records) return damaged;
    state.shards_.push_back({.primary = shard.primary,
                             .primary_boot = shard.primary_boot,
                             .replicas = std::move(shard.replicas),
                             .last_removal = shard.last_removal,
                             .ordered = shard.ordered,
                             .trim_points = std::move(additions->trim_points[state.shards_.size()])});
    for (const EpochStart& start : shard.epochs) state.shards_.back().add_epoch(start);
    if (!unpack_streaks(shard.streaks, state.shards_.back())) return damaged;
  }
  return state;
}

}  // namespace metalog

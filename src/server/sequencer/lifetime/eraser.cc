#include "server/sequencer/lifetime/eraser.h"

#include "common/wire/erasure_pause.h"
#include "server/ordering/stumps.h"

namespace metalog {
namespace {

using wire::ErrorCode;

constexpr size_t kMaxGathered = 16'384;
// Every node keeps them in memory, and every snapshot has them.
constexpr uint64_t kMaxListedWeight = 100'000;
constexpr Duration kQuietBeforeCompacting = 5s;
constexpr Duration kDirectPatience = 100ms;

bool is_erased(const Erasures& erasures, const TagKey& tag, SeqNum upto) {
  const Erasure* newest = erasures.find(tag);
  return newest != nullptr && newest->upto >= upto;
}

// Until a record follows a restore, erasing an erased tag covers nothing new here. But it comes after all the
// records of the abandoned history, so it must be listed, unless one since the restore is.
std::optional<Erasure> stump_for_repeat(const State& tip, const Erasure& newest, SeqNum upto) {
  const Epoch epoch = tip.shard(tip.home_of(newest.tag)).epoch;
  if (!follows_a_restore(tip, upto) || epoch.value <= kSkippedEpochs) return std::nullopt;
  Erasure stump = stump_of(newest.tag, upto, epoch - kSkippedEpochs, kEndlessReach);
  return goes_further(stump, newest) ? std::optional(std::move(stump)) : std::nullopt;
}

}  // namespace

void Eraser::on_command(const wire::Commander& commander, const wire::EraseCommand& command) {
  compact_at_ = env_.now + kQuietBeforeCompacting;
  if (const auto broken = broken_tag_limit(command.tag))
    return refuse(commander, ErrorCode::kInvalid, broken->message);
  const State& tip = raft_.tip();
  const State& committed = raft_.log().committed();
  // An engine sends only what lies within its own tail, so this leader is new or deposed.
  if (command.upto > committed.tail()) return;
  const TagKey tag = tip.hasher(env_.cluster)(command.tag);
  if (is_erased(committed.erasures(), tag, command.upto)) {
    std::optional<Erasure> stump = stump_for_repeat(tip, *committed.erasures().find(tag), command.upto);
    if (stump && gathered_.size() < kMaxGathered) gathered_.push_back({commander, std::move(*stump)});
    if (!stump && committed_.size() < kMaxGathered) committed_.push_back({commander, tag});
    return;
  }
  const ShardId home = tip.home_of(tag);
  const ShardState& shard = tip.shard(home);
  const Member* primary = tip.member_at(shard.primary);
  if (primary == nullptr) return;
  env_.introduce(*primary);  // In a large cluster, it has opened no connection to this node.
  const wire::AskBoundary ask{home,
                              tip.incarnations().current_in_short(),
                              shard.epoch,
                              commander,
                              std::string(command.tag),
                              command.upto,
                              shard.primary};
  env_.send(shard.primary, ask);
  // A primary that is cut off from this node stays one while a relay brings its reports.
  const Time asked_at = unanswered_since_.try_emplace(shard.primary, env_.now).first->second;
  const Address relay = progress_.loop(shard.primary).relay;
  if (relay != Address() && env_.now - asked_at >= kDirectPatience) env_.send(relay, ask);
}

void Eraser::on_boundary(Address from, wire::TellBoundary told) {
  unanswered_since_.erase(from);
  const State& tip = raft_.tip();
  if (told.incarnation != tip.incarnations().current_in_short()) return;
  if (told.is_foreign) return refuse(told.commander, ErrorCode::kInvalid, std::string(kForeignKeyRefusal));
  if (told.erased) {
    // A new leader may not have committed that erasure yet, so it answers after an entry of its own.
    if (gathered_.size() < kMaxGathered) gathered_.push_back({told.commander, {*told.erased}, true});
    return;
  }
  if (!told.erasure) {
    return refuse(told.commander, ErrorCode::kConflict,
                  text("`upto` is too old to tell the tag's later records from those to erase. A later one "
                       "erases those too",
                       tip.version() < kThirdClusterVersion
                           ? ". If a hold keeps them, this one may work after `metalog upgrade finalize`"
                           : ""));
  }
  if (told.erasure->upto <= tip.tail() && gathered_.size() < kMaxGathered)
    gathered_.push_back({told.commander, std::move(*told.erasure)});
}

void Eraser::pause(Duration duration) {
  paused_until_ =
      std::max(paused_until_, env_.now + std::clamp<Duration>(duration, 0s, wire::kLongestErasurePause));
}

void Eraser::poll() {
  const bool in_flight = proposed_at_ > raft_.log().commit();
  if (!in_flight) std::ranges::move(std::exchange(proposed_, {}), std::back_inserter(committed_));
  // After a large job, every snapshot would otherwise have its whole list until the next erasure.
  const bool may_compact = env_.now >= compact_at_ && raft_.tip().erasures().weight() > kept_erasures_;
  const bool is_paused = env_.now < paused_until_ || raft_.tip().handover().stops_log;
  const bool may_propose = !in_flight && !is_paused && (!gathered_.empty() || may_compact);
  if ((committed_.empty() && !may_propose) || !have_erasures_spread()) return;
  const Slowest behind = slowest();
  for (const Call& call : std::exchange(committed_, {})) answer(call, behind);
  if (may_propose) propose(behind);
}

// Whether all that are committed are witnessed, and a replica has applied them. An engine that gets no
// barrier learns of them there.
bool Eraser::have_erasures_spread() {
  const State& committed = raft_.log().committed();
  const uint64_t count = committed.erasures().count();
  if (count == spread_) return true;
  if (std::exchange(spreading_, count) != count) {
    spreading_at_ = committed.index();
    // A restore by release 0.5.0 goes by what the sequencers' disks call committed, which they learn with the
    // next entry.
    if (committed.version() < kThirdClusterVersion) {
      raft_.propose(entry::Erase{raft_.tip().erasures().compacted()});
      followed_at_ = raft_.tip().index();
    }
  }
  if (raft_.log().commit() < followed_at_ || !raft_.panel().has_witnessed(spreading_at_)) return false;
  for (ShardId id = 0; id < committed.shard_count(); ++id) {
    const ShardState& shard = committed.shard(id);
    for (const Address replica : shard.replicas) {
      if (!shard.is_newcomer(replica) && progress_.loop(replica).applied >= spreading_at_) {
        spread_ = count;
        return true;
      }
    }
  }
  return false;
}

// A call that still waits for its purge would erase again once its erasure is no longer listed.
uint64_t Eraser::compactable(uint64_t purged) {
  if (purges_.empty() || purges_.back().second < purged) purges_.emplace_back(env_.now, purged);
  const auto has_lingered = [&](size_t i) { return purges_[i].first + linger_ <= env_.now; };
  while (purges_.size() > 1 && has_lingered(1)) purges_.pop_front();
  const bool is_nearly_full = raft_.tip().erasures().weight() + 2 * kMaxEraseWeight >= kMaxListedWeight;
  return is_nearly_full ? purged : std::min(purged, has_lingered(0) ? purges_[0].second : 0);
}

void Eraser::propose(const Slowest& slowest) {
  CHECK(proposed_.empty());
  compact_at_ = env_.now + kQuietBeforeCompacting;
  const Erasures& erasures = raft_.tip().erasures();
  entry::Erase entry{erasures.compacted()};
  uint64_t listed = erasures.weight();
  for (const uint64_t most = compactable(slowest.purged); listed > kept_erasures_ && entry.compacted < most;)
    listed -= erasures.at(++entry.compacted).weight();

  std::map<TagKey, Erasure> furthest;
  for (uint64_t added = 0; !gathered_.empty() && added < kMaxEraseWeight; gathered_.pop_front()) {
    auto& [commander, erasure, is_repeat] = gathered_.front();
    const TagKey tag = erasure.tag;
    if (!is_repeat && !is_in_force(erasure, erasures)) {
      if (listed + added >= kMaxListedWeight) {
        refuse(commander, ErrorCode::kOverloaded,
               text(kMaxListedWeight, " erasures wait for ", slowest.name, " to purge their data"));
        continue;
      }
      added += erasure.weight();
      if (const auto other = furthest.find(tag); other == furthest.end() || other->second.upto < erasure.upto)
        furthest[tag] = std::move(erasure);
    }
    proposed_.push_back({commander, tag});
  }
  for (auto& [tag, erasure] : furthest) entry.erasures.push_back(std::move(erasure));
  if (proposed_.empty() && entry.compacted == erasures.compacted()) return;
  // Even an empty entry is needed: an erasure that is only in the tip may yet be lost.
  raft_.propose(entry);
  proposed_at_ = raft_.tip().index();
}

// An erasure that is no longer listed has the number zero, and every loop had purged it.
void Eraser::answer(const Call& call, const Slowest& slowest) {
  wire::Completion completion{slowest.purged >= raft_.log().committed().erasures().newest_of(call.tag)};
  if (!completion.done) completion.waiting_for = text(slowest.name, slowest.task);
  std::string result = encoded(completion);
  if (completion.done && !slowest.with_replaced_data.empty()) {
    result = encoded(wire::BlockedPurge{
        {false,
         text("an operator to delete replaced-* in each storage node's folder: ", slowest.with_replaced_data,
              " keeps its data from before a restore, which no erasure reaches")}});
  }
  env_.send(call.commander.engine, wire::AdminReply{.token = call.commander.token, .result = result});
}

void Eraser::refuse(const wire::Commander& commander, ErrorCode code, const std::string& why) {
  env_.send(commander.engine, wire::AdminReply{commander.token, code, {}, why});
}

// A node without replicas may have had some, so every member counts.
Eraser::Slowest Eraser::slowest() const {
  const State& tip = raft_.tip();
  Slowest slowest{tip.erasures().count(), "the storage nodes"};
  for (const Member& member : tip.members()) {
    for (uint8_t loop = 0; member.role == Role::kStorage && loop < member.loops; ++loop) {
      const LoopProgress& heard = progress_.loop(member.address(loop));
      const uint64_t purged = heard.boot == tip.boot_of(member.address(loop)) ? heard.purged : 0;
      if (purged < slowest.purged) std::tie(slowest.purged, slowest.name) = std::pair(purged, member.name);
      if (heard.has_replaced_data) slowest.with_replaced_data = member.name;
    }
  }
  if (backup_ && backup_->listed_erasures() < slowest.purged)
    slowest = {backup_->listed_erasures(), "the backup", " to list the erasure", slowest.with_replaced_data};
  return slowest;
}

}  // namespace metalog

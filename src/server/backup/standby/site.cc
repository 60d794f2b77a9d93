#include "server/backup/standby/site.h"

#include "server/backup/restore.h"
#include "server/sequencer/placement/placement.h"

namespace metalog::backup {

Site::Site(ClusterId cluster, const SequencerOptions& options, bool has_namesake)
    : cluster_(cluster), plan_(plan_founding(options, 0)), has_namesake_(has_namesake) {}

uint64_t Site::id_at(const std::string& sequencer) const { return hash64(encoded(plan_) + sequencer); }

std::optional<std::string> Site::sequencer_of(const HandoverStep& decision) const {
  if (decision.site == id_at("")) return "";
  for (const Member& member : plan_.members) {
    if (member.role == Role::kSequencer && decision.site == id_at(member.name)) return member.name;
  }
  return std::nullopt;
}

uint64_t Site::placement_id() const { return hash64(encoded(plan_.replicas)); }

std::vector<ShardId> Site::shards_of(Address loop) const {
  std::vector<ShardId> shards;
  for (size_t shard = 0; shard < plan_.replicas.size(); ++shard) {
    if (std::ranges::count(plan_.replicas[shard], loop) > 0) shards.push_back(shard);
  }
  return shards;
}

Status Site::check_fit(ClusterId cluster, const State& state) const {
  return check_identity(cluster, state, cluster_,
                        {.shards = static_cast<ShardId>(plan_.replicas.size()), .f = plan_.f});
}

State Site::standing_by(State point, const entry::Boot& boot) const {
  entry::Founding site = plan_;
  site.members.insert(site.members.begin(), {.name = "(the backup)", .role = Role::kStorage});
  point.stand_by(site, boot);
  return point;
}

State Site::promoted(const State& point, uint32_t drawn_bits, bool loses_nothing) const {
  return restored_state({cluster_, point}, plan_, drawn_bits, loses_nothing);
}

Result<State> Site::promoted(const State& point, IncarnationId restore) const {
  State state = promoted(point, static_cast<uint32_t>(restore), is_lossless(restore));
  if (state.incarnations().current() == restore) return state;
  return Failure{"the promotion was begun by another release: use the same on every host"};
}

}  // namespace metalog::backup

#include "server/backup/old_metalogs.h"

#include "server/ordering/carrier.h"
#include "server/ordering/stumps.h"
#include "server/sequencer/lifetime/object_terms.h"
#include "server/sequencer/raft/log.h"
#include "server/sequencer/raft/messages.h"
#include "server/storage/custody/anchor.h"
#include "server/storage/erase/erasure_list.h"
#include "server/storage/erase/purger.h"
#include "server/storage/erase/spared.h"

namespace metalog::backup {
namespace {

// An anchor is saved once a second, and the log went on after the last.
constexpr uint64_t kUnanchoredFences = 2000 * kFencesPerMs;

// It has a folder, and no peers.
class FolderEnv final : public Env {
 public:
  FolderEnv(ClusterId cluster_id, Address address, Disk& folder)
      : Env(cluster_id, address, BootId{}, 0), folder_(folder) {}

  Disk& disk() override { return folder_; }
  void introduce(const Member& /*member*/) override {}
  size_t backlog_bytes(Address /*peer*/) const override { return 0; }
  uint64_t wall_clock_ms() const override { return 0; }
  void log(Severity /*severity*/, const std::string& /*line*/) override {}
  void reboot(const std::string& /*reason*/) override {}
  void halt(const std::string& /*reason*/) override {}

 private:
  Disk& folder_;
};

// The restore that wrote the folder may never have been started.
wire::Carried still_carried(Env& env) {
  Result<wire::Carried> carried = load_carried(env);
  return carried ? std::move(*carried) : wire::Carried();
}

// The entries of a restore have no stumps, since hosts of every release must write the same.
Erasure carried_past(const State& cut, const Erasure& found) {
  // An endless one may be older than records of its own history, which a later restore may want.
  const SeqNum reach = reach_of(found) == kEndlessReach ? found.upto : reach_of(found);
  if (found.upto < cut.tail() || reach == cut.tail()) return limited_to(cut, found);
  return stump_of(found.tag, cut.tail(), cut.shard(cut.home_of(found.tag)).epoch + 1, reach);
}

}  // namespace

Erasure limited_to(const State& cut, Erasure erasure) {
  erasure.spared = storage::spared_through(erasure, cut.tail());
  erasure.upto = std::min(erasure.upto, cut.tail());
  erasure.boundary = std::min(erasure.boundary, Boundary{cut.shard(cut.home_of(erasure.tag)).epoch + 1});
  return erasure;
}

OldMetalogs::OldMetalogs(const Manifest& manifest, size_t file_bytes, uint64_t unix_ms)
    : manifest_(manifest), file_bytes_(file_bytes), last_fence_(fence_reached_by(manifest.state, unix_ms)) {}

void OldMetalogs::read(Disk& folder, Address loop, bool is_newest, const std::string& name) {
  reading_ = name;
  FolderEnv env(manifest_.cluster, loop, folder);
  role_of(loop) == Role::kSequencer ? read_sequencer(env, is_newest) : read_storage(env, is_newest);
}

void OldMetalogs::read_sequencer(Env& env, bool is_newest) {
  raft::Log log(env, {file_bytes_});
  if (!log.recover()) return;
  // A disk learns of a commit only with the next write, so even an acknowledged erasure may look uncommitted.
  // One that a deposed leader never committed had an unknown outcome, so it may count too.
  Result<State> tip = log.tip();
  if (!tip || tip->index() == MetaIndex()) return;
  ends_.emplace_back(tip->index(), tip->incarnations());
  const wire::Carried carried = still_carried(env);
  take_fence(std::max(tip->last_fence(), carried.last_fence));
  if (!continues_cut(tip->incarnations(), tip->index()))
    return note_stranded(tip->incarnations(), tip->erasures(), carried);
  take_erasures(tip->erasures(), carried);
  Coverage& coverage = coverage_[env.self];
  coverage.has_start |= !tip->incarnations().restored_after(manifest_.state.index());
  coverage.has_end |= is_newest;
  coverage.has_gap |= has_gap(tip->erasures()) || log.may_lack_end();
  if (is_newest && tip->index() > newest_.index()) newest_ = std::move(*tip);
}

void OldMetalogs::read_storage(Env& env, bool is_newest) {
  const Result<storage::Anchor> anchor = storage::Anchor::read(env);
  const wire::SeenEntry seen = anchor ? anchor->seen() : wire::SeenEntry();
  has_read_an_anchor_ |= anchor && anchor->known();
  if (seen.index > manifest_.state.index()) anchored_.push_back(seen);

  const auto list = storage::ErasureList::load(env, std::bind_front(&State::home_of, &manifest_.state));
  if (!list) return;
  const wire::Carried carried = still_carried(env);
  const SeqNum tail = std::max(anchor ? anchor->tail() : SeqNum(), list->erasures.upto());
  take_fence(std::max(list->fence_offset + tail.value + kUnanchoredFences, carried.last_fence));
  // It is saved only when it changes, unless the disk is full or an earlier release runs.
  const Result<uint64_t> purged = storage::load_purged(env);
  const bool is_current =
      seen.incarnation == list->incarnations.current() && purged && *purged <= list->erasures.count();
  if (!continues_cut(list->incarnations, is_current ? seen.index : list->index))
    return note_stranded(list->incarnations, list->erasures, carried);
  take_erasures(list->erasures, carried);
  has_complete_storage_ |= is_newest && is_current && !has_gap(list->erasures) &&
                           !list->incarnations.restored_after(manifest_.state.index());
}

bool OldMetalogs::continues_cut(const Incarnations& incarnations, MetaIndex index) const {
  const State& cut = manifest_.state;
  return index >= cut.index() && incarnations.reaches(cut.incarnations().current(), cut.index());
}

void OldMetalogs::take_erasures(const Erasures& listed, const wire::Carried& carried) {
  const uint64_t known = std::max(manifest_.state.erasures().count(), listed.compacted());
  for (uint64_t number = known + 1; number <= listed.count(); ++number) take_erasure(listed.at(number));
  for (const Erasure& erasure : carried.erasures) take_erasure(erasure);
}

void OldMetalogs::read_listed(const Incarnations& incarnations, MetaIndex index, uint64_t first,
                              const std::vector<Erasure>& erasures) {
  reading_ = kBucketsList;
  const bool continues = continues_cut(incarnations, index);
  const Fork fork = continues ? Fork() : fork_of(incarnations, false);
  for (size_t at = 0; at < erasures.size(); ++at) {
    if (!continues) note_stranded(erasures[at], fork);
    if (continues && first + at > manifest_.state.erasures().count()) take_erasure(erasures[at]);
  }
}

OldMetalogs::Fork OldMetalogs::fork_of(const Incarnations& incarnations, bool only_by_restore) const {
  const Incarnations& own = manifest_.state.incarnations();
  const auto last_shared = std::find_if(incarnations.kept.rbegin(), incarnations.kept.rend(),
                                        [&](const auto& one) { return own.knows(one.id); });
  if (last_shared == incarnations.kept.rend()) return {};
  const auto parted = last_shared.base();
  if (parted == incarnations.kept.end() || (only_by_restore && !is_of_restore(parted->id))) return {};
  const auto own_next = std::next(own.find(last_shared->id));
  const SeqNum own_end = own_next == own.kept.end() ? manifest_.state.tail() : own_next->tail_before;
  return {std::min(parted->tail_before, own_end), parted->tail_before};
}

void OldMetalogs::note_stranded(const Incarnations& incarnations, const Erasures& listed,
                                const wire::Carried& carried) {
  const Fork fork = fork_of(incarnations, true);
  for (uint64_t number = listed.compacted() + 1; number <= listed.count(); ++number)
    note_stranded(listed.at(number), fork);
  for (const Erasure& erasure : carried.erasures) note_stranded(erasure, fork);
}

SeqNum OldMetalogs::reach_in_backup(const Erasure& erasure, const Fork& fork) const {
  const State& own = manifest_.state;
  if (erasure.upto < fork.left_at) return std::min(erasure.upto, fork.shared);
  // One that was ordered after the fork came later than all of the backup's records, whatever their numbers.
  if (erasure.upto > fork.left_at || reach_of(erasure) == kEndlessReach ||
      erasure.boundary.epoch > own.shard(own.home_of(erasure.tag)).epoch + 1)
    return own.tail();
  // A stump's reach means nothing in a history that has given those numbers out again.
  const bool is_renumbered = own.incarnations().last_loss() >= fork.shared;
  return is_renumbered ? fork.shared : std::min(reach_of(erasure), own.tail());
}

void OldMetalogs::note_stranded(const Erasure& erasure, const Fork& fork) {
  const SeqNum upto = reach_in_backup(erasure, fork);
  if (upto != SeqNum() && !manifest_.state.erasures().covers(erasure.tag, upto))
    stranded_.push_back({reading_, erasure.tag, upto});
}

std::set<std::string> OldMetalogs::folders_with_stranded_erasures() const {
  if (stranded_.empty()) return {};
  std::map<TagKey, SeqNum> in_force;
  const auto add = [&](const TagKey& tag, SeqNum upto) { in_force[tag] = std::max(in_force[tag], upto); };
  for (const auto& [tag, upto] : manifest_.erased_tags) add(tag, upto);
  for (const Erasure& erasure : manifest_.later_erasures) add(erasure.tag, erasure.upto);
  for (const auto& [tag, erasure] : erasures_) add(tag, erasure.upto);
  std::set<std::string> folders;
  for (const Stranded& erasure : stranded_) {
    if (in_force[erasure.tag] < erasure.upto) folders.insert(erasure.folder);
  }
  return folders;
}

void OldMetalogs::take_erasure(const Erasure& found) {
  Erasure erasure = carried_past(manifest_.state, found);
  if (erasure.upto == SeqNum() || is_in_force(erasure, manifest_.state.erasures())) return;
  Erasure& furthest = erasures_[erasure.tag];
  if (goes_further(erasure, furthest)) furthest = std::move(erasure);
}

void OldMetalogs::take_fence(uint64_t fence) {
  has_read_fences_ = true;
  raise_fence(fence);
}

wire::Carried OldMetalogs::carried_to(const State& restored) const {
  wire::Carried carried{restored.incarnations().current(), last_fence_};
  for (const auto& [tag, erasure] : erasures_) carried.erasures.push_back(erasure);
  return carried;
}

bool OldMetalogs::is_lost(const wire::SeenEntry& seen) const {
  return std::ranges::none_of(ends_, [&](const auto& end) {
    return seen.index <= end.first && end.second.reaches(seen.incarnation, seen.index);
  });
}

size_t OldMetalogs::complete_count() const {
  const size_t count = std::ranges::count_if(coverage_, [this](const auto& one) {
    const auto& [sequencer, coverage] = one;
    return newest_.member_at(sequencer) != nullptr && coverage.has_start && coverage.has_end &&
           !coverage.has_gap;
  });
  // These may only lag. But if each host's are old copies, no host can tell that from lagging.
  const bool has_lost_end =
      std::ranges::any_of(anchored_, [this](const auto& seen) { return is_lost(seen); });
  return has_lost_end ? 0 : count;
}

size_t OldMetalogs::needed_count() const {
  return raft::majority_of(std::ranges::count(newest_.members(), Role::kSequencer, &Member::role));
}

}  // namespace metalog::backup

#include "server/backup/old_metalogs.h"

#include "server/sequencer/raft/log.h"
#include "server/sequencer/raft/messages.h"
#include "server/storage/anchor.h"

namespace metalog::backup {
namespace {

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

bool continues(const State& later, const State& cut) {
  return later.index() >= cut.index() &&
         later.incarnations().reaches(cut.incarnations().current(), cut.index());
}

}  // namespace

Erasure limited_to(const State& cut, Erasure erasure) {
  erasure.upto = std::min(erasure.upto, cut.tail());
  erasure.boundary = std::min(erasure.boundary, Boundary{cut.shard(cut.home_of(erasure.tag)).epoch + 1});
  return erasure;
}

void OldMetalogs::read(Disk& folder, Address sequencer, bool is_newest) {
  FolderEnv env(manifest_.cluster, sequencer, folder);
  raft::Log log(env, {file_bytes_});
  if (!log.recover()) return;
  // A disk learns of a commit only with the next write, so even an acknowledged erasure may look uncommitted.
  Result<State> tip = log.tip();
  if (tip) ends_.emplace_back(tip->index(), tip->incarnations());
  if (!tip || !continues(*tip, manifest_.state)) return;
  last_entry_ = std::max(last_entry_, tip->index());
  has_first_version_ |= tip->version() < kSecondClusterVersion;
  const Erasures& listed = tip->erasures();
  const uint64_t known = manifest_.state.erasures().count();
  std::ranges::move(news_in(listed, furthest_), std::back_inserter(erasures_));
  const State& committed = log.committed();
  committed_count_ += news_in(committed.erasures(), furthest_committed_).size();
  if (committed.incarnations().last_restore() == committed.incarnations().current())
    inherited_weight_ = std::max(inherited_weight_, log.last() - log.commit());
  Coverage& coverage = coverage_[sequencer];
  coverage.has_start |= !tip->incarnations().restored_after(manifest_.state.index());
  coverage.has_end |= is_newest;
  coverage.has_gap |= listed.outdates(known) || log.may_lack_end();
  if (is_newest && tip->index() > newest_.index()) newest_ = std::move(*tip);
}

void OldMetalogs::read_anchor(Disk& folder, Address loop) {
  FolderEnv env(manifest_.cluster, loop, folder);
  const Result<storage::Anchor> anchor = storage::Anchor::read(env);
  has_read_an_anchor_ |= anchor && anchor->known();
  if (!anchor || anchor->seen().index <= manifest_.state.index()) return;
  anchored_.push_back(anchor->seen());
  last_anchored_entry_ = std::max(last_anchored_entry_, anchor->seen().index);
}

std::vector<Erasure> OldMetalogs::news_in(const Erasures& listed, Furthest& furthest) const {
  const Erasures& known = manifest_.state.erasures();
  std::vector<Erasure> news;
  for (uint64_t number = std::max(known.count(), listed.compacted()) + 1; number <= listed.count();
       ++number) {
    Erasure erasure = limited_to(manifest_.state, listed.at(number));
    SeqNum& upto = furthest[erasure.tag];
    if (erasure.upto <= upto || known.covers(erasure.tag, erasure.upto)) continue;
    upto = erasure.upto;
    news.push_back(std::move(erasure));
  }
  return news;
}

// A deposed leader may have any number that were never committed, so all of those count for less than one.
uint64_t OldMetalogs::weight() const {
  if (erasures_.empty()) return 0;
  return std::max(inherited_weight_, 2 * committed_count_ + (erasures_.size() > committed_count_ ? 1 : 0));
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

// One sequencer's copy of the metalog and its term: the committed State, the recent entries in memory, and
// how much of that is durable. Changes reach the disk in `flush`, one write for all of a turn's.
#pragma once

#include <deque>

#include "server/ordering/state.h"
#include "server/sequencer/raft/log_file.h"
#include "server/sequencer/raft/salvage.h"

namespace metalog::raft {

struct LogOptions {
  size_t file_bytes = 0;
  uint64_t snapshot_every_entries = 0;
};

class Log {
 public:
  Log(Env& env, LogOptions options);
  // Blocking, and called first. Damage shortens the log, and the rest is its `salvage`. See LogFile::recover.
  Status recover();
  // It began empty, since a read failed. Its first write takes the place of what it couldn't read.
  bool unreadable() const { return file_.unreadable(); }
  bool has_failed_read() const { return file_.has_failed_read(); }
  const Salvage& salvage() const { return salvage_; }
  // Once another sequencer is known to have all that is committed.
  void drop_salvage() { salvage_ = {}; }
  bool lacks_committed() const { return salvage_.proves_loss(last(), last_term()); }
  bool may_lack_end() const { return file_.may_lack_end() || lacks_committed(); }
  // The last entries after this index, of the salvage and of the log, in any order.
  std::vector<Bytes> newest_entries(MetaIndex after) const;
  // The first ones that it has, in their order.
  std::vector<Bytes> entries_after(MetaIndex index) const;

  Term term() const { return term_; }
  Term durable_term() const { return durable_.term; }
  void set_term(Term term) {
    CHECK(term > term_);
    term_ = term;
  }

  // It holds the entries in (base, last], and the hashes of [base, last].
  MetaIndex base() const { return base_; }
  MetaIndex last() const { return base_ + entries_.size(); }
  MetaIndex commit() const { return committed_.index(); }
  MetaIndex durable() const { return durable_.last; }
  Bytes at(MetaIndex index) const {
    CHECK(index > base_ && index <= last());
    return entries_[index - base_ - 1];
  }
  uint64_t hash_at(MetaIndex index) const { return index == base_ ? base_hash_ : header_of(at(index)).hash; }
  Term last_term() const { return entries_.empty() ? committed_.term() : header_of(entries_.back()).term; }
  // The index after which the entries up to this one are as many as a witness keeps, or else the base.
  MetaIndex reach_back(MetaIndex index) const;
  const State& committed() const { return committed_; }
  // The State after the last entry, committed or not.
  Result<State> tip() const;
  // As of the last entry, committed or not. Empty before the founding.
  std::vector<Member> members() const;
  // Whether a committed entry names this boot, and no later entry names another in its place. The voter may
  // know of more commits than this log does.
  bool admits(const entry::Boot& voter, MetaIndex its_commit) const;

  // Makes `entry` the one at `index`, in (commit, last + 1]. Unless it is there already, what followed is
  // dropped. False if it doesn't continue the hash chain.
  [[nodiscard]] bool put(MetaIndex index, Bytes entry);
  // Drops the uncommitted entries after this one. A restart may bring them back.
  void truncate(MetaIndex index);
  // Applies the entry after `commit`.
  Status commit_next();
  // Replaces everything by a State that is further on.
  void install(State state);
  // Lowers the base by those of these entries that lead up to it, so that a leader has them for its
  // witnesses. The first gives only its hash.
  void put_earlier(MetaIndex first, std::span<const Bytes> entries);

  void flush();
  bool writing() const { return !in_flight_.empty(); }
  uint64_t finished_writes() const { return finished_writes_; }

 private:
  struct Point {
    Term term;
    MetaIndex last;
  };

  Status replay(Bytes body);
  Status apply_next(State& state) const;
  void add_to_salvage(Bytes body);
  // Empty for a cut.
  std::optional<Entry> change_at(MetaIndex index) const;
  void forget_writes_after(MetaIndex index);
  void drop_old_entries();

  const SoftwareRelease& release_;
  const LogOptions options_;
  LogFile file_;
  Term term_;
  State committed_;
  MetaIndex base_;
  uint64_t base_hash_ = 0;
  std::deque<std::string> entries_;
  size_t entry_bytes_ = 0;
  Salvage salvage_;

  Point written_;
  std::deque<Point> in_flight_;
  Point durable_;
  Term written_commits_term_;  // Of the newest entry that a write has called committed.
  bool owes_commit_ = false;   // The commit index alone is worth a write.
  uint64_t finished_writes_ = 0;
  MetaIndex checkpoint_;
};

}  // namespace metalog::raft

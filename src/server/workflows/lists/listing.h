// Lists the workflows that haven't ended. The partitions' tables have most of them. The held tags have the
// others: those that nobody has started, those that their own process runs, and those whose notes a trim took
// while no dispatcher held them.
#pragma once

#include <deque>

#include "common/wire/workflow.h"
#include "server/workflows/base/held_walk.h"
#include "server/workflows/history/notes.h"
#include "server/workflows/tables/note_reader.h"

namespace metalog::dispatcher {

class Listing {
 public:
  // `until_ms` may be Workflow::kNoTime.
  using OnFound = std::function<void(Bytes id, Bytes state, uint64_t until_ms)>;
  using Done = std::function<void(const std::optional<client::Error>&)>;

  // An empty `state` means all.
  Listing(Log& log, wire::Partitions layout, std::string prefix, std::string state, OnFound on_found);

  // Call these in turn.
  void read_tables(Done done);
  void read_held_tags(Done done);

  // Whether the tables are sure to lack some.
  bool has_met_gap() const;

 private:
  void load_next();
  void report(Bytes id, Phase phase, uint64_t until_ms) const;
  bool wants(Bytes state) const { return state_.empty() || state_ == state; }
  void check(const std::string& tag, bool table_is_whole);
  void check_unstarted(const std::string& tag);

  Log& log_;
  const wire::Partitions layout_;
  const std::string prefix_;
  const std::string state_;
  const OnFound on_found_;
  std::deque<NoteReader> readers_;  // By shard.
  size_t loading_ = 0;
  std::optional<client::Error> error_;
  Done on_loaded_;
  std::optional<HeldWalk> walk_;
};

}  // namespace metalog::dispatcher

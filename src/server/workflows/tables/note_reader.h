// Builds a partition's table from the log, and keeps it up to date. It only reads.
#pragma once

#include "server/workflows/tables/saved_table.h"

namespace metalog::dispatcher {

// Make one request at a time. Its `done` may destroy the reader.
class NoteReader {
 public:
  // The value says whether the table reflects every note that was acknowledged before the request.
  using Done = Callback<bool>;
  using OnChange = std::function<void(Table::Handle, const client::Record& note)>;

  NoteReader(Log& log, TagHasher hasher, std::string note_tag)
      : log_(log), hasher_(hasher), note_tag_(std::move(note_tag)) {}

  // Reads the saved table and all later notes. After an error it may be called again.
  void load(Done done);
  // Reads one page, and waits a while for it. After the error `trimmed`, only a new reader can go on.
  void follow(OnChange on_change, Done done, bool may_wait = true);
  // Notes that nobody holds may be forgotten, and then no read shows a gap. This gives false if that has
  // happened since the reader was at `position`.
  void check_remembered(uint64_t position, const Callback<bool>& done);

  // It sees every result before the table does, also during `load`.
  void watch_results(std::function<void(const client::Record&)> watcher) { on_result_ = std::move(watcher); }

  // Without this, which must precede `load`, there are none. Its owner has them forgotten.
  void keep_departures() { departures_.emplace(); }
  Departures& departures() { return departures_.value(); }
  const Departures& departures() const { return departures_.value(); }

  const std::string& note_tag() const { return note_tag_; }
  // `load` may replace it.
  Table& table() { return *table_; }
  const Table& table() const { return *table_; }
  uint64_t position() const { return position_; }
  uint64_t saved_position() const { return saved_position_; }
  // How many of the metalog's the saved table reflects.
  uint64_t saved_erasures() const { return saved_erasures_; }
  // The number of the last record that has announced a change of the registry.
  uint64_t last_change() const { return last_change_; }
  // Of the notes so far.
  size_t read_bytes() const { return read_bytes_; }
  // Whether a saved table and the notes after it accounted for all of the log. If not, notes may have been
  // trimmed before anyone held them, and the table may lack workflows. One of version 1 lacks their parents.
  bool is_whole() const { return whole_; }
  // Whether it certainly missed some.
  bool has_met_gap() const { return gap_end_ != 0; }

 private:
  void on_found(const SavedTable& saved);
  void read_pieces(const SavedTable& saved, uint64_t after);
  void catch_up();
  void check_saved_table();
  void note_gap(uint64_t end);
  void apply(const client::Page& page, const OnChange& on_change);
  void finish(const Reply<bool>& outcome) { std::exchange(done_, nullptr)(outcome); }

  Log& log_;
  const TagHasher hasher_;
  const std::string note_tag_;
  const std::string table_tag_ = table_tag_for(note_tag_);
  std::unique_ptr<Table> table_ = std::make_unique<Table>(hasher_);
  std::optional<Departures> departures_;
  uint64_t position_ = 0;
  uint64_t saved_erasures_ = 0;
  uint64_t saved_position_ = 0;
  uint64_t last_change_ = 0;
  size_t read_bytes_ = 0;
  bool whole_ = false;
  uint64_t gap_end_ = 0;        // The notes up to here were found to be trimmed.
  uint64_t useless_table_ = 0;  // The last piece of a table that was, or is malformed.
  std::function<void(const client::Record&)> on_result_;
  Done done_;
  Lifetime lifetime_;
};

}  // namespace metalog::dispatcher

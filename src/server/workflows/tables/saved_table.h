// A partition's table in the log, so that its older notes can go. It is a row of *pieces* under a held tag.
// Each piece names the newest table that is complete, so the tag's last record always leads to one.
#pragma once

#include "server/workflows/history/table.h"
#include "server/workflows/tables/departures.h"
#include "server/workflows/tables/outcome_index.h"

namespace metalog::dispatcher {

std::string table_tag_for(Bytes note_tag);

// The table reflects all notes up to `as_of`, and perhaps some later ones.
struct SavedTable {
  uint64_t as_of = 0;
  uint64_t first = 0;  // Its pieces. Zero if there is no table yet.
  uint64_t last = 0;
  uint64_t erasures = 0;  // It reflects so many of the metalog's.
  bool is_whole = true;   // If not, it lacks parents, as in version 1, or self-run workflows.
};

// Also gives the tag's last record, or zero if none is kept.
void find_saved_table(Log& log, Bytes table_tag,
                      std::function<void(const Reply<SavedTable>&, uint64_t last)> done);
// False if the piece is malformed.
[[nodiscard]] bool load_piece(Table& table, Bytes piece, Departures* departures = nullptr);

// Writes a table piece by piece while it goes on changing, and then releases what that makes obsolete. Two
// dispatchers may both think that a partition is theirs, so each piece is conditional on the one before.
class TableSaver {
 public:
  // The table, the departures and the index must outlive it. `done` may destroy it, and is told whether the
  // notes up to `as_of` are saved.
  TableSaver(Context& context, const Table& table, const Departures& departures, OutcomeIndex& index,
             std::string note_tag, uint64_t as_of, uint64_t erasures, std::function<void(bool saved)> done);

 private:
  void write_piece(uint64_t if_last);
  // These give false if the piece is full first.
  bool add_rows(Buffer& piece, size_t full_bytes);
  bool add_departures(Buffer& piece, size_t full_bytes);
  void append(Bytes piece, uint64_t if_last, bool complete);
  void on_written(const Reply<client::Appended>& reply, bool complete);
  void release();
  void finish(bool saved) { std::exchange(done_, nullptr)(saved); }

  Context& context_;
  const Table& table_;
  const Departures& departures_;
  OutcomeIndex& index_;
  const std::string note_tag_;
  const std::string table_tag_;
  std::function<void(bool)> done_;
  SavedTable previous_;
  SavedTable own_;
  Table::Handle cursor_ = 0;
  // They are taken once all rows are written, so they include each workflow that has ended meanwhile.
  std::optional<std::deque<Departures::Entry>> unwritten_;
  bool tag_looks_new_ = false;
  Lifetime lifetime_;
};

}  // namespace metalog::dispatcher

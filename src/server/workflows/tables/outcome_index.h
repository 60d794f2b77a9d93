// An index of the workflows that have failed or were cancelled, and of those with labels that have ended. An
// entry is a record whose request ID is its result's number, so a successor may append it again. The tags
// aren't held, so an entry expires with its history.
#pragma once

#include <deque>

#include "server/workflows/base/context.h"
#include "server/workflows/history/notes.h"

namespace metalog::dispatcher {

// Zero stands for any label, and is of no use with `kCompleted`. Several labels share a tag.
std::string index_tag_for(Outcome outcome, uint32_t label);

struct IndexEntry {
  static std::optional<IndexEntry> parse(const client::Record& record);

  std::string id;
  uint64_t result_seq = 0;
  LabelHashes labels{};
};

class NoteReader;

// Writes one partition's entries. Workflows must go on while it is behind, so it then takes no more results,
// and later reads the notes again by itself.
class OutcomeIndex {
 public:
  OutcomeIndex(Context& context, TagHasher hasher, std::string note_tag);
  ~OutcomeIndex();

  // Call it before the table drops the workflow.
  void add(const Table& table, const client::Record& result);
  // Runs `action` once all that has been added by now is in the log, which may be at once. It replaces any
  // earlier action.
  void after_writing(std::function<void()> action);

 private:
  struct Pending {
    std::string tag;
    IndexEntry entry;
    bool is_written = false;
  };

  void take(const Table& table, const client::Record& result);
  void catch_up();
  void go_on();
  void write(uint64_t number);

  Context& context_;
  const TagHasher hasher_;
  const std::string note_tag_;
  uint64_t added_ = 0;  // The last result that it was given,
  uint64_t taken_ = 0;  // and the last whose entries are written or pending.
  std::unique_ptr<NoteReader> own_reader_;
  bool is_reading_ = false;
  bool has_overflowed_ = false;  // Its own reader has passed results that it couldn't take.
  std::deque<Pending> pending_;
  uint64_t written_ = 0;  // The first pending one has this number.
  uint64_t sent_ = 0;
  uint64_t awaited_ = 0;  // A result.
  std::function<void()> action_;
  Lifetime lifetime_;
};

}  // namespace metalog::dispatcher

// One partition while this dispatcher has it: takes it over, follows its notes, and saves its table.
#pragma once

#include <deque>

#include "server/workflows/tables/census.h"
#include "server/workflows/tables/lost_workflows.h"
#include "server/workflows/tables/note_reader.h"

namespace metalog::dispatcher {

class Partition {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // It is to call the partition's `on_change` for each workflow that is in the table now.
    virtual void on_ready(Partition& partition) = 0;
    // After each of a workflow's notes, unless it is lost. The note is empty if there was none.
    virtual void on_change(Partition& partition, Table::Handle handle, const client::Record& note) = 0;
    // Notes that this dispatcher hadn't read have been released. It must be replaced, and may be now.
    virtual void on_left_behind(Partition& partition) = 0;
  };

  Partition(Context& context, Census& census, Listener& listener, const wire::Partitions& layout,
            ShardId shard);

  // Until this call it only loads its table, in case another dispatcher has died.
  void own();
  bool is_owned() const { return is_owned_; }
  ShardId shard() const { return shard_; }
  const std::string& note_tag() const { return reader_.note_tag(); }
  // Until then its table is of no use.
  bool is_ready() const { return ready_since_ != kNever; }
  // Until then it may lack workflows whose notes were trimmed.
  bool is_whole() const { return is_ready() && !awaits_census_; }
  Time ready_since() const { return ready_since_; }
  Table& table() { return reader_.table(); }
  const Table& table() const { return reader_.table(); }
  const Departures& departures() const { return reader_.departures(); }
  // The table reflects the notes up to this number.
  uint64_t position() const { return reader_.position(); }
  // Runs `action` once the table reflects every note that has been acknowledged by now.
  void after_notes(std::function<void()> action) { waiting_.push_back({reads_, std::move(action)}); }
  // The same, though it takes an append to end a quiet partition's read.
  void soon_after_notes(std::function<void()> action);
  // Tells the listener, or drops the workflow if it is lost.
  void on_change(Table::Handle handle, const client::Record& note = {});
  // Its history is gone.
  void lose(Table::Handle handle);
  // How many of the metalog's erasures the table reflects.
  uint64_t erasures() const { return erasures_; }
  void take_erasures(const wire::ErasedTags& erased);

  uint64_t swept_before = 0;  // The trim point for which its workflows were last checked.

 private:
  struct Waiting {
    uint64_t reads_before = 0;
    std::function<void()> action;
  };

  void hold();
  void load();
  void take_census();
  void begin();
  void follow();
  void check_return(uint64_t position, bool caught_up);
  void on_page(const Reply<bool>& caught_up);
  void save_if_due();
  void retry(const client::Error& error, void (Partition::*step)());

  Context& context_;
  Census& census_;
  Listener& listener_;
  const wire::Partitions& layout_;
  const ShardId shard_;
  NoteReader reader_;
  LostWorkflows lost_{context_, *this};
  OutcomeIndex index_{context_, layout_.hasher, reader_.note_tag()};
  uint64_t erasures_ = 0;
  uint64_t saved_erasures_ = 0;
  Time ready_since_ = kNever;
  bool is_owned_ = false;
  bool is_loaded_ = false;
  bool awaits_census_ = false;
  bool was_away_ = false;
  uint64_t reads_ = 0;
  std::deque<Waiting> waiting_;
  uint64_t hurried_reads_ = 0;  // Those up to this one don't wait.
  std::optional<TableSaver> saver_;
  size_t saved_bytes_ = 0;  // Of the reader's.
  Time save_at_ = kNever;
  Time rest_until_{};
  Lifetime lifetime_;
};

// By shard. Null where another dispatcher has it.
using Partitions = std::vector<std::unique_ptr<Partition>>;

}  // namespace metalog::dispatcher

// Makes a loop a witness. See server/sequencer/raft/panel.h. It keeps two things, and both only rise: the
// newest end of the metalog that it was sent, with the entries just before it, and the highest era.
//
// An election may wait for it, so it needs no leader and no State, and works in every state of its loop.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container/flat_map.hpp>
#include <map>

#include "common/actor/block_memory.h"
#include "common/actor/env.h"
#include "common/actor/file_format.h"
#include "common/wire/panel.h"
#include "server/ordering/state.h"

namespace metalog::storage {

class Keeper {
 public:
  // Each write is of the whole record. It spares the newest synced one, and needn't wait for the write before.
  static constexpr std::array kFiles{"witnessed-0", "witnessed-1", "witnessed-2"};

  // It leaves the disk alone until it is first needed.
  explicit Keeper(Env& env) : env_(env) {}

  // False if the message isn't for a witness.
  bool receive(Address from, const Message& message);
  // Call it every turn in which the State names this boot. It covers all that an earlier boot has answered.
  void follow(const State& state);
  // Returns when to call it again.
  Time poll();
  // Empty unless the last work on its files failed.
  const std::string& problem() const { return problem_; }

 private:
  struct Record {
    uint64_t generation = 0;
    uint64_t history = 0;  // Zero until it knows of a panel.
    bool is_blank = true;
    uint64_t era = 0;
    wire::LogEnd end;
    std::vector<std::string> entries;
  };

  struct Slot {
    std::shared_ptr<File> file;
    BlockMemory memory;
    size_t memory_bytes = 0;
    bool is_busy = false;
  };

  struct Opened {
    std::array<std::shared_ptr<File>, kFiles.size()> files;
    Record record;
    size_t newest = 0;  // The file that has it.
  };

  // Those that are owed an answer, by the way that their request came.
  using Leaders = boost::container::flat_map<Address, Address>;

  static Result<Opened> open_files(Disk& disk, const FileFormat& format, bool may_give_up);
  bool is_open() const { return slots_[0].file != nullptr; }
  bool is_writing() const { return std::ranges::any_of(slots_, &Slot::is_busy); }
  bool is_foreign(uint64_t history) const;
  void keep(Address way, const wire::Keep& keep);
  void raise_era(uint64_t era);
  void answer();
  void confirm(const Leaders& leaders, const wire::LogEnd& end, bool is_blank);
  void open();
  void write(Slot& slot);
  void fall_back();
  void finish(const Status& status);

  Env& env_;
  std::array<Slot, kFiles.size()> slots_;
  Record record_;
  struct {
    const Slot* slot = nullptr;
    uint64_t generation = 0;
    std::string content;
  } synced_;  // The newest record that is.

  bool is_needed_ = false;
  bool is_registered_ = false;
  bool has_followed_ = false;  // The record covers a State that names this boot.
  bool is_changed_ = false;
  bool is_opening_ = false;
  bool has_failed_ = false;  // A write has, and the record has yet to fall back.
  Time retry_at_{};
  std::string problem_;

  Leaders leaders_;
  std::map<Address, wire::AskKept> askers_;
};

}  // namespace metalog::storage

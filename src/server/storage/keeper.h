// Makes a loop a witness. See server/sequencer/raft/panel.h. It keeps two things, and both only rise: the
// newest end of the metalog that it was sent, with the entries just before it, and the highest era.
//
// An election may wait for it, so it needs no leader and no State, and works in every state of its loop.
#pragma once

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
  // They are written in turn, so a torn write leaves the one before.
  static constexpr std::array kFiles{"witnessed-0", "witnessed-1"};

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

  // One that is null must be made anew.
  using Files = std::array<std::shared_ptr<File>, kFiles.size()>;

  struct Opened {
    Files files;
    Record record;
  };

  // Those that are owed an answer, by the way that their request came.
  using Leaders = boost::container::flat_map<Address, Address>;

  static Result<Opened> open_files(Disk& disk, const FileFormat& format, bool may_give_up);
  bool is_open() const { return !synced_.empty(); }
  bool is_foreign(uint64_t history) const;
  void keep(Address way, const wire::Keep& keep);
  void raise_era(uint64_t era);
  void answer();
  void confirm(const Leaders& leaders, const wire::LogEnd& end, bool is_blank);
  void open();
  void write();
  void write_in_place(File& file, Bytes bytes, File::Callback done);
  void renew(size_t place, std::string bytes, File::Callback done);
  bool is_only_slow() const;
  void finish(const Status& status);

  Env& env_;
  Files files_;
  Record record_;
  std::string synced_;  // The record as its newest file has it.
  BlockMemory memory_;
  size_t memory_bytes_ = 0;

  bool is_needed_ = false;
  bool is_registered_ = false;
  bool has_followed_ = false;  // The record covers a State that names this boot.
  bool is_changed_ = false;
  Time busy_since_ = kNever;
  bool has_failed_ = false;  // And has kept no new entry since.
  Time retry_at_{};
  std::string problem_;

  Leaders leaders_;
  std::map<Address, wire::AskKept> askers_;
};

}  // namespace metalog::storage

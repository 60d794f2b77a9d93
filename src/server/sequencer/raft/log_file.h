// A sequencer's disk: two files, written beforehand and used in turn. Each begins with a checkpoint, which
// replaces all that came before it, and goes on with chunks.
// Votes aren't stored: a boot counts as having voted in the term that it finds.
#pragma once

#include <array>
#include <deque>

#include "common/actor/block_memory.h"
#include "common/actor/env.h"

namespace metalog::raft {

class LogFile {
 public:
  // `on_durable` runs once for each write, in their order. A write that fails reboots the node.
  LogFile(Env& env, size_t file_bytes, std::function<void()> on_durable);

  // The bodies of the sound chunks, all durable.
  struct Bodies {
    std::vector<std::string> in_sequence;  // The newest checkpoint, and what follows it without a gap.
    std::vector<std::string> others;       // Older ones, and those behind damage or a torn write.
  };
  // Blocking, and called first. Fails with EPROTO if the files are of another cluster or version.
  // Returns nothing if a read fails that may have been of the newest, unless later chunks of the same file
  // `vouch` for all that came before them. Then it counts as damage.
  Result<Bodies> recover(const std::function<bool(std::span<const std::string>)>& vouch);
  bool has_failed_read() const { return has_failed_read_; }
  // A file was too short, or its chunks ended in an unsound one. A crash can leave either, and so can damage.
  bool may_lack_end() const { return may_lack_end_; }
  // It has returned nothing. The first write then goes to that file, and voids the other.
  bool unreadable() const { return unreadable_; }

  // The next write has to be a checkpoint.
  bool needs_checkpoint() const { return offset_ >= limit_; }
  bool can_write(bool checkpoint) const;
  void write(Bytes body, bool checkpoint);

 private:
  struct Write {
    std::shared_ptr<File> file;
    BlockMemory memory;
    bool checkpoint = false;
    bool is_callers = true;
    bool finished = false;
  };

  using Files = std::array<std::shared_ptr<File>, 2>;

  void look_for_removals();
  void void_file(File& file);
  void finish(Write& write, const Status& status);

  Env& env_;
  const size_t file_bytes_;
  const std::function<void()> on_durable_;
  Files files_;
  Files replacements_;  // For files that were removed. Each is used from its next checkpoint on.
  Time look_at_{};
  size_t current_ = 1;
  bool unreadable_ = false;
  bool has_failed_read_ = false;
  bool may_lack_end_ = false;
  bool voids_other_ = false;
  uint64_t generation_ = 0;
  uint64_t nonce_ = 0;
  uint64_t offset_ = 0;
  uint64_t limit_ = 0;
  std::deque<Write> writes_;
};

}  // namespace metalog::raft

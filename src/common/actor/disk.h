// One flat folder of files. Nothing is durable until it is synced: after a power loss any part of an
// unsynced write may be missing, in units of 512 bytes, and so may an unsynced create, rename or remove.
//
// Blocking calls are for an actor's constructor and for jobs, never for a turn. Callbacks run on the loop,
// in a later turn. Before it destroys an actor, the driver waits for the work in flight and drops its
// callbacks.
#pragma once

#include <cstdlib>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/base/buffer.h"
#include "common/base/result.h"

namespace metalog {

// Offsets, sizes and memory addresses for a direct file are multiples of this.
inline constexpr size_t kBlockBytes = 4096;

class File {
 public:
  using Callback = std::function<void(Status)>;
  virtual ~File() = default;

  // Blocking. A read that the file's end cuts short fails with ENODATA. Any other that fails names the
  // `file`.
  virtual Status read(uint64_t offset, std::span<char> into) = 0;
  virtual Status write(uint64_t offset, Bytes bytes) = 0;
  // After a failure, what was written since the last sync may be lost even if it still reads back.
  virtual Status sync() = 0;
  virtual Status resize(uint64_t size_bytes) = 0;
  // Grows it to at least this size, which isn't zero. Unlike `resize`, that takes room on the disk.
  virtual Status allocate(uint64_t size_bytes) = 0;
  // Gives back the room below `offset`, which is one or more whole blocks. They then read as zeros, and
  // aren't written again. The size stays.
  virtual Status discard_below(uint64_t offset) = 0;
  virtual Result<uint64_t> size() = 0;

  // Not blocking. The file and the memory must stay until `done` runs. Several may be in flight, and
  // they finish in any order.
  virtual void start_read(uint64_t offset, std::span<char> into, Callback done) = 0;
  // On success these bytes are durable, with the file's size.
  virtual void start_durable_write(uint64_t offset, Bytes bytes, Callback done) = 0;
};

struct OpenMode {
  bool create = false;  // If it is missing.
  bool direct = false;  // Past the page cache.
};

class Disk {
 public:
  virtual ~Disk() = default;

  // Blocking. A full disk is a Failure with ENOSPC, and a missing file one with ENOENT.
  virtual Result<std::shared_ptr<File>> open(const std::string& name, OpenMode mode) = 0;
  virtual Result<std::vector<std::string>> list() = 0;  // Sorted.
  virtual Status rename(const std::string& from, const std::string& to) = 0;
  // The same, but a file that was named `to` may be named `from` afterwards, so that no block is freed.
  virtual Status exchange(const std::string& from, const std::string& to) { return rename(from, to); }
  virtual Status remove(const std::string& name) = 0;
  virtual Status sync_folder() = 0;
  // Very large if the file system has no size.
  virtual Result<uint64_t> free_bytes() = 0;

  // Runs `job` off the loop, and then `done` on it. Jobs may run at the same time, so a job touches only
  // the disk and what nothing else changes meanwhile. Both functions are destroyed on the loop.
  virtual void start_job(std::function<void()> job, std::function<void()> done) = 0;
};

}  // namespace metalog

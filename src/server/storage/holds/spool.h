// Numbered bins of bytes, which go to a scratch file when they outgrow their memory. The file is named like a
// held file, so a purge waits for it and a boot removes it. It is never synced, and no checkpoint names it.
#pragma once

#include <map>

#include "server/storage/replica/context.h"

namespace metalog::storage {

class Spool {
 public:
  Spool(Context& context, size_t memory_bytes) : context_(context), memory_bytes_(memory_bytes) {}
  Spool(const Spool&) = delete;
  ~Spool();

  // What is appended to this goes to the bin's end. Call `count` for it.
  std::string& tail_of(uint64_t bin) { return bins_[bin].tail; }
  void count(size_t added_bytes) { tail_bytes_ += added_bytes; }
  // Starts to write the bins' tails if they are too large. It waits while they are, and an earlier write
  // runs. kDamaged: a write has failed, or would have left less than `spare_bytes` free.
  Lookup spill(uint64_t spare_bytes);
  // Call it before reading records that will be spilled.
  void expect_records();
  // Empties the bins in [first, end) into `bytes`. If it waits, the next call must be for the same bins.
  Lookup take(uint64_t first, uint64_t end, std::string& bytes);

 private:
  // In the file, a checksum follows it.
  struct Extent {
    uint64_t position = 0;
    uint64_t size_bytes = 0;
  };
  struct Bin {
    std::vector<Extent> written;
    std::string tail;
  };
  struct Job {
    Lookup state = Lookup::kWait;
    std::vector<Bin> bins;
    std::string loaded;
  };

  static bool write(File& file, uint64_t number, uint64_t position, std::vector<Bin> bins);
  static bool load(File& file, uint64_t number, const std::vector<Bin>& bins, std::string& bytes);
  void take_number();
  void start(Job job, bool creates, std::function<bool(Disk&, File&, Job&)> work);

  Context& context_;
  const size_t memory_bytes_;
  std::map<uint64_t, Bin> bins_;
  size_t tail_bytes_ = 0;
  std::shared_ptr<HeldFileState> file_;
  std::shared_ptr<Job> job_;  // The last one, unless `take` has given what it loaded.
  bool is_loading_ = false;
};

}  // namespace metalog::storage

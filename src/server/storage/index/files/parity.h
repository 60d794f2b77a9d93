// Lets a run mend its own bad pages. Its pages form groups, and after the run's end each group has a page of
// their checksums, and a few pages of parity. Neighbours belong to different parity pages, so a burst can be
// mended too.
#pragma once

#include "server/storage/index/files/mirror.h"

namespace metalog::tag_index {

class ParityWriter {
 public:
  explicit ParityWriter(uint64_t salt) : salt_(salt) {}

  // The run's next whole pages.
  void add(Bytes pages);
  // The pages that follow the run.
  std::string finish();

 private:
  const uint64_t salt_;
  uint64_t pages_ = 0;
  std::string out_;
};

// Rewrites the bad pages under `region`, as far as they can be mended, and returns how many it has. The run
// has `size_bytes` without its parity. It blocks.
size_t mend_pages(File& file, uint64_t salt, uint64_t size_bytes, Region region);

}  // namespace metalog::tag_index

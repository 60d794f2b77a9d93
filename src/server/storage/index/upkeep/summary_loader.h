// After a start, loads the runs' summaries in batches, so that a start needn't wait for them.
#pragma once

#include <vector>

#include "server/storage/index/files/run.h"

namespace metalog::tag_index {

class SummaryLoader {
 public:
  // The runs must stay until it is done.
  explicit SummaryLoader(const Runs& runs);

  bool done() const { return waiting_.empty(); }
  // Blocks, and changes nothing that a lookup reads.
  void read_batch();
  // On the loop, after each `read_batch`.
  Status install_batch();

 private:
  std::vector<std::pair<Part*, Section*>> waiting_;  // Taken from the back, where the newest run's are.
  std::vector<Result<Summary>> batch_;
};

}  // namespace metalog::tag_index

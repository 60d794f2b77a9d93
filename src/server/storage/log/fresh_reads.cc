#include "server/storage/log/fresh_reads.h"

namespace metalog::wal {

bool FreshReads::demand(const Blocks& blocks, Time since, Time now) {
  if (blocks.first >= blocks.end) return true;
  Pass& pass = passes_[blocks.segment];
  if (pass.began < since || blocks.first < pass.first) pass = {now, blocks.first, blocks.first};
  if (pass.next >= blocks.end) return true;
  pass.end = std::max(pass.end, blocks.end);
  unfinished_.insert(blocks.segment);
  return false;
}

std::optional<FreshReads::Blocks> FreshReads::wanted() const {
  if (unfinished_.empty()) return std::nullopt;
  const Pass& pass = passes_.at(*unfinished_.rbegin());
  return Blocks{*unfinished_.rbegin(), pass.next, pass.end};
}

void FreshReads::on_read(const Blocks& blocks, Time started) {
  Pass& pass = passes_.at(blocks.segment);
  if (started < pass.began || blocks.first != pass.next) return;
  pass.next = blocks.end;
  if (pass.next >= pass.end) unfinished_.erase(blocks.segment);
}

void FreshReads::forget(SegmentId segment) {
  passes_.erase(segment);
  unfinished_.erase(segment);
}

}  // namespace metalog::wal

#include "server/engine/copy_search.h"

#include "common/base/json_view.h"
#include "common/wire/restart.h"
#include "common/wire/workflow.h"

namespace metalog::engine {
namespace {

// Anyone who may append could otherwise make a tag that can't be erased within a timeout.
constexpr size_t kMostLooks = 256;

}  // namespace

void CopySearch::on_check(const Check& check) {
  CHECK(!is_over());
  RecordView record;
  Bytes bytes = check.record.view();
  const bool is_kept = take_record(bytes, record);
  if (stage_ == Stage::kReadingBack && is_kept) {
    on_record(check.last, record);
  } else if (stage_ == Stage::kReadingBack) {
    add_default_copies(workflow_);
    try_next_candidate();
  } else if (stage_ == Stage::kSeekingResult) {
    has_result_ = check.has_id;
    has_result_ ? read_back() : try_next_candidate();
  } else if (stage_ == Stage::kSeekingMark && check.has_id) {
    stage_ = Stage::kReadingMark;
    look_ = {candidate_.copy, {}, check.id_seq};
  } else if (stage_ == Stage::kReadingMark && is_kept) {
    // A copy is younger than what names it. So no two tags can each be made to keep the other from an
    // erasure.
    const bool is_copy = record.id == wire::kCopyId && check.last > candidate_.named_at &&
                         json::View::of(record.data)["of"].text() == candidate_.original;
    is_copy ? void(stage_ = Stage::kFound) : try_next_candidate();
  } else {
    // This one may be gone, and have been restarted in its turn.
    if (check.last != SeqNum()) add_default_copies(candidate_.copy);
    try_next_candidate();
  }
  if (++looks_ == kMostLooks && !is_over()) stage_ = Stage::kFoundNone;
}

void CopySearch::on_record(SeqNum seq, const RecordView& record) {
  read_back_to_ = seq;
  const Bytes id = record.tag == workflow_ ? record.id : Bytes();
  if (id == wire::kResultId || id == wire::kCopyId) return try_next_candidate();
  if (id.starts_with(wire::kRestartedPrefix)) {
    candidates_.push_back({json::View::of(record.data)["as"].text(), workflow_, seq});
    has_result_ = true;
  }
  if (has_result_) return read_back();
  stage_ = Stage::kSeekingResult;
  look_ = {workflow_, wire::kResultId};
}

void CopySearch::read_back() {
  stage_ = Stage::kReadingBack;
  look_ = {workflow_, {}, read_back_to_ - 1};
}

void CopySearch::add_default_copies(const std::string& original) {
  const std::string first = wire::first_copy_of(original);
  candidates_.push_back({first, original});
  if (std::string next = wire::next_copy_after(original); next != first)
    candidates_.push_back({std::move(next), original});
}

void CopySearch::try_next_candidate() {
  while (!candidates_.empty() && broken_tag_limit(candidates_.front().copy)) candidates_.pop_front();
  stage_ = candidates_.empty() ? Stage::kFoundNone : Stage::kSeekingMark;
  if (candidates_.empty()) return;
  candidate_ = std::move(candidates_.front());
  candidates_.pop_front();
  look_ = {candidate_.copy, wire::kCopyId};
}

}  // namespace metalog::engine

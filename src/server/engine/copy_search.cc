#include "server/engine/copy_search.h"

#include "common/base/json_view.h"
#include "common/wire/restart.h"
#include "common/wire/workflow.h"

namespace metalog::engine {
namespace {

// For copies that no list names. A busy tag, or users' own IDs of the default form, could otherwise keep a
// tag from being erased within a timeout.
constexpr size_t kMostUnlistedLooks = 256;

}  // namespace

CopySearch::CopySearch(std::string workflow, Scope scope, const Context& context)
    : workflow_(std::move(workflow)), context_(&context), scope_(scope) {
  read_list(workflow_);
}

void CopySearch::on_check(const Check& check) {
  CHECK(!is_over());
  RecordView record;
  Bytes bytes = check.record.view();
  const bool is_kept = take_record(bytes, record);
  if (stage_ == Stage::kReadingList && is_kept) {
    on_listed(check.last, record);
  } else if (stage_ == Stage::kReadingList && std::exchange(reads_history_, false)) {
    stage_ = Stage::kReadingBack;
    look_ = {workflow_};
  } else if (stage_ == Stage::kReadingList) {
    if (lister_ != workflow_) add_default_copies(lister_);
    try_next_candidate();
  } else if (stage_ == Stage::kReadingBack && is_kept) {
    on_record(check.last, record);
  } else if (stage_ == Stage::kReadingBack) {
    add_default_copies(workflow_);
    try_next_candidate();
  } else if (stage_ == Stage::kSeekingResult) {
    has_result_ = check.has_id;
    has_result_ ? read_back() : try_next_candidate();
  } else if (stage_ == Stage::kSeekingLoss) {
    check.last == SeqNum() ? try_next_candidate() : believe_list(Stage::kFound);
  } else if (stage_ == Stage::kSeekingCircle) {
    if (is_kept) return try_next_candidate();
    stage_ = Stage::kFound;
  } else if (stage_ == Stage::kSeekingMark && check.has_id) {
    stage_ = Stage::kReadingMark;
    look_ = {candidate_.copy, {}, check.id_seq};
  } else if (stage_ == Stage::kReadingMark && is_kept) {
    // A copy is younger than what names it. So no two tags can each be made to keep the other from an
    // erasure.
    const bool is_copy = record.id == wire::kCopyId && check.last > candidate_.named_at &&
                         json::View::of(record.data)["of"].text() == candidate_.original;
    if (is_copy) on_found();
    if (!is_copy) candidate_.listed == Listed::kNo ? try_next_candidate() : on_no_mark(check);
  } else {
    on_no_mark(check);
  }
}

std::string CopySearch::list_of(const std::string& original) const {
  return wire::restarts_tag_of(original, [this](Bytes tag) {
    return context_->state().home_of_slot(slot_of(context_->env.cluster, tag));
  });
}

void CopySearch::read_list(const std::string& original) {
  stage_ = Stage::kReadingList;
  lister_ = original;
  look_ = {list_of(original)};
}

// The newest record about a copy counts.
void CopySearch::on_listed(SeqNum seq, const RecordView& record) {
  look_.upto = seq - 1;
  if (record.tag != look_.tag || !record.id.starts_with(wire::kRestartedPrefix)) return;
  const auto fields = json::View::of(record.data);
  const Bytes copied = fields["copied"].spelling();
  const Listed listed = copied.empty() ? Listed::kBegun : copied == "true" ? Listed::kCopied : Listed::kVoid;
  const std::string copy = fields["as"].text();
  add({copy, lister_, {}, listed, seq, record.has_tag(wire::seal_of(copy)) ? "" : look_.tag});
}

// The erasure of a copy has looked for that one's own copies. If the metalog no longer lists it, and a trim
// has taken its tombstones, the copy must be erased once more.
void CopySearch::on_no_mark(const Check& check) {
  const bool is_used = check.last != SeqNum();
  const Listed listed = candidate_.listed;
  // An unlisted one may be gone, and have been restarted in its turn.
  if (listed == Listed::kNo && is_used) return read_list(candidate_.copy);
  const bool is_erased =
      (stage_ == Stage::kReadingMark && check.record.empty() && check.last >= check.kept_from) ||
      context_->state().erasures().covers(context_->hasher()(candidate_.copy), candidate_.listed_at);
  const bool may_be_trimmed =
      listed == Listed::kCopied || (listed == Listed::kBegun && check.kept_from > candidate_.listed_at);
  if (listed == Listed::kBegun && !is_used) return believe_list(Stage::kFoundUnfinished);
  if (!may_be_trimmed || is_erased) return try_next_candidate();
  // A tag that looks unused may have been forgotten.
  if (candidate_.unsealed_list.empty() || !is_used) return believe_list(Stage::kFound);
  if (check.kept_from <= SeqNum(1)) return try_next_candidate();
  stage_ = Stage::kSeekingLoss;
  look_ = {candidate_.copy, {}, check.kept_from - 1};
}

void CopySearch::believe_list(Stage found) {
  stage_ = found;
  is_unproved_ = !candidate_.unsealed_list.empty();
  if (found == Stage::kFound) on_found();
}

// Only a copy that the workflow's own list names is sure to be found again after the erasure.
void CopySearch::on_found() {
  stage_ = Stage::kFound;
  if (scope_ == Scope::kList || candidate_.listed == Listed::kNo || candidate_.original != workflow_) return;
  stage_ = Stage::kSeekingCircle;
  look_ = {list_of(candidate_.copy), {}, candidate_.listed_at};
}

void CopySearch::add(Candidate candidate) {
  const bool is_new = added_.emplace(candidate.original, candidate.copy, candidate.named_at).second;
  if (is_new && !broken_tag_limit(candidate.copy)) candidates_.push_back(std::move(candidate));
}

void CopySearch::on_record(SeqNum seq, const RecordView& record) {
  read_back_to_ = seq;
  const Bytes id = record.tag == workflow_ ? record.id : Bytes();
  if (id == wire::kResultId || id == wire::kCopyId) return try_next_candidate();
  if (id.starts_with(wire::kRestartedPrefix)) {
    const std::string copy = json::View::of(record.data)["as"].text();
    if (!added_.contains({workflow_, copy, SeqNum()})) add({copy, workflow_, seq});
    has_result_ = true;
  }
  if (has_result_) return read_back();
  stage_ = Stage::kSeekingResult;
  look_ = {workflow_, wire::kResultId};
}

void CopySearch::read_back() {
  if (++unlisted_looks_ > kMostUnlistedLooks) return try_next_candidate();
  stage_ = Stage::kReadingBack;
  look_ = {workflow_, {}, read_back_to_ - 1};
}

void CopySearch::add_default_copies(const std::string& original) {
  if (++unlisted_looks_ > kMostUnlistedLooks) return;
  add({wire::first_copy_of(original), original});
  add({wire::next_copy_after(original), original});
}

void CopySearch::try_next_candidate() {
  stage_ = candidates_.empty() ? Stage::kFoundNone : Stage::kSeekingMark;
  is_unproved_ = false;
  if (candidates_.empty()) return;
  candidate_ = std::move(candidates_.front());
  candidates_.pop_front();
  look_ = {candidate_.copy, wire::kCopyId};
}

}  // namespace metalog::engine

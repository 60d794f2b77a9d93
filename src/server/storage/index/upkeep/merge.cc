#include "server/storage/index/upkeep/merge.h"

#include <cerrno>

namespace metalog::tag_index {

Merge::Merge(Runs inputs, const Runs& all, std::shared_ptr<const Checkpoint> checkpoint,
             const RunTarget& target, uint64_t room_bytes)
    : inputs_(std::move(inputs)),
      checkpoint_(std::move(checkpoint)),
      disk_(target.disk),
      room_bytes_(room_bytes),
      writer_(target) {
  uint64_t kept = 0;
  for (const auto& run : inputs_) kept += run->postings - reclaimable_postings(*run, *checkpoint_);
  is_large_ = kept >= most_summarized_markers(target.geometry.table_postings);
  const auto matters = [&](const Part& part) {
    const Trims* trims = checkpoint_->trims_of(part.space);
    return trims != nullptr && may_keep_markers(part, *trims);
  };
  for (const auto& run : all) {
    const bool input = std::ranges::find(inputs_, run) != inputs_.end();
    if (!input && std::ranges::any_of(run->parts, matters)) others_.push_back(run);
  }
}

void Merge::step(size_t postings) {
  for (budget_ = postings; budget_ > 0 && status_ && phase_ != Phase::kEnd;) {
    switch (phase_) {
      case Phase::kStart:
        check_room();
        break;
      case Phase::kNextPart:
        next_part();
        break;
      case Phase::kNextTag:
        next_tag();
        break;
      case Phase::kPostings:
        copy_postings();
        break;
      case Phase::kIds:
        copy_ids();
        break;
      case Phase::kEnd:
        break;
    }
  }
  if (status_) status_ = writer_.status();
  if (!status_) {
    writer_.abandon();
    result_.emplace(status_.failure());
  } else if (phase_ == Phase::kEnd) {
    result_.emplace(writer_.finish());
  }
}

void Merge::check_room() {
  const auto free = disk_.free_bytes();
  if (free && *free < room_bytes_) status_ = Failure{"the disk has no room for it", ENOSPC};
  phase_ = Phase::kNextPart;
}

void Merge::next_part() {
  scanners_.clear();
  if (next_shard_ == checkpoint_->shards.size()) {
    phase_ = Phase::kEnd;
    return;
  }
  const Space space = checkpoint_->shards[next_shard_++].space;
  const Trims& trims = *checkpoint_->trims_of(space);
  bool summaries_on_disk = false;
  for (const Part* part : parts_of(inputs_, space)) {
    if (expired(*part, *checkpoint_)) continue;
    scanners_.emplace_back(*part, status_);
    summaries_on_disk |= part->summaries_on_disk && is_large_;
  }
  std::vector<Part*> others = parts_of(others_, space);
  std::erase_if(others, [&](const Part* part) { return !may_keep_markers(*part, trims); });
  judge_ = MarkerJudge(trims, std::move(others));
  writer_.begin_part(space, trims.forgotten_before(), summaries_on_disk);
  phase_ = Phase::kNextTag;
}

void Merge::next_tag() {
  with_tag_.clear();
  for (PartScanner& scanner : scanners_) {
    const TagKey* tag = scanner.next_tag();
    if (tag == nullptr) continue;
    if (with_tag_.empty() || *tag < tag_) {
      with_tag_.clear();
      tag_ = *tag;
    }
    if (*tag == tag_) with_tag_.push_back(&scanner);
  }
  if (with_tag_.empty()) {
    writer_.end_part();
    phase_ = Phase::kNextPart;
    return;
  }
  for (PartScanner* scanner : with_tag_) scanner->begin_postings();
  writer_.begin_tag(tag_);
  phase_ = Phase::kPostings;
}

// Takes the tag's least posting off every scanner that has it. False if there is none.
template <class Less>
bool Merge::take_least(Posting& least) {
  const Posting* best = nullptr;
  for (const PartScanner* scanner : with_tag_) {
    const Posting* head = scanner->head();
    if (head == nullptr) continue;
    if (best == nullptr || Less{}(*head, *best) || (!Less{}(*best, *head) && supersedes(*head, *best)))
      best = head;
  }
  if (best == nullptr) return false;
  least = *best;
  for (PartScanner* scanner : with_tag_) {
    const Posting* head = scanner->head();
    if (head != nullptr && !Less{}(least, *head)) scanner->pop();
  }
  return true;
}

void Merge::copy_postings() {
  for (Posting posting; budget_ > 0; --budget_) {
    if (!take_least<BySeq>(posting)) return end_postings();
    if (posting.seq < judge_.before()) {
      marker_ = posting.seq;
    } else {
      settle_marker(posting.seq);
      writer_.add(posting);
    }
  }
}

void Merge::settle_marker(SeqNum next) {
  if (marker_ == SeqNum()) return;
  if (!judge_.may_drop(tag_, marker_, next)) writer_.add_marker(marker_);
  marker_ = {};
}

void Merge::end_postings() {
  settle_marker(SeqNum::max());
  ids_wanted_ = writer_.end_postings();
  phase_ = Phase::kNextTag;
  if (!ids_wanted_ && std::ranges::none_of(with_tag_, &PartScanner::ids_follow)) return;
  for (PartScanner* scanner : with_tag_) scanner->begin_ids();
  phase_ = Phase::kIds;
}

void Merge::copy_ids() {
  for (Posting posting; budget_ > 0; --budget_) {
    if (!take_least<ById>(posting)) {
      writer_.end_ids();
      phase_ = Phase::kNextTag;
      return;
    }
    if (ids_wanted_ && posting.seq >= judge_.before()) writer_.add_id(posting);
  }
}

}  // namespace metalog::tag_index

#include "checker/history/timeline.h"

#include <algorithm>

namespace metalog::history {

void Watermark::add(const Mark& mark) {
  // Lines come nearly in order, so this drops most of the marks that `finish` would.
  if (!marks_.empty() && mark.time >= marks_.back().time && mark.value <= marks_.back().value) return;
  marks_.push_back(mark);
}

void Watermark::finish() {
  std::vector<Mark> all = std::move(marks_);
  marks_.clear();
  std::ranges::sort(all, {}, &Mark::time);
  for (const Mark& mark : all) add(mark);
}

Watermark::Mark Watermark::before(uint64_t time) const {
  const auto later = std::ranges::lower_bound(marks_, time, {}, &Mark::time);
  return later == marks_.begin() ? Mark{} : *std::prev(later);
}

void TrimHistory::add(const Operation& trim) {
  Bounds bounds{.before = trim.before, .start = trim.start, .place = trim.place};
  if (trim.answer == Answer::kDone) {
    bounds.done = trim.end;
    done_.add({trim.end, trim.before, trim.place});
  }
  trims_.push_back(bounds);
  if (trim.forgets_later) bounds.done = kNoBound;
  if (trim.forget) forgettings_.push_back(bounds);
}

void TrimHistory::allow_past(uint64_t tail) {
  const Bounds bounds{.before = tail + 1, .is_past = true};
  trims_.push_back(bounds);
  forgettings_.push_back(bounds);
}

void TrimHistory::finish(const Watermark& tail) {
  done_.finish();
  take_minima(trims_, tail);
  take_minima(forgettings_, tail);
}

void TrimHistory::take_minima(std::vector<Bounds>& trims, const Watermark& tail) {
  std::ranges::sort(trims, {}, &Bounds::before);
  const Bounds* later = nullptr;
  for (auto trim = trims.rbegin(); trim != trims.rend(); later = &*trim++) {
    if (!trim->is_past) trim->tail = std::max(tail.before(trim->start).value + 1, trim->before) - 1;
    if (later == nullptr) continue;
    trim->start = std::min(trim->start, later->start);
    trim->tail = std::min(trim->tail, later->tail);
    if (later->done < trim->done) trim->place = later->place;
    trim->done = std::min(trim->done, later->done);
  }
}

const TrimHistory::Bounds* TrimHistory::past(const std::vector<Bounds>& trims, uint64_t seq) {
  const auto first = std::ranges::upper_bound(trims, seq, {}, &Bounds::before);
  return first == trims.end() ? nullptr : &*first;
}

bool TrimHistory::may_be_trimmed(uint64_t seq, uint64_t time, uint64_t next) const {
  const Bounds* bounds = past(trims_, seq);
  return bounds != nullptr && bounds->start <= time && bounds->tail < next;
}

bool TrimHistory::may_be_forgotten(uint64_t seq, uint64_t time, uint64_t next) const {
  const Bounds* bounds = past(forgettings_, seq);
  return bounds != nullptr && bounds->start <= time && bounds->tail < next;
}

std::optional<LinePosition> TrimHistory::surely_forgotten(uint64_t seq, uint64_t time) const {
  const Bounds* bounds = past(forgettings_, seq);
  if (bounds == nullptr || bounds->done >= time) return std::nullopt;
  return bounds->place;
}

}  // namespace metalog::history

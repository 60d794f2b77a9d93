#include "server/backup/source.h"

namespace metalog::backup {
namespace {

constexpr size_t kMaxInFlight = 8;

}  // namespace

Source::Place Source::line_up() {
  line_.insert(next_place_);
  return next_place_++;
}

bool Source::may_ask(Place place) const {
  CHECK(line_.contains(place));
  const bool is_in_front = line_.size() <= kMaxInFlight || place < *std::next(line_.begin(), kMaxInFlight);
  return is_in_front && env_.now >= rested_at_;
}

void Source::on_answer(Duration rest) {
  ++answers_;
  rested_at_ = std::max(rested_at_, env_.now) + rest;
}

Time Source::silent_since() const { return is_in_transit() ? std::max(rested_at_, env_.now) : rested_at_; }

bool Source::has_passed_over(uint64_t answers) const { return answers_ - answers > 2 * kMaxInFlight; }

}  // namespace metalog::backup

#include "server/ordering/id_window.h"

namespace metalog {
namespace {

constexpr size_t kPastTrimsBytes = 256 * kKiB;
constexpr size_t kLeastPastTrims = 16;
constexpr size_t kMostPastTrims = 256;

// Whether a kept forgetting had an ID point in (after, upto], or a later one may have.
bool has_id_point_in(const IdWindow& window, SeqNum after, SeqNum upto) {
  if (window.ids_before <= after) {
    const std::vector<Timeline::Point>& coming = window.trim_points.points;
    const auto next = std::ranges::upper_bound(coming, after, {}, &Timeline::Point::tail);
    return next != coming.end() && next->tail <= upto;
  }
  const auto next = std::ranges::upper_bound(window.at_forgettings, after);
  return (next != window.at_forgettings.end() ? *next : window.ids_before) <= upto;
}

}  // namespace

void IdWindow::add_past_trim(PastTrim past) {
  past_trims.push_back(std::move(past));
  std::vector<PastTrim> kept;
  for (size_t i = 0; i < past_trims.size(); ++i) {
    if (i + 1 == past_trims.size() || has_id_point_in(*this, past_trims[i].before, past_trims[i + 1].before))
      kept.push_back(std::move(past_trims[i]));
  }
  past_trims = std::move(kept);
}

SeqNum IdWindow::last_step_upto(SeqNum seq) const {
  if (seq < ids_before) return {};
  const auto later = std::ranges::upper_bound(trim_points.points, seq, {}, &Timeline::Point::tail);
  return later == trim_points.points.begin() ? ids_before : std::max(ids_before, later[-1].tail);
}

void IdWindow::limit_past_trims() {
  const size_t trim_bytes = past_trims.back().lengths.size() * sizeof(Offset);
  const auto most =
      static_cast<ptrdiff_t>(std::clamp(kPastTrimsBytes / trim_bytes, kLeastPastTrims, kMostPastTrims));
  const auto in_window = std::ranges::lower_bound(past_trims, ids_before, {}, &PastTrim::before);
  if (in_window - past_trims.begin() > most) past_trims.erase(past_trims.begin(), in_window - most);
}

}  // namespace metalog

#include "server/sequencer/lifetime/window_keeper.h"

namespace metalog {
namespace {

// A trim counts from the tick after it, and a new leader loses the time since the last one. Both only make
// the window longer.
constexpr int kTicksPerWindow = 64;
constexpr Duration kShortestTickGap = 100ms;
constexpr Duration kLongestTickGap = 10s;

}  // namespace

WindowKeeper::WindowKeeper(const AwakeClock& clock, raft::Raft& raft, const Declarations& declarations,
                           Forgetter& forgetter, Duration window)
    : clock_(clock),
      raft_(raft),
      declarations_(declarations),
      forgetter_(forgetter),
      own_window_(window),
      led_(raft.tip().id_window().led_ms * 1ms),
      advanced_at_(clock.now()),
      last_tick_(raft.tip().index()) {}

void WindowKeeper::trim(const entry::Trim& wanted) {
  const SeqNum before = raft_.tip().trims().before;
  // Trims ahead of the first tick are those of a release that had no window, and so their IDs are gone.
  if (std::max(before, wanted.before) > SeqNum(1) && raft_.tip().id_window().trim_points.points.empty())
    raft_.propose(entry::WindowTick{.ids_before = before});
  if (wanted.forget_before > before && wanted.forget_before == wanted.before && declarations_.up_to_date() &&
      window_in_effect(raft_.tip(), own_window_) == 0s)
    forgetter_.announce(wanted.before);
  if (raft_.tip().coming_forgetting() > before) return;
  if (wanted.before > before) raft_.propose(entry::Trim{wanted.before});
  advance(wanted.forget_before);
}

void WindowKeeper::advance(SeqNum forget_wanted) {
  const Trims& trims = raft_.tip().trims();
  const IdWindow& ids = raft_.tip().id_window();
  const Time now = clock_.now();
  const Duration window = window_in_effect(raft_.tip(), own_window_);
  // Readers see a record until its trim is committed, so the window mustn't run before that.
  if (std::exchange(is_committed_, raft_.log().commit() >= last_tick_)) led_ += now - advanced_at_;
  advanced_at_ = now;
  // The primaries tell by the ID point which tags a coming forgetting will spare.
  const bool may_rise = declarations_.up_to_date() && !raft_.tip().is_forgetting();
  if (forget_wanted > std::max(ids.forget_wanted, SeqNum(1)) ||
      (ids.ids_before < trims.before && led_ >= tick_at_ && may_rise)) {
    tick_at_ =
        led_ + std::min(window, std::clamp(window / kTicksPerWindow, kShortestTickGap, kLongestTickGap));
    const auto led_ms = static_cast<uint64_t>(led_ / 1ms);
    const auto window_ms = static_cast<uint64_t>(window / 1ms) + 1;  // Both readings are rounded down.
    const SeqNum aged = window == 0s         ? trims.before
                        : led_ms < window_ms ? SeqNum()
                                             : ids.trim_points.last_by(led_ms - window_ms);
    raft_.propose(entry::WindowTick{led_ms, std::max(ids.ids_before, may_rise ? aged : SeqNum()),
                                    std::max(ids.forget_wanted, forget_wanted)});
    last_tick_ = raft_.tip().index();
    is_committed_ = false;
  }
  forgetter_.announce(std::min(ids.forget_wanted, ids.ids_before));
}

}  // namespace metalog

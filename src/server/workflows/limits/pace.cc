#include "server/workflows/limits/pace.h"

#include <cmath>

#include "common/base/json_view.h"

namespace metalog::dispatcher {
namespace {

constexpr double kBatchMs = 100;
// Far enough for each of the dispatchers to have a batch waiting, so that they take turns.
constexpr double kHorizonMs = 2000;
// A batch may begin in the past, which makes up for the time that reserving takes.
constexpr double kHeadStartMs = 20;
// A start that is used late comes too close to the next.
constexpr double kExpiryMs = 1000;

Duration duration_of(double ms) { return std::chrono::milliseconds(static_cast<int64_t>(std::ceil(ms))); }
uint64_t microseconds_of(double ms) { return std::llround(ms * 1000); }

}  // namespace

double reserved_until_ms(const client::Record& reservation) {
  return static_cast<double>(json::View::of(reservation.data)["until_us"].count()) / 1000;
}

void Pace::follow(std::string tag, Time until) {
  predecessors_.push_back(std::move(tag));
  taken_over_ms_ = static_cast<double>(context_.log_time_ms()) + (until - context_.now()) / 1.0ms;
}

uint32_t Pace::batch() const { return static_cast<uint32_t>(std::max(kBatchMs / interval_ms_, 1.0)); }

bool Pace::has_starts() const {
  return left_ > 0 && static_cast<double>(context_.log_time_ms()) < next_start_ms_ + kExpiryMs;
}

bool Pace::has_due_start() const {
  return has_starts() && next_start_ms_ <= static_cast<double>(context_.log_time_ms());
}

uint32_t Pace::take(uint32_t most) {
  uint32_t taken = 0;
  for (; taken < most && has_due_start(); ++taken, --left_) next_start_ms_ += interval_ms_;
  return taken;
}

void Pace::note_use(Duration delay) {
  if (batch() > 1 || delay <= duration_of(kBatchMs)) return;
  not_before_ms_ = static_cast<double>(context_.log_time_ms()) + interval_ms_;
  left_ = 0;
  if (!std::exchange(is_reserving_, true)) read_last(0);
}

Time Pace::next_change() const {
  if (!has_starts()) return reserve_at_;
  return context_.now() + duration_of(next_start_ms_ - static_cast<double>(context_.log_time_ms()));
}

void Pace::reserve(size_t wanted) {
  if (is_reserving_ || has_starts() || context_.now() < reserve_at_) return;
  is_reserving_ = true;
  read_last(std::min<size_t>(wanted, batch()));
}

// A limit that has been raised needn't wait out the old interval.
double Pace::free_from_ms(const client::Record& reservation) const {
  const bool was_slower =
      json::View::of(reservation.data)["interval_us"].count() > microseconds_of(interval_ms_);
  return was_slower ? 0 : reserved_until_ms(reservation);
}

void Pace::read_last(uint32_t count) {
  const auto on_page = [this, count](const Reply<client::Page>& page) {
    if (!page && page.error().code != ErrorCode::kTrimmed) {
      context_.note_error(page.error());
      return give_up(Context::kPause);
    }
    const auto record = page ? page->first() : std::nullopt;
    if (!predecessors_.empty()) {
      // A later reservation is for the workflows that it has kept.
      if (record && static_cast<double>(record->time_ms) <= taken_over_ms_)
        not_before_ms_ = std::max(not_before_ms_, free_from_ms(*record));
      predecessors_.pop_back();
      return read_last(count);
    }
    const auto now_ms = static_cast<double>(context_.log_time_ms());
    double begin_ms = std::max(now_ms - kHeadStartMs, not_before_ms_);
    if (record) {
      last_ = record->seq;
      begin_ms = std::max(begin_ms, free_from_ms(*record));
    }
    if (count == 0 || begin_ms <= now_ms + kHorizonMs) return append(count, begin_ms);
    // Chance decides which of those that wait gets the next start.
    give_up(duration_of(begin_ms - now_ms - kHorizonMs) + context_.random.between(0s, 1s));
  };
  const std::string& tag = predecessors_.empty() ? tag_ : predecessors_.back();
  context_.log.read(client::Read::latest(tag), lifetime_.guard(on_page));
}

void Pace::append(uint32_t count, double begin_ms) {
  const auto on_reply = [=, this](const Reply<client::Appended>& reply) {
    if (reply) {
      left_ = begin_ms < not_before_ms_ ? 0 : count;
      next_start_ms_ = begin_ms;
      is_reserving_ = false;
      return;
    }
    if (reply.error().code != ErrorCode::kConflict) {
      context_.note_error(reply.error());
      return give_up(Context::kPause);
    }
    last_ = reply.error().seq;  // If that record is trimmed, no read tells its number.
    read_last(count);
  };
  context_.log.append_one(
      {.tag = tag_,
       .data = text(R"({"until_us":)", microseconds_of(begin_ms + count * interval_ms_), R"(,"interval_us":)",
                    microseconds_of(interval_ms_), '}'),
       .id = context_.fresh_id("starts/"),
       .if_last = last_,
       .hold = holds_its_tag(1000 / interval_ms_) ? client::Hold::kHold : client::Hold::kUnchanged},
      lifetime_.guard(on_reply));
}

void Pace::give_up(Duration pause) {
  is_reserving_ = false;
  reserve_at_ = context_.now() + pause;
}

}  // namespace metalog::dispatcher

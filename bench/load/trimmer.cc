#include "bench/load/trimmer.h"

namespace metalog::bench {

Trimmer::Trimmer(boost::asio::io_context& context, const Plan& plan, HistoryFile* history)
    : plan_(plan),
      keep_(from_seconds(plan.settings.trim_keep_seconds)),
      meter_(plan),
      channel_(context, plan.options_from(0), history),
      alarm_(context, [this] { sample_tail(); }) {
  alarm_.ring_by(plan.start);
}

void Trimmer::sample_tail() {
  channel_.read(client::Read::tail(), [this](const client::Reply<client::Page>& reply) {
    const Time now = client::clock_now();
    if (now >= plan_.end) return;
    if (reply) samples_.push_back({now, reply->upto});
    if (!trimming_) trim_what_is_old(now);
    alarm_.ring_by(now + std::min<Duration>(keep_ / 4, 1s));
  });
}

void Trimmer::trim_what_is_old(Time now) {
  uint64_t tail = 0;
  for (; !samples_.empty() && samples_.front().at + keep_ <= now; samples_.pop_front())
    tail = samples_.front().tail;
  if (tail == 0) return;
  trimming_ = true;
  channel_.trim({.before = tail + 1, .forget = true}, [this](const client::Reply<std::string>& reply) {
    trimming_ = false;
    if (!reply) meter_.note_error(reply.error(), client::clock_now());
  });
}

}  // namespace metalog::bench

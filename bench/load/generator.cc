#include "bench/load/generator.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <cmath>
#include <numeric>

#include "bench/load/function.h"
#include "common/base/hash.h"
#include "common/base/memory.h"

namespace metalog::bench {
namespace {

// Operations are retried until this long after the run's end, except in a run with a flood.
constexpr Duration kGrace = 10s;
constexpr client::Milliseconds kUntimedPatience = 60s;
// A wake-up for each arrival would cost more than the step. The delay counts as latency.
constexpr Duration kArrivalGrain = 100us;

uint64_t most_functions(const Settings& settings) {
  if (settings.max_functions > 0) return std::max(settings.max_functions, settings.functions);
  return std::max(settings.functions, static_cast<uint64_t>(std::max(settings.rate, settings.burst_rate)));
}

}  // namespace

Generator::Generator(const Plan& plan, Job& job, size_t index, HistoryFile* history)
    : plan_(plan),
      job_(job),
      index_(index),
      history_(history),
      random_(hash64(encoded(plan.settings.index << 32 | index), plan.settings.seed)),
      meter_(plan),
      context_(std::make_unique<boost::asio::io_context>(1)),
      alarm_(*context_, [this] { on_alarm(); }),
      detours_(plan.settings.client.endpoints.size()),
      max_functions_(part_of(most_functions(plan.settings))) {
  // A thread uses as few engines as still loads them all evenly, since that makes its batches larger.
  const size_t engines = plan.settings.client.endpoints.size();
  const size_t groups = std::gcd(engines, plan.threads);
  const size_t to_each = 1 + (plan.settings.connections - 1) / (plan.threads * engines / groups);
  const size_t count =
      plan.settings.connection_per_function ? part_of(plan.settings.functions) : to_each * engines / groups;
  for (size_t i = 0; i < count; ++i) {
    const size_t engine = (index + i * groups) % engines;
    outlets_.push_back({engine, &open_channel(engine)});
  }
}

Generator::~Generator() = default;

size_t Generator::part_of(uint64_t total) const {
  return (total + plan_.threads - 1 - index_) / plan_.threads;
}

Channel& Generator::open_channel(size_t first_engine) {
  return channels_.emplace_back(*context_, plan_.options_from(first_engine), history_);
}

Outlet Generator::outlet_for(size_t function) {
  return outlets_[plan_.settings.connection_per_function ? function % outlets_.size()
                                                         : random_.below(outlets_.size())];
}

Channel& Generator::detour(const Outlet& outlet) {
  Channel*& channel = detours_[outlet.engine];
  if (channel == nullptr) channel = &open_channel(outlet.engine + 1);
  return *channel;
}

client::Milliseconds Generator::patience(Time now) const {
  if (plan_.settings.calls_may_fail()) return plan_.settings.client.timeout;
  if (plan_.end == kNever) return kUntimedPatience;
  return std::chrono::ceil<client::Milliseconds>(plan_.end + kGrace - now);
}

Results Generator::run() {
  advise_huge_heap();
  const auto guard = boost::asio::make_work_guard(*context_);
  alarm_.ring_by(plan_.start);
  context_->run();
  Results& results = meter_.results();
  for (Channel& channel : channels_) results.totals.retries += channel.session().retries();
  results.totals.functions = functions_.size();
  return std::move(results);
}

Function& Generator::add_function() {
  functions_.push_back(job_.make_function(*this));
  functions_.back()->enlist(functions_.size() - 1);
  return *functions_.back();
}

void Generator::on_alarm() {
  const bool open_loop = plan_.settings.rate > 0;
  if (functions_.empty()) {
    while (functions_.size() < part_of(plan_.settings.functions)) {
      Function& function = add_function();
      open_loop ? idle_.push_back(&function) : start_step(function, client::clock_now());
    }
    const Time now = client::clock_now();
    if (open_loop) next_arrival_ = now + gap_after(now);
  }
  if (open_loop) admit_arrivals(client::clock_now());
  stop_if_finished();
}

void Generator::admit_arrivals(Time now) {
  if (plan_.stop.stop_requested()) next_arrival_ = kNever;
  for (; next_arrival_ <= now && next_arrival_ < plan_.end; next_arrival_ += gap_after(next_arrival_)) {
    meter_.note_arrival(next_arrival_);
    if (!idle_.empty()) {
      Function& function = *idle_.back();
      idle_.pop_back();
      start_step(function, next_arrival_);
    } else if (functions_.size() < max_functions_) {
      start_step(add_function(), next_arrival_);
    } else if (next_arrival_ >= plan_.begin) {
      ++meter_.results().totals.shed;
    }
  }
  if (next_arrival_ < plan_.end) alarm_.ring_by(std::max(next_arrival_, now + kArrivalGrain));
}

Duration Generator::gap_after(Time arrival) {
  const Settings& settings = plan_.settings;
  const double into_burst = to_seconds(arrival - plan_.begin) - settings.burst_at_seconds;
  const bool bursts = settings.burst_rate > 0 && into_burst >= 0 && into_burst < settings.burst_seconds;
  const double rate = (bursts ? settings.burst_rate : settings.rate) / static_cast<double>(plan_.threads);
  return from_seconds(-std::log(1 - random_.fraction()) / rate);
}

void Generator::start_step(Function& function, Time due) {
  if (function.start(due)) ++busy_;
}

void Generator::on_idle(Function& function, Time now) {
  --busy_;
  if (plan_.settings.rate > 0) {
    // Taking the last one keeps few functions warm. With a connection each, all must have their turn.
    plan_.settings.connection_per_function ? idle_.push_front(&function) : idle_.push_back(&function);
  } else if (now < plan_.end) {
    start_step(function, now);
  }
  stop_if_finished();
}

void Generator::stop_if_finished() {
  if (busy_ == 0 && next_arrival_ >= plan_.end) context_->stop();
}

}  // namespace metalog::bench

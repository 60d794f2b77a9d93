#include "load.h"

#include <array>
#include <atomic>
#include <stdexcept>

#include "common/base/text.h"

namespace metalog::peers {

struct Step {
  Time began;
  size_t pending = 0;
  bool failed = false;
  std::array<Operation, 4> operations;
};

namespace {

constexpr Duration kPatience = 10s;

// Differs from those of earlier runs too.
uint64_t new_request_id() {
  static std::atomic<uint64_t> last = std::chrono::system_clock::now().time_since_epoch().count() / 100;
  return ++last;
}

// Returns the request that the reply names.
uint64_t perform(Driver& driver, Operation operation) {
  std::optional<uint64_t> named;
  driver.on_done = [&](Operation&, bool succeeded, Bytes reply) {
    if (!succeeded) throw std::runtime_error(text("a request failed: ", reply));
    named = request_of(reply);
  };
  driver.submit(operation);
  for (const Time deadline = now() + kPatience; !named; driver.pump()) {
    if (now() > deadline) throw std::runtime_error("a request got no answer");
  }
  return *named;
}

}  // namespace

Time now() { return Time(std::chrono::steady_clock::now().time_since_epoch()); }

void Tally::merge(const Tally& other) {
  steps += other.steps;
  errors += other.errors;
  if (first_error.empty()) first_error = other.first_error;
  append.merge(other.append);
  read.merge(other.read);
}

Tally run_steps(Driver& driver, const bench::Zipf& tags, size_t in_flight, Time start, Time end) {
  Tally tally;
  Random random(new_request_id());
  std::vector<Step> steps(in_flight);
  std::vector<Step*> idle;
  idle.reserve(in_flight);
  for (Step& step : steps) idle.push_back(&step);

  driver.on_done = [&](Operation& operation, bool succeeded, Bytes reply) {
    Step& step = *operation.step;
    const Time at = now();
    if (!succeeded && tally.errors++ == 0) tally.first_error = reply.substr(0, 200);
    step.failed |= !succeeded;
    if (succeeded && step.began >= start)
      (operation.appends ? tally.append : tally.read).add(at - step.began);
    if (--step.pending > 0) return;
    if (!step.failed && at >= start && at < end) ++tally.steps;
    idle.push_back(&step);
  };
  const auto begin = [&](Step& step, Time at) {
    step.began = at;
    step.failed = false;
    step.pending = random.chance(0.5) ? 3 : 4;
    for (size_t i = 0; i < step.pending; ++i) {
      step.operations[i] = {&step, i == 0, static_cast<uint32_t>(tags.draw(random)),
                            i == 0 ? new_request_id() : 0};
      driver.submit(step.operations[i]);
    }
  };

  for (Time at = now(); at < end; at = now()) {
    for (; !idle.empty(); idle.pop_back()) begin(*idle.back(), at);
    driver.pump();
  }
  while (idle.size() < in_flight && now() < end + kPatience) driver.pump();
  tally.errors += in_flight - idle.size();
  return tally;
}

bool deduplicates(Driver& driver) {
  const uint64_t first = new_request_id();
  const uint64_t second = new_request_id();
  for (const uint64_t id : {first, second, first}) perform(driver, {.appends = true, .request_id = id});
  return perform(driver, {}) == second;
}

}  // namespace metalog::peers

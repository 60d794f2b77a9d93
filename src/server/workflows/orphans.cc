#include "server/workflows/orphans.h"

#include <nlohmann/json.hpp>

#include "server/workflows/run_trace.h"

namespace metalog::dispatcher {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Orphan, id, after, gate, places, until_ms)

namespace {

constexpr Bytes kOrphansTag = "$workflows/orphans";
constexpr Duration kWatchPeriod = 500ms;
// All limits wait for that read.
constexpr client::Milliseconds kPatience = 1s;

std::vector<Orphan> parse(const client::Record& record) {
  try {
    return nlohmann::json::parse(record.data);
  } catch (const nlohmann::json::exception&) {
    return {};
  }
}

}  // namespace

// The trace covers the history up to `after`.
struct Orphans::Run : Orphan {
  RunTrace trace;
  bool keeps_workflow = true;
};

void Orphans::bequeath(const std::vector<Orphan>& calls, const std::function<void()>& done) {
  if (calls.empty()) return done();
  append(nlohmann::json(calls).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
         client::Hold::kHold, done);
}

// A full disk refuses a further hold, and a list that a trim may take is better than none.
void Orphans::append(const std::string& list, client::Hold hold, const std::function<void()>& done) {
  context_.log.append_one({.tag = kOrphansTag, .data = list, .id = context_.fresh_id("calls/"), .hold = hold},
                          [=, this](const Reply<client::Appended>& reply) {
                            reply || hold != client::Hold::kHold ? done() : append(list, {}, done);
                          });
}

void Orphans::read() {
  ++reads_;
  context_.log.read({.tag = kOrphansTag, .after = position_, .timeout = kPatience},
                    [this, from = position_](const Reply<client::Page>& page) {
                      --reads_;
                      if (!page && (page.error().code != ErrorCode::kTrimmed || page.error().seq <= from + 1))
                        return;
                      for (const client::Record& record : page ? *page : client::Page()) {
                        if (record.seq <= position_) continue;
                        std::ranges::for_each(parse(record), std::bind_front(&Orphans::adopt, this));
                        last_held_ = record.seq;
                      }
                      position_ = std::max(position_, page ? page->next : page.error().seq - 1);
                      !page || page->more ? read() : release_if_over();
                    });
}

uint32_t Orphans::places_at(uint64_t gate) const {
  const auto found = places_.find(gate);
  return found == places_.end() ? 0 : found->second;
}

void Orphans::adopt(const Orphan& orphan) {
  // A later search may find it again.
  if (orphan.places == 0 || orphan.until_ms <= context_.log_time_ms() ||
      !ids_[orphan.id].insert(orphan.gate).second)
    return;
  places_[orphan.gate] += orphan.places;
  watch(std::make_shared<Run>(Run{orphan}));
}

void Orphans::watch(const std::shared_ptr<Run>& run) {
  context_.log.read({.tag = run->id, .after = run->after}, [this, run](const Reply<client::Page>& page) {
    if (!page && page.error().code == ErrorCode::kTrimmed) return drop(*run);
    if (page) {
      for (const client::Record& record : *page) {
        if (record.tag == run->id) run->trace.take(record);
      }
      run->after = page->next;
      if (page->more) return watch(run);
      if (run->trace.has_ended) free_workflow(*run);
      if ((run->trace.has_ended || run->trace.has_failed) && run->trace.claims.empty()) return drop(*run);
    }
    if (context_.log_time_ms() >= run->until_ms) return drop(*run);
    context_.after(kWatchPeriod, [this, run] { watch(run); });
  });
}

void Orphans::free_workflow(Run& run) {
  if (!std::exchange(run.keeps_workflow, false)) return;
  ids_.at(run.id).erase(run.gate);
  if (ids_.at(run.id).empty()) ids_.erase(run.id);
}

void Orphans::drop(Run& run) {
  free_workflow(run);
  places_.at(run.gate) -= run.places;
  if (places_.at(run.gate) == 0) places_.erase(run.gate);
  release_if_over();
}

// `upto` spares the hold of a later list.
void Orphans::release_if_over() {
  if (last_held_ == 0 || !places_.empty()) return;
  context_.log.release({.tag = kOrphansTag, .upto = std::exchange(last_held_, 0)},
                       [](const auto& /*reply*/) {});
}

}  // namespace metalog::dispatcher

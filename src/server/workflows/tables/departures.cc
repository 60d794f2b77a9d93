#include "server/workflows/tables/departures.h"

#include "common/base/json_view.h"
#include "server/workflows/history/notes.h"

namespace metalog::dispatcher {

void Departures::take(const Table& table, const client::Record& note) {
  if (note.id.starts_with(kGonePrefix) && wire::is_dispatchers(note.tag)) {
    const std::string id = json::View::of(note.data)["id"].text();
    if (table.find(id)) add(id, note.time_ms);
  }
  if (!table.has_limit_waits()) return;
  const Phase phase = phase_after(note.id);
  if (phase != Phase::kWaiting && phase != Phase::kEnded) return;
  const auto handle = table.find(note.tag);
  if (!handle || table.limit_wait(*handle) == nullptr) return;
  if (phase == Phase::kEnded || Suspension::parse(note.data).limit.empty()) add(note.tag, note.time_ms);
}

void Departures::add(Bytes id, uint64_t time_ms) {
  entries_.push_back({std::string(id), time_ms});
  size_bytes_ += sizeof(Entry) + id.size();
}

void Departures::forget_before(uint64_t time_ms) {
  for (; !entries_.empty() && entries_.front().time_ms < time_ms; entries_.pop_front())
    size_bytes_ -= sizeof(Entry) + entries_.front().id.size();
}

}  // namespace metalog::dispatcher

#include "server/workflows/lists/recent_requests.h"

namespace metalog::dispatcher {
namespace {

constexpr uint32_t kPageRecords = 4096;
constexpr size_t kMostPages = 64;
constexpr size_t kMostWorkflows = 1'000'000;

}  // namespace

void RecentRequests::read(const std::vector<std::string>& note_tags, uint64_t date,
                          const FanOut::Finish& done) {
  if (date < date_ || std::ranges::all_of(positions_, [&](const auto& it) { return it.second <= date; })) {
    date_ = date;
    requests_.clear();
    for (const std::string& tag : note_tags) positions_[tag] = date;
  }
  const auto read_one = [this, note_tags](size_t index, const FanOut::Finish& finish) {
    note_tags[index].empty() ? finish({}) : read_notes(note_tags[index], kMostPages, finish);
  };
  FanOut::run(note_tags.size(), read_one, done);
}

void RecentRequests::read_notes(const std::string& tag, size_t pages, const FanOut::Finish& done) {
  if (pages == 0 || requests_.size() >= kMostWorkflows) return done({});
  const auto on_page = [=, this](const Reply<client::Page>& page) {
    if (!page && page.error().code != ErrorCode::kTrimmed) return done(page.error());
    positions_.at(tag) = page ? page->next : page.error().seq - 1;
    if (!page) return read_notes(tag, pages - 1, done);
    for (const client::Record& note : *page) {
      if (note.id.starts_with(kRetryPrefix)) requests_[std::string(note.tag)].retry = note.seq;
      if (note.id.starts_with(kVersionPrefix)) requests_[std::string(note.tag)].move = note.seq;
      if (note.id == kCancelId || note.id == kStopStepsId ||
          (note.id == wire::kResultId && outcome_of(note.data) == Outcome::kCancelled))
        requests_[std::string(note.tag)].cancel = note.seq;
    }
    page->more ? read_notes(tag, pages - 1, done) : done({});
  };
  log_.read({.tag = tag, .after = positions_.at(tag), .limit = kPageRecords}, on_page);
}

void RecentRequests::add_to(Candidates& page, const Query& query) const {
  std::map<std::string, Candidates::Candidate> by_id;
  for (const Candidates::Candidate& candidate : page.found) by_id[candidate.id] = candidate;
  size_t added = 0;
  for (auto it = requests_.upper_bound(query.cursor); it != requests_.end() && added <= query.limit; ++it) {
    if (it->second.of(query.action) <= query.upto || !query.wants_id(it->first)) continue;
    by_id[it->first] = {.id = it->first, .was_reached = true};
    ++added;
  }
  page.found.clear();
  for (const auto& [id, candidate] : by_id) {
    if (page.found.size() == query.limit) return void(page.cursor = page.found.back().id);
    page.found.push_back(candidate);
  }
}

}  // namespace metalog::dispatcher

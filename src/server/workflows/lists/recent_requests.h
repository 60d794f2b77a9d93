// The workflows that were retried, cancelled or moved after a bulk call's date, by the notes. They may have
// ended since, or have another version, so no table shows them as a match, and yet a repeat of the call must
// name them.
#pragma once

#include <map>

#include "server/workflows/base/fan_out.h"
#include "server/workflows/lists/query.h"

namespace metalog::dispatcher {

// It remembers what it has read, since a call's pages all have one date. Make one request at a time.
class RecentRequests {
 public:
  explicit RecentRequests(Log& log) : log_(log) {}

  // Its work and its memory are bounded, so it may miss some if the date is very old.
  void read(const std::vector<std::string>& note_tags, uint64_t date, const FanOut::Finish& done);
  // Adds those that belong on the page, which is in the order of IDs, and may be shortened.
  void add_to(Candidates& page, const Query& query) const;

 private:
  // The numbers of the last such notes.
  struct Requests {
    uint64_t of(BulkAction action) const {
      return action == BulkAction::kRetry ? retry : action == BulkAction::kMove ? move : cancel;
    }

    uint64_t retry = 0;
    uint64_t cancel = 0;
    uint64_t move = 0;
  };

  void read_notes(const std::string& tag, size_t pages, const FanOut::Finish& done);

  Log& log_;
  uint64_t date_ = UINT64_MAX;
  std::map<std::string, uint64_t> positions_;  // By the tag of notes.
  std::map<std::string, Requests> requests_;   // By the workflow's ID.
};

}  // namespace metalog::dispatcher

// The sessions that a recording spreads its calls over.
#pragma once

#include <algorithm>
#include <deque>

#include "base/random.h"
#include "recording/recorded_session.h"

namespace metalog::recording {

// Each engine has three: one that makes single attempts, one that retries there, and one that retries
// anywhere.
class Sessions {
 public:
  Sessions(client::Loop& loop, const client::Options& options, history::Recorder& recorder) {
    client::Options anywhere = options;
    for (const std::string& endpoint : options.endpoints) {
      sessions_.emplace_back(loop, anywhere, recorder);
      std::ranges::rotate(anywhere.endpoints, anywhere.endpoints.begin() + 1);
      client::Options there = options;
      there.endpoints = {endpoint};
      sessions_.emplace_back(loop, there, recorder);
      there.retry = false;
      sessions_.emplace_back(loop, there, recorder);
    }
  }

  RecordedSession& any(Random& random) { return sessions_[random.below(sessions_.size())]; }
  // One that retries anywhere.
  RecordedSession& persistent(Random& random) { return sessions_[3 * random.below(sessions_.size() / 3)]; }

  size_t pending() const {
    size_t count = 0;
    for (const RecordedSession& session : sessions_) count += session.pending();
    return count;
  }

 private:
  std::deque<RecordedSession> sessions_;
};

}  // namespace metalog::recording

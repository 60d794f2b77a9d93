// The sessions that a recording spreads its calls over.
#pragma once

#include <algorithm>
#include <deque>

#include "checker/recording/channel.h"
#include "common/base/random.h"

namespace metalog::recording {

// Each engine has three: one that retries anywhere, one that retries there, and one that makes single
// attempts.
class Channels {
 public:
  Channels(client::Loop& loop, const client::Options& options, HistoryFile& history) {
    client::Options anywhere = options;
    for (const std::string& endpoint : options.endpoints) {
      channels_.emplace_back(loop.context(), anywhere, &history);
      std::rotate(anywhere.endpoints.begin(), anywhere.endpoints.begin() + 1, anywhere.endpoints.end());
      client::Options there = options;
      there.endpoints = {endpoint};
      channels_.emplace_back(loop.context(), there, &history);
      there.retry = false;
      channels_.emplace_back(loop.context(), there, &history);
    }
  }

  Channel& any(Random& random) { return channels_[random.below(channels_.size())]; }
  // One that retries anywhere.
  Channel& persistent(Random& random) { return channels_[3 * random.below(channels_.size() / 3)]; }

  size_t pending() {
    size_t count = 0;
    for (Channel& channel : channels_) count += channel.session().pending();
    return count;
  }

 private:
  std::deque<Channel> channels_;
};

}  // namespace metalog::recording

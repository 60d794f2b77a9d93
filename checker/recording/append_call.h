// An append that owns its bytes, so that it can be sent again.
#pragma once

#include "checker/recording/channel.h"

namespace metalog::recording {

struct AppendCall {
  struct Entry {
    std::string id;
    std::string data;
    std::vector<std::string> also;
  };

  void send(Channel& channel, client::Callback<client::Appended> done) const;

  std::string tag;
  std::vector<Entry> entries;
  std::optional<uint64_t> if_last;
  client::Hold hold{};
};

}  // namespace metalog::recording

#include "checker/recording/append_call.h"

namespace metalog::recording {

void AppendCall::send(Channel& channel, client::Callback<client::Appended> done) const {
  std::vector<std::vector<std::string_view>> also(entries.size());
  std::vector<client::Batch::Entry> views;
  for (const Entry& entry : entries) {
    std::vector<std::string_view>& tags = also[views.size()];
    tags.assign(entry.also.begin(), entry.also.end());
    views.push_back({.data = entry.data, .id = entry.id, .also = tags});
  }
  channel.append(client::Batch{.tag = tag, .entries = views, .if_last = if_last, .hold = hold},
                 std::move(done));
}

}  // namespace metalog::recording

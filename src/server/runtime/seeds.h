// The members that a node names to whoever joins through it: its file's, until its loops know the metalog's.
#pragma once

#include <algorithm>
#include <mutex>
#include <vector>

#include "common/wire/member.h"

namespace metalog {

// Any thread may call it.
class Seeds {
 public:
  explicit Seeds(std::vector<Member> members) : configured_(std::move(members)), members_(configured_) {}

  // The metalog doesn't learn of an edited endpoint, and the file may be older than a move. So where they
  // differ, the member is named twice, and whoever joins tries both. The file's comes first, since only the
  // first is remembered beside the metalog's.
  void set(const std::vector<Member>& members) {
    const std::lock_guard lock(mutex_);
    members_.clear();
    for (const Member& member : members) {
      const auto listed = std::ranges::find_if(configured_, [&](const Member& other) {
        return other.address() == member.address() && other.name == member.name;
      });
      if (listed != configured_.end() && listed->endpoint != member.endpoint) members_.push_back(*listed);
      members_.push_back(member);
    }
  }
  std::vector<Member> get() const {
    const std::lock_guard lock(mutex_);
    return members_;
  }

 private:
  const std::vector<Member> configured_;
  mutable std::mutex mutex_;
  std::vector<Member> members_;
};

}  // namespace metalog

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

  // The file says where a member that it lists can be reached: the metalog doesn't learn of an edited
  // endpoint.
  void set(const std::vector<Member>& members) {
    const std::lock_guard lock(mutex_);
    members_ = members;
    for (Member& member : members_) {
      const auto listed = std::ranges::find_if(configured_, [&](const Member& other) {
        return other.address() == member.address() && other.name == member.name;
      });
      if (listed != configured_.end()) member = *listed;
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

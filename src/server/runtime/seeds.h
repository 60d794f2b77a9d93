// The members that a node names to whoever joins through it: its file's, until its loops know the metalog's.
#pragma once

#include <mutex>
#include <vector>

#include "common/wire/member.h"

namespace metalog {

// Any thread may call it.
class Seeds {
 public:
  explicit Seeds(std::vector<Member> members) : members_(std::move(members)) {}

  void set(const std::vector<Member>& members) {
    const std::lock_guard lock(mutex_);
    members_ = members;
  }
  std::vector<Member> get() const {
    const std::lock_guard lock(mutex_);
    return members_;
  }

 private:
  mutable std::mutex mutex_;
  std::vector<Member> members_;
};

}  // namespace metalog

// Answers that have come before their reads' barriers. They lie together by barrier, and not with their
// reads, so they are written and read in order.
#pragma once

#include <map>
#include <vector>

#include "common/wire/shard.h"
#include "server/ordering/barriers.h"

namespace metalog::engine {

class EarlyAnswers {
 public:
  explicit EarlyAnswers(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // False if there is no room. While no barrier comes, those of reads that have timed out fill it.
  [[nodiscard]] bool add(BarrierTicket ticket, const wire::FetchReply& reply) {
    if (size_bytes_ + reply.items.size() > capacity_bytes_) return false;
    const auto [found, fresh] = answers_.try_emplace(ticket);
    if (fresh && !spares_.empty()) {
      found->second = std::move(spares_.back());
      spares_.pop_back();
    }
    found->second.replies.push_back(reply);
    found->second.items.append(reply.items);
    size_bytes_ += sizeof reply + reply.items.size();
    return true;
  }

  // Visits and drops those whose barriers have passed. `expect` sees each a little sooner.
  template <class Expect, class Visit>
  void drain(BarrierTicket passed, Expect expect, Visit visit) {
    while (!answers_.empty() && answers_.begin()->first <= passed) {
      Answers answers = std::move(answers_.extract(answers_.begin()).mapped());
      auto& [replies, items] = answers;
      size_bytes_ -= replies.size() * sizeof(wire::FetchReply) + items.size();
      for (size_t i = 0, at = 0; i < replies.size(); at += replies[i++].items.size()) {
        if (i + kAhead < replies.size()) expect(replies[i + kAhead]);
        replies[i].items = {items.data() + at, replies[i].items.size()};
        visit(replies[i]);
      }
      replies.clear();
      items.clear();
      if (items.capacity() + replies.capacity() * sizeof(wire::FetchReply) <= kMiB &&
          spares_.size() < kMaxSpares)
        spares_.push_back(std::move(answers));
    }
  }

 private:
  static constexpr size_t kAhead = 4;
  static constexpr size_t kMaxSpares = 4;

  struct Answers {
    std::vector<wire::FetchReply> replies;
    Buffer items;  // Theirs, one after another.
  };

  const size_t capacity_bytes_;
  size_t size_bytes_ = 0;
  std::map<BarrierTicket, Answers> answers_;
  std::vector<Answers> spares_;  // Kept for their memory.
};

}  // namespace metalog::engine

// Answers that have come before their reads' fences. They lie together by fence, and not with their reads, so
// they are written and read in order.
#pragma once

#include <map>

#include "common/wire/shard.h"
#include "server/ordering/fences.h"

namespace metalog::engine {

class EarlyAnswers {
 public:
  explicit EarlyAnswers(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Without room it is dropped. While no fence comes, those of reads that have timed out fill it.
  void add(FenceTicket ticket, const wire::FetchReply& reply) {
    if (size_bytes_ + reply.items.size() > capacity_bytes_) return;
    const auto [found, fresh] = answers_.try_emplace(ticket);
    if (fresh) found->second = std::move(spare_);
    size_bytes_ -= found->second.size();
    encode(found->second, reply);
    size_bytes_ += found->second.size();
  }

  // Visits and drops those whose fences have passed.
  template <class Visit>
  void drain(FenceTicket fenced, Visit visit) {
    while (!answers_.empty() && answers_.begin()->first <= fenced) {
      Buffer answers = std::move(answers_.extract(answers_.begin()).mapped());
      size_bytes_ -= answers.size();
      wire::FetchReply reply;
      for (Bytes rest = answers.view(); next(rest, reply);) visit(reply);
      answers.clear();
      if (answers.capacity() <= kMiB) spare_ = std::move(answers);
    }
  }

 private:
  [[gnu::flatten]] static bool next(Bytes& rest, wire::FetchReply& reply) { return take(rest, reply); }

  const size_t capacity_bytes_;
  size_t size_bytes_ = 0;
  std::map<FenceTicket, Buffer> answers_;
  Buffer spare_;
};

}  // namespace metalog::engine

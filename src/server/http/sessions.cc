#include "server/http/sessions.h"

namespace metalog::http {
namespace {

constexpr size_t kBlockingReadsInASession = 32;
constexpr size_t kMostKept = 16;
constexpr std::chrono::seconds kLongestKept{10};

}  // namespace

Sessions::Held Sessions::for_call(const std::string& token) {
  Open& open = open_for(token);
  if (Held session = open.for_calls.lock()) return session;
  Held session = connect(token);
  open.for_calls = session;
  keep(session);
  return session;
}

// An idle session counts as its token's client, also for an operator who waits until old tokens are unused.
void Sessions::keep(const Held& session) {
  if (recent_->empty()) {
    timer_.expires_after(kLongestKept);
    timer_.async_wait([weak = std::weak_ptr(recent_)](const boost::system::error_code& /*cancelled*/) {
      if (const auto recent = weak.lock()) recent->clear();
    });
  }
  if (recent_->size() == kMostKept) recent_->pop_front();
  recent_->push_back(session);
}

Sessions::Held Sessions::for_blocking_read(const std::string& token) {
  Open& open = open_for(token);
  Held session = open.for_blocking_reads.lock();
  if (!session || session->pending() >= kBlockingReadsInASession) {
    open.for_blocking_reads = session = connect(token);
  }
  return session;
}

Sessions::Open& Sessions::open_for(const std::string& token) {
  if (open_.size() >= prune_at_) {
    std::erase_if(open_, [](const auto& entry) {
      return entry.second.for_calls.expired() && entry.second.for_blocking_reads.expired();
    });
    prune_at_ = 2 * open_.size() + 64;
  }
  return open_[token];
}

Sessions::Held Sessions::connect(const std::string& token, client::Mark mark) {
  client::Options options = options_;
  options.token = token;
  options.mark = mark;
  return std::make_shared<client::Session>(context_, std::move(options));
}

}  // namespace metalog::http

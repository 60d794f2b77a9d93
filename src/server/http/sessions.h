// One thread's connections to its engine. Each shows a caller's own token, so the engine checks rights and
// expiry, and shares itself among tenants, as it does for any client.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <map>
#include <memory>

#include "metalog/session.h"

namespace metalog::http {

// A session closes when the last holder lets go of it.
class Sessions {
 public:
  using Held = std::shared_ptr<client::Session>;

  // The options have no token or mark.
  Sessions(boost::asio::io_context& context, client::Options options)
      : context_(context), options_(std::move(options)), timer_(context) {}

  boost::asio::io_context& context() const { return context_; }
  // The sessions of a few recent tokens stay open between calls, for some seconds.
  Held for_call(const std::string& token);
  // Only closing its connection takes a request back, so few blocking reads share a session.
  Held for_blocking_read(const std::string& token);
  // A session shows its mark only when it connects, so a caller's mark takes a session of its own.
  Held connect(const std::string& token, client::Mark mark = {});

 private:
  struct Open {
    std::weak_ptr<client::Session> for_calls;
    std::weak_ptr<client::Session> for_blocking_reads;
  };

  using Recent = std::deque<Held>;

  void keep(const Held& session);
  Open& open_for(const std::string& token);

  boost::asio::io_context& context_;
  const client::Options options_;
  std::map<std::string, Open> open_;  // By token.
  size_t prune_at_ = 0;
  // The timer's handler may be queued already when this is destroyed.
  const std::shared_ptr<Recent> recent_ = std::make_shared<Recent>();
  boost::asio::steady_timer timer_;
};

}  // namespace metalog::http

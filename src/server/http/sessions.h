// One thread's connections to its engine. Each shows a caller's own token, so the engine checks rights and
// expiry, and shares itself among tenants, as it does for any client.
#pragma once

#include <array>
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
      : context_(context), options_(std::move(options)) {}

  boost::asio::io_context& context() const { return context_; }
  // The sessions of a few recent tokens stay open between calls.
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

  Open& open_for(const std::string& token);

  boost::asio::io_context& context_;
  const client::Options options_;
  std::map<std::string, Open> open_;  // By token.
  size_t prune_at_ = 0;
  std::array<Held, 16> recent_;
  size_t opened_for_calls_ = 0;
};

}  // namespace metalog::http

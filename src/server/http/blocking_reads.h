// The reads that HTTP callers wait for. Only closing its session takes a read back from the engine. So when
// many of a session's callers have hung up, the others' reads move to another session.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include "common/base/types.h"
#include "server/http/sessions.h"

namespace metalog::http {

class BlockingReads {
 public:
  // Starts the read, with its callback, on the session that is to carry it.
  using Send = std::function<void(client::Session&, const client::Read&)>;

  explicit BlockingReads(Sessions& sessions) : sessions_(sessions), timer_(sessions.context()) {}

  // Letting go of the result gives the read up.
  std::shared_ptr<void> start(const std::string& token, const client::Read& read, Send send_on);

 private:
  struct Wait;

  void send(Wait& wait);
  void review_soon();
  void review();

  Sessions& sessions_;
  boost::asio::steady_timer timer_;  // It runs while there are waits.
  std::vector<std::weak_ptr<Wait>> waits_;
};

}  // namespace metalog::http

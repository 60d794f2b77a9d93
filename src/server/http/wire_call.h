// Serves the binary protocol's calls with one thread's API. Calls and answers cross between the threads in
// batches of bytes, so neither thread frees what the other has allocated for a single call.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "server/http/api.h"
#include "server/runtime/passed_call.h"

namespace metalog::http {

// Adds one whole message, whatever the response's size.
void append_answer(Buffer& out, uint64_t number, const Response& response, bool may_have_effect);

class WireCalls {
 public:
  // Both must outlive it.
  WireCalls(boost::asio::io_context& context, Api& api) : context_(context), api_(api) {}

  // A CallHandler. Any thread may call it.
  std::function<void()> pass(const PassedCall& passed);

 private:
  struct Pending {
    Asker asker;
    uint64_t request = 0;
    bool may_have_effect = false;
    Call call{};
  };

  void withdraw(uint64_t number);
  void serve_inbox();
  void serve(uint64_t number, const PassedCall& passed);
  void answer(uint64_t number, const Response& response);
  Buffer& outbox_for(Asker asker);

  boost::asio::io_context& context_;
  Api& api_;
  std::mutex mutex_;  // For the next two.
  Buffer inbox_;
  uint64_t passed_ = 0;
  Buffer serving_;
  uint64_t served_ = 0;
  Request request_;  // Each call takes over the room of the last.
  std::vector<std::pair<Asker, Buffer>> outboxes_;
  boost::unordered_flat_map<uint64_t, Pending> pending_;
};

}  // namespace metalog::http

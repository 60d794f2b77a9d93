// Lets a command await the dispatcher's requests, which take a log and a callback.
#pragma once

#include "common/base/types.h"
#include "server/workflows/base/log.h"

namespace metalog::cli {

class Connection {
 public:
  // The requests of `one_call` share the timeout.
  Connection(const client::Options& options, bool one_call)
      : session_(loop_, options), log_(session_, one_call ? std::optional(options.timeout) : std::nullopt) {}

  dispatcher::Log& log() { return log_; }
  client::Reply<client::ApiAnswer> api(const client::ApiCall& call) {
    return await<client::ApiAnswer>([&](auto& /*log*/, auto done) { session_.api(call, done); });
  }

  // `begin` gets the log, and the callback for its request.
  template <class T>
  client::Reply<T> await(const auto& begin) {
    std::optional<client::Reply<T>> reply;
    begin(log_, [&](const client::Reply<T>& given) { reply = given; });
    while (!reply) loop_.poll(1s);
    return *reply;
  }

 private:
  client::Loop loop_;
  client::Session session_;
  dispatcher::SessionLog log_;
};

}  // namespace metalog::cli

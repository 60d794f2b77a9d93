// An operation that has been checked and encoded once, and can be sent any number of times.
#pragma once

#include "common/base/buffer.h"
#include "common/base/types.h"
#include "metalog/types.h"

namespace metalog::client {

struct Request {
  // Adds one attempt to a connection's output. `since` is as in wire::DatedAppend.
  void write_attempt(Buffer& out, uint64_t number, Milliseconds attempt_timeout, Milliseconds wait_left,
                     SeqNum since) const;

  Buffer message;
  std::optional<Milliseconds> timeout;
  Milliseconds wait{0};
  SeqNum
      upto;  // The tail when the call began, if it names one. Its success shows that the log has reached it.
  bool changes_log = false;
  bool precedes_change = false;  // It is a read, on whose answer its call will change the log.
  bool needs_quorum = false;     // An engine that is cut off can't answer it.
  bool paged = false;
  bool needs_date = false;  // The message is a wire::DatedAppend, whose date each attempt fills in.
  bool is_passed = false;   // It is a wire::PassedAppend, which keeps its date.
};

struct Command {
  Bytes encoded;
};

struct TailBeforeChange {
  std::optional<Milliseconds> timeout;
};

struct ListPartitions {};

struct ListErasures {
  uint64_t after = 0;
};

// Each overwrites `request`, or says why no engine would take the operation.
[[nodiscard]] std::optional<Error> prepare(const Append& append, Request& request);
[[nodiscard]] std::optional<Error> prepare(const Batch& batch, Request& request);
[[nodiscard]] std::optional<Error> prepare(const Read& read, Request& request);
[[nodiscard]] std::optional<Error> prepare(const TailBeforeChange& tail, Request& request);
[[nodiscard]] std::optional<Error> prepare(const Trim& trim, Request& request);
[[nodiscard]] std::optional<Error> prepare(const Release& release, Request& request);
// It must have its `upto`.
[[nodiscard]] std::optional<Error> prepare(const Erase& erase, Request& request);
[[nodiscard]] std::optional<Error> prepare(const AskDate& ask, Request& request);
[[nodiscard]] std::optional<Error> prepare(const ListHeld& list, Request& request);
[[nodiscard]] std::optional<Error> prepare(const ListPartitions& list, Request& request);
[[nodiscard]] std::optional<Error> prepare(const ListErasures& list, Request& request);
[[nodiscard]] std::optional<Error> prepare(const Command& command, Request& request);

}  // namespace metalog::client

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
  // Gives the call its tail, or says why it can't go on.
  [[nodiscard]] std::optional<Error> set_upto(SeqNum tail);

  // For a wire::Call. False if its caller has given the `upto`.
  bool take_new_upto(SeqNum tail);

  Buffer message;
  std::optional<Milliseconds> timeout;
  Milliseconds wait{0};
  // A trim, a release or an erasure touches nothing past `upto`, however late an attempt comes. While it
  // `needs_tail`, attempts only read that, and can't take effect.
  SeqNum upto;
  std::optional<SeqNum> call_upto;  // What an engine has told a wire::Call to send.
  SeqNum least_upto;                // The last record that a trim names.
  uint32_t upto_at = 0;             // Where the message has it, if anywhere.
  bool needs_tail = false;
  bool changes_log = false;
  bool needs_quorum = false;   // An engine that is cut off can't answer it.
  bool needs_storage = false;  // Nor can one that reaches only the sequencers.
  bool paged = false;
  bool needs_date =
      false;  // It begins with a wire::DatedAppend, or is a wire::Call. Each attempt gets the date.
  bool is_call = false;
  bool is_passed = false;  // It is a wire::PassedAppend, which keeps its date.
};

struct Command {
  Bytes encoded;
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
[[nodiscard]] std::optional<Error> prepare(const Trim& trim, Request& request);
[[nodiscard]] std::optional<Error> prepare(const Release& release, Request& request);
[[nodiscard]] std::optional<Error> prepare(const Erase& erase, Request& request);
[[nodiscard]] std::optional<Error> prepare(const AskDate& ask, Request& request);
[[nodiscard]] std::optional<Error> prepare(const ListHeld& list, Request& request);
[[nodiscard]] std::optional<Error> prepare(const ListPartitions& list, Request& request);
[[nodiscard]] std::optional<Error> prepare(const ListErasures& list, Request& request);
[[nodiscard]] std::optional<Error> prepare(const ApiCall& call, Request& request);
[[nodiscard]] std::optional<Error> prepare(const Command& command, Request& request);

}  // namespace metalog::client

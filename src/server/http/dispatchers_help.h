// What only the engine's dispatcher can do for a route. Any thread may ask.
#pragma once

#include "common/base/types.h"
#include "metalog/session.h"

namespace metalog::http {

inline client::Error no_dispatcher() { return {.retry = true, .message = "this engine has no dispatcher"}; }

// A callback runs on the dispatcher's thread. It is dropped if the dispatcher is replaced first.
class DispatchersHelp {
 public:
  virtual ~DispatchersHelp() = default;

  // Gives why that version doesn't fit the workflow, which is empty if it does.
  virtual void check(std::string id, std::string version, client::Callback<std::string> done) = 0;
  // Moves a sandbox's clock from timer to timer, and gives its time.
  virtual void advance_clock(uint64_t to_ms, Time deadline, client::Callback<uint64_t> done) = 0;
};

}  // namespace metalog::http

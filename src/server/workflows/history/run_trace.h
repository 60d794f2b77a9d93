// What a workflow's history shows of a run whose answer no dispatcher will get.
#pragma once

#include <vector>

#include "metalog/types.h"

namespace metalog::dispatcher {

struct RunTrace {
  struct Claim {
    // The calls under a step's eighth claim leave no record, and nor do most of their failures.
    bool is_shared() const { return name.ends_with("/8"); }

    std::string name;  // Without its prefix.
    std::string step;
    uint64_t seq = 0;
    uint64_t time_ms = 0;
    // The number of the call whose place it has taken. The SDKs of 0.5.0 name none, so any of theirs may
    // have.
    uint64_t place = 0;
    bool is_dropped = false;    // Its run has ended without it.
    bool is_contested = false;  // The step has other claims, so its outcome may be another run's.
  };

  // The workflow's own records, oldest first.
  void take(const client::Record& record);
  // Whether a further run could be told from this one.
  bool has_left_workflow() const;

  std::vector<Claim> claims;  // The open ones. Those after its end are another run's.
  bool has_failed = false;
  bool has_ended = false;
  bool names_places = false;  // Then its other claims need none.

 private:
  void take_claim(const client::Record& record, std::string_view name);
  void take_end(const client::Record& note, bool is_result);
};

}  // namespace metalog::dispatcher

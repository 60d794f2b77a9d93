// What a workflow's own records say of it, where a table's word or a function's isn't enough.
#pragma once

#include "server/workflows/log.h"

namespace metalog::dispatcher {

inline constexpr std::string_view kInputId = "input";

// Whether this request ID is an input's or a checkpoint's.
bool begins_round(std::string_view id);

struct Standing {
  enum class State {
    kUnstarted,
    kLive,  // A run could replay it.
    kEnded,
    kGone,  // Records that a run would need are trimmed or erased.
  };

  State state = State::kUnstarted;
  uint64_t last = 0;            // The tag's last record, if that can be read.
  uint64_t trimmed_before = 0;  // Of one that is gone, as the failed read had it.

  // The rest is of a live one.
  uint64_t round = 0;  // The record that begins its round.
  bool checkpointed = false;
  bool dispatched = false;  // Its round has a start, a suspension or a failure, so the cluster runs it.
  std::string parent;       // If that awaits it,
  std::string parent_note;  // under this request ID.
};

// Reads backward to the newest checkpoint, or else the whole history.
void read_standing(Log& log, std::string id, std::optional<client::Milliseconds> timeout,
                   Callback<Standing> done);

}  // namespace metalog::dispatcher

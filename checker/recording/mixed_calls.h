// A workload that looks for wrong answers, not for speed: every operation, on few tags, with races on
// purpose.
#pragma once

#include "checker/recording/append_call.h"
#include "checker/recording/channels.h"

namespace metalog::recording {

class MixedCalls {
 public:
  MixedCalls(Channels& channels, uint64_t seed);

  // Starts one call, or a few that race.
  void start_one();
  // Erases the tag of a recent append, which retries and reads will come back to.
  void erase_one();
  // The newest appends, whatever became of them.
  const std::deque<AppendCall>& recent_appends() const { return recent_appends_; }
  // For cluster version 1, which keeps the wrong marks that release 0.4.0 gives in a backward scan.
  void mark_batches_only_forward() { marks_backward_ = false; }
  void saw_trim(uint64_t before) { trimmed_before_ = std::max(trimmed_before_, before); }

 private:
  std::string draw_tag();
  AppendCall draw_append();
  AppendCall::Entry draw_entry(const std::string& tag, const std::string& id);
  const AppendCall& draw_recent();
  uint64_t draw_position();
  uint64_t& last_seen(std::string_view tag);

  void append_new();
  void append_again();
  void race_on_last();
  void append(const AppendCall& call);
  void use_held_tag();
  void read_range();
  void read_by_id();
  void read(const client::Read& read);

  Channels& channels_;
  Random random_;
  bool marks_backward_ = true;
  std::string id_prefix_;
  uint64_t next_id_ = 0;
  uint64_t tail_ = 0;
  uint64_t trimmed_before_ = 0;
  std::vector<uint64_t> last_seen_;  // By a tag's hash. A collision only makes a conflict.
  std::deque<AppendCall> recent_appends_;
  std::vector<AppendCall> held_;
};

}  // namespace metalog::recording

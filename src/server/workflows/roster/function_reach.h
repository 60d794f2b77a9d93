// Finds out whether this dispatcher's engine is cut off from a function that others can reach. It says in its
// beats which functions it can't connect to, and the others then try those and say so if they can.
#pragma once

#include "server/workflows/base/context.h"
#include "server/workflows/roster/beat.h"

namespace metalog::dispatcher {

class FunctionReach {
 public:
  explicit FunctionReach(Context& context) : context_(context) { probe_all(); }

  void set_functions(const std::vector<Function>& functions);
  // For each call. It probes nothing until one has had no answer at all, here or elsewhere.
  void note_call(const std::string& name, bool was_answered);
  // Another dispatcher's.
  void on_beat(const Beat& beat);
  void describe(Beat& beat) const;
  bool is_cut_off(const std::string& name) const;

 private:
  struct Target {
    Function function;
    Time doubted_until{};  // By its own calls.
    Time asked_until{};    // By another dispatcher.
    Time reached_until{};
    Time witnessed_at = kNever;  // Another has said that it reaches it, since the first of the misses.
    size_t misses = 0;           // Of probes, in a row.
    bool is_probing = false;
    bool is_cut_off = false;
  };

  void probe_all();
  void on_probe(Target& target, Time began, bool has_reached);

  Context& context_;
  std::map<std::string, std::shared_ptr<Target>> targets_;  // By name.
};

}  // namespace metalog::dispatcher

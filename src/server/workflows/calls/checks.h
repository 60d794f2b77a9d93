// Asks a version's function whether it fits a workflow's history. Such a call changes nothing.
#pragma once

#include "server/workflows/calls/calls.h"

namespace metalog::dispatcher {

class Checks {
 public:
  Checks(Context& context, const Calls& calls) : context_(context), calls_(calls) {}

  // Gives why it doesn't fit, which is empty if it does.
  void check(const std::string& id, Bytes version, const Callback<std::string>& done);

 private:
  Context& context_;
  const Calls& calls_;
  std::set<uint64_t> open_;
};

}  // namespace metalog::dispatcher

// Asks a version's function whether it fits a workflow's history. Such a call changes nothing.
#pragma once

#include <set>

#include "server/workflows/base/context.h"

namespace metalog::dispatcher {

class Calls;

class Checks {
 public:
  Checks(Context& context, const Calls& calls) : context_(context), calls_(calls) {}

  // Gives why it doesn't fit, which is empty if it does. An error with `retry` says that no call was made.
  void check_version(const std::string& id, Bytes version, const Callback<std::string>& done);
  // The same for the version that a move to this name would give it.
  void check(const std::string& id, const std::string& name, const Callback<std::string>& done);

 private:
  // False if it was closed before.
  bool close(const std::string& function, uint64_t number);

  Context& context_;
  const Calls& calls_;
  std::map<std::string, std::set<uint64_t>> open_;  // By their functions' names.
};

}  // namespace metalog::dispatcher

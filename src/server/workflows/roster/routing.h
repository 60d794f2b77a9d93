// Which function serves a workflow, by its ID and its version. See journal/versions.md.
#pragma once

#include "server/workflows/base/context.h"

namespace metalog::dispatcher {

class Routing {
 public:
  Routing() = default;
  // A prefix's versions take their shares of the IDs in this order.
  explicit Routing(const std::vector<Function>& functions);

  // Of those with this version, the one with the longest prefix. Null if there is none. It may be paused.
  const Function* function_for(Bytes id, Bytes version) const;
  // The version that a new workflow gets. Empty if no function with a version could get it.
  Bytes draw(Bytes id) const;
  // Whether any ID with this prefix has a function with that version.
  bool has_version(Bytes prefix, Bytes version) const;
  // Of all functions that a workflow with this ID may have.
  std::optional<Duration> longest_timeout(Bytes id) const;

 private:
  struct Prefix {
    std::string text;
    std::map<std::string, Function, std::less<>> functions;  // By version, or kNoVersion.
    std::vector<std::pair<std::string, uint32_t>> shares;    // Those that aren't zero.
  };

  std::vector<Prefix> prefixes_;  // The longest first.
};

}  // namespace metalog::dispatcher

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
  // Whether any ID with this prefix has a function with a version that users know by that name.
  bool has_version(Bytes prefix, Bytes name) const;
  // Those of this workflow's functions, the longest prefix's first.
  std::vector<const Function*> functions_named(Bytes id, Bytes name) const;
  // The one that a move to this name means, for a workflow that has the version `own`. It stays with its
  // prefix if it can. Empty if there is none.
  Bytes version_named(Bytes id, Bytes name, Bytes own) const;
  // Of all functions that a workflow with this ID may have.
  std::optional<Duration> longest_timeout(Bytes id) const;

 private:
  struct Prefix {
    const Function* find_named(Bytes name) const;

    std::string text;
    std::map<std::string, Function, std::less<>> functions;  // By version, or kNoVersion.
    std::vector<std::pair<std::string, uint32_t>> shares;    // Those that aren't zero.
  };

  std::vector<Prefix> prefixes_;  // The longest first.
};

}  // namespace metalog::dispatcher

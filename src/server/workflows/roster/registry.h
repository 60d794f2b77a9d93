// The functions and limits that were registered while the cluster ran. One held tag's last record has them
// all.
#pragma once

#include "server/workflows/base/context.h"

namespace metalog::dispatcher {

inline constexpr Bytes kRegistryTag = "$workflows/functions";
// Of a change's request ID. A change is also announced under each tag of notes, so that no dispatcher serves
// a later note by an older registry.
inline constexpr Bytes kChangePrefix = "functions/";

struct Registration {
  bool operator==(const Registration&) const = default;

  std::string url;
  uint64_t concurrency = 0;  // Zero stands for each engine's default, here and below.
  uint64_t timeout_ms = 0;
  uint64_t restore = 0;  // The log's last, when it was registered or resumed. Zero if it began paused.
};

struct Version {
  bool operator==(const Version&) const = default;

  Registration function;
  uint32_t share = 0;  // In percent. The current version has none of its own.
};

// One prefix's.
struct Versions {
  bool operator==(const Versions&) const = default;
  // In percent, of the new workflows.
  uint32_t share_of(const std::string& version) const;

  std::map<std::string, Version> by_name;
  // It gets what the others' shares leave. If it is empty, that goes where it would without versions.
  std::string current;
};

struct Registry {
  bool operator==(const Registry&) const = default;
  bool has_functions() const { return !functions.empty() || !versions.empty(); }
  bool is_empty() const { return !has_functions() && limits.empty() && resumed == 0; }
  // A restored copy must not call production.
  bool is_paused(const Registration& function) const {
    return last_restore != 0 && function.restore != last_restore;
  }
  bool pauses_the_files_functions() const;
  void resume();

  std::map<std::string, Registration> functions;  // By prefix.
  std::vector<Limit> limits;
  std::map<std::string, Versions> versions;  // By prefix, from cluster version 3 on.
  // The last versions that were removed, each after its prefix, oldest first. Workflows may still have them.
  std::vector<std::pair<std::string, std::string>> removed;
  uint64_t seq = 0;
  uint64_t last_restore = 0;
  uint64_t resumed = 0;  // The restore after which the file's functions were last resumed.
  uint64_t as_of = 0;    // It reflects the log up to here.
};

inline client::Error versions_need_finalizing() {
  return {.code = ErrorCode::kInvalid, .message = "functions' versions need `metalog upgrade finalize`"};
}

void read_registry(Log& log, const Callback<Registry>& done);

// It may run several times, and may refuse.
using RegistryChange = std::function<std::optional<client::Error>(Registry&)>;
// A repeat with the same request ID changes nothing.
void change_registry(Log& log, const std::string& id, const RegistryChange& change,
                     const Callback<Registry>& done);

// The file's functions, and then the registered ones that have other prefixes or a version. Secrets stay
// out of the log, so those get the headers and the authorities of a file's function on the same server.
std::vector<Function> functions_in_force(const Options& file, const Registry& registry);

}  // namespace metalog::dispatcher

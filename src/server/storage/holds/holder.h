#pragma once

#include <cstdint>

namespace metalog::storage {

// Whose hold it is. The hold remembers that, since a checkpoint gives up the records that showed it. It only
// rises while the tag keeps its records. Logs and held files store these values.
enum class Holder : uint8_t {
  kProgram,  // Or unknown, in a hold from before the format 4.
  kWorkflow,
  kStartedWorkflow,  // The cluster runs it.
};

}  // namespace metalog::storage

// The engines that a cluster's file names. They are no members, so nothing else tells a running sequencer
// that one has been added or retired.
#pragma once

#include <mutex>

#include "server/node/config.h"

namespace metalog {

std::vector<std::string> names_of_engines(const Config& config);

class EngineList {
 public:
  // The configuration must outlive it.
  explicit EngineList(const Config& config) : config_(config), names_(names_of_engines(config)) {}

  // Reads the file again. It keeps the names while that is missing, faulty or another cluster's.
  void look();
  // For any thread.
  std::vector<std::string> names() const;

 private:
  const Config& config_;
  std::string content_;  // At the last look.
  mutable std::mutex mutex_;
  std::vector<std::string> names_;
};

}  // namespace metalog

// Runs a workload against a cluster, and writes its history to a file.
#pragma once

#include <functional>

#include "common/base/result.h"
#include "common/base/types.h"
#include "metalog/types.h"

namespace metalog::recording {

struct Settings {
  client::Options client;
  std::string path;
  uint64_t seed = 0;  // Recorders that share a log need different ones.
  double rate = 2000;
  Duration length = 10s;
  // If not zero, records further than this behind the tail are trimmed, once they have been read.
  uint64_t keep_records = 0;
  bool erases = false;  // Now and then, one of its own tags.
  // In place of the mixed workload: plain appends and reads of many tags, whose waits show a stall.
  bool probe = false;
  // How long the final read-back may go without an answer.
  Duration patience = 60s;
  std::function<bool()> should_stop;  // Ends the load early. The read-back still follows.
};

// Fails if the file can't be written or the log can't be read back. It doesn't judge the answers.
Status record(const Settings& settings);

}  // namespace metalog::recording

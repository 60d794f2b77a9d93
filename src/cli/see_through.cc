#include "cli/see_through.h"

#include <iostream>
#include <thread>

#include "server/node/admin.h"

namespace metalog::cli {

Status see_through(client::Client& client, const wire::Command& command, const std::string& outcome,
                   int most_timeouts) {
  std::string shown;
  for (int failures = 0;; std::this_thread::sleep_for(200ms)) {
    const Result<wire::Completion> progress = ask_sequencer<wire::Completion>(client, command);
    failures = progress ? 0 : failures + 1;
    if (!progress && (progress.failure().error_number != EAGAIN || failures == most_timeouts)) {
      return progress.failure();
    }
    if (progress && progress->done) break;
    const std::string line = progress ? "Waiting for " + progress->waiting_for : progress.failure().message;
    if (std::exchange(shown, line) != line) std::cout << line << "..." << std::endl;
  }
  std::cout << outcome << std::endl;
  return {};
}

}  // namespace metalog::cli

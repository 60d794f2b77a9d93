// The main job's messages with no logic behind them: the floor that a network sets for a shape of cluster.
// Nothing is stored or checked, a sync is a timer, and there is no TLS. It is the project's yardstick, so
// keep its messages and their timing as they are, and try ideas on a copy. See bench/scale/README.md.
#include <sys/prctl.h>
#include <unistd.h>

#include <fstream>
#include <iostream>
#include <iterator>

#include "roles.h"

namespace metalog::skeleton {
namespace {

constexpr double kWarmUpSeconds = 2;
// The servers outlast the relays, which don't all start at once.
constexpr double kServersLinger = 1500;
// A node whose peers never come must not stay.
constexpr unsigned kGiveUpAfterSeconds = 55;

void run(const char* hosts_path, int self, const Options& options) {
  std::ifstream list(hosts_path);
  const std::vector<std::string> hosts(std::istream_iterator<std::string>(list), {});
  if (std::ssize(hosts) <= options.first_relay() || self < 0 || self >= std::ssize(hosts)) {
    throw std::runtime_error("the list needs the sequencers, the storage nodes, a relay and this node");
  }
  prctl(PR_SET_TIMERSLACK, 1000);
  alarm(kGiveUpAfterSeconds + static_cast<unsigned>(options.seconds));
  Network network(options, hosts, self);
  const double end = now() + 1e3 * (options.seconds + kWarmUpSeconds);
  if (self < options.first_storage()) {
    run_sequencer(options, network, end + kServersLinger);
  } else if (self < options.first_relay()) {
    run_storage(options, network, end + kServersLinger);
  } else if (!run_relay(options, network, end)) {
    throw std::runtime_error("no steps");
  }
}

}  // namespace
}  // namespace metalog::skeleton

int main(int count, char** words) {
  if (count < 3) {
    std::cerr << "usage: skeleton HOSTS_FILE INDEX [NAME=VALUE]...\n"
                 "The file lists the sequencers' hosts, then the storage nodes', then the relays'.\n";
    return 2;
  }
  try {
    const auto options = metalog::skeleton::Options::parse({words + 3, words + count});
    if (!options) return 2;
    metalog::skeleton::run(words[1], std::stoi(words[2]), *options);
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "skeleton: " << error.what() << '\n';
    return 1;
  }
}

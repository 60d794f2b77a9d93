#include "sim/world/world.h"

#include <cstdio>
#include <cstdlib>

namespace metalog::sim {

World::World(uint64_t seed, std::optional<ClusterId> cluster)
    : random_(seed), cluster_(cluster.value_or(ClusterId{random_.next()})), network_(*this) {
  if (const char* level = std::getenv("METALOG_SIM_TRACE")) {
    tracing = Bytes(level) == "2"   ? Tracing::kMessages
              : Bytes(level) == "1" ? Tracing::kEvents
                                    : Tracing::kOff;
  }
}

Host& World::add_host(std::string name, Address address, ActorFactory factory, HostOptions options) {
  owned_hosts_.push_back(
      std::make_unique<Host>(*this, hosts_.size(), std::move(name), address, std::move(factory)));
  Host& host = *hosts_.emplace_back(owned_hosts_.back().get());
  host.options = std::move(options);
  host.boot();
  return host;
}

void World::run_for(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  for (Host* host : hosts_) {
    if (host->actor() == nullptr) host->wake();
  }
  const Time end = now() + limit;
  while (!done()) {
    if (!scheduler_.step(end)) return done();
  }
  return true;
}

void World::trace_message(const Host& from, const Host& to, const Message& message, const char* verb) {
  if (tracing != Tracing::kMessages) return;
  const std::string what = describe_message
                               ? describe_message(message)
                               : text("type ", int{message.type}, ", ", message.body.size(), " bytes");
  trace(to.name(), verb, " ", from.name(), ": ", what);
}

void World::print(Bytes who, const std::string& line) const {
  const std::chrono::duration<double, std::milli> elapsed = now().time_since_epoch();
  std::fprintf(stderr, "%10.3f %-10s %s\n", elapsed.count(), std::string(who).c_str(), line.c_str());
}

}  // namespace metalog::sim

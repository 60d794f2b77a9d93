// Messages between nodes. A simulated cluster of the real roles works, loses a disk and elects a leader, and
// the input says which of its messages are also delivered in a spoiled form.
#include "fuzz.h"
#include "sim/random_run/workload.h"

namespace metalog::fuzz {
namespace {

struct Spoil {
  enum class Way : uint8_t { kOverwrite, kNudge, kCut, kExtend, kRetype, kMisdeliver, kCount };

  uint8_t type = 0;
  uint8_t skip = 0;  // So many messages of the type pass first. It strikes again after every 256.
  Way way{};
  uint16_t at = 0;
  ShortBytes bytes;
};

bool between_nodes(const sim::Host& from, const sim::Host& to) {
  return role_of(from.address()) != Role::kClient && role_of(to.address()) != Role::kClient;
}

class Spoiler {
 public:
  Spoiler(sim::SimCluster& cluster, Bytes input) : cluster_(cluster) {
    for (Spoil spoil; take(input, spoil);) spoils_.emplace(std::pair(spoil.type, spoil.skip), spoil);
    cluster.network().add_filter([this](const sim::Host& from, const sim::Host& to, const Message& message) {
      if (!between_nodes(from, to)) return sim::Treatment::kDeliver;
      strike(from, to, message);
      // Filters aren't shown the trailers that end frames.
      strike(from, to, {wire::FrameTrailer::kType, trailer_});
      return sim::Treatment::kDeliver;
    });
  }

 private:
  void strike(const sim::Host& from, const sim::Host& to, const Message& message) {
    const auto [begin, end] = spoils_.equal_range({message.type, seen_[message.type]++});
    for (auto found = begin; found != end; ++found)
      deliver(found->second, from.address(), to.index(), message);
  }

  void deliver(const Spoil& spoil, Address from, size_t to, const Message& original) {
    uint8_t type = original.type;
    std::string body(original.body);
    const size_t at = spoil.at % (body.size() + 1);
    switch (static_cast<Spoil::Way>(static_cast<int>(spoil.way) % static_cast<int>(Spoil::Way::kCount))) {
      case Spoil::Way::kOverwrite:
        spoil.bytes.copy(body.data() + at, body.size() - at);
        break;
      case Spoil::Way::kNudge:
        if (at < body.size()) body[at] += spoil.bytes.size() % 2 == 0 ? 1 : -1;
        break;
      case Spoil::Way::kCut:
        body.resize(at);
        break;
      case Spoil::Way::kExtend:
        body.insert(at, spoil.bytes);
        break;
      case Spoil::Way::kRetype:
        type = static_cast<uint8_t>(spoil.at);
        break;
      default:
        to = spoil.at % cluster_.world().hosts().size();
    }
    // It arrives before the original. The copy is exact, so that a read past its end is seen.
    cluster_.world().scheduler().after(0s, [=, this, copy = std::vector(body.begin(), body.end())] {
      sim::Host& host = *cluster_.world().hosts()[to];
      if (host.actor() == nullptr) return;
      Env& env = host.env();
      const Message message{type, {copy.data(), copy.size()}};
      if (!env.frames.take(from, message, env.now)) host.actor()->receive(from, message);
      host.wake();
    });
  }

  sim::SimCluster& cluster_;
  const std::string trailer_ = encoded(wire::FrameTrailer{.echo = wire::Timestamp(), .gap_us = 1});
  std::multimap<std::pair<uint8_t, uint8_t>, Spoil> spoils_;
  std::array<uint8_t, 256> seen_{};
};

sim::ClusterOptions options_for(uint8_t seed) {
  return {.relays = seed / 3 % 2U, .snapshot_every_entries = 8, .engine_memory_bytes = kMiB};
}

void tell_story(sim::SimCluster& cluster, uint8_t seed) {
  sim::Workload workload(cluster, seed);
  const auto work = [&](Duration period) {
    workload.start(12, period);
    cluster.run_for(period);
  };
  cluster.run_for(200ms);
  cluster.engine(0).start(sim::append_of("a", "1", {.also = {"b", "c", "d"}}));
  work(20ms);
  cluster.engine(0).start(sim::Trim{SeqNum(3)});
  cluster.engine(1).start(wire::StatusCommand{});
  work(100ms);
  for (sim::Node* node : {&cluster.storage(0), &cluster.sequencer(seed % 3)}) {
    node->wipe();
    node->boot();
    work(200ms);
  }
  if (sim::Node* leader = cluster.leader()) leader->host().stop();
  work(50ms);
}

// A list would miss each new type, so this watches the story. It gives each type a seed that sends it.
std::map<uint8_t, uint8_t> seeds_by_type() {
  std::map<uint8_t, uint8_t> seeds{{wire::FrameTrailer::kType, 0}};
  for (const uint8_t seed : {0, 1, 2, 3, 4, 5}) {
    sim::SimCluster cluster(options_for(seed));
    cluster.network().add_filter(
        [&, seed](const sim::Host& from, const sim::Host& to, const Message& message) {
          // Later seeds take over some types, so that all seeds are used.
          if (between_nodes(from, to) && (!seeds.contains(message.type) || message.type % 6 == seed))
            seeds[message.type] = seed;
          return sim::Treatment::kDeliver;
        });
    tell_story(cluster, seed);
  }
  return seeds;
}

}  // namespace

std::vector<std::string> seeds() {
  std::vector<std::string> inputs;
  Random random(1);
  for (const auto& [type, seed] : seeds_by_type()) {
    std::string input(1, static_cast<char>(seed));
    for (int count = 0; count < 100; ++count) {
      const std::string bytes = encoded(random.next()).substr(0, 1 + random.below(8));
      input += encoded(Spoil{type, static_cast<uint8_t>(random.below(1 + 2 * count)),
                             static_cast<Spoil::Way>(random.below(6)),
                             static_cast<uint16_t>(random.below(200)), Bytes(bytes)});
    }
    inputs.push_back(input);
  }
  return inputs;
}

void run(Bytes input) {
  uint8_t seed = 0;
  if (!take(input, seed)) return;
  sim::SimCluster cluster(options_for(seed));
  const Spoiler spoiler(cluster, input);
  tell_story(cluster, seed);
}

}  // namespace metalog::fuzz

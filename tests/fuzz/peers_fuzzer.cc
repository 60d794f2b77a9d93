// Messages between nodes. A simulated cluster of the real roles works, loses a disk and elects a leader, and
// the input says which of its messages are also delivered in a spoiled form.
#include "fuzz.h"
#include "sim/random_run/workload.h"

namespace metalog::fuzz {
namespace {

// The types that nodes send each other, as ranges.
constexpr std::array<std::pair<uint8_t, uint8_t>, 5> kTypes{
    {{32, 35}, {48, 56}, {64, 71}, {96, 99}, {112, 117}}};

struct Spoil {
  enum class Way : uint8_t { kOverwrite, kNudge, kCut, kExtend, kRetype, kMisdeliver, kCount };

  uint8_t type = 0;
  uint8_t skip = 0;  // So many messages of the type pass first. It strikes again after every 256.
  Way way{};
  uint16_t at = 0;
  ShortBytes bytes;
};

class Spoiler {
 public:
  Spoiler(sim::SimCluster& cluster, Bytes input) : cluster_(cluster) {
    for (Spoil spoil; take(input, spoil);) spoils_.emplace(std::pair(spoil.type, spoil.skip), spoil);
    cluster.network().add_filter([this](const sim::Host& from, const sim::Host& to, const Message& message) {
      if (role_of(from.address()) == Role::kClient || role_of(to.address()) == Role::kClient)
        return sim::Treatment::kDeliver;
      const auto [begin, end] = spoils_.equal_range({message.type, seen_[message.type]++});
      for (auto found = begin; found != end; ++found)
        deliver(found->second, from.address(), to.index(), message);
      return sim::Treatment::kDeliver;
    });
  }

 private:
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
      host.env();
      host.actor()->receive(from, {type, {copy.data(), copy.size()}});
      host.wake();
    });
  }

  sim::SimCluster& cluster_;
  std::multimap<std::pair<uint8_t, uint8_t>, Spoil> spoils_;
  std::array<uint8_t, 256> seen_{};
};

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

}  // namespace

std::vector<std::string> seeds() {
  std::vector<std::string> inputs;
  Random random(1);
  for (const auto& [first, last] : kTypes) {
    for (uint8_t type = first; type <= last; ++type) {
      std::string input(1, static_cast<char>(type));
      for (int count = 0; count < 100; ++count) {
        const std::string bytes = encoded(random.next()).substr(0, 1 + random.below(8));
        input += encoded(Spoil{type, static_cast<uint8_t>(random.below(1 + 2 * count)),
                               static_cast<Spoil::Way>(random.below(6)),
                               static_cast<uint16_t>(random.below(200)), Bytes(bytes)});
      }
      inputs.push_back(input);
    }
  }
  return inputs;
}

void run(Bytes input) {
  uint8_t seed = 0;
  if (!take(input, seed)) return;
  sim::SimCluster cluster(
      {.relays = seed / 3 % 2U, .snapshot_every_entries = 8, .engine_memory_bytes = kMiB});
  const Spoiler spoiler(cluster, input);
  tell_story(cluster, seed);
}

}  // namespace metalog::fuzz

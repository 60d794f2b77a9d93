#include "sim/scale/functions.h"

namespace metalog::sim {
namespace {

constexpr Duration kArrivalGrain = 100us;
constexpr Duration kRetryDelay = 20ms;
// So many that the steps of one shipment don't overlap.
constexpr uint64_t kShipments = 400'000;

}  // namespace

Functions::Functions(SimCluster& cluster, double several_tags, size_t shared_tags)
    : world_(cluster.world()),
      engines_(cluster.hosts(Role::kEngine)),
      several_tags_(several_tags),
      depots_(shared_tags) {
  for (const Host* engine : engines_) {
    const Address address = make_address(Role::kClient, sockets_.size() + 1);
    sockets_.push_back(&world_.add_host("functions", address, nullptr, {.beside = &engine->machine()}));
    sockets_.back()->on_receive = [this](Address /*from*/, const Message& message) { receive(message); };
  }
}

void Functions::run_for(Duration duration, double steps_per_second, size_t most) {
  for (const Time end = world_.now() + duration; world_.now() < end;) {
    for (owed_ += steps_per_second / (1s / kArrivalGrain); owed_ >= 1; --owed_) {
      if (under_way_.size() < most) begin_step();
    }
    const Time next = world_.now() + kArrivalGrain;
    while (world_.scheduler().step(next)) {
    }
  }
}

Duration Functions::longest_wait() const {
  Time oldest = world_.now();
  for (const auto& [number, step] : under_way_) oldest = std::min(oldest, step.began);
  return world_.now() - oldest;
}

void Functions::begin_step() {
  Random& random = world_.random();
  const Step step{random.below(engines_.size()), random.chance(0.5) ? 2 : 3, random.chance(several_tags_),
                  world_.now(), world_.now()};
  under_way_.emplace(++begun_, step);
  call(begun_, step);
}

void Functions::call(uint64_t number, const Step& step) {
  Host& socket = *sockets_[step.engine];
  const Address engine = engines_[step.engine]->address();
  const std::string shipment = text("shipment/", number % kShipments);
  if (step.reads_left > 0) {
    const std::string tag = world_.random().chance(0.1) ? some_depot() : shipment;
    return socket.send(engine,
                       wire::Read{.request = number, .limit = 1, .backward = true, .tag = Bytes(tag)});
  }
  // A call that is made again must have the same record.
  Random of_record(number);
  const std::string depot = text("depot/", depots_.draw(of_record));
  const Bytes also = depot;
  Buffer record;
  append_record(record, shipment, text(number), {&also, step.has_depot ? 1U : 0U}, data_);
  socket.send(engine, wire::Append{.request = number, .records = record.view()});
}

void Functions::receive(const Message& message) {
  // Every answer begins with its request's number.
  const auto number = load<uint64_t>(message.body.data());
  Step& step = under_way_.at(number);
  if (message.type == wire::Error::kType) {
    ++steps_.errors;
    return world_.scheduler().after(kRetryDelay, [this, number] { call(number, under_way_.at(number)); });
  }
  const Duration took = world_.now() - std::exchange(step.called, world_.now());
  if (step.reads_left-- > 0) {
    steps_.reads.add(took);
    return call(number, step);
  }
  CHECK(message.type == wire::Appended::kType);
  ++steps_.finished;
  steps_.appends.add(took);
  if (step.has_depot) steps_.spanning_appends.add(took);
  steps_.whole.add(world_.now() - step.began);
  under_way_.erase(number);
}

}  // namespace metalog::sim

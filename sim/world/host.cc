#include "sim/world/host.h"

#include <algorithm>

#include "sim/world/world.h"

namespace metalog::sim {

// With costs, what a turn of this length hasn't reached waits for the next.
constexpr Duration kLongestTurn = 5ms;

class Host::HostEnv final : public Env {
 public:
  // Compilers evaluate arguments in different orders, so only one of these numbers is drawn here.
  HostEnv(Host& host, uint64_t seed)
      : Env(host.world_.cluster(), host.address_, BootId{host.random_.next() | 1}, seed), host_(host) {
    tuning = host.options.tuning;
    release = host.options.release;
  }

  void introduce(const Member& member) override { host_.introduced_.insert(member.address()); }
  void hang_up(Address peer) override { host_.world_.network().hang_up(host_, peer); }
  TenantId tenant_of(Address client) const override {
    const auto found = host_.tenants.find(client);
    if (found != host_.tenants.end()) return found->second;
    const uint64_t number = hash64(encoded(client)) % host_.options.usual_tenants;
    return number == 0 ? TenantId() : tenant_named(text(number));
  }
  size_t backlog_bytes(Address peer) const override {
    return host_.world_.network().backlog_bytes(host_, peer);
  }
  Disk& disk() override { return host_.disk_; }

  Time read_clock() const override { return host_.clock(); }
  uint64_t wall_clock_ms() const override { return host_.wall_clock_ms(); }

  void log(Severity /*severity*/, const std::string& line) override { host_.world_.trace(host_.name_, line); }

  void note_damage() override { host_.has_found_damage_ = true; }
  void reboot(const std::string& reason) override {
    if (quit("reboots: ", reason)) host_.reboot_reasons_.push_back(reason);
  }
  void halt(const std::string& reason) override {
    if (quit("halts: ", reason)) host_.halt_reason_ = reason;
  }

 private:
  bool quit(const char* how, const std::string& reason) {
    // With the fuse blown the process is dead already, and only reacts to the errors that stand for that.
    if (host_.fuse_blown_ || !host_.up_) return false;
    host_.world_.trace(host_.name_, how, reason);
    host_.quitting_ = true;
    host_.wake();
    return true;
  }

  Host& host_;
};

Host::Host(World& world, size_t index, std::string name, Address address, ActorFactory factory)
    : world_(world),
      index_(index),
      name_(std::move(name)),
      address_(address),
      factory_(std::move(factory)),
      random_(world.random().next()),
      disk_(world.scheduler(), *this, random_.next()),
      clock_base_(random_.between(1h, 100h)) {}

Host::~Host() {
  disk_.abandon_work();
  inbox_.clear();
  actor_.reset();
}

Env& Host::env() {
  CHECK(!envs_.empty());
  Env& env = *envs_.back();
  env.now = std::max(env.now, clock() - options.stall_after_clock);
  return env;
}

Health Host::health() const {
  Health health;
  if (actor_) actor_->describe(health);
  if (!up_) health.problem = halt_reason_ ? "halted: " + *halt_reason_ : "down";
  return health;
}

double Host::metric(Bytes name) const {
  for (const Metric& metric : health().metrics) {
    if (metric.name == name) return metric.value;
  }
  return 0;
}

void Host::boot() {
  if (up_) return;
  if (options.fresh_address) address_ = make_address(role_of(address_), random_.next());
  world_.trace(name_, "boots as ", address_);
  up_ = powered_ = true;
  ++boots_;
  halt_reason_.reset();
  world_.network().attach(*this);
  if (factory_) envs_.clear();
  envs_.push_back(std::make_unique<HostEnv>(*this, random_.next()));
  if (factory_) actor_ = factory_(env());
  wake();
}

void Host::end(Ending ending) {
  if (ending == Ending::kPowerLoss) powered_ = false;
  if (up_) {
    world_.trace(name_, powered_ ? "is down" : "loses power");
    up_ = false;
    disk_.abandon_work();
    inbox_.clear();
    actor_.reset();
    on_receive = nullptr;
    on_lost = nullptr;
    on_poll = nullptr;
    paused_ = fuse_blown_ = quitting_ = false;
    turn_at_ = kNever;
    busy_until_ = {};
    pause_ = {};
    stop_by_.reset();
    introduced_.clear();
    world_.network().detach(*this);
  }
  if (ending == Ending::kPowerLoss) disk_.lose_power();
}

void Host::end_after_disk_changes(size_t changes, Ending ending) {
  fuse_ending_ = ending;
  disk_.set_fuse(changes);
}

void Host::fuse_blew() {
  fuse_blown_ = true;
  world_.scheduler().after(0s, [this] {
    if (fuse_blown_) end(fuse_ending_);
  });
}

void Host::stop(Duration patience) {
  if (!up_) return;
  stop_by_ = world_.now() + patience;
  wake();
}

void Host::stop_cleanly() {
  disk_.finish_work();
  end(fuse_blown_ ? fuse_ending_ : Ending::kCrash);
}

void Host::resume() {
  paused_ = false;
  wake();
}

Time Host::clock() const {
  const auto elapsed = static_cast<double>((world_.now() - clock_set_).count());
  return clock_base_ + Duration(static_cast<int64_t>(elapsed * clock_rate_));
}

void Host::set_clock_rate(double rate) {
  clock_base_ = clock();
  clock_set_ = world_.now();
  clock_rate_ = rate;
  wake();
}

void Host::arrive(Packet packet) {
  packet.arrived_at = clock();
  if (packet.from_address == pause_.ended_by) pause_ = {};
  inbox_.emplace_back(std::move(packet));
  wake();
}

void Host::arrive_in_part(Address from, Duration age) {
  if (!up_ || !actor_) return;
  post([this, from, age] {
    Env& env = *envs_.back();
    if (env.peers.on_part(from, env.now - age)) env.send(from, wire::Receiving{});
  });
}

void Host::hint_lost(Address peer) {
  if (!up_) return;
  inbox_.emplace_back(peer);
  wake();
}

void Host::post(std::function<void()> callback) {
  inbox_.emplace_back(std::move(callback));
  wake();
}

void Host::wake() {
  if (up_ && turn_at_ > world_.now() + options.max_turn_delay) schedule_turn(world_.now());
}

void Host::schedule_turn(Time time) {
  const Time due = time + random_.between(options.min_turn_delay, options.max_turn_delay);
  turn_at_ = std::min(turn_at_, std::max({due, busy_until_, pause_.until}));
  // An earlier alarm sets the next one when it rings, so a timer that keeps moving costs no events.
  if (!alarms_.empty() && alarms_.back() <= turn_at_) return;
  set_alarm();
}

void Host::set_alarm() {
  alarms_.push_back(turn_at_);
  world_.scheduler().at(turn_at_, [this] {
    alarms_.pop_back();
    if (turn_at_ <= world_.now()) return turn();
    if (turn_at_ != kNever && (alarms_.empty() || alarms_.back() > turn_at_)) set_alarm();
  });
}

void Host::turn() {
  turn_at_ = kNever;
  if (paused_ || fuse_blown_) return;
  world_.count_turn(*this);
  env();
  busy_until_ = world_.now();
  for (size_t left = inbox_.size(); left > 0 && busy_until_ < world_.now() + kLongestTurn; --left) {
    Arrival arrival = std::move(inbox_.front());
    inbox_.pop_front();
    take(arrival);
  }
  if (quitting_ && !fuse_blown_) return quit();
  const bool stopped = stop_by_ && (!actor_ || actor_->hand_over() || world_.now() >= *stop_by_);
  Time next = actor_ ? actor_->poll() : on_poll ? on_poll() : kNever;
  if (fuse_blown_) return;
  if (quitting_) return quit();
  Env& env = *envs_.back();
  const auto send = [&](Address to, Bytes frame) {
    busy_until_ += options.packet_cost;
    world_.network().send(*this, to, frame);
  };
  if (actor_) {
    next = std::min(next, env.frames.flush(env.outbox, env.now, send, stop_by_.has_value()));
    const Duration used = busy_until_ - world_.now();
    env.end_turn(env.now, env.now + used, used, inbox_.empty(), next);
    const Frames::Pause pause = env.frames.pause(env.now);
    if (next > env.now && inbox_.empty()) pause_ = {world_.now() + (pause.until - env.now), pause.ended_by};
  } else {
    env.outbox.drain([&](Address to, Buffer& stream, uint32_t /*count*/) { send(to, stream.view()); });
  }
  if (stopped) return stop_cleanly();
  if (stop_by_) schedule_turn(*stop_by_);
  if (!inbox_.empty()) wake();
  if (next == kNever) return;
  const auto wait = static_cast<double>((std::clamp(next, clock(), clock() + 1000h) - clock()).count());
  schedule_turn(world_.now() + Duration(static_cast<int64_t>(wait / clock_rate_) + 1));
}

void Host::take(Arrival& arrival) {
  if (const auto* packet = std::get_if<Packet>(&arrival)) return receive(*packet);
  if (const auto* peer = std::get_if<Address>(&arrival)) {
    if (actor_) actor_->lost(*peer);
    if (on_lost) on_lost(*peer);
    return;
  }
  std::get<std::function<void()>>(arrival)();
}

void Host::receive(const Packet& packet) {
  if (!world_.network().take(packet)) return;
  busy_until_ += options.packet_cost;
  envs_.back()->arrived_after = packet.arrived_at;
  Message message;
  for (Bytes rest = packet.bytes; take_message(rest, message) == Framing::kWhole;) {
    if (envs_.back()->frames.take(packet.from_address, message, envs_.back()->now)) continue;
    if (message.type == wire::Receiving::kType) {
      envs_.back()->peers.on_receiving(packet.from_address);
      continue;
    }
    const auto cost = options.cost_by_type.find(message.type);
    busy_until_ += static_cast<int64_t>(message.count()) *
                   (cost != options.cost_by_type.end() ? cost->second : options.message_cost);
    world_.trace_message(*packet.from, *this, message, "<-");
    if (actor_) actor_->receive(packet.from_address, message);
    if (on_receive) on_receive(packet.from_address, message);
  }
}

void Host::quit() {
  stop_cleanly();
  if (halt_reason_ || !factory_) return;
  world_.scheduler().after(options.reboot_delay, [this, boots = boots_] {
    if (boots_ == boots && powered_) boot();
  });
}

uint64_t Host::wall_clock_ms() const {
  constexpr std::chrono::milliseconds kStart{1'700'000'000'000};
  return (kStart + wall_offset_ + world_.now().time_since_epoch()) / 1ms;
}

}  // namespace metalog::sim

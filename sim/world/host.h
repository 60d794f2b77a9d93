// One simulated loop, with its disk and clocks, across its boots. It drives an actor in turns, as the
// server does.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <variant>

#include "common/actor/actor.h"
#include "common/actor/env.h"
#include "sim/world/disk.h"
#include "sim/world/network.h"

namespace metalog::sim {

class World;

using ActorFactory = std::function<std::unique_ptr<Actor>(Env&)>;

enum class Ending {
  kCrash,      // The process is killed: unsynced writes survive, and peers see their connections break.
  kPowerLoss,  // Any part of what is unsynced is lost, and peers hear nothing.
};

// May be changed at any time.
struct HostOptions {
  // From the first reason for a turn to the turn. Large values make a slow node.
  Duration min_turn_delay = 2us;
  Duration max_turn_delay = 20us;
  // The CPU for each message that arrives. It puts off the next turn.
  Duration message_cost{};
  std::map<uint8_t, Duration> cost_by_type;  // In place of that.
  // The same for each packet that it reads or writes.
  Duration packet_cost{};
  LinkOptions link;
  // Another host, whose link this one uses in place of its own. What they send each other takes no link.
  const Host* beside = nullptr;
  // How long a turn loses its core between reading the clock and reading the sockets.
  Duration stall_after_clock{};
  Duration reboot_delay = 10ms;
  Tuning tuning;                             // From the next boot on.
  SoftwareRelease release = this_release();  // Likewise.
  uint64_t usual_tenants = 1;                // Its clients are spread over so many: zero, "1", "2" and so on.
  bool fresh_address = false;  // Draws another at every boot, as engines and client connections do.
};

class Host final : private SimDisk::Owner {
 public:
  Host(World& world, size_t index, std::string name, Address address, ActorFactory factory);
  ~Host() override;

  const std::string& name() const { return name_; }
  size_t index() const { return index_; }
  Address address() const { return address_; }
  // The host that stands for its machine.
  const Host& machine() const { return options.beside != nullptr ? *options.beside : *this; }
  bool up() const { return up_; }
  bool paused() const { return paused_; }
  uint64_t boots() const { return boots_; }
  // The reasons that were given to Env::reboot, and to Env::halt in the latest boot.
  const std::vector<std::string>& reboot_reasons() const { return reboot_reasons_; }
  bool has_found_damage() const { return has_found_damage_; }
  const std::optional<std::string>& halt_reason() const { return halt_reason_; }

  // The latest boot's. It stays valid until the next boot, or for good on a host without an actor.
  Env& env();
  Actor* actor() { return actor_.get(); }
  SimDisk& disk() { return disk_; }
  Health health() const;
  // Zero if the actor has no such metric.
  double metric(Bytes name) const;

  // Sends in the next turn, on behalf of a test.
  template <class T>
  void send(Address to, const T& message) {
    env().send(to, message);
    wake();
  }
  void wake();

  // Does nothing if it is up.
  void boot();
  // These do nothing if it is down, except that it can still lose power.
  void end(Ending ending);
  void crash() { end(Ending::kCrash); }
  void power_loss() { end(Ending::kPowerLoss); }
  // Ends the boot just before the disk's (changes + 1)th change from now, even in a job or a constructor.
  // The code that is running then sees only errors from the disk, and nothing that it sends gets out.
  void end_after_disk_changes(size_t changes, Ending ending);
  // Asks the actor to hand over, and stops it when it has, or after `patience`.
  void stop(Duration patience = 1s);
  void pause() { paused_ = true; }
  void resume();

  void set_clock_rate(double rate);
  void jump_clock(Duration forward) { clock_base_ += forward; }
  uint64_t wall_clock_ms() const;
  void jump_wall_clock(std::chrono::milliseconds change) { wall_offset_ += change; }

  // For the network.
  void arrive(Packet packet);
  // More has come of a packet that began to arrive so long ago.
  void arrive_in_part(Address from, Duration age);
  void hint_lost(Address peer);
  bool introduced_to(Address peer) const { return introduced_.contains(with_loop(peer, 0)); }
  bool powered() const { return powered_; }

  HostOptions options;
  std::map<Address, TenantId> tenants;  // Of its clients that have none of the usual ones.
  // A host without an actor calls these instead. They are cleared when its boot ends.
  std::function<void(Address from, const Message&)> on_receive;
  std::function<void(Address peer)> on_lost;
  std::function<Time()> on_poll;

 private:
  class HostEnv;
  using Arrival = std::variant<Packet, Address, std::function<void()>>;

  void post(std::function<void()> callback) override;
  void fuse_blew() override;

  Time clock() const;
  void schedule_turn(Time time);
  void set_alarm();
  void turn();
  void take(Arrival& arrival);
  void receive(const Packet& packet);
  void quit();
  void stop_cleanly();

  World& world_;
  const size_t index_;
  const std::string name_;
  Address address_;
  ActorFactory factory_;
  Random random_;
  SimDisk disk_;
  std::vector<std::unique_ptr<HostEnv>> envs_;
  std::unique_ptr<Actor> actor_;

  bool up_ = false;
  bool powered_ = true;
  bool paused_ = false;
  uint64_t boots_ = 0;
  std::deque<Arrival> inbox_;
  Time turn_at_ = kNever;
  Time busy_until_{};
  Frames::Pause pause_;       // By the simulated time.
  std::vector<Time> alarms_;  // The times of its events in the scheduler, falling.
  boost::unordered_flat_set<Address> introduced_;

  std::optional<Time> stop_by_;
  Ending fuse_ending_ = Ending::kCrash;
  bool fuse_blown_ = false;
  bool quitting_ = false;  // The actor has asked to reboot or halt.
  std::vector<std::string> reboot_reasons_;
  bool has_found_damage_ = false;
  std::optional<std::string> halt_reason_;

  Time clock_base_;   // What the host's clock read
  Time clock_set_{};  // at this simulated time.
  double clock_rate_ = 1;
  std::chrono::milliseconds wall_offset_{};
};

}  // namespace metalog::sim

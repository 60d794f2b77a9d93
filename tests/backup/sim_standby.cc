#include "backup/sim_standby.h"

#include "server/backup/standby/standby_loop.h"

namespace metalog::sim {
namespace {

ClusterOptions without_retention(ClusterOptions shape) {
  shape.retention = {};
  return shape;
}

}  // namespace

SimStandby::SimStandby(BucketRig& rig, ClusterOptions shape)
    : cluster(rig.with_same_id(without_retention(std::move(shape)))), rig_(rig) {
  for (const Node& node : cluster.nodes()) node.crash();
  const ClusterOptions& own = cluster.options();
  const StorageOptions options{.seeds = members_of(cluster),
                               .log = own.log,
                               .index = own.index,
                               .pages = own.pages,
                               .id_grace_records = own.id_grace_records,
                               .checks_short_paths = true};
  for (const Node* node : cluster.nodes(Role::kStorage)) {
    Machine& machine = machines.emplace_back();
    for (const Host* loop : node->loops) {
      const auto make = [this, &machine, options](Env& env) {
        return machine.supply ? make_standby_loop(env, options, site_, *machine.supply) : nullptr;
      };
      machine.loops.push_back(&world_.add_host(loop->name(), loop->address(), make));
      machine.loops.back()->crash();
    }
    const auto make = [this, &machine](Env& env) -> std::unique_ptr<Actor> {
      if (!machine.supply) return nullptr;
      const auto note = [&machine](const backup::StandbyReport& report) {
        machine.report = report;
        machine.position = report.position;
      };
      return backup::make_follower(env, {rig_.bucket, site_, *machine.supply, *machine.position,
                                         rig_.continuous.interval, note, least_skipped_bytes});
    };
    machine.follower =
        &world_.add_host(node->member.name + "-follower", make_address(Role::kEngine, machines.size()), make);
    machine.follower->crash();
  }
}

void SimStandby::remove_files(Machine& machine, Bytes prefix) {
  for (Host* loop : machine.loops) {
    loop->crash();
    const auto names = loop->disk().list();
    for (const std::string& name : *names) CHECK(!name.starts_with(prefix) || loop->disk().remove(name));
  }
}

void SimStandby::restart(Machine& machine, Ending ending) {
  if (!machine.position) return;
  std::vector<Address> addresses;
  for (Host* loop : machine.loops) {
    loop->end(ending);
    addresses.push_back(loop->address());
  }
  machine.follower->end(ending);
  machine.supply.emplace(addresses);
  machine.report = {};
  for (Host* loop : machine.loops) loop->boot();
  machine.follower->boot();
}

void SimStandby::copy_backup(Machine& machine) {
  const Result<backup::Goal> goal = find_goal(rig_.bucket, site_, machine.position);
  if (goal && rig_.download({.id = {{goal->point.life.number, goal->point.name.index}}})) {
    const backup::Manifest manifest = *rig_.manifest();
    for (Host* loop : machine.loops) {
      loop->crash();
      const Status restored =
          rig_.restore_loop(*loop, cluster.options(), manifest, site_.standing_by(manifest.state), {});
      ASSERT_TRUE(restored) << restored.failure().message;
    }
    machine.position = backup::Position::of(manifest.state);
  }
  restart(machine, Ending::kCrash);
}

void SimStandby::run_for(Duration duration) {
  for (Machine& machine : machines) {
    std::string flaw = machine.report.flaw;
    for (const Host* loop : machine.loops) flaw = loop->halt_reason().value_or(flaw);
    if (!flaw.empty()) flaws.push_back(flaw);
    if (!flaw.empty() || !machine.position) copy_backup(machine);
  }
  world_.run_for(duration);
}

bool SimStandby::run_both_until(const std::function<bool()>& done, Duration limit) {
  constexpr Duration kStep = 50ms;
  for (Duration passed{}; passed < limit; passed += kStep) {
    if (done()) return true;
    rig_.cluster.run_for(kStep);
    run_for(kStep);
  }
  for (const Machine& machine : machines)
    std::cerr << machine.follower->name() << " is at " << machine.report.position.seen.index << ": "
              << machine.report.problem << '\n';
  return false;
}

bool SimStandby::catch_up() {
  if (!rig_.catch_up()) return false;
  const MetaIndex wanted = rig_.find()->id().index;
  return run_both_until([&] {
    return std::ranges::all_of(machines, [&](const Machine& machine) {
      return machine.report.lag && machine.position->seen.index >= wanted;
    });
  });
}

Result<backup::Goal> SimStandby::promote(bool is_forced) {
  if (!run_both_until([this] { return machines.front().position.has_value(); }))
    return Failure{"it has no data"};
  Status asked;
  if (!run_both_until([&] { return (asked = handover(is_forced).ask()).ok(); })) return asked.failure();
  Result<std::optional<backup::Goal>> goal = Failure();
  if (!run_both_until([&] { return (goal = handover(is_forced).decide(ticket)) && *goal; }))
    return goal ? Failure{"no final point has come"} : goal.failure();
  if (Status started = start_cluster(); !started) return started.failure();
  return std::move(**goal);
}

Status SimStandby::start_cluster() {
  const auto is_ready = [](const Machine& machine) { return machine.report.promotion != nullptr; };
  if (!run_both_until([&] { return std::ranges::all_of(machines, is_ready); }))
    return Failure{"a host isn't ready"};
  for (const Machine& machine : machines) {
    for (Host* loop : machine.loops) {
      loop->power_loss();
      cluster.host_at(loop->address()).disk().restore(loop->disk().backup());
    }
  }
  const backup::Goal& goal = *machines.front().report.promotion;
  if (backup::Ticket::of(site_, *goal.decision) != ticket) return Failure{"another standby has the ticket"};
  const Result<State> promoted = site_.promoted(goal.point.state, goal.decision->restore);
  if (!promoted) return promoted.failure();
  const State& state = *promoted;
  rig_.bucket.heal();
  const Result<backup::Restorable> point = with_later_history(rig_.bucket, goal.point, false);
  if (!point) return point.failure();
  rig_.note_listed_erasures();
  const backup::Manifest manifest = point->outline();
  backup::OldMetalogs old(manifest, 0, rig_.now_ms());
  point->add_later_history(old, rig_.now_ms());
  for (Host* host : cluster.hosts(Role::kSequencer)) {
    if (Status done = rig_.restore_loop(*host, cluster.options(), manifest, state, old.carried_to(state));
        !done)
      return done;
  }
  cluster.run_for(10ms);
  for (const Node& node : cluster.nodes()) node.boot();
  return cluster.settle() ? Status() : Failure{cluster.unsettled()};
}

void SimStandby::expect_exact_log(const backup::Goal& goal) {
  expect_log_of({goal.point.life.cluster, goal.point.state}, rig_.truth, cluster);
}

double SimStandby::stored_bytes() const {
  double size_bytes = 0;
  for (const Host* host : world_.hosts()) size_bytes += host->metric("log_stored_bytes");
  return size_bytes;
}

bool SimStandby::has_bytes(Bytes bytes) {
  return std::ranges::any_of(world_.hosts(),
                             [&](Host* host) { return !host->disk().folder().file_with(bytes).empty(); });
}

}  // namespace metalog::sim

#include "backup/bucket_rig.h"

namespace metalog::sim {

Host& BucketRig::add_copier(SimCluster& source, const std::string& node) {
  const std::string name = text("copier", copiers.size());
  const auto make = [this, &source, node, name](Env& env) {
    ContinuousOptions own = continuous;
    own.copying.seeds = members_of(source);
    own.node = node;
    own.on_report = [this, name](const wire::BackupReport& report) { reports_[name] = report; };
    return make_continuous_backup(env, own);
  };
  return *copiers.emplace_back(&source.world().add_host(name, make_address(Role::kEngine, 2 + copiers.size()),
                                                        make, {.fresh_address = true}));
}

void BucketRig::add_copiers(SimCluster& source) {
  for (const Node* node : source.nodes(Role::kStorage)) add_copier(source, node->member.name);
}

void BucketRig::clone_folders(SimCluster& clone) {
  for (const Node& node : clone.nodes()) node.crash();
  for (const Role role : {Role::kSequencer, Role::kStorage}) {
    for (Host* host : cluster.hosts(role))
      clone.host_at(host->address()).disk().restore(host->disk().backup());
  }
  clone.run_for(10ms);
}

bool BucketRig::catch_up(SimCluster& source) {
  const State wanted = source.state();
  for (int tries = 0; tries < 600; ++tries) {
    source.run_for(continuous.interval);
    const Result<backup::Restorable> newest = find();
    if (!newest) continue;
    const State found = newest->outline().state;
    if (found.incarnations().knows(wanted.incarnations().current()) && found.tail() >= wanted.tail() &&
        found.trims().index >= wanted.trims().index && found.erasures().count() >= wanted.erasures().count())
      return true;
  }
  for (const auto& [name, report] : reports_) ADD_FAILURE() << name << ": " << report.problem;
  return false;
}

Result<backup::Restorable> BucketRig::find(const backup::PointChoice& choice) {
  copy_.objects = bucket.objects;
  return backup::Restorable::find(copy_, choice);
}

Status BucketRig::download(const backup::PointChoice& choice) {
  const Result<backup::Restorable> point = find(choice);
  if (!point) return point.failure();
  if (point->has_lost_erasures()) return Failure{"the bucket has lost erasures"};
  World world(1, cluster.world().cluster());
  SimDisk& disk = world.add_host("shelf", make_address(Role::kEngine, 1)).disk();
  const Result<backup::Manifest> downloaded = point->download({&disk, [](ShardId) { return true; }});
  if (!downloaded) return downloaded.failure();
  folder().restore(disk.backup());
  put_file(backup::kManifestName, backup::encode_manifest(*downloaded));
  add_later_history = [this, point = *point](backup::OldMetalogs& old) {
    point.add_later_history(old, now_ms());
  };
  return {};
}

void BucketRig::note_listed_erasures() {
  copy_.objects = bucket.objects;
  const auto lives = backup::read_lives(copy_);
  truth.later_erasures = 0;
  for (const backup::Life& life : *lives) {
    const auto pages = backup::read_pages(copy_, life, 0);
    for (const backup::ErasurePage& page : *pages)
      truth.later_erasures = std::max(truth.later_erasures, page.last());
  }
}

void BucketRig::expect_exact_point(const backup::PointChoice& choice) {
  const Status status = download(choice);
  ASSERT_TRUE(status) << status.failure().message;
  note_listed_erasures();
  expect_exact_restore();
}

}  // namespace metalog::sim

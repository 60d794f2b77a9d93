#include "log/rig.h"

#include <algorithm>
#include <cerrno>

#include "support/metric.h"

namespace metalog {

Rig::Rig(uint64_t seed, const LogOptions& log_options)
    : world(seed), host(world.add_host("log", Address{1})), options(log_options) {
  CHECK(boot());
}

Status Rig::boot() {
  log.reset();
  host.boot();
  auto opened = Log::open(host.env(), options, at_boot);
  if (!opened) {
    give_up_if_damaged(opened.failure());
    return opened.failure();
  }
  at_boot = SyncedLog();
  log = std::move(*opened);
  if (!stays_read_only) log->allow_writes();
  host.on_poll = [this] {
    if (log->bad_file() && give_up_if_damaged(*log->bad_file())) host.env().reboot(log->bad_file()->message);
    return log->poll();
  };
  return {};
}

bool Rig::give_up_if_damaged(const Failure& failure) {
  if (failure.error_number != EBADMSG && failure.error_number != ENOENT) return false;
  at_boot = kWhateverIsLeft;
  std::ignore = host.disk().remove(failure.file);
  return true;
}

void Rig::restart(sim::Ending ending) {
  host.end(ending);
  const Status status = boot();
  ASSERT_TRUE(status) << status.failure().message;
}

Written Rig::append(ShardId shard, size_t size_bytes, uint32_t count) {
  Written batch{shard, Epoch(written.size()), log->span(shard).end, count, std::string(size_bytes, '\0')};
  for (char& byte : batch.entries) byte = static_cast<char>(world.random().next());
  if (!live[shard].empty()) batch.parent = live[shard].back();
  batch.position = log->append(batch.batch(), std::array{key_of(batch.epoch)});
  batch.copy_id = log->copy_id(shard, batch.first);
  live[shard].push_back(batch.epoch);
  return written.emplace_back(std::move(batch));
}

void Rig::fill(size_t batches, size_t size_bytes, const std::vector<ShardId>& shards) {
  for (size_t i = 0; i < batches; ++i) {
    append(shards[i % shards.size()], size_bytes);
    if (i % 8 == 7) world.run_for(1ms);
  }
  ASSERT_TRUE(sync());
  world.run_for(200ms);
}

void Rig::truncate(ShardId shard, Offset end) {
  log->truncate(shard, end);
  std::erase_if(live[shard], [&](Epoch id) { return written[id.value].first >= end; });
}

void Rig::release(ShardId shard, Offset begin) {
  log->release(shard, begin);
  std::erase_if(live[shard], [&](Epoch id) { return written[id.value].first < begin; });
}

void Rig::reset(ShardId shard, Offset begin) {
  log->reset(shard, begin);
  live[shard].clear();
}

bool Rig::sync() {
  return world.run_until([&] { return log->durable_position() == log->end_position(); });
}

Lookup Rig::ask(const std::function<Lookup()>& lookup) {
  for (int attempt = 0; attempt < 100; ++attempt) {
    const uint64_t loads = log->loads_finished();
    if (const Lookup result = lookup(); result != Lookup::kWait) return result;
    if (!world.run_until([&] { return log->loads_finished() != loads || !host.up(); }) || !host.up()) break;
  }
  return Lookup::kWait;
}

Lookup Rig::read(const Written& batch, size_t skip_bytes, size_t size_bytes) {
  const Bytes expected = Bytes(batch.entries).substr(skip_bytes, size_bytes);
  Bytes bytes;
  const Location location{batch.position + skip_bytes, static_cast<uint32_t>(expected.size())};
  const Lookup result = ask([&] { return log->read(location, bytes); });
  EXPECT_TRUE(result != Lookup::kReady || bytes == expected) << "wrong bytes in batch " << batch.epoch;
  return result;
}

Lookup Rig::read_batch(ShardId shard, Offset first, Epoch& found) {
  Batch batch;
  uint64_t position = 0;
  const Lookup result = ask([&] { return log->read_batch(shard, first, batch, position); });
  if (result != Lookup::kReady) return result;
  found = batch.epoch;
  const Written& expected = written.at(found.value);
  EXPECT_TRUE(expected.shard == shard && expected.first == first && expected.count == batch.count &&
              expected.position == position && expected.entries == batch.entries &&
              expected.copy_id == log->copy_id(shard, first))
      << "wrong answer for batch " << found;
  return result;
}

std::vector<std::pair<ShardId, Offset>> Rig::damage() const {
  std::vector<std::pair<ShardId, Offset>> all;
  for (const ShardId shard : log->shards()) {
    for (auto next = log->next_damage(shard, {}, 0); next; next = log->next_damage(shard, next->first + 1, 0))
      all.emplace_back(shard, next->first);
  }
  return all;
}

size_t Rig::repair() {
  const auto damaged = damage();
  for (const auto& [shard, first] : damaged) {
    // The log takes only the one with the right epoch.
    for (const Written& batch : written) {
      if (batch.shard == shard && batch.first == first) log->repair(batch.batch());
    }
  }
  return damaged.size();
}

testing::AssertionResult Rig::holds_all() {
  for (const auto& [shard, ids] : live) {
    if (!ids.empty() && log->span(shard).end != written[ids.back().value].batch().end()) {
      return testing::AssertionFailure() << "shard " << shard << " ends at " << log->span(shard).end;
    }
    for (const Epoch id : ids) {
      Epoch found;
      Lookup result = read_batch(shard, written[id.value].first, found);
      for (int attempt = 0; attempt < 10 && result == Lookup::kDamaged; ++attempt) {
        world.run_for(20ms);
        repair();
        result = read_batch(shard, written[id.value].first, found);
      }
      if (result != Lookup::kReady || found != id) return testing::AssertionFailure() << "no batch " << id;
    }
  }
  return testing::AssertionSuccess();
}

std::vector<std::string> Rig::segment_files() {
  std::vector<std::string> names = *host.disk().list();
  std::erase_if(names, [](const std::string& name) { return !name.starts_with("segment-"); });
  return names;
}

double Rig::metric(Bytes name) const { return metric_of(*log, name); }

}  // namespace metalog

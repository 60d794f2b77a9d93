#include "rig.h"

#include <iostream>
#include <thread>

namespace metalog::bench {

#ifdef METALOG_ROCKSDB
std::unique_ptr<Index> open_rocks_index(Env& env, const std::string& folder);
#endif

Rig::Rig(std::unique_ptr<RealDisk> disk, std::string folder)
    : Env(ClusterId{1}, {}, BootId{1}, 1), disk_(std::move(disk)), folder_(std::move(folder)) {}

void Rig::open() {
#ifdef METALOG_ROCKSDB
  index_ = open_rocks_index(*this, folder_);
#else
  auto index = Index::open(*this, {});
  if (!index) halt(index.failure().message);
  index_ = std::move(*index);
#endif
}

void Rig::close() {
  if (index_) settle();
  index_.reset();
}

void Rig::turn() {
  now = std::chrono::steady_clock::now();
  disk_->queue().deliver();
  index_->poll();
  disk_->queue().submit();
}

void Rig::wait() {
  disk_->queue().wait();
  turn();
}

void Rig::settle() {
  for (turn(); disk_->queue().in_flight() > 0;) wait();
#ifdef METALOG_ROCKSDB
  for (Health health; index_->describe(health), health.metrics.back().value > 0;)
    std::this_thread::sleep_for(5ms);
#endif
}

void Rig::log(Severity /*severity*/, const std::string& line) { std::cerr << line << '\n'; }

void Rig::halt(const std::string& reason) {
  log(Severity::kError, reason);
  std::_Exit(1);
}

}  // namespace metalog::bench

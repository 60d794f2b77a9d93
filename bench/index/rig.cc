#include "rig.h"

#include <iostream>

namespace metalog::bench {

Rig::Rig(std::unique_ptr<RealDisk> disk, std::string folder)
    : Env(ClusterId{1}, {}, BootId{1}, 1), disk_(std::move(disk)), folder_(std::move(folder)) {}

void Rig::open() {
  auto index = Index::open(*this, {});
  if (!index) halt(index.failure().message);
  index_ = std::move(*index);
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
}

void Rig::log(Severity /*severity*/, const std::string& line) { std::cerr << line << '\n'; }

void Rig::halt(const std::string& reason) {
  log(Severity::kError, reason);
  std::_Exit(1);
}

}  // namespace metalog::bench

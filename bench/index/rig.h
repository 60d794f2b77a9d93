// An index on a real disk, and the loop that drives it.
#pragma once

#include "server/runtime/real_disk.h"
#include "server/storage/index/index.h"

namespace metalog::bench {

class Rig final : public Env {
 public:
  Rig(std::unique_ptr<RealDisk> disk, std::string folder);
  ~Rig() override { close(); }

  void open();
  void close();
  Index& index() { return *index_; }
  const std::string& folder() const { return folder_; }

  void turn();
  // Blocks until some disk work has finished, if any is in flight.
  void wait();
  // Until no merge is left.
  void settle();

  void introduce(const Member& /*member*/) override {}
  size_t backlog_bytes(Address /*peer*/) const override { return 0; }
  Disk& disk() override { return *disk_; }
  uint64_t wall_clock_ms() const override { return 0; }
  void log(Severity severity, const std::string& line) override;
  void reboot(const std::string& reason) override { halt(reason); }
  void halt(const std::string& reason) override;

 private:
  const std::unique_ptr<RealDisk> disk_;
  const std::string folder_;
  std::unique_ptr<Index> index_;
};

}  // namespace metalog::bench

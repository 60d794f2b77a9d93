// What an engine's or a storage loop's actor also offers its driver, which may then save CPU at some latency.
#pragma once

namespace metalog {

class ExtraWork {
 public:
  virtual ~ExtraWork() = default;

  // Whether the cluster's replicas are being copied, or have lately moved or restarted.
  virtual bool has_extra_work() const = 0;
};

}  // namespace metalog

// The gauges behind the metrics of queues. There is one for each queue, under the engine's own session, so
// they cost no tenant any of its rate or its connections.
#pragma once

#include "common/wire/tenant.h"
#include "server/objects/queue_gauge.h"

namespace metalog::objects {

class QueueGauges final : public Object {
 public:
  using TenantOf = std::function<TenantId(const std::string& token)>;

  QueueGauges(World& engines, QueueSizes& sizes, TenantOf tenant_of)
      : Object(engines), sizes_(sizes), tenant_of_(std::move(tenant_of)) {}

  // The token must have shown a right to the queue. Any `asker` gets the size. False if there are too many.
  bool note_use(const std::string& token, const std::string& name, const CallPtr& asker = nullptr);

  // Keeps looking among the held tags for queues with jobs, which nobody may have used since a restart.
  Task<Done> run() override;

 private:
  struct Kept {
    std::unique_ptr<QueueGauge> gauge;
    TenantId tenant{};
    Task<Done> task{};
  };

  bool has_room(TenantId tenant) const;
  Kept& add(TenantId tenant, const std::string& name, std::unique_ptr<QueueGauge> gauge);
  Task<Done> supervise(std::string name, QueueGauge& gauge);
  Task<Done> keep_if_it_has_jobs(std::string name);

  QueueSizes& sizes_;
  const TenantOf tenant_of_;
  std::map<std::string, Kept> kept_;
  std::map<TenantId, size_t> counts_;
};

}  // namespace metalog::objects

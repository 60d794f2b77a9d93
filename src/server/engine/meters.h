// Keeps a Meter for each quota of the metalog, and reports their counts to the leading sequencer.
#pragma once

#include <map>

#include "common/wire/admin.h"
#include "server/engine/meter.h"
#include "server/ordering/feed.h"

namespace metalog::engine {

class Meters {
 public:
  Meters(Env& env, const Feed& feed) : env_(env), feed_(feed) {}

  // Null if the tenant has no quota. It is valid until `follow_quotas` next returns true.
  Meter* find(TenantId tenant);
  [[nodiscard]] bool follow_quotas();
  // False if it answers no report.
  bool on_reply(const wire::AdminReply& reply);
  Time poll() { return meters_.empty() ? kNever : report(); }

 private:
  Time report();
  bool gather();
  uint64_t token() const;

  Env& env_;
  const Feed& feed_;
  std::pair<IncarnationId, MetaIndex> version_;
  std::map<TenantId, Meter> meters_;
  wire::UseReport report_{env_.boot};  // It has tenants while it awaits its answer.
  Time look_at_{};
  Time reported_at_{};
};

}  // namespace metalog::engine

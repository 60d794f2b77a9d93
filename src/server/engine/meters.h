// Keeps a Meter for each quota of the metalog, and reports their counts to the leading sequencer.
#pragma once

#include <map>

#include "common/wire/admin.h"
#include "server/engine/doubts.h"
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
  // Call it after adding to a meter's unreported bytes. Returns the report that must be answered before their
  // append may be, or zero.
  uint64_t report_to_await(const Meter& meter);
  uint64_t answered_report() const { return report_.number - (report_.tenants.empty() ? 0 : 1); }
  // Appends don't wait for ever for a mere count.
  Time patient_until() const;
  // For an engine that is stopping. True once it has no count left to hand over.
  bool hand_over();
  Doubts& doubts() { return doubts_; }
  Time poll() { return meters_.empty() && !is_urgent_ && doubts_.empty() ? kNever : work(); }

 private:
  void charge(TenantId tenant, uint64_t size_bytes);
  Time work();
  Time report();
  bool gather();
  uint64_t token() const;

  Env& env_;
  const Feed& feed_;
  std::pair<IncarnationId, MetaIndex> version_;
  std::map<TenantId, Meter> meters_;
  Doubts doubts_{std::bind_front(&Meters::charge, this)};
  Time review_at_{};
  wire::UseReport report_{env_.boot};  // It has tenants while it awaits its answer.
  bool is_urgent_ = false;
  Time gathered_at_{};
  Time reported_at_{};
};

}  // namespace metalog::engine

// The answers to /healthz, /metrics and /trace.
#pragma once

#include "server/http/exchange.h"
#include "server/objects/queue_sizes.h"
#include "server/runtime/health.h"

namespace metalog::http {

// The metrics need no token. So if the cluster has tenants, a queue is labelled by a hash of its name.
void add_queue_metrics(NodeHealth& health, const objects::QueueSizes& sizes, bool has_tenants);
// So is a function, by hashes of its prefix and its version.
void add_function_metrics(NodeHealth& health, Bytes prefix, Bytes version, const std::vector<Metric>& metrics,
                          bool has_tenants);

Response render_health(const NodeHealth& health);
// Prometheus's text format.
Response render_metrics(const NodeHealth& health);
// A line for each event: its key, its Unix time in microseconds, and the point.
Response render_trace(const NodeHealth& health);

}  // namespace metalog::http

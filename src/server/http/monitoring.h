// The answers to /healthz, /metrics and /trace.
#pragma once

#include "server/http/exchange.h"
#include "server/runtime/health.h"

namespace metalog::http {

Response render_health(const NodeHealth& health);
// Prometheus's text format.
Response render_metrics(const NodeHealth& health);
// A line for each event: its key, its Unix time in microseconds, and the point.
Response render_trace(const NodeHealth& health);

}  // namespace metalog::http

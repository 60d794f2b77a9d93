// The answers to /healthz and /metrics.
#pragma once

#include "http/exchange.h"
#include "runtime/health.h"

namespace metalog::http {

Response render_health(const NodeHealth& health);
// Prometheus's text format.
Response render_metrics(const NodeHealth& health);

}  // namespace metalog::http

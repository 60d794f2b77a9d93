#pragma once

#include "server/runtime/endpoint.h"
#include "server/runtime/system.h"

namespace metalog {

// Asks a node's /healthz, without TLS. The failure says what is wrong.
Status probe_health(const Endpoint& http, Duration timeout);

}  // namespace metalog

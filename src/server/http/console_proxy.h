// What `metalog console` runs. Browsers refuse the engines' certificates, so this serves the console on
// loopback, and passes its calls on as a client of the cluster.
#pragma once

#include "metalog/types.h"
#include "server/runtime/system.h"

namespace metalog::http {

// A request goes on with its own token, or with that of the options if its own is `key`. So reaching the port
// gives another user of the machine no rights. It serves for ever.
void run_console_proxy(const Fd& listener, const client::Options& options, const std::string& key);

}  // namespace metalog::http

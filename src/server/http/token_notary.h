#pragma once

#include "server/http/server.h"
#include "server/objects/notary.h"

namespace metalog::http {

// Null if the cluster has no secret. The options must outlive it.
std::shared_ptr<const objects::Notary> make_notary(const ServerOptions& options, std::string token);

}  // namespace metalog::http

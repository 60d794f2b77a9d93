#pragma once

#include "server/http/server.h"
#include "server/objects/notary.h"

namespace metalog::http {

using Connect = std::function<std::shared_ptr<dispatcher::Log>(const std::string& token)>;

// Null if the cluster has no secret. The options must outlive it.
std::shared_ptr<const objects::Notary> make_notary(const ServerOptions& options, Connect connect,
                                                   std::string token);

}  // namespace metalog::http

// The certificates by which clients know that they reach the cluster. The authority is derived from the
// secret, so every node has the same one, and there is nothing to hand out but its certificate.
#pragma once

#include <string>
#include <vector>

#include "common/security/secret.h"

namespace metalog {

// Every engine's certificate has this name, so a client needn't reach it by any host name in particular.
inline constexpr const char* kServerName = "metalog";

// PEM, and the same bytes every time. It is public.
std::string authority_certificate(const Secret& secret);

struct ServerIdentity {
  std::string certificate_pem;
  std::string key_pem;
};

// A fresh key, certified for kServerName and for these host names and IP addresses.
ServerIdentity make_server_identity(const Secret& secret, const std::vector<std::string>& hosts);

}  // namespace metalog

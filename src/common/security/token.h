// Clients' tokens. A token lists its rights and is signed with the secret, so any engine can check it
// without asking anyone.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/security/secret.h"
#include "common/wire/message.h"
#include "common/wire/tenant.h"

namespace metalog {

struct Rights {
  static Rights all() { return {.read = {""}, .append = {""}, .admin = true}; }
  bool operator==(const Rights&) const = default;

  // An empty tag stands for the whole log, which only the empty prefix covers.
  bool may_read(Bytes tag) const;
  bool may_append(Bytes tag) const;
  bool may_signal(Bytes tag) const;
  bool expired(uint64_t now_ms) const { return expires_ms != 0 && now_ms >= expires_ms; }

  // Tag prefixes. The empty one covers every tag.
  std::vector<std::string> read;
  std::vector<std::string> append;
  bool admin = false;       // Trim, status and membership.
  uint64_t expires_ms = 0;  // Unix milliseconds. Zero: never.
  // Prefixes of the workflows that it may signal, which is less than appending.
  std::vector<std::string> signal;
};

// A token is this, and then in hexadecimal the encoded rights, perhaps a nonce and a tenant's name, and their
// signature.
inline constexpr Bytes kTokenPrefix = "mlt1.";
inline constexpr size_t kMaxTokenBytes = 4 * kKiB;

// Letters, digits and "_-." only. Fails if it would be longer than kMaxTokenBytes. A token that names no
// tenant is one of its own, so tokens with the same rights need a `nonce` to tell them apart.
Result<std::string> mint_token(const Secret& secret, const Rights& rights, std::optional<uint64_t> nonce = {},
                               Bytes tenant = {});
// Fails, saying why, if the token is missing, forged, of another cluster, revoked or expired.
Result<Rights> check_token(const Secrets& secrets, Bytes token, uint64_t now_ms);

// These two are for a token that has passed that check.
std::optional<std::string> tenant_name_of(Bytes token);
TenantId tenant_of(Bytes token);

// Hexadecimal has two cases, so a token has many spellings. This gives the same text for all.
std::string normal_form(Bytes token);

// Why these rights don't allow a request of common/wire/client.h, or nothing if they do. Anyone may ask for
// the tail. A request that can't be decoded is refused.
std::optional<std::string> refusal(const Rights& rights, const Message& request);

}  // namespace metalog

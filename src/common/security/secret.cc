#include "common/security/secret.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "common/base/text.h"
#include "common/base/types.h"
#include "common/security/openssl.h"

namespace metalog {
namespace {

constexpr Bytes kHeading = "metalog-secrets";
constexpr uint32_t kFormatVersion = 1;

std::string hex_of(const Key& key) {
  std::string hex;
  boost::algorithm::hex_lower(key, std::back_inserter(hex));
  return hex;
}

std::optional<Key> key_of(const std::string& hex) {
  Key key;
  size_t size_bytes = 0;
  const bool whole = OPENSSL_hexstr2buf_ex(key.data(), key.size(), &size_bytes, hex.c_str(), '\0') == 1;
  return whole && size_bytes == key.size() ? std::optional(key) : std::nullopt;
}

}  // namespace

Key sign(const Key& key, Bytes message) {
  Key signature;
  CHECK(
      HMAC(EVP_sha256(), key.data(), key.size(), octets(message), message.size(), signature.data(), nullptr));
  return signature;
}

Result<Secret> Secret::from_text(Bytes text) {
  const std::string trimmed = boost::algorithm::trim_copy(std::string(text));
  if (trimmed.size() < kMinBytes) {
    return Failure{metalog::text("a secret must be at least ", kMinBytes, " bytes, and this is ",
                                 trimmed.size(), " (`metalog secret` makes one)")};
  }
  Key root;
  CHECK(SHA256(octets(trimmed), trimmed.size(), root.data()));
  return Secret(root);
}

std::string Secret::generate() {
  Key bits;
  CHECK(RAND_priv_bytes(bits.data(), bits.size()) == 1);
  return hex_of(bits);
}

Result<Secrets> Secrets::parse(Bytes content) {
  // A list with a stray line above it must not pass for the text of one secret.
  if (content.find(kHeading) == Bytes::npos) {
    const Result<Secret> only = Secret::from_text(content);
    if (!only) return only.failure();
    return Secrets(*only);
  }
  const Failure damaged{"the list of secrets is cut short or was edited: copy it again"};
  std::istringstream words{std::string(content)};
  std::string name;
  uint32_t number = 0;
  if (!(words >> name >> number) || name != kHeading) return damaged;
  if (number != kFormatVersion) {
    return Failure{
        text("the list of secrets has version ", number, ", and only ", kFormatVersion, " is known")};
  }
  std::optional<Secrets> secrets;
  for (std::string hex; words >> name && name != "fingerprint" && words >> hex;) {
    const std::optional<Key> root = key_of(hex);
    if (!root || (name == "current") == secrets.has_value()) return damaged;
    if (!secrets) {
      secrets.emplace(Secret(*root));
    } else {
      (name == "next" ? secrets->next : secrets->previous) = Secret(*root);
    }
  }
  if (!secrets || !(words >> number) || number != secrets->fingerprint() || words >> name) return damaged;
  return *secrets;
}

std::string Secrets::format() const {
  std::string lines = text(kHeading, ' ', kFormatVersion, "\ncurrent ", hex_of(current.root_), '\n');
  if (next) lines += text("next ", hex_of(next->root_), '\n');
  if (previous) lines += text("previous ", hex_of(previous->root_), '\n');
  return lines + text("fingerprint ", fingerprint(), '\n');
}

uint32_t Secrets::fingerprint() const {
  const auto of = [](const std::optional<Secret>& secret) { return secret ? hex_of(secret->root_) : ""; };
  const Key digest =
      current.key_for(text("fingerprint with next ", of(next), " and previous ", of(previous)));
  return std::bit_cast<std::array<uint32_t, 8>>(digest)[0];
}

std::vector<Secret> Secrets::all() const {
  std::vector<Secret> secrets{current};
  if (next) secrets.push_back(*next);
  if (previous) secrets.push_back(*previous);
  return secrets;
}

}  // namespace metalog

#include "security/secret.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <fstream>
#include <system_error>

#include "base/text.h"
#include "base/types.h"
#include "security/openssl.h"

namespace metalog {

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

Result<Secret> Secret::from_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string content(4 * kKiB, '\0');
  if (file) file.read(content.data(), static_cast<std::streamsize>(content.size()));
  if (!file.is_open() || file.bad()) {
    return Failure{"can't read the secret " + path + ": " + std::generic_category().message(errno), errno};
  }
  if (!file.eof()) return Failure{path + " is too large to be a secret (`metalog secret` makes one)"};
  content.resize(file.gcount());
  Result<Secret> secret = from_text(content);
  if (!secret) return Failure{path + ": " + secret.failure().message};
  return secret;
}

std::string Secret::generate() {
  Key bits;
  CHECK(RAND_priv_bytes(bits.data(), bits.size()) == 1);
  std::string hex;
  boost::algorithm::hex_lower(bits, std::back_inserter(hex));
  return hex;
}

}  // namespace metalog

// The cluster's one secret. Every key is derived from it.
#pragma once

#include <array>
#include <string>

#include "base/buffer.h"
#include "base/result.h"

namespace metalog {

using Key = std::array<unsigned char, 32>;

// HMAC-SHA256.
Key sign(const Key& key, Bytes message);

class Secret {
 public:
  static constexpr size_t kMinBytes = 32;

  // Any text of at least kMinBytes. White space at its ends doesn't count.
  static Result<Secret> from_text(Bytes text);
  static Result<Secret> from_file(const std::string& path);
  // A new secret's text: 256 random bits, in hexadecimal.
  static std::string generate();

  // Keys for different purposes tell nothing about each other, or about the secret.
  Key key_for(Bytes purpose) const { return sign(root_, purpose); }

 private:
  explicit Secret(const Key& root) : root_(root) {}

  Key root_;
};

}  // namespace metalog

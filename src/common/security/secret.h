// A cluster's secret. Every key is derived from it.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "common/base/buffer.h"
#include "common/base/result.h"

namespace metalog {

using Key = std::array<unsigned char, 32>;

// HMAC-SHA256.
Key sign(const Key& key, Bytes message);

class Secret {
 public:
  static constexpr size_t kMinBytes = 32;

  // Any text of at least kMinBytes. White space at its ends doesn't count.
  static Result<Secret> from_text(Bytes text);
  // A new secret's text: 256 random bits, in hexadecimal.
  static std::string generate();
  bool operator==(const Secret&) const = default;

  // Keys for different purposes tell nothing about each other, or about the secret.
  Key key_for(Bytes purpose) const { return sign(root_, purpose); }

 private:
  friend struct Secrets;
  explicit Secret(const Key& root) : root_(root) {}

  Key root_;
};

// The secrets that a node accepts. Nodes can't all change at one moment, so a new secret is first accepted
// everywhere, then used everywhere, and only then is the old one refused.
struct Secrets {
  // NOLINTNEXTLINE(google-explicit-constructor)
  Secrets(const Secret& only) : current(only) {}
  // Either one secret's text, or what `format` gives.
  static Result<Secrets> parse(Bytes content);
  bool operator==(const Secrets&) const = default;

  std::string format() const;
  // It is public, and tells whether two nodes have the same file.
  uint32_t fingerprint() const;
  // The current one comes first.
  std::vector<Secret> all() const;
  bool accepts(const Secret& secret) const {
    return secret == current || secret == next || secret == previous;
  }
  // New tokens are signed with it, so that they outlast a change that is under way.
  const Secret& newest() const { return next ? *next : current; }

  Secret current;  // A node dials with it, and shows clients a certificate of it.
  std::optional<Secret> next;
  std::optional<Secret> previous;
};

}  // namespace metalog

#include "server/http/token_notary.h"

#include <algorithm>
#include <bit>

#include "common/security/token.h"
#include "common/wire/workflow.h"

namespace metalog::http {
namespace {

uint64_t seal_with(const Secret& secret, Bytes statement) {
  return std::bit_cast<std::array<uint64_t, 4>>(sign(secret.key_for("offers, version 1"), statement))[0];
}

class TokenNotary final : public objects::Notary {
 public:
  TokenNotary(const ServerOptions& options, std::string token)
      : options_(options), token_(std::move(token)) {}

  bool token_may_append(Bytes tag) const override {
    const Result<Rights> rights = check_token(options_.security->secrets(), token_, unix_time_ms());
    return rights && rights->may_append(tag) && !wire::is_dispatchers(tag);
  }
  uint64_t seal(Bytes statement) const override {
    return seal_with(options_.security->secrets().current, statement);
  }
  bool has_sealed(Bytes statement, uint64_t seal) const override {
    return std::ranges::any_of(options_.security->secrets().all(),
                               [&](const Secret& secret) { return seal_with(secret, statement) == seal; });
  }

 private:
  const ServerOptions& options_;
  const std::string token_;
};

}  // namespace

std::shared_ptr<const objects::Notary> make_notary(const ServerOptions& options, std::string token) {
  if (options.security == nullptr) return nullptr;
  return std::make_shared<TokenNotary>(options, std::move(token));
}

}  // namespace metalog::http

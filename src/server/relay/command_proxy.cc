#include "server/relay/command_proxy.h"

#include "common/wire/admin.h"

namespace metalog::relay {
namespace {

// Commands that are never answered add up.
constexpr size_t kMaxAskers = 1 << 16;

}  // namespace

bool CommandProxy::receive(Address from, const Message& message) {
  if (auto request = message.as<wire::AdminRequest>()) {
    if (!upstream_.connected()) return true;
    if (askers_.size() == kMaxAskers) askers_.clear();
    // With a count in place of the hash, a late answer to an earlier boot could go to another command.
    const Asker asker{from, request->token};
    request->token = hash64(encoded(asker));
    askers_[request->token] = asker;
    env_.send(upstream_.current(), *request);
  } else if (auto reply = message.as<wire::AdminReply>()) {
    const auto found = askers_.extract(reply->token);
    if (!found) return true;
    reply->token = found.mapped().token;
    env_.send(found.mapped().address, *reply);
  } else {
    return false;
  }
  return true;
}

}  // namespace metalog::relay

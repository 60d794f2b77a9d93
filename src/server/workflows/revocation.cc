#include "server/workflows/revocation.h"

#include "server/workflows/notes.h"

namespace metalog::dispatcher {

void revoke_places(Context& context, const std::string& id, uint64_t last,
                   const std::function<void(bool was_overtaken)>& done) {
  const std::string data = text(R"({"before":)", context.log_time_ms(), '}');
  const std::string request = text(kRevokedPrefix, last);
  context.log.append_one({.tag = id, .data = data, .id = request, .if_last = last},
                         [done](const Reply<client::Appended>& reply) {
                           done(!reply && (reply.error().code == ErrorCode::kConflict ||
                                           reply.error().code == ErrorCode::kIdReused));
                         });
}

}  // namespace metalog::dispatcher

#include "server/workflows/limits/revocation.h"

#include "server/workflows/history/notes.h"

namespace metalog::dispatcher {

void revoke_places(Context& context, const std::string& id, uint64_t last, uint64_t before_ms,
                   const std::function<void(bool is_revoked)>& done) {
  const auto on_reply = [&context, done](const Reply<client::Appended>& reply) {
    if (reply) return done(true);
    const ErrorCode code = reply.error().code;
    if (code == ErrorCode::kConflict || code == ErrorCode::kIdReused) return done(false);
    // No run can claim a step in a history that has gone.
    if (!may_yet_succeed(reply)) return done(true);
    context.note_error(reply.error());
    context.after(Context::kPause, [done] { done(false); });
  };
  const std::string data = text(R"({"before":)", before_ms, '}');
  const std::string request = text(kRevokedPrefix, last);
  context.log.append_one({.tag = id, .data = data, .id = request, .if_last = last}, on_reply);
}

}  // namespace metalog::dispatcher

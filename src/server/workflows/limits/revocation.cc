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

// A flood of signals may hide its claim. The run then only loses the places that it hasn't used.
void revoke_unless_begun(Context& context, const std::string& id, uint64_t admitted, uint64_t before_ms,
                         const std::function<void(Beginning)>& done) {
  constexpr uint32_t kNewestRecords = 16;
  const auto on_page = [=, &context](const Reply<client::Page>& page) {
    if (!page) return done(page.error().retry ? Beginning::kUnknown : Beginning::kBegun);
    uint64_t last = admitted;
    for (const client::Record& record : *page) {
      last = std::max(last, record.seq);
      const Bytes name = without_round(record.id);
      const bool has_begun = name.starts_with(kClaimPrefix) || name.starts_with(kPlacedPrefix) ||
                             name.starts_with(kStepPrefix) || name.starts_with(kSuspendPrefix) ||
                             name == wire::kResultId;
      if (has_begun && record.tag == id) return done(Beginning::kBegun);
    }
    revoke_places(context, id, last, before_ms,
                  [done](bool is_revoked) { done(is_revoked ? Beginning::kRevoked : Beginning::kUnknown); });
  };
  context.log.read({.tag = id, .after = admitted, .limit = kNewestRecords, .backward = true}, on_page);
}

}  // namespace metalog::dispatcher

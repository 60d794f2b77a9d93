#include "server/workflows/history/failure_note.h"

#include "server/workflows/history/notes.h"

namespace metalog::dispatcher {
namespace {

// `last` is the workflow's last record, or zero if that is unknown.
void append_note(Context& context, const std::string& id, const std::string& data, uint64_t last,
                 const std::function<void()>& done) {
  const std::string note = last != 0 ? text(kFailureAfterPrefix, last) : context.fresh_id(kFailurePrefix);
  context.log.append_one({.tag = id, .data = data, .id = note, .hold = client::Hold::kHoldIfNew},
                         [=, &context](const Reply<client::Appended>& reply) {
                           // Another failure's note may have come since the read.
                           const bool is_taken = !reply && reply.error().code == ErrorCode::kIdReused;
                           is_taken&& last != 0 ? append_note(context, id, data, 0, done) : done();
                         });
}

}  // namespace

void record_failure(Context& context, const std::string& id, const Answer& answer, uint16_t attempt,
                    const std::function<void()>& done) {
  const std::string data = FailedCall{answer.error, attempt, answer.step, answer.claims}.data();
  context.log.read(client::Read::latest(id), [=, &context](const Reply<client::Page>& page) {
    append_note(context, id, data, page && !page->empty() ? page->first()->seq : 0, done);
  });
}

}  // namespace metalog::dispatcher

#include "server/workflows/history/erased_workflows.h"

#include "common/base/text.h"
#include "server/workflows/history/notes.h"

namespace metalog::dispatcher {
namespace {

constexpr Bytes kUnusedId = "workflow/";

// The ID of a suspension or a failure has the number of the record before it. This tries each up to `upto`.
void find_erased_note(Log& log, const std::string& tag, std::optional<uint64_t> upto,
                      const Callback<uint64_t>& done) {
  const client::Read read{.tag = tag, .upto = upto, .limit = 1, .backward = true};
  log.read(read, [=, &log](const Reply<client::Page>& page) {
    if (!page && page.error().code != ErrorCode::kTrimmed) return done(page.error());
    const uint64_t seq = !page ? page.error().seq - 1 : page->empty() ? 0 : page->first()->seq;
    // A trim's error names its point, which may lie past the range.
    if (seq == 0 || seq > upto.value_or(seq)) return done(0);
    find_erased(log, tag, text(kSuspendPrefix, seq), [=, &log](const Reply<uint64_t>& found) {
      if (!found || *found != 0) return done(found);
      find_erased(log, tag, text(kFailureAfterPrefix, seq), [=, &log](const Reply<uint64_t>& failure) {
        !failure || *failure != 0 ? done(failure) : find_erased_note(log, tag, seq - 1, done);
      });
    });
  });
}

}  // namespace

// After a trim, a read by ID fails also for an ID that the tag never had, but then at the trim's point.
void find_erased(Log& log, const std::string& tag, Bytes id, const Callback<uint64_t>& done) {
  log.read(client::Read::by_id(tag, id), [=, &log](const Reply<client::Page>& found) {
    if (found) return done(0);
    if (found.error().code != ErrorCode::kTrimmed) return done(found.error());
    log.read(client::Read::by_id(tag, kUnusedId),
             [=, past = found.error().seq](const Reply<client::Page>& none) {
               if (!none && none.error().code != ErrorCode::kTrimmed) return done(none.error());
               done(none || none.error().seq < past ? past - 1 : 0);
             });
  });
}

void find_erased_workflow(Log& log, const std::string& tag, const Callback<uint64_t>& done) {
  find_erased(log, tag, kStartId, [=, &log](const Reply<uint64_t>& start) {
    !start || *start != 0 ? done(start) : find_erased_note(log, tag, {}, done);
  });
}

}  // namespace metalog::dispatcher

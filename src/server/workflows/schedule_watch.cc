#include "server/workflows/schedule_watch.h"

#include "common/base/knob.h"
#include "server/workflows/request_parts.h"

namespace metalog::dispatcher {
namespace {

// Its records are empty.
constexpr Bytes kAnnouncementsTag = "$workflows/scheduling";

void walk(Log& log, const std::string& cursor, uint64_t announcement, const Callback<KnownSchedules>& done) {
  log.held({kSchedulesPrefix, cursor}, [=, &log](const Reply<client::HeldPage>& page) {
    if (!page) return done(page.error());
    if (page->tags.empty() && !page->cursor.empty()) return walk(log, page->cursor, announcement, done);
    done(KnownSchedules{!page->tags.empty(), announcement});
  });
}

}  // namespace

Callback<MaybeSchedule> announcing(Log& log, Bytes id, const Callback<MaybeSchedule>& done) {
  return [&log, id = std::string(id), done](const Reply<MaybeSchedule>& changed) {
    if (!changed) return done(changed);
    log.append_one({.tag = kAnnouncementsTag, .id = id}, [=](const Reply<client::Appended>& told) {
      told ? done(changed) : in_doubt(done)(told.error());
    });
  };
}

void look_for_schedules(Log& log, const std::optional<KnownSchedules>& known,
                        const Callback<KnownSchedules>& done) {
  log.read(client::Read::latest(kAnnouncementsTag), [=, &log](const Reply<client::Page>& page) {
    if (!page && page.error().code != ErrorCode::kTrimmed) return done(page.error());
    const uint64_t announcement = page && !page->empty() ? page->first()->seq : 0;
    if (knob("X_NOWALK", 0) != 0) return done(KnownSchedules{false, announcement});
    known && known->announcement == announcement ? done(*known) : walk(log, "", announcement, done);
  });
}

}  // namespace metalog::dispatcher

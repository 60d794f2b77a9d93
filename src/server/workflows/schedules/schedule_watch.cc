#include "server/workflows/schedules/schedule_watch.h"

#include "common/wire/hold.h"
#include "common/wire/workflow.h"
#include "server/workflows/history/request_parts.h"

namespace metalog::dispatcher {
namespace {

// Stands for the number of one that has been trimmed, perhaps before anyone saw it.
constexpr uint64_t kTrimmedAnnouncement = UINT64_MAX;

void walk(Log& log, const std::string& cursor, uint64_t announcement, const Callback<KnownSchedules>& done) {
  log.held({kSchedulesPrefix, cursor}, [=, &log](const Reply<client::HeldPage>& page) {
    if (!page) return done(page.error());
    if (page->tags.empty() && !page->cursor.empty()) return walk(log, page->cursor, announcement, done);
    const KnownSchedules known{!page->tags.empty(), announcement};
    if (known.exist || announcement == 0 || announcement == kTrimmedAnnouncement) return done(known);
    log.release({.tag = kAnnouncementsTag, .upto = announcement},
                [=](const Reply<std::string>& released) { released ? done(known) : done(released.error()); });
  });
}

// A walk costs storage several lookups for each held tag, and every engine would make one when it starts.
// Release 0.5.0 held no announcement. If it is forgotten, the schedule has had dispatchers, which hold the
// notes.
void walk_if_notes_are_held(Log& log, const Callback<KnownSchedules>& done) {
  log.partitions([=, &log](const Reply<std::string>& told) {
    if (!told) return done(told.error());
    const auto layout = decode<wire::Partitions>(*told).value_or(wire::Partitions());
    if (layout.note_tags.empty() || layout.note_tags[0].empty()) return walk(log, "", 0, done);
    const std::string& tag = layout.note_tags[0];
    const std::string cursor = wire::HeldPlace{layout.home_of(tag), layout.hasher(tag)}.cursor();
    log.held({tag, cursor}, [=, &log](const Reply<client::HeldPage>& page) {
      if (!page) return done(page.error());
      page->tags.empty() ? done(KnownSchedules{}) : walk(log, "", 0, done);
    });
  });
}

}  // namespace

Callback<MaybeSchedule> announcing(Log& log, Bytes id, const Callback<MaybeSchedule>& done) {
  return [&log, id = std::string(id), done](const Reply<MaybeSchedule>& changed) {
    if (!changed) return done(changed);
    const client::Hold hold = changed->has_value() ? client::Hold::kHold : client::Hold::kUnchanged;
    log.append_one({.tag = kAnnouncementsTag, .id = id, .hold = hold},
                   [=, &log](const Reply<client::Appended>& told) {
                     if (!told) return in_doubt(done)(told.error());
                     log.release({.tag = kAnnouncementsTag, .before = told->seq, .upto = told->seq},
                                 [=](const auto& /*reply*/) { done(changed); });
                   });
  };
}

void look_for_schedules(Log& log, const std::optional<KnownSchedules>& known,
                        const Callback<KnownSchedules>& done) {
  log.read(client::Read::latest(kAnnouncementsTag), [=, &log](const Reply<client::Page>& page) {
    if (!page && page.error().code != ErrorCode::kTrimmed) return done(page.error());
    uint64_t announcement = kTrimmedAnnouncement;
    if (page) announcement = page->empty() ? 0 : page->first()->seq;
    if (known && known->announcement == announcement) return done(*known);
    announcement == 0 ? walk_if_notes_are_held(log, done) : walk(log, "", announcement, done);
  });
}

}  // namespace metalog::dispatcher

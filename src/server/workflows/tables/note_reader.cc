#include "server/workflows/tables/note_reader.h"

#include "server/workflows/history/notes.h"
#include "server/workflows/roster/registry.h"

namespace metalog::dispatcher {
namespace {

constexpr uint32_t kPageRecords = 1024;
constexpr client::Milliseconds kWait = 1s;

}  // namespace

void NoteReader::load(Done done) {
  done_ = std::move(done);
  find_saved_table(log_, table_tag_,
                   lifetime_.guard([this](const Reply<SavedTable>& saved, uint64_t /*last*/) {
                     saved ? on_found(*saved) : finish(saved.error());
                   }));
}

void NoteReader::on_found(const SavedTable& saved) {
  // A table that may lack workflows gives way to any newly saved one, even if that has seen fewer notes.
  if (saved.as_of > (whole_ ? position_ : saved_position_) && saved.last != useless_table_) {
    table_ = std::make_unique<Table>(hasher_);
    position_ = gap_end_ = saved_erasures_ = saved_position_ = 0;
    whole_ = false;
    return read_pieces(saved, saved.first - 1);
  }
  // No newer table explains the gap.
  if (gap_end_ > position_) note_gap(gap_end_);
  catch_up();
}

// Any workflow may have had a signal in it.
void NoteReader::note_gap(uint64_t end) {
  table_->for_each([&](Table::Handle handle) { make_running(*table_, handle); });
  position_ = gap_end_ = end;
  whole_ = false;
}

void NoteReader::read_pieces(const SavedTable& saved, uint64_t after) {
  const auto on_page = [this, saved](const Reply<client::Page>& page) {
    if (!page && page.error().code != ErrorCode::kTrimmed) return finish(page.error());
    // If its tag has been forgotten meanwhile, the pieces just end early.
    bool sound = page && (page->more || (!page->empty() && page->first()->seq == saved.last));
    if (sound && !page->empty())
      sound = load_piece(*table_, page->first()->data, departures_ ? &*departures_ : nullptr);
    if (!sound) {
      useless_table_ = saved.last;
      table_ = std::make_unique<Table>(hasher_);
      return load(std::move(done_));
    }
    if (page->more) return read_pieces(saved, page->next);
    position_ = saved_position_ = saved.as_of;
    saved_erasures_ = saved.erasures;
    whole_ = saved.is_whole;
    catch_up();
  };
  log_.read({.tag = table_tag_, .after = after, .upto = saved.last, .limit = 1}, lifetime_.guard(on_page));
}

void NoteReader::catch_up() {
  const auto on_page = [this](const Reply<client::Page>& page) {
    if (!page && page.error().code != ErrorCode::kTrimmed) return finish(page.error());
    if (!page) {
      gap_end_ = page.error().seq - 1;
      return load(std::move(done_));
    }
    apply(*page, [](Table::Handle /*handle*/, const client::Record& /*note*/) {});
    page->more ? catch_up() : check_saved_table();
  };
  log_.read({.tag = note_tag_, .after = position_, .limit = kPageRecords}, lifetime_.guard(on_page));
}

void NoteReader::check_saved_table() {
  if (saved_position_ == 0) return finish(true);
  check_remembered(saved_position_, [this](const Reply<bool>& remembered) {
    if (!remembered) return finish(remembered.error());
    if (!*remembered) note_gap(position_);
    finish(true);
  });
}

// A dispatcher holds the notes with a record of its own before it reads them, so there was one.
void NoteReader::check_remembered(uint64_t position, const Callback<bool>& done) {
  log_.read({.tag = note_tag_, .upto = position, .limit = 1},
            lifetime_.guard([done](const Reply<client::Page>& page) {
              if (!page && page.error().code != ErrorCode::kTrimmed) return done(page.error());
              done(!page || !page->empty());
            }));
}

void NoteReader::follow(OnChange on_change, Done done, bool may_wait) {
  done_ = std::move(done);
  log_.read({.tag = note_tag_, .after = position_, .limit = kPageRecords, .wait = may_wait ? kWait : 0ms},
            lifetime_.guard([this, on_change = std::move(on_change)](const Reply<client::Page>& page) {
              if (!page) return finish(page.error());
              apply(*page, on_change);
              finish(!page->more);
            }));
}

void NoteReader::apply(const client::Page& page, const OnChange& on_change) {
  for (const client::Record& note : page) {
    CHECK(note.seq > position_);
    if (note.tag == note_tag_ && note.id.starts_with(kChangePrefix)) last_change_ = note.seq;
    if (on_result_ && note.id == wire::kResultId) on_result_(note);
    if (departures_) departures_->take(*table_, note);
    if (const auto changed = apply_note(*table_, note_tag_, note)) on_change(*changed, note);
  }
  position_ = page.next;
  read_bytes_ += page.bytes().size();
}

}  // namespace metalog::dispatcher

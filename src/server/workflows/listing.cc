#include "server/workflows/listing.h"

#include "server/workflows/standing.h"

namespace metalog::dispatcher {
namespace {

using Finish = HeldWalk::Finish;

constexpr size_t kLoadsAtOnce = 8;

}  // namespace

Listing::Listing(Log& log, wire::Partitions layout, std::string prefix, std::string state, OnFound on_found)
    : log_(log),
      layout_(std::move(layout)),
      prefix_(std::move(prefix)),
      state_(std::move(state)),
      on_found_(std::move(on_found)) {}

void Listing::read_tables(Done done) {
  on_loaded_ = std::move(done);
  load_next();
}

void Listing::load_next() {
  for (; !error_ && readers_.size() < layout_.note_tags.size() && loading_ < kLoadsAtOnce; ++loading_) {
    NoteReader& reader = readers_.emplace_back(log_, layout_.hasher, layout_.note_tags[readers_.size()]);
    reader.load([this, &reader](const Reply<bool>& loaded) {
      if (!loaded) error_ = loaded.error();
      // Its workflows may have ended in the gap.
      if (loaded && !reader.has_met_gap()) {
        reader.table().for_each([&](Table::Handle handle) {
          const Workflow& workflow = reader.table().at(handle);
          report(workflow.id(), workflow.phase, workflow.due_ms);
        });
      }
      --loading_;
      load_next();
    });
  }
  if (loading_ == 0) on_loaded_(error_);
}

bool Listing::has_met_gap() const { return std::ranges::any_of(readers_, &NoteReader::has_met_gap); }

void Listing::report(Bytes id, Phase phase, uint64_t until_ms) const {
  if (id.starts_with(prefix_) && phase != Phase::kLost && wants(name_of(phase)))
    on_found_(id, name_of(phase), phase == Phase::kWaiting ? until_ms : Workflow::kNoTime);
}

void Listing::read_held_tags(Done done) {
  if (!wants(kUnstarted) && std::ranges::all_of(readers_, &NoteReader::is_whole)) return done({});
  const auto on_tag = [this](const std::string& tag) {
    const TagKey key = layout_.hasher(tag);
    const NoteReader& reader = readers_.at(layout_.home_of(key));
    if (!reader.has_met_gap() && reader.table().find(key)) return;
    if (!reader.is_whole() && state_ != kUnstarted) check_started(tag);
    if (wants(kUnstarted)) check_unstarted(tag);
  };
  walk_.emplace(log_, readers_.size(), prefix_, HeldWalk::Visitor{on_tag, std::move(done)});
}

void Listing::check_started(const std::string& tag) {
  walk_->add([this, tag](const Finish& finish) {
    read_standing_of_any_tag(log_, tag, [=, this](const Reply<Standing>& standing) {
      if (!standing) return finish(standing.error());
      if (standing->state == Standing::State::kLive && standing->dispatched)
        report(tag, standing->phase.value_or(Phase::kRunning), standing->until_ms);
      finish({});
    });
  });
}

// A signal holds a tag only as its first record. A release, which is how such a tag goes, makes no note, so
// no table could have it.
void Listing::check_unstarted(const std::string& tag) {
  walk_->add([this, tag](const Finish& finish) {
    const auto fail = [finish](const client::Error& error) {
      finish(error.code == ErrorCode::kTrimmed ? std::nullopt : std::optional(error));
    };
    log_.read({.tag = tag, .limit = 1}, [=, this](const Reply<client::Page>& page) {
      if (!page) return fail(page.error());
      const auto first = page->first();
      if (!first || first->tag != tag || !first->id.starts_with(wire::kSignalPrefix)) return finish({});
      log_.read(client::Read::by_id(tag, kInputId), [=, this](const Reply<client::Page>& input) {
        if (!input) return fail(input.error());
        if (input->empty()) on_found_(tag, kUnstarted, Workflow::kNoTime);
        finish({});
      });
    });
  });
}

}  // namespace metalog::dispatcher

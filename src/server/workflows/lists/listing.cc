#include "server/workflows/lists/listing.h"

#include "server/workflows/history/standing.h"

namespace metalog::dispatcher {
namespace {

using Finish = HeldWalk::Finish;

constexpr size_t kLoadsAtOnce = 8;
// Any held tag may be long, so only so many of its records are looked at.
constexpr uint32_t kRecordsBeforeASignal = 16;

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
  if (id.starts_with(prefix_) && !is_schedule(id) && phase < Phase::kLost && wants(name_of(phase)))
    on_found_(id, name_of(phase), phase == Phase::kWaiting ? until_ms : Workflow::kNoTime);
}

void Listing::read_held_tags(Done done) {
  if (!wants(kUnstarted) && !wants(name_of(Phase::kRunning)) &&
      std::ranges::all_of(readers_, &NoteReader::is_whole))
    return done({});
  const auto on_tag = [this](const client::HeldTag& held) {
    const std::string& tag = held.tag;
    const TagKey key = layout_.hasher(tag);
    const NoteReader& reader = readers_.at(layout_.home_of(key));
    const auto known = reader.has_met_gap() ? std::nullopt : reader.table().find(key);
    if (is_schedule(tag) || (known && reader.table().at(*known).phase != Phase::kSelfRun)) return;
    check(tag, reader.is_whole());
  };
  walk_.emplace(log_, readers_.size(), prefix_, HeldWalk::Visitor{on_tag, std::move(done)});
}

// The tables lack the self-run workflows of SDKs before 0.5.0, and keep released ones until a trim.
void Listing::check(const std::string& tag, bool table_is_whole) {
  walk_->add([=, this](const Finish& finish) {
    read_standing_of_any_tag(log_, tag, [=, this](const Reply<Standing>& standing) {
      if (!standing) return finish(standing.error());
      if (standing->state == Standing::State::kUnstarted && wants(kUnstarted)) check_unstarted(tag);
      if (standing->state == Standing::State::kLive &&
          (standing->dispatched ? !table_is_whole : standing->evidence != 0))
        report(tag, standing->phase.value_or(Phase::kRunning), standing->until_ms);
      finish({});
    });
  });
}

// A signal has held the tag. A release, which is how such a tag goes, makes no note, so no table could have
// it.
void Listing::check_unstarted(const std::string& tag) {
  walk_->add([this, tag](const Finish& finish) {
    log_.read({.tag = tag, .limit = kRecordsBeforeASignal}, [=, this](const Reply<client::Page>& page) {
      if (!page)
        return finish(page.error().code == ErrorCode::kTrimmed ? std::nullopt : std::optional(page.error()));
      bool has_signal = false;
      for (const client::Record& record : *page)
        has_signal |= record.tag == tag && record.id.starts_with(wire::kSignalPrefix);
      if (has_signal) on_found_(tag, kUnstarted, Workflow::kNoTime);
      finish({});
    });
  });
}

}  // namespace metalog::dispatcher

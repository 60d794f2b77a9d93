#include "server/workflows/tables/partition.h"

#include "server/workflows/history/notes.h"

namespace metalog::dispatcher {
namespace {

// Well below what the metalog keeps, so that a successor finds those after a saved table.
constexpr uint64_t kMostUnsavedErasures = 4096;
// Others release a partition's notes only once they have dropped its dispatcher, which takes longer.
constexpr Duration kLongestPage = 2s;

}  // namespace

Partition::Partition(Context& context, Census& census, Listener& listener, const wire::Partitions& layout,
                     ShardId shard)
    : context_(context),
      census_(census),
      listener_(listener),
      layout_(layout),
      shard_(shard),
      reader_(context.log, layout.hasher, layout.note_tags.at(shard)) {
  reader_.watch_results([this](const client::Record& result) { index_.add(table(), result); });
  reader_.keep_departures();
  hold();
}

void Partition::retry(const client::Error& error, void (Partition::*step)()) {
  context_.note_error(error);
  context_.after(Context::kPause, lifetime_.guard([this, step] { (this->*step)(); }));
}

void Partition::hold() {
  context_.log.append_one({.tag = note_tag(), .id = context_.fresh_id("hold/"), .hold = client::Hold::kHold},
                          lifetime_.guard([this](const Reply<client::Appended>& held) {
                            held ? load() : retry(held.error(), &Partition::hold);
                          }));
}

void Partition::load() {
  reader_.load(lifetime_.guard([this](const Reply<bool>& loaded) {
    if (!loaded) return retry(loaded.error(), &Partition::load);
    is_loaded_ = true;
    if (is_owned_) begin();
  }));
}

// Its last dispatcher may have saved a newer table meanwhile.
void Partition::own() {
  if (!std::exchange(is_owned_, true) && is_loaded_) load();
}

// A census reads every held tag, which may take long, so the notes are served meanwhile. If one has ended a
// workflow that the census then adds, that costs a call too many.
void Partition::take_census() {
  const auto on_live = [this, missed_upto = position()](Bytes id, uint64_t round, Bytes parent,
                                                        const Traits& traits) {
    // A later start is a note, which knows best. The census may only have a checkpoint's number for an
    // earlier.
    const auto known = table().find(id);
    if (known && table().at(*known).started > missed_upto) return;
    const uint64_t started = std::min(round, missed_upto);
    const bool is_new = !known || table().at(*known).phase >= Phase::kLost;
    // Only its parent's check may know its parent.
    const std::string its_parent(parent.empty() && !is_new ? parent_among(table().parents(*known)) : parent);
    const Table::Handle handle = add_started(table(), id, started, its_parent);
    traits.store(table(), handle);
    if (is_new) on_change(handle);
  };
  const auto on_self_run = [this, missed_upto = position()](Bytes id, uint64_t round) {
    if (!table().find(id)) add_self_run(table(), id, std::min(round, missed_upto));
  };
  const auto on_erased = [this](Bytes id, uint64_t started) {
    if (!table().find(id)) lose(add_started(table(), id, started, ""));
  };
  const auto on_done = [this] {
    awaits_census_ = false;
    save_at_ = context_.now();
  };
  awaits_census_ = true;
  census_.ask(shard_, {lifetime_.guard(on_live), lifetime_.guard(on_self_run), lifetime_.guard(on_erased),
                       lifetime_.guard(on_done)});
}

void Partition::begin() {
  if (!reader_.is_whole()) take_census();
  ready_since_ = context_.now();
  context_.registry_needed = std::max(context_.registry_needed, position());
  erasures_ = saved_erasures_ = reader_.saved_erasures();
  listener_.on_ready(*this);
  follow();
}

void Partition::on_change(Table::Handle handle, const client::Record& note) {
  const Phase phase = table().at(handle).phase;
  if (phase == Phase::kLost) lost_.add(handle);
  if (phase < Phase::kLost) listener_.on_change(*this, handle, note);
}

void Partition::lose(Table::Handle handle) {
  make_lost(table(), handle);
  lost_.add(handle);
}

void Partition::soon_after_notes(std::function<void()> action) {
  after_notes(std::move(action));
  if (std::exchange(hurried_reads_, reads_ + 1) > reads_) return;
  context_.log.append_one({.tag = note_tag(), .id = context_.fresh_id("hold/")},
                          [](const auto& /*reply*/) {});
}

void Partition::take_erasures(const wire::ErasedTags& erased) {
  if (erased.last() <= erasures_) return;
  std::vector<wire::ErasedTag> own;
  for (uint64_t number = std::max(erasures_, erased.after); number < erased.last(); ++number) {
    const wire::ErasedTag& erasure = erased.tags[number - erased.after];
    if (layout_.home_of(erasure.tag) == shard_) own.push_back(erasure);
  }
  // A page of notes from before the erasure may still be on its way, with the workflow's start.
  const auto apply = [this, own, after = erased.after, last = erased.last()] {
    // The metalog has compacted some that this table missed. The calls will show which.
    if (after > erasures_) {
      table().for_each([&](Table::Handle handle) {
        make_running(table(), handle);
        on_change(handle);
      });
    }
    for (const wire::ErasedTag& erasure : own) {
      const auto handle = table().find(erasure.tag);
      if (!handle) continue;
      // An input or a signal may precede the start. A call will show whether the history is whole.
      table().at(*handle).started <= erasure.upto.value ? make_lost(table(), *handle)
                                                        : make_running(table(), *handle);
      on_change(*handle);
    }
    erasures_ = std::max(erasures_, last);
  };
  const bool has_any =
      std::ranges::any_of(own, [&](const auto& it) { return table().find(it.tag).has_value(); });
  has_any ? soon_after_notes(apply) : after_notes(apply);
}

void Partition::follow() {
  ++reads_;
  const auto on_note = [this](Table::Handle handle, const client::Record& note) {
    context_.raise_log_time(note.time_ms);
    on_change(handle, note);
  };
  const auto on_reply = [this, began = context_.now(), from = position()](const Reply<bool>& caught_up) {
    context_.registry_needed = std::max(context_.registry_needed, reader_.last_change());
    was_away_ |= !caught_up || context_.now() > began + kLongestPage;
    caught_up&& was_away_ ? check_return(from, *caught_up) : on_page(caught_up);
  };
  reader_.follow(on_note, on_reply, reads_ > hurried_reads_);
}

// The others may have retired meanwhile, and released its notes.
void Partition::check_return(uint64_t position, bool caught_up) {
  reader_.check_remembered(position, [=, this](const Reply<bool>& remembered) {
    if (!remembered) {
      context_.note_error(remembered.error());
      return context_.after(Context::kPause,
                            lifetime_.guard([=, this] { check_return(position, caught_up); }));
    }
    was_away_ = false;
    *remembered ? on_page(caught_up) : listener_.on_left_behind(*this);
  });
}

void Partition::on_page(const Reply<bool>& caught_up) {
  if (!caught_up && caught_up.error().code == ErrorCode::kTrimmed) return listener_.on_left_behind(*this);
  if (!caught_up) return retry(caught_up.error(), &Partition::follow);
  for (; *caught_up && !waiting_.empty() && waiting_.front().reads_before < reads_; waiting_.pop_front())
    waiting_.front().action();
  const uint64_t now_ms = context_.log_time_ms();
  reader_.departures().forget_before(now_ms - std::min<uint64_t>(now_ms, context_.longest_timeout / 1ms));
  save_if_due();
  follow();
}

void Partition::save_if_due() {
  const size_t unsaved_bytes = reader_.read_bytes() - saved_bytes_;
  const Time now = context_.now();
  // A saved table passes for whole.
  if (awaits_census_ || saver_ || now < rest_until_) return;
  if (unsaved_bytes > 0 || erasures_ > saved_erasures_ + kMostUnsavedErasures)
    save_at_ = std::min(save_at_, now + context_.options.save_within);
  const size_t table_bytes = table().used_bytes() + departures().size_bytes();
  if (now < save_at_ && unsaved_bytes < std::max(table_bytes, context_.options.least_unsaved_bytes)) return;
  saver_.emplace(context_, table(), departures(), index_, note_tag(), reader_.position(), erasures_,
                 [this, read_bytes = reader_.read_bytes(), erasures = erasures_](bool saved) {
                   if (saved) {
                     saved_bytes_ = read_bytes;
                     saved_erasures_ = erasures;
                     save_at_ = kNever;
                   } else {
                     rest_until_ = context_.now() + context_.random.between(1s, 2s);
                   }
                   saver_.reset();
                 });
}

}  // namespace metalog::dispatcher

// The way of a release that has no record. A queue's first leaves a note, as in common/wire/release_note.h.
#include "common/wire/object_ids.h"
#include "common/wire/release_note.h"
#include "server/engine/appends.h"

namespace metalog::engine {
namespace {

// Those of a queue's racing writers, and stray signals, may follow its value.
constexpr uint8_t kMostLooks = 16;

Buffer stand_in_for(Bytes tag, SeqNum before) {
  Buffer stand_in;
  append_record(stand_in, tag, "-", {}, encoded(before));
  return stand_in;
}

}  // namespace

void Appends::start(Address client, const wire::Release& request, SeqNum tail_before) {
  const Buffer stand_in = stand_in_for(request.tag, request.before.value_or(SeqNum()));
  const wire::HoldChange hold = request.before ? wire::HoldChange::kGiveUp : wire::HoldChange::kEnd;
  start(client, {request.request, request.timeout_ms, SeqNum(1), std::nullopt, stand_in.view(), hold},
        {.upto = request.upto.value_or(tail_before), .has_upto = request.upto.has_value()});
}

// A tag that can't be read must still be releasable, so that gets only half of the time.
void Appends::send_release(Append& append) {
  if (append.hold != wire::HoldChange::kEnd) return send(append);
  append.stage = Stage::kLooking;
  const Time now = context_.env.now;
  set_timer(append, now + (append.caller.deadline - now) / 2);
  reads_.check(append.token, append.first().tag, {}, append.caller);
}

void Appends::on_look(Append& append, const Check& check) {
  RecordView last;
  Bytes bytes = check.record.view();
  if (!take_record(bytes, last)) return send_anew(append);
  const Bytes tag = append.first().tag;
  const bool has_items = tag.ends_with(kItemsEnding);
  const bool is_note =
      has_items ? last.id.starts_with(wire::kReleaseNoteKind) : is_note_of_an_object(last.id);
  if (is_note && ++append.looks < kMostLooks)
    return reads_.check(append.token, tag, {}, append.caller, check.last - 1);
  // But for the notes, this release would take the items at once.
  if (has_items && append.looks > 0 && check.last < context_.state().trims().before &&
      check.last <= append.form.upto) {
    append.ends_afterwards = true;
    return send_instead(append, stand_in_for(tag, check.last + 1), wire::HoldChange::kGiveUp);
  }
  const std::string items = std::string(tag).append(kItemsEnding);
  if (last.tag != tag || !last.id.starts_with(kQueueKind) || last.data.empty() || broken_tag_limit(items))
    return send_anew(append);
  append.noted_value = check.last;
  send_note(append, items, wire::kReleaseNoteKind);
}

// It begins no hold, since the items may have been released. And it isn't metered, since a full tenant must
// be able to release, and each value has one note at most.
void Appends::send_note(Append& append, Bytes items, Bytes id) {
  Buffer note;
  append_record(note, items, id, {}, wire::release_note_for(append.noted_value.value));
  append.room = wire::QuotaRoom::kSome;
  send_instead(append, note, wire::HoldChange::kNone);
}

// A release is the way to get room on a full disk, which takes no note. So there it gives up the items that
// the value accounts for. No trim can then take the value without taking those too.
void Appends::after_note(Append& append, std::optional<wire::ErrorCode> error) {
  const RecordView note = append.first();
  if (note.id == wire::kReleaseNoteKind &&
      (error == wire::ErrorCode::kIdReused || error == wire::ErrorCode::kTrimmed))
    return send_note(append, note.tag, text(note.id, append.noted_value));
  if (error == wire::ErrorCode::kDiskFull && !is_command(append.hold)) {
    append.ends_afterwards = true;
    return send_instead(append, stand_in_for(note.tag, append.noted_value), wire::HoldChange::kGiveUp);
  }
  append.noted_value = {};
  append.ends_afterwards = false;
  const Bytes queue = note.tag.substr(0, note.tag.size() - kItemsEnding.size());
  send_instead(append, stand_in_for(queue, {}), wire::HoldChange::kEnd);
}

void Appends::after_give_up(Append& append) {
  if (append.noted_value != SeqNum()) return after_note(append, std::nullopt);
  append.ends_afterwards = false;
  send_instead(append, stand_in_for(append.first().tag, {}), wire::HoldChange::kEnd);
}

void Appends::send_instead(Append& append, const Buffer& records, wire::HoldChange hold) {
  append.records.clear();
  append.records.append(records.view());
  append.tag = context_.hasher()(append.first().tag);
  append.hold = hold;
  send_anew(append);
}

// Answers to what it has asked so far are ignored.
void Appends::send_anew(Append& append) {
  slots_.rename(append);
  credits_for(append).cancel(append.loan);
  static_cast<Progress&>(append) = {
      .room = append.room, .noted_value = append.noted_value, .ends_afterwards = append.ends_afterwards};
  append.since = context_.state().trims().before;
  append.tail_at_start = context_.state().tail();
  send(append);
}

}  // namespace metalog::engine

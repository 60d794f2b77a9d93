#include "server/storage/reads/tag_history.h"

#include "server/storage/pages/page_store.h"

namespace metalog::storage {

Coverage TagHistory::coverage(const TagKey& tag) const {
  if (tag == kWholeShard) return {replica_log_.through(), replica_log_.settled().length};
  Coverage coverage = unlinked_coverage(tag, replica_log_.first_pending(tag));
  if (const TagLinks* links = replica_log_.links().of_tag(tag)) {
    const Offset ordered = replica_log_.ordering().ordered.length;
    SeqNum newest = replica_log_.max_seq();
    if (!links->postings().empty()) newest = std::max(newest, links->postings().back().seq);
    coverage.clear = std::min(coverage.clear, links->first_undecided(ordered));
    // A record enters its home shard only after its links are ordered.
    coverage.open_links = links->first_undecided() < ordered;
    const SeqNum known = links->maybe_unlisted() ? SeqNum() : replica_log_.links().known_through();
    if (coverage.open_links) coverage.through = std::min(coverage.through, known);
    coverage.open_links |= newest > coverage.through;
  }
  return coverage;
}

Lookup TagHistory::find(const TagKey& tag, const PostingRange& range, std::vector<Posting>& found) {
  if (range.after >= range.upto || range.limit == 0) {
    found.clear();
    return Lookup::kReady;
  }
  const Lookup lookup = context_.index.find(replica_log_.shard(), tag, range, found);
  const TagLinks* links = replica_log_.links().of_tag(tag);
  if (lookup != Lookup::kReady || links == nullptr) return lookup;

  // A link stands at its record's number, wherever it lies in this log.
  const auto low = std::ranges::upper_bound(links->postings(), range.after, {}, &Posting::seq);
  const auto high = std::ranges::upper_bound(links->postings(), range.upto, {}, &Posting::seq);
  const auto count = static_cast<ptrdiff_t>(std::min<size_t>(high - low, range.limit));
  if (count == 0) return Lookup::kReady;
  found.insert(found.end(), range.backward ? high - count : low, range.backward ? high : low + count);
  std::sort(found.begin(), found.end(), [&](const Posting& a, const Posting& b) {
    return range.backward ? a.seq > b.seq : a.seq < b.seq;
  });
  const auto same_record = [](const Posting& a, const Posting& b) { return a.seq == b.seq; };
  found.erase(std::unique(found.begin(), found.end(), same_record), found.end());
  found.resize(std::min(range.limit, found.size()));
  return Lookup::kReady;
}

Lookup TagHistory::find_one(const TagKey& tag, const PostingRange& range, SeqNum& seq) {
  if (range.backward && range.after < range.upto && replica_log_.links().of_tag(tag) == nullptr)
    return context_.index.find_newest(replica_log_.shard(), tag, range.after, range.upto, seq);
  const Lookup lookup = find(tag, range, scratch_);
  seq = lookup == Lookup::kReady && !scratch_.empty() ? scratch_.front().seq : SeqNum();
  return lookup;
}

Lookup TagHistory::find_held(const TagKey& tag, const PostingRange& range, std::vector<Posting>& found) {
  const SeqNum last_copied_forward = holds().copied_forward() - 1;
  if (range.after >= last_copied_forward) return find(tag, range, found);
  const PostingRange copied{range.after, std::min(range.upto, last_copied_forward), range.limit,
                            range.backward};
  const Lookup lookup =
      std::max(find(tag, {last_copied_forward, range.upto, range.limit, range.backward}, found),
               holds().file().find_copies(tag, copied, copies_));
  found.insert(range.backward ? found.end() : found.begin(), copies_.begin(), copies_.end());
  found.resize(std::min(range.limit, found.size()));
  return lookup;
}

Lookup TagHistory::find_id(const TagKey& tag, uint32_t id_hash, SeqNum from) {
  const Lookup lookup = context_.index.find_id(replica_log_.shard(), tag, id_hash, scratch_);
  if (lookup != Lookup::kReady || holds().file().empty()) return lookup;
  const SeqNum copied_forward = holds().copied_forward();
  std::erase_if(scratch_,
                [&](const Posting& posting) { return posting.seq >= from && posting.seq < copied_forward; });
  const Lookup copied = holds().file().find_id(tag, id_hash, copies_);
  scratch_.insert(scratch_.begin(), copies_.begin(), copies_.end());
  return copied;
}

Lookup TagHistory::newest_passed_over(const TagKey& tag, Bytes id, SeqNum& seq) {
  // A merge may have yet to drop a posting whose ID counts no more. Half a hash is too little to refuse an ID
  // by.
  const SeqNum reclaimed = context_.index.reclaimed(replica_log_.shard()).before;
  std::erase_if(passed_over_, [&](const Posting& posting) {
    return posting.id_check == 0 && !is_copy(posting.location) && posting.seq < reclaimed;
  });
  // A record may have a posting in the index, and its copy another.
  std::vector<SeqNum> others;
  for (const Posting& posting : passed_over_) {
    bool differs = false;
    if (const Lookup lookup = compare_id(tag, posting, id, differs); lookup != Lookup::kReady) return lookup;
    if (differs) others.push_back(posting.seq);
  }
  seq = {};
  for (const Posting& posting : passed_over_) {
    if (std::ranges::count(others, posting.seq) == 0) seq = std::max(seq, posting.seq);
  }
  return Lookup::kReady;
}

Lookup TagHistory::compare_id(const TagKey& tag, const Posting& posting, Bytes id, bool& differs) {
  if (HeldFile::has_only_id(posting.location)) {
    differs = is_id_digest(posting.time_ms) && posting.time_ms != id_digest(context_.env.cluster, id);
    return Lookup::kReady;
  }
  if (posting.id_check != 0) {
    differs = posting.id_check != id_hashes(context_.env.cluster, id).check;
    return Lookup::kReady;
  }
  const bool is_in_log = posting.seq > replica_log_.deleted_through() && posting.location.size_bytes > 0;
  if (!is_in_log && !is_copy(posting.location)) return Lookup::kReady;
  Entry entry;
  const Lookup lookup = read(tag, posting, entry);
  differs = lookup == Lookup::kReady && entry.record.id != id;
  return lookup == Lookup::kDamaged ? Lookup::kReady : lookup;
}

Lookup TagHistory::hold(const TagKey& tag, Hold& hold) { return find_hold(tag, true, hold); }

Lookup TagHistory::find_hold(const TagKey& tag, bool always, Hold& hold) {
  const SeqNum trimmed_before = context_.state().trims().before;
  StoredHold stored;
  Location chunk;
  Lookup lookup = holds().file().find_hold(tag, stored, chunk);
  hold = Hold(stored);
  if (lookup != Lookup::kReady) return lookup;
  if (!always && hold.state() == HoldState::kUnheld) {
    SeqNum trimmed;
    lookup = newest_in(tag, {}, trimmed_before, trimmed);
    if (trimmed == SeqNum()) return lookup;
  }
  return add_events({tag}, trimmed_before, hold);
}

// Records and links of the tag may have been on their way with the hold, and only their numbers tell whether
// a forgetting came before them.
Lookup TagHistory::add_events(const ListedTag& listed, SeqNum trimmed_before, Hold& hold) {
  std::vector<Forgetting> crossed;
  if (const Lookup lookup = holds().add_events(listed, trimmed_before, hold, crossed);
      lookup != Lookup::kReady)
    return lookup;
  for (const Forgetting& forgetting : crossed) {
    SeqNum kept;
    if (const Lookup lookup = newest_in(listed.tag, forgetting.before, forgetting.at + 1, kept);
        lookup != Lookup::kReady)
      return lookup;
    if (kept != SeqNum()) continue;
    hold.on_forgetting(forgetting.at, forgetting.before);
  }
  return Lookup::kReady;
}

// A hold rides on a record whose home tag this is. Until the file has the tag, the log has that record.
Lookup TagHistory::halt_for_bare_hold() {
  context_.env.halt(text("shard ", replica_log_.shard(), "'s log has a hold without its record"));
  return Lookup::kDamaged;
}

Lookup TagHistory::find_name(const TagKey& tag, SeqNum newest_hold, Posting& place) {
  StoredHold stored;
  Location chunk;
  Lookup lookup = holds().file().find_hold(tag, stored, chunk);
  if (lookup != Lookup::kReady) return lookup;
  place = {.location = chunk};
  if (stored.state() == HoldState::kHeld ||
      (stored.state() == HoldState::kEnded && stored.newest == newest_hold))
    return lookup;
  lookup = find(tag, {newest_hold - 1, newest_hold, 1}, scratch_);
  if (lookup != Lookup::kReady) return lookup;
  // The hold may come from a peer's bytes, or the disk's.
  if (newest_hold < holds().copied_forward() || scratch_.empty()) return halt_for_bare_hold();
  place = scratch_.front();
  return lookup;
}

Lookup TagHistory::name_of(const TagKey& tag, SeqNum newest_hold, Bytes& name) {
  Posting place;
  Lookup lookup = find_name(tag, newest_hold, place);
  if (lookup != Lookup::kReady) return lookup;
  if (place.seq == SeqNum()) return read(tag, place, name);
  Entry entry;
  lookup = read(tag, place, entry);
  name = entry.record.tag;
  return lookup;
}

// The index keeps only the newest of the postings that are copied forward, and none once a forgetting passes
// them.
Lookup TagHistory::newest_below(const TagKey& tag, const Hold& hold, SeqNum end, SeqNum& seq) {
  const Lookup lookup = std::max(newest_in(tag, hold.forgotten_before(), end, seq),
                                 holds().file().find_copies(tag, {{}, end - 1, 1, true}, copies_));
  if (!copies_.empty()) seq = std::max(seq, copies_.front().seq);
  if (hold.marker() < end) seq = std::max(seq, hold.marker());
  if (seq < hold.forgotten_before()) seq = {};
  return lookup;
}

Lookup TagHistory::marker(const TagKey& tag, const Hold& hold, SeqNum after, SeqNum& marker) {
  const Trims& trims = context_.state().trims();
  if (hold.keeps_records()) {
    const Lookup lookup = newest_below(tag, hold, hold.kept_from(trims.before), marker);
    if (lookup != Lookup::kReady || marker <= after) marker = {};
    return lookup;
  }
  Lookup lookup = newest_unheld(tag, hold, {after, trims.before - 1, 1, true}, marker);
  if (marker == SeqNum() || !is_forgotten(hold, marker, SeqNum::max())) return lookup;
  SeqNum next;
  lookup = find_one(tag, {trims.before - 1, SeqNum::max(), 1, false}, next);
  if (next == SeqNum() || is_forgotten(hold, marker, next)) marker = {};
  return lookup;
}

// The index may have dropped the marker of a tag that a forgetting has spared.
Lookup TagHistory::newest_unheld(const TagKey& tag, const Hold& hold, const PostingRange& range,
                                 SeqNum& seq) {
  const Lookup lookup = find_one(tag, range, seq);
  if (lookup == Lookup::kReady && hold.ended_at() != SeqNum() && hold.marker() > range.after)
    seq = std::max(seq, hold.marker());
  return lookup;
}

bool TagHistory::is_forgotten(const Hold& hold, SeqNum marker, SeqNum next) const {
  const State& state = context_.state();
  return state.trims().forgotten(std::max(marker, state.spared_before(hold.ended_at())), next);
}

// A forgotten tag and an unused one leave the same state, so both get the same answer. But a forgetting takes
// all of a tag, and spares a held one. So a tag has lost nothing to one since its marker, or since its hold
// began.
Lookup TagHistory::forgotten(const TagKey& tag, const Hold& hold, SeqNum position, SeqNum& seq) {
  seq = {};
  SeqNum point = context_.state().trims().forgotten_before();
  if (hold.keeps_records()) point = std::min({point, hold.forgotten_before(), hold.floor()});
  if (point <= position + 1) return Lookup::kReady;
  SeqNum kept;
  const Lookup lookup = marker(tag, hold, {}, kept);
  if (lookup == Lookup::kReady && kept == SeqNum()) seq = point - 1;
  return lookup;
}

Lookup TagHistory::last(const TagKey& tag, const Hold& hold, SeqNum& last) {
  const SeqNum paged = replica_log_.links().of_tag(tag) == nullptr ? pages().last(tag) : SeqNum();
  if (paged < context_.state().trims().before) return find_last(tag, hold, last);
  if (context_.checks_short_paths && context_.page_store.options().is_checked)
    CHECK(find_last(tag, hold, last) != Lookup::kReady || last == paged);
  last = paged;
  return Lookup::kReady;
}

Lookup TagHistory::find_last(const TagKey& tag, const Hold& hold, SeqNum& last) {
  if (hold.keeps_records()) return newest_below(tag, hold, SeqNum::max(), last);
  const Lookup lookup = newest_unheld(tag, hold, {{}, SeqNum::max(), 1, true}, last);
  if (is_forgotten(hold, last, SeqNum::max())) last = {};
  return lookup;
}

Lookup TagHistory::newest_in(const TagKey& tag, SeqNum begin, SeqNum end, SeqNum& seq) {
  return find_one(tag, {std::max(begin, SeqNum(1)) - 1, end - 1, 1, true}, seq);
}

Lookup TagHistory::erased_beginning(const TagKey& tag, SeqNum from, SeqNum& seq) {
  seq = {};
  const Erasures& erasures = context_.state().erasures();
  const uint64_t newest = erasures.newest_of(tag);
  // Of the compacted erasures, only the records' marks tell.
  const SeqNum upto = std::max(erasures.compacted_upto(), newest == 0 ? SeqNum() : erasures.at(newest).upto);
  if (upto < from) return Lookup::kReady;
  Lookup lookup = find_held(tag, {from - 1, upto, 1}, scratch_);
  if (lookup != Lookup::kReady || scratch_.empty()) return lookup;
  Entry entry;
  lookup = read(tag, scratch_.front(), entry);
  if (lookup == Lookup::kReady && context_.key_of(entry.record.tag) == tag &&
      context_.is_erased(entry, scratch_.front().seq))
    seq = scratch_.front().seq;
  return lookup;
}

Lookup TagHistory::read(const TagKey& tag, const Posting& posting, Bytes& entry) {
  const Location location = posting.location;
  return is_copy(location) ? holds().file().read(tag, posting.seq, location, entry)
                           : context_.log.read(location, entry);
}

Lookup TagHistory::read(const TagKey& tag, const Posting& posting, Entry& entry) {
  Bytes bytes;
  const Lookup lookup = read(tag, posting, bytes);
  if (lookup != Lookup::kReady) return lookup;
  return take_entry(bytes, entry) ? Lookup::kReady : Lookup::kDamaged;
}

}  // namespace metalog::storage

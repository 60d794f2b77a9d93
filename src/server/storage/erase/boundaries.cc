#include "server/storage/erase/boundaries.h"

#include "server/ordering/stumps.h"
#include "server/storage/erase/erased_tags.h"

namespace metalog::storage {
namespace {

constexpr size_t kMaxSearches = 4096;
constexpr size_t kMaxAskers = 16;
// Only a call that is very late, or whose tag is very busy, has any records to spare.
constexpr size_t kMaxSpared = 16'384;
constexpr size_t kPostingsInATurn = 256;
constexpr size_t kBytesInATurn = kMiB;

// The record, or its links.
bool reaches(const Boundary& boundary, const Entry& record, const Batch& batch) {
  const Attempt& attempt = record.link.attempt;
  return boundary.follows_entry(batch.epoch, batch.first) ||
         (record.kind == EntryKind::kLinkedRecord &&
          boundary.follows_attempt(attempt.epoch, attempt.counter));
}

}  // namespace

bool Boundaries::add(Address asker, const wire::AskBoundary& ask, const Boundary& boundary) {
  if (searches_.size() == kMaxSearches) return false;
  const auto [search, added] = searches_.try_emplace(
      {ask.tag, ask.upto}, Search{ask.tag, {context_.key_of(ask.tag), ask.upto, boundary}, ask.upto});
  auto& askers = search->second.askers;
  std::erase_if(askers, [&](const auto& earlier) { return earlier.first == ask.commander; });
  if (askers.size() == kMaxAskers) askers.pop_front();
  askers.emplace_back(ask.commander, asker);
  return added;
}

void Boundaries::poll() {
  for (auto next = searches_.begin(); next != searches_.end();) {
    const Progress progress = advance(next->second);
    if (progress == Progress::kWaiting) {
      ++next;
      continue;
    }
    tell(next->second, progress);
    next = searches_.erase(next);
  }
}

void Boundaries::tell(Search& search, Progress progress) {
  wire::TellBoundary told{context_.state().incarnations().current_in_short()};
  // A key's erasure tries its token with a call that names no record, and that is never too late.
  const bool names_nothing = progress == Progress::kTooOld && search.erasure.upto == SeqNum();
  // The engine asks again.
  if (progress == Progress::kTooOld && !names_nothing && search.may_be_repeat) return;
  if (progress == Progress::kErased || names_nothing) told.erased = search.erasure.tag;
  search.erasure.spared = pack_spared(std::move(search.spared), search.spares_copies && may_give_details());
  if (progress == Progress::kDone) told.erasure = std::move(search.erasure);
  told.is_foreign = progress == Progress::kForeign;
  for (const auto& [commander, asker] : search.askers) {
    told.commander = commander;
    context_.env.send(asker, told);
  }
}

Boundaries::Progress Boundaries::advance(Search& search) {
  Erasure& erasure = search.erasure;
  if (!search.last) {
    using Kind = KeyOwners::Finding::Kind;
    if (const Kind kind = owners_.bind(search.tag).kind; kind != Kind::kOwn)
      return kind == Kind::kWait ? Progress::kWaiting : Progress::kForeign;
    bool erased = false;
    if (was_erased(context_, erasure.tag, erasure.upto, erased) != Lookup::kReady) return Progress::kWaiting;
    // The abandoned history may have newer records of the tag, so that erasure is listed again.
    if (erased && !follows_a_restore(context_.state(), erasure.upto)) return Progress::kErased;
    search.may_be_repeat = !erased_tags_.is_done();
    // If they die instead, this primary ends with them, and the next one's boundary covers their bytes.
    if (replica_log_.settled().length < erasure.boundary.offset && replica_log_.has_pending(erasure.tag))
      return Progress::kWaiting;
    search.last = replica_log_.max_seq();
  }
  if (const Progress progress = find_postings(search); progress != Progress::kDone) return progress;

  size_t read_bytes = 0;
  for (const Posting& posting : postings_) {
    if (read_bytes > kBytesInATurn) break;
    // Under its home tag, an earlier release's posting may have equal hashes by chance.
    if (posting.seq <= replica_log_.unhashed_through()
            ? posting.id_hash != 0
            : !may_be_further({posting.id_hash, posting.id_check})) {
      if (HeldFile::has_only_id(posting.location)) return Progress::kTooOld;
      if (const Progress progress = is_copy(posting.location) ? admit_copies(search) : Progress::kDone;
          progress != Progress::kDone)
        return progress;
      if (look_at(search, posting) != Lookup::kReady) return Progress::kWaiting;
      read_bytes += posting.location.size_bytes;
    }
    search.searched = posting.seq;
  }
  context_.wake_at(context_.env.now);
  const bool has_enough = search.narrowing ? search.narrowing->is_final() : search.spared.size() > kMaxSpared;
  return postings_.empty() || has_enough ? turn_round(search) : Progress::kWaiting;
}

Boundaries::Progress Boundaries::turn_round(Search& search) const {
  Erasure& erasure = search.erasure;
  if (search.narrowing) {
    const std::optional<Boundary> narrow = search.narrowing->boundary();
    if (!narrow) return Progress::kTooOld;
    const Boundary wide = std::exchange(erasure.boundary, *narrow);
    // Attempts that began after the call may still be under way.
    if (narrow->epoch == wide.epoch) erasure.boundary.attempt = std::min(narrow->attempt, wide.attempt);
    search.narrowing.reset();
    search.searched = erasure.upto;
    return Progress::kWaiting;
  }
  if (search.spared.size() <= kMaxSpared) return Progress::kDone;
  if (std::exchange(search.is_narrowed, true)) return Progress::kTooOld;
  search.spared = {};
  search.spares_copies = false;
  search.narrowing.emplace();
  search.searched = {};
  return Progress::kWaiting;
}

// A record that the tag has lost can't be read here, but a further tag may hold it, and then its link or its
// entry must keep the data.
Boundaries::Progress Boundaries::find_postings(Search& search) {
  const TagKey& tag = search.erasure.tag;
  const SeqNum first = search.searched + 1;
  const SeqNum trimmed_before = context_.state().trims().before;
  if (first <= *search.last && first < trimmed_before) {
    const bool reads_held = !search.narrowing;
    Hold hold;
    bool lost = false;
    if ((reads_held && history_.hold(tag, hold) != Lookup::kReady) ||
        find_loss(tag, hold, first, lost) != Lookup::kReady)
      return Progress::kWaiting;
    if (lost && !search.narrowing) return Progress::kTooOld;
    if (lost) search.narrowing->note_gap();
    search.searched = std::max(first, hold.kept_from(trimmed_before)) - 1;
  }
  const Lookup lookup = history_.find_held(tag, {search.searched, *search.last, kPostingsInATurn}, postings_);
  return lookup == Lookup::kReady ? Progress::kDone : Progress::kWaiting;
}

Lookup Boundaries::find_loss(const TagKey& tag, const Hold& hold, SeqNum first, bool& lost) {
  const SeqNum kept_from = hold.kept_from(context_.state().trims().before);
  if (kept_from <= first) return Lookup::kReady;
  SeqNum forgotten_before = context_.index.reclaimed(replica_log_.shard()).forgotten_before();
  // The index may keep only a held tag's newest posting, and its hold no marker that was forgotten.
  if (hold.keeps_records())
    forgotten_before = std::min(context_.state().trims().forgotten_before(), hold.forgotten_before());
  SeqNum newest;
  const Lookup lookup = hold.keeps_records() ? history_.newest_below(tag, hold, kept_from, newest)
                                             : history_.newest_in(tag, first, kept_from, newest);
  lost = forgotten_before > first || newest >= first;
  return lookup;
}

// The records that a tag still has all have different IDs.
Boundaries::Progress Boundaries::admit_copies(Search& search) {
  if (!search.spares_copies && !may_give_details()) {
    Hold hold;
    bool lost = false;
    if (history_.hold(search.erasure.tag, hold) != Lookup::kReady ||
        find_loss(search.erasure.tag, hold, SeqNum(1), lost) != Lookup::kReady)
      return Progress::kWaiting;
    if (lost) return Progress::kTooOld;
  }
  search.spares_copies = true;
  return Progress::kDone;
}

Lookup Boundaries::look_at(Search& search, const Posting& posting) {
  Erasure& erasure = search.erasure;
  Entry entry;
  Batch batch;
  Lookup lookup = history_.read(erasure.tag, posting, entry);
  if (lookup != Lookup::kReady || entry.record.tag != search.tag) return lookup;
  const auto spare = [&](uint64_t digest) {
    search.spared.push_back({digest, posting.seq, hash_of_further_tags(entry.record)});
  };
  if (is_copy(posting.location)) {
    spare(digest_of_copy(entry.record));
    return lookup;
  }
  if (lookup = context_.log.find_batch(posting.location.position, batch); lookup != Lookup::kReady)
    return lookup;
  if (search.narrowing) {
    search.narrowing->add(entry, batch, posting.seq <= erasure.upto);
  } else if (!search.is_narrowed || reaches(erasure.boundary, entry, batch)) {
    spare(digest_of(entry, batch));
  }
  return lookup;
}

}  // namespace metalog::storage

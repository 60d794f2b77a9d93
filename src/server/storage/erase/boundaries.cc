#include "server/storage/erase/boundaries.h"

#include "server/storage/erase/erased_tags.h"

namespace metalog::storage {
namespace {

constexpr size_t kMaxSearches = 4096;
// Only a call that is very late, or whose tag is very busy, has any records to spare.
constexpr size_t kMaxSpared = 16'384;
constexpr size_t kPostingsInATurn = 256;
constexpr size_t kBytesInATurn = kMiB;

}  // namespace

bool Boundaries::add(Address asker, const wire::AskBoundary& ask, const Boundary& boundary) {
  if (searches_.size() == kMaxSearches) return false;
  const auto [search, added] = searches_.try_emplace(
      ask.commander, Search{asker, ask.tag, {context_.key_of(ask.tag), ask.upto, boundary}, ask.upto});
  search->second.asker = asker;
  return added;
}

void Boundaries::poll() {
  for (auto next = searches_.begin(); next != searches_.end();) {
    auto& [commander, search] = *next;
    const Progress progress = advance(search);
    if (progress == Progress::kWaiting) {
      ++next;
      continue;
    }
    wire::TellBoundary told{context_.state().incarnations().current_in_short(), commander};
    std::ranges::sort(search.erasure.spared);
    if (progress == Progress::kDone) told.erasure = std::move(search.erasure);
    // A key's erasure tries its token with a call that names no record, and that is never too late.
    const bool names_nothing = progress == Progress::kTooOld && search.erasure.upto == SeqNum();
    if (progress == Progress::kErased || names_nothing) told.erased = search.erasure.tag;
    told.is_foreign = progress == Progress::kForeign;
    context_.env.send(search.asker, told);
    next = searches_.erase(next);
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
    if (erased) return Progress::kErased;
    // If they die instead, this primary ends with them, and the next one's boundary covers their bytes.
    if (replica_log_.settled().length < erasure.boundary.offset && replica_log_.has_pending(erasure.tag))
      return Progress::kWaiting;
    search.last = replica_log_.max_seq();
  }
  if (search.searched >= *search.last) return Progress::kDone;
  if (const Progress progress = look_for_trimmed(search); progress != Progress::kDone) return progress;
  if (history_.find(erasure.tag, {search.searched, *search.last, kPostingsInATurn}, postings_) !=
      Lookup::kReady)
    return Progress::kWaiting;

  size_t read_bytes = 0;
  for (const Posting& posting : postings_) {
    if (read_bytes > kBytesInATurn) break;
    if (posting.id_hash != 0) {
      Entry entry;
      Batch batch;
      if (history_.read(erasure.tag, posting, entry) != Lookup::kReady ||
          context_.log.find_batch(posting.location.position, batch) != Lookup::kReady)
        return Progress::kWaiting;
      if (entry.record.tag == search.tag) erasure.spared.push_back(digest_of(entry, batch));
      if (erasure.spared.size() > kMaxSpared) return Progress::kTooOld;
      read_bytes += posting.location.size_bytes;
    }
    search.searched = posting.seq;
  }
  if (postings_.empty()) return Progress::kDone;
  context_.wake_at(context_.env.now);
  return Progress::kWaiting;
}

// A trimmed record can't be read here, but it may be held, and then its link or its entry must keep the data.
Boundaries::Progress Boundaries::look_for_trimmed(const Search& search) {
  const SeqNum first = search.searched + 1;
  const SeqNum trimmed_before = context_.state().trims().before;
  if (trimmed_before <= first) return Progress::kDone;
  if (context_.index.reclaimed(replica_log_.shard()).forgotten_before() > first) return Progress::kTooOld;
  SeqNum trimmed;
  if (history_.newest_in(search.erasure.tag, first, trimmed_before, trimmed) != Lookup::kReady)
    return Progress::kWaiting;
  return trimmed == SeqNum() ? Progress::kDone : Progress::kTooOld;
}

}  // namespace metalog::storage

#include "server/storage/pages/page_answerer.h"

namespace metalog::storage {
namespace {

// A replay that has read so many writes them as one.
constexpr size_t kChunksWorthJoining = 3;
constexpr size_t kMostJoinedBytes = 32 * kKiB;

// Each record that a page lacks may take a disk read now. Without the page, a replay would take one for each
// of those and of the others.
size_t records_worth_filling(const Page& page) {
  constexpr size_t kUsualRecordBytes = 256;
  return 4 + 2 * (page.chunk_bytes() / kUsualRecordBytes + page.count() - page.first_unchunked());
}

}  // namespace

std::optional<Lookup> PageAnswerer::answer(const wire::Fetch& fetch, Loads loads, Answerer* general,
                                           wire::FetchReply& reply) {
  if (!is_plain(fetch) || !filler_.knows_all_of(fetch.tag)) return std::nullopt;
  const uint64_t key = slot_key(fetch.tag);
  cached_ = loads == Loads::kNone ? shelf_.find(key) : shelf_.open(key);
  if (cached_ == nullptr) return std::nullopt;
  const std::optional<Lookup> lookup = answer_cached(fetch, loads, general, reply);
  if (cached_ == nullptr || lookup == Lookup::kDamaged) return std::nullopt;
  cached_->has_just_answered = lookup == Lookup::kReady;
  if (lookup == Lookup::kReady) {
    cached_->pinned_until = {};
    cached_->page.facts.unread = 0;
    cached_->page.facts.is_idle = false;
  } else if (loads != Loads::kNone) {
    shelf_.pin(*cached_);
  }
  return lookup;
}

std::optional<Lookup> PageAnswerer::answer_cached(const wire::Fetch& fetch, Loads loads, Answerer* general,
                                                  wire::FetchReply& reply) {
  const auto await_load = [&]() -> std::optional<Lookup> {
    if (loads == Loads::kNone || (cached_->awaited_for != TagKey() && cached_->awaited_for != fetch.tag))
      return std::nullopt;
    cached_->awaited_for = fetch.tag;
    return Lookup::kWait;
  };
  if (cached_->is_loading()) return await_load();
  const PageFacts& facts = cached_->page.facts;
  const auto knows_range = [&] {
    return fetch.after >= facts.from ||
           (facts.from_is_record && facts.from < context_.state().trims().before);
  };
  if (facts.tag != fetch.tag || (!fetch.backward && !knows_range())) return std::nullopt;
  if (cached_->behind) {
    if (loads == Loads::kNone) return std::nullopt;
    const size_t wanted_anyway = fetch.after <= facts.cut ? fetch.limit : 0;
    const size_t most = std::max(records_worth_filling(cached_->page), wanted_anyway);
    if (const Lookup lookup = filler_.fill(cached_, most, loads, *general); lookup != Lookup::kReady)
      return lookup;
    if (cached_ != nullptr && cached_->behind) shelf_.drop(std::exchange(cached_, nullptr)->key);
    if (cached_ == nullptr) return std::nullopt;
  }

  const SeqNum snapshot = std::min(fetch.upto, reply.through);
  const SeqNum lowest = std::max(fetch.after, facts.from);
  Selection selection = select(cached_->page, fetch, snapshot);
  if (!selection.is_full && !cached_->page.missing_after(lowest).empty()) {
    if (loads == Loads::kNone) return std::nullopt;
    cached_ = shelf_.open_chunks(*cached_, lowest);
    if (cached_ == nullptr) return std::nullopt;
    if (cached_->is_loading()) return await_load();
    selection = select(cached_->page, fetch, snapshot);
  }
  if (!selection.is_full && !knows_range()) return std::nullopt;
  Kept kept;
  if (const std::optional<Lookup> lookup = find_kept(fetch, selection, loads, kept); lookup != Lookup::kReady)
    return lookup;
  if (kept.marker != SeqNum()) {
    if (general == nullptr) return std::nullopt;
    reply.status = wire::FetchStatus::kTrimmed;
    reply.last_trimmed = kept.marker;
  } else if (!copy_items(fetch, selection, reply)) {
    return std::nullopt;
  }
  reply.kept_from = kept.from;

  Page& page = cached_->page;
  if (page.chunks().size() - page.missing_after({}).size() >= kChunksWorthJoining &&
      page.items(0, page.count()).size() <=
          std::min(kMostJoinedBytes, context_.page_store.most_content_bytes() / 2)) {
    page.unchunk();
    shelf_.note_change(*cached_);
  }
  return Lookup::kReady;
}

PageAnswerer::Selection PageAnswerer::select(const Page& page, const wire::Fetch& fetch, SeqNum snapshot) {
  const size_t begin = page.first_after(std::max(fetch.after, page.facts.from));
  const size_t end = std::max(begin, page.first_after(snapshot));
  if (fetch.backward && end - begin >= fetch.limit) return {end - fetch.limit, end, true};
  return {begin, end};
}

// The hold is looked up only if the answer depends on it, and only then does the engine hear of its floor.
std::optional<Lookup> PageAnswerer::find_kept(const wire::Fetch& fetch, const Selection& selection,
                                              Loads loads, Kept& kept) {
  const Trims& trims = context_.state().trims();
  Page& page = cached_->page;
  PageFacts& facts = page.facts;
  // Even a record past the snapshot counts, since it would be the tag's marker.
  SeqNum oldest = selection.begin < page.count() ? page.seq(selection.begin) : SeqNum::max();
  const bool reaches_below = !selection.is_full && fetch.after < facts.from;
  if (reaches_below) oldest = facts.from;
  // As in Answerer::check_forgotten.
  const SeqNum position = fetch.backward && fetch.after == SeqNum() ? fetch.upto : fetch.after;
  const bool may_be_forgotten = fetch.follows && !selection.is_full && position != SeqNum::max() &&
                                position + 1 < trims.forgotten_before();
  kept.from = trims.before;
  if (oldest >= trims.before && !may_be_forgotten && !reaches_below) return Lookup::kReady;

  if (!facts.is_held()) {
    if (loads == Loads::kNone) return std::nullopt;
    if (const Lookup lookup = filler_.find_hold(*cached_); lookup != Lookup::kReady) return lookup;
  }
  if (facts.is_held()) kept.from = std::min(facts.floor, kept.from);
  if (oldest < kept.from) {
    const size_t trimmed = page.first_after(kept.from - 1);
    if (trimmed > 0 && page.seq(trimmed - 1) > facts.from) {
      facts.begin_after_record(page.seq(trimmed - 1));
      shelf_.note_change(*cached_);
    }
    // Any other tag may have been forgotten. The general path's answer then makes a new page.
    if (!facts.is_held() || facts.from < facts.forgotten_before) return std::nullopt;
    kept.marker = facts.from;
    return Lookup::kReady;
  }
  if (reaches_below) return std::nullopt;
  if (may_be_forgotten && (!facts.is_held() || position + 1 < std::min(facts.floor, facts.forgotten_before)))
    return std::nullopt;
  return Lookup::kReady;
}

bool PageAnswerer::copy_items(const wire::Fetch& fetch, const Selection& selection, wire::FetchReply& reply) {
  const Page& page = cached_->page;
  const size_t found = selection.end - selection.begin;
  Buffer& items = context_.items;
  items.clear();
  size_t taken = 0;
  for (; taken < std::min<size_t>(found, fetch.limit) && items.size() <= fetch.limit_bytes; ++taken) {
    const size_t index = fetch.backward ? selection.end - 1 - taken : selection.begin + taken;
    items.append(page.items(index, index + 1));
    // The general path counts the entry that has the record, whose header differs.
    if (taken == 0 && items.size() + sizeof(LinkHeader) > fetch.limit_bytes) return false;
  }
  reply.more = taken < found || selection.is_full;
  reply.items = items.view();
  return true;
}

}  // namespace metalog::storage

#include "server/storage/pages/pages.h"

#include "common/wire/client.h"
#include "server/storage/pages/chores.h"
#include "server/storage/pages/page_answerer.h"

namespace metalog::storage {
namespace {

// How many heads a loop may be loading when it starts one for an append. Fetches would wait behind them.
constexpr size_t kMostLoadingHeads = 2048;
constexpr size_t kMostLoadingHeadsBesideFetches = 256;
// A loop whose fetches wait for pages less often than this looks at the index first.
constexpr Duration kColdTime = 2ms;

}  // namespace

struct Pages::Parts {
  Parts(Context& loop_context, const ReplicaLog& log) : context(loop_context), replica_log(log) {}

  // An append that no fetch came before finds its page on the disk. If that is loaded at once, the record can
  // wait for it in memory.
  CachedPage* open_for_append(uint64_t key);
  // False if the page must be filled instead.
  bool add_settled(CachedPage& cached, const TagKey& tag, const Posting& posting);
  // One in memory is filled soon, and so is any other if it `is_due`.
  void fall_behind(uint64_t key, bool is_due);
  // Compares a page's answer with the general path's. It waits for that only if the options say so.
  Lookup check(const wire::Fetch& fetch, Loads loads, const wire::FetchReply& begun, wire::FetchReply& reply);

  Context& context;
  const ReplicaLog& replica_log;
  PageStore& store = context.page_store;
  const ShardId shard = replica_log.shard();
  Shelf shelf{context, shard};
  Filler filler{context, replica_log, shelf};
  PageAnswerer answerer{context, shelf, filler};
  Chores chores{context, replica_log, shelf, filler};
  std::vector<uint64_t> keys;  // Room for those of one batch.
};

Pages::Pages(Context& context, const ReplicaLog& replica_log)
    : parts_(std::make_unique<Parts>(context, replica_log)) {}
Pages::~Pages() = default;

// A page that has gained a record may belong to a busy tag, and must count as unread unless it is needed.
bool Pages::comes_first(const TagKey& tag) const {
  const Parts& parts = *parts_;
  if (parts.context.env.now >= parts.context.page_memory.cold_until || parts.context.reads_hang) return false;
  if (const CachedPage* cached = parts.shelf.peek(slot_key(tag))) return cached->has_just_answered;
  return parts.shelf.is_keeper() && parts.store.find(parts.shard, slot_key(tag));
}

std::optional<Lookup> Pages::answer(const wire::Fetch& fetch, Loads loads, Answerer& answerer,
                                    wire::FetchReply& reply) {
  Parts& parts = *parts_;
  if (parts.shelf.is_empty()) return std::nullopt;
  const wire::FetchReply begun = reply;
  std::optional<Lookup> lookup = parts.answerer.answer(fetch, loads, &answerer, reply);
  if (lookup == Lookup::kWait) parts.context.page_memory.cold_until = parts.context.env.now + kColdTime;
  if (lookup == Lookup::kReady && parts.context.checks_short_paths &&
      parts.context.page_store.options().is_checked)
    lookup = parts.check(fetch, loads, begun, reply);
  if (lookup == Lookup::kReady) ++parts.context.page_memory.counters.answers;
  return lookup;
}

bool Pages::answer_usual(const wire::Fetch& fetch, wire::FetchReply& reply) {
  Parts& parts = *parts_;
  wire::Fetch usual = fetch;
  usual.limit_bytes = std::min<uint32_t>(fetch.limit_bytes, 32 * kKiB);
  wire::FetchReply begun = reply;
  if (parts.answerer.answer(usual, Loads::kNone, nullptr, reply) != Lookup::kReady ||
      reply.items.size() > usual.limit_bytes)
    return false;
  begun.more = false;
  begun.items = {};
  if (parts.context.checks_short_paths && parts.context.page_store.options().is_checked &&
      parts.check(fetch, Loads::kNone, begun, reply) != Lookup::kReady)
    return false;
  ++parts.context.page_memory.counters.answers;
  return true;
}

// The two count a long answer's bytes differently, and the general path may name a floor that doesn't matter.
Lookup Pages::Parts::check(const wire::Fetch& fetch, Loads loads, const wire::FetchReply& begun,
                           wire::FetchReply& reply) {
  const std::string items(reply.items);
  const bool waits = store.options().checks_every_answer;
  TagHistory history(context, replica_log);
  wire::FetchReply general = begun;
  wire::Fetch whole = fetch;
  const bool is_cut_short = items.size() > fetch.limit_bytes;
  whole.limit_bytes = 2 * wire::kPageBytes;
  if (is_cut_short) {
    whole.limit = 0;
    Item item;
    for (Bytes rest = items; take_item(rest, item);) ++whole.limit;
  }
  const Lookup lookup =
      Answerer(context, history)
          .answer_from_log(whole, waits && loads != Loads::kNone ? Loads::kAny : Loads::kNone, general);
  if (lookup == Lookup::kWait && waits) {
    if (CachedPage* cached = shelf.peek(slot_key(fetch.tag))) shelf.pin(*cached);
    return lookup;
  }
  if (lookup == Lookup::kReady) {
    CHECK(general.status == reply.status && general.last_trimmed == reply.last_trimmed &&
          general.items == items);
    CHECK(general.more == reply.more || (is_cut_short && fetch.backward));
    CHECK(general.kept_from == reply.kept_from || reply.kept_from == context.state().trims().before ||
          is_cut_short);
  }
  context.items.clear();
  context.items.append(items);
  reply.items = context.items.view();
  return Lookup::kReady;
}

void Pages::adopt(const wire::Fetch& fetch, const wire::FetchReply& reply) {
  if (parts_->shelf.is_keeper() && PageAnswerer::is_plain(fetch)) parts_->filler.adopt(fetch, reply);
}

SeqNum Pages::last(const TagKey& tag) const {
  const CachedPage* cached = parts_->shelf.peek(slot_key(tag));
  if (cached == nullptr || cached->behind || cached->page.facts.tag != tag || cached->page.count() == 0)
    return {};
  return cached->page.seq(cached->page.count() - 1);
}

bool Pages::is_loading(const TagKey& tag) const {
  const CachedPage* cached = parts_->shelf.peek(slot_key(tag));
  return cached != nullptr && cached->is_loading() && cached->awaited_for == tag;
}

CachedPage* Pages::Parts::open_for_append(uint64_t key) {
  const size_t most = context.disk_line.is_unused() ? kMostLoadingHeads : kMostLoadingHeadsBesideFetches;
  const std::optional<PageSlot> slot = store.find(shard, key);
  if (!slot) return nullptr;
  context.page_memory.appended_at = context.env.now;
  if (slot->behind) return nullptr;
  if (context.page_memory.loading_heads < most) return shelf.open(key);
  chores.tend(key);
  return nullptr;
}

// A link's record may yet come below this one, and an erasure that is known already may cover it.
bool Pages::Parts::add_settled(CachedPage& cached, const TagKey& tag, const Posting& posting) {
  if (!cached.has_head && cached.page.count() == 0) cached.page.facts.tag = tag;
  if (cached.page.facts.tag != tag || cached.behind || posting.seq <= cached.page.facts.cut ||
      replica_log.links().of_tag(tag) != nullptr || posting.seq <= context.state().erasures().upto())
    return false;
  const Bytes record = intact_record_in(context.log.read_recent(posting.location));
  if (record.empty() || (!cached.has_head && !shelf.fits(record))) return false;
  shelf.add(cached, posting.seq, posting.time_ms, record);
  return true;
}

void Pages::Parts::fall_behind(uint64_t key, bool is_due) {
  CachedPage* cached = shelf.peek(key);
  if (cached != nullptr) {
    cached->behind = true;
    cached->has_just_answered = false;
  }
  if ((is_due || cached != nullptr) && shelf.is_keeper()) chores.tend(key);
}

void Pages::on_settled(std::span<const TaggedPosting> postings, Offset by) {
  Parts& parts = *parts_;
  if (!parts.store.is_on()) return;
  const bool has_slots = parts.store.has_slots(parts.shard);
  if (has_slots) {
    parts.keys.clear();
    for (const auto& [tag, posting] : postings) parts.keys.push_back(slot_key(tag));
    parts.store.prefetch(parts.shard, parts.keys);
  }
  const bool may_open = has_slots && parts.shelf.is_keeper();
  for (const auto& [tag, posting] : postings) {
    const uint64_t key = slot_key(tag);
    CachedPage* cached = parts.shelf.peek(key);
    if (cached == nullptr && may_open) cached = parts.open_for_append(key);
    parts.store.mark_behind(parts.shard, key, by);
    if (cached == nullptr || !parts.add_settled(*cached, tag, posting)) {
      parts.fall_behind(key, false);
    } else if (is_unread(cached->page)) {
      parts.shelf.drop(key);
    } else if (has_many_chunks(cached->page) && parts.shelf.is_keeper()) {
      parts.chores.tend(key);
    } else {
      parts.shelf.shed_chunks(*cached);
    }
  }
}

void Pages::on_link_closed(std::span<const TaggedPosting> postings, Offset by) {
  Parts& parts = *parts_;
  if (!parts.store.is_on()) return;
  for (const auto& [tag, posting] : postings)
    parts.fall_behind(slot_key(tag), parts.store.mark_behind(parts.shard, slot_key(tag), by));
}

void Pages::on_hold_change(const HoldEntry& change, Offset by) {
  using enum wire::HoldChange;
  Parts& parts = *parts_;
  if (!parts.store.is_on()) return;
  if (change.change != kHold && change.change != kHoldIfNew) {
    parts.store.revoke(parts.shard, slot_key(change.tag), by);
    parts.shelf.forget(slot_key(change.tag));
  }
  change.change == kRelease || change.change == kEnd ? parts.chores.cancel_birth(change.tag)
                                                     : parts.chores.expect_birth(change.tag);
}

void Pages::poll() {
  if (!parts_->store.is_on()) return;
  parts_->chores.poll();
  parts_->shelf.poll();
}

bool Pages::is_idle() const { return parts_->chores.is_idle(); }

}  // namespace metalog::storage

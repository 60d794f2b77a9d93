#include "server/engine/held_lists.h"

#include "server/engine/fetch_reply.h"

namespace metalog::engine {
namespace {

// A shard's keys are cut into so few slices that any shard which needs a second page has tags in most.
constexpr int kSliceShift = 56;
constexpr uint64_t kSlices = 256;
constexpr size_t kPageTags = 256;
constexpr uint64_t kPageRecords = 100'000;

uint64_t slice_of(const TagKey& key) { return key.high >> kSliceShift; }
TagKey first_of_slice(uint64_t slice) { return {slice << kSliceShift, 0}; }

wire::HeldPlace next_shard(const wire::HeldPlace& place) { return {static_cast<ShardId>(place.shard + 1)}; }

// How many of them make a full page, or all.
size_t full_page_of(const std::vector<wire::HeldTag>& tags) {
  size_t count = 0;
  for (uint64_t records = 0; count < std::min(tags.size(), kPageTags) && records < kPageRecords; ++count)
    records += tags[count].records;
  return count;
}

Refusal bad_cursor() { return {wire::ErrorCode::kInvalid, "the cursor isn't one that a page gave"}; }

}  // namespace

HeldLists::HeldLists(const Context& context)
    : context_(context),
      slots_(Pool::kHeldLists, static_cast<uint32_t>(context.env.boot)),
      barrier_queue_(context.feed) {}

void HeldLists::start(const Caller& caller, const wire::ListHeld& request) {
  const auto spared = wire::SparedPlace::of(request.cursor);
  const std::optional<Place> place = spared ? spared->place : Place::of(request.cursor);
  if (!place) return context_.clients.refuse(caller, bad_cursor());
  List& list = slots_.acquire();
  list = {list.token, caller, std::string(request.prefix), place->tag, *place};
  if (spared) list.spared_before = std::max(spared->before, SeqNum(1));
  context_.clients.track(list.caller, list.token);
  barrier_queue_.add(list.token);
  slots_.set_timer(list, caller.deadline);
}

void HeldLists::on_barrier(List& list) {
  const State& state = context_.state();
  if (list.place.shard >= state.shard_count()) return refuse(list, bad_cursor());
  if (list.spared_before && state.version() < kThirdClusterVersion)
    return refuse(list,
                  {wire::ErrorCode::kInvalid, "a list of spared tags needs `metalog upgrade finalize`"});
  list.barrier_tail = state.tail();
  list.barrier_length = state.shard(list.place.shard).ordered.length;
  fetch(list);
}

void HeldLists::fetch(List& list) {
  wire::Fetch request{.shard = list.place.shard,
                      .tag = list.place.tag,
                      .after = list.counted,
                      .upto = list.spared_before ? *list.spared_before - 1 : SeqNum::max(),
                      .min_through = list.barrier_tail,
                      .backward = list.spared_before.has_value(),
                      .id = Bytes(list.prefix),
                      .lists_held = true,
                      .tenant = list.caller.tenant};
  slots_.set_timer(list,
                   std::min(context_.router.fetch(request, list.token, list.tries), list.caller.deadline));
}

void HeldLists::on_reply(const wire::FetchReply& reply) {
  List* list = slots_.find(reply.route.token);
  if (list == nullptr || list->tries.count == 0 || !context_.router.on_reply(reply, list->tries)) return;
  std::optional<wire::HeldPage> page = decode<wire::HeldPage>(reply.items);
  if (!page || validity_of(reply, list->place.shard, context_).clear < list->barrier_length) {
    return slots_.set_timer(*list, std::min(context_.router.retry_time(list->tries), list->caller.deadline));
  }
  const std::optional<TagKey> tag = decode<TagKey>(page->cursor);
  add_to_page(*list, std::move(page->tags));
  const bool counts_on = tag && reply.cut_at && !list->page.tags.empty();
  if (!list->prefix.empty()) {
    if (const std::optional<Place> next = end_page_of_prefix(*list, tag)) return answer(*list, *next);
  } else if (!counts_on) {
    return answer(*list, tag ? Place{list->place.shard, *tag} : next_shard(list->place));
  }
  list->place.tag = *tag;
  list->counted = counts_on ? *reply.cut_at : SeqNum();
  list->tries = {};
  slots_.rename(*list);
  fetch(*list);
}

// A fetch ends at the key of any tenant's tag, and a key lets its name be guessed. Nor may the page's end
// depend on such a key, since a caller could find that by moving its cursor. So the page ends at one of the
// prefix's own tags, or with a slice, and only one that begins with a slice may cover several.
std::optional<HeldLists::Place> HeldLists::end_page_of_prefix(List& list,
                                                              const std::optional<TagKey>& reached) const {
  const TagHasher hasher = context_.hasher();
  const uint64_t first = slice_of(list.from);
  const bool may_cover_several = list.place.tag == first_of_slice(first) && list.counted == SeqNum();
  const uint64_t end =
      std::min(reached ? slice_of(*reached) : kSlices, may_cover_several ? kSlices : first + 1);
  std::vector<wire::HeldTag>& tags = list.page.tags;
  while (end > first && !tags.empty() && slice_of(hasher(tags.back().tag)) >= end) tags.pop_back();
  if (const size_t count = full_page_of(tags); count < tags.size()) {
    const Place next{list.place.shard, hasher(tags[count].tag)};
    tags.resize(count);
    return next;
  }
  if (end <= first) return std::nullopt;
  return end < kSlices ? Place{list.place.shard, first_of_slice(end)} : next_shard(list.place);
}

void HeldLists::answer(List& list, const Place& next) {
  if (next.shard < context_.state().shard_count())
    list.page.cursor =
        list.spared_before ? wire::SparedPlace{next, *list.spared_before}.cursor() : next.cursor();
  context_.clients.answer_result(list.caller, encoded(std::exchange(list.page, {})));
  slots_.release(list);
}

void HeldLists::add_to_page(List& list, std::vector<wire::HeldTag> tags) {
  if (list.counted == SeqNum()) return void(std::ranges::move(tags, std::back_inserter(list.page.tags)));
  if (tags.empty()) return list.page.tags.pop_back();  // It has been released meanwhile.
  wire::HeldTag& held = list.page.tags.back();
  held.records += tags[0].records;
  held.bytes += tags[0].bytes;
}

void HeldLists::refuse(List& list, const Refusal& refusal) {
  context_.clients.refuse(list.caller, refusal);
  slots_.release(list);
}

void HeldLists::abandon(Token token, const std::optional<Refusal>& refusal) {
  List& list = slots_.in_slot_of(token);
  context_.clients.abandon(list.caller, refusal);
  slots_.release(list);
}

void HeldLists::poll() {
  barrier_queue_.drain(slots_, [&](List& list) { on_barrier(list); });
  slots_.fire_timers(context_.env.now, [&](List& list) {
    if (context_.env.now >= list.caller.deadline) {
      const bool has_barrier = list.tries.count > 0;
      return refuse(list,
                    context_.timed_out(has_barrier ? text("shard ", list.place.shard) : "the sequencers"));
    }
    if (context_.router.may_hedge(list.tries)) return fetch(list);
    slots_.set_timer(list, std::min(context_.env.peers.next_try(list.tries.sent_at), list.caller.deadline));
  });
}

}  // namespace metalog::engine

#include "server/engine/held_lists.h"

#include "server/engine/fetch_reply.h"

namespace metalog::engine {
namespace {

Refusal bad_cursor() { return {wire::ErrorCode::kInvalid, "the cursor isn't one that a page gave"}; }

}  // namespace

HeldLists::HeldLists(const Context& context)
    : context_(context),
      slots_(Pool::kHeldLists, static_cast<uint32_t>(context.env.boot)),
      fencing_(context.feed) {}

void HeldLists::start(const Caller& caller, const wire::ListHeld& request) {
  const std::optional<Place> place = Place::of(request.cursor);
  if (!place) return context_.clients.refuse(caller, bad_cursor());
  List& list = slots_.acquire();
  list = {list.token, caller, std::string(request.prefix), *place};
  context_.clients.track(list.caller, list.token);
  fencing_.add(list.token);
  slots_.set_timer(list, caller.deadline);
}

void HeldLists::on_fence(List& list) {
  const State& state = context_.state();
  if (list.place.shard >= state.shard_count()) return refuse(list, bad_cursor());
  list.fenced_tail = state.tail();
  list.fenced_length = state.shard(list.place.shard).ordered.length;
  fetch(list);
}

void HeldLists::fetch(List& list) {
  wire::Fetch request{.shard = list.place.shard,
                      .tag = list.place.tag,
                      .after = list.counted,
                      .min_through = list.fenced_tail,
                      .id = Bytes(list.prefix),
                      .lists_held = true};
  slots_.set_timer(list,
                   std::min(context_.router.fetch(request, list.token, list.tries), list.caller.deadline));
}

void HeldLists::on_reply(const wire::FetchReply& reply) {
  List* list = slots_.find(reply.route.token);
  if (list == nullptr || list->tries.count == 0 || !context_.router.on_reply(reply, list->tries)) return;
  const State& state = context_.state();
  std::optional<wire::HeldPage> page = decode<wire::HeldPage>(reply.items);
  if (!page || validity_of(reply, list->place.shard, context_).clear < list->fenced_length) {
    return slots_.set_timer(*list, std::min(context_.router.retry_time(list->tries), list->caller.deadline));
  }
  const std::optional<TagKey> tag = decode<TagKey>(page->cursor);
  add_to_page(*list, std::move(page->tags));
  if (tag && reply.cut_at && !list->page.tags.empty()) {
    list->place.tag = *tag;
    list->counted = *reply.cut_at;
    list->tries = {};
    slots_.rename(*list);
    return fetch(*list);
  }
  const Place next =
      tag ? Place{list->place.shard, *tag} : Place{static_cast<ShardId>(list->place.shard + 1)};
  list->page.cursor = next.shard < state.shard_count() ? next.cursor() : "";
  context_.clients.answer_result(list->caller, encoded(std::exchange(list->page, {})));
  slots_.release(*list);
}

void HeldLists::add_to_page(List& list, std::vector<wire::HeldTag> tags) {
  if (list.counted == SeqNum()) return void(list.page.tags = std::move(tags));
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
  fencing_.drain(slots_, [&](List& list) { on_fence(list); });
  slots_.fire_timers(context_.env.now, [&](List& list) {
    if (context_.env.now >= list.caller.deadline) {
      const bool fenced = list.tries.count > 0;
      return refuse(list, context_.timed_out(fenced ? text("shard ", list.place.shard) : "the sequencers"));
    }
    if (context_.router.may_hedge(list.tries)) return fetch(list);
    slots_.set_timer(list, std::min(context_.env.peers.next_try(list.tries.sent_at), list.caller.deadline));
  });
}

}  // namespace metalog::engine

#include "server/storage/holds/held_list.h"

#include "common/wire/hold.h"

namespace metalog::storage {
namespace {

constexpr size_t kMaxHeldTags = 256;
constexpr size_t kCountedAtOnce = 4096;

Lookup measure(TagHistory& history, const TagKey& tag, SeqNum floor, wire::HeldTag& held) {
  std::vector<Posting> postings;
  for (SeqNum after = floor - 1;; after = postings.back().seq) {
    const Lookup lookup = history.find_held(tag, {.after = after, .limit = kCountedAtOnce}, postings);
    if (lookup != Lookup::kReady || postings.empty()) return lookup;
    if (held.records == 0) {
      held.first = postings[0].seq;
      held.time_ms = postings[0].time_ms;
    }
    held.records += postings.size();
    for (const Posting& posting : postings) held.bytes += posting.location.size_bytes;
  }
}

Lookup add_if_held(TagHistory& history, const TagKey& tag, Bytes prefix, wire::HeldPage& page, size_t& held) {
  Hold hold;
  Bytes name;
  Lookup lookup = history.hold(tag, hold);
  if (lookup == Lookup::kReady && hold.state() != HoldState::kHeld) return lookup;
  ++held;
  if (lookup == Lookup::kReady) lookup = history.name_of(tag, hold.newest(), name);
  if (lookup != Lookup::kReady || !name.starts_with(prefix)) return lookup;
  return measure(history, tag, hold.floor(), page.tags.emplace_back(wire::HeldTag{std::string(name)}));
}

}  // namespace

Lookup list_held(const Context& context, TagHistory& history, const wire::Fetch& fetch, Buffer& page) {
  std::optional<TagKey> cursor = fetch.tag;
  std::vector<ListedTag> tags;
  Lookup lookup = history.holds().tags(context.state().tail() + 1, cursor, tags);
  wire::HeldPage listed;
  size_t held = 0;
  // It goes on after a lookup that must wait, so that the loads overlap.
  for (const auto& [tag, is_stored] : tags) {
    if (held == kMaxHeldTags) {
      cursor = tag;
      break;
    }
    lookup = std::max(lookup, add_if_held(history, tag, fetch.id, listed, held));
  }
  if (cursor) listed.cursor = encoded(*cursor);
  encode(page, listed);
  return lookup;
}

}  // namespace metalog::storage

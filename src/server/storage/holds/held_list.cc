#include "server/storage/holds/held_list.h"

#include "common/wire/hold.h"

namespace metalog::storage {
namespace {

// A page is made in one turn, for which the loop's appends wait.
constexpr size_t kMaxHeldTags = 256;
constexpr size_t kMaxCountedRecords = 32'768;
constexpr size_t kCountedAtOnce = 4096;

class Lister {
 public:
  Lister(TagHistory& history, Bytes prefix, SeqNum upto) : history_(history), prefix_(prefix), upto_(upto) {}

  bool is_full() const { return held_ == kMaxHeldTags || counted_ >= kMaxCountedRecords; }

  // Counts the records after `after`.
  Lookup add_if_held(const TagKey& tag, SeqNum after) {
    Hold hold;
    Bytes name;
    Lookup lookup = history_.hold(tag, hold);
    if (lookup == Lookup::kReady && !is_listed(hold)) return lookup;
    ++held_;
    if (lookup == Lookup::kReady && hold.floor() > upto_) return lookup;
    if (lookup == Lookup::kReady) lookup = history_.name_of(tag, hold.newest(), name);
    if (lookup != Lookup::kReady || !name.starts_with(prefix_)) return lookup;
    return measure(tag, std::max(after, hold.floor() - 1),
                   page.tags.emplace_back(wire::HeldTag{std::string(name)}));
  }

  Lookup add_if_spared(const TagKey& tag) {
    Hold hold;
    Lookup lookup = history_.hold(tag, hold);
    if (lookup == Lookup::kReady && (hold.state() == HoldState::kHeld || hold.state() == HoldState::kUnheld))
      return lookup;
    ++held_;
    SeqNum last;
    if (lookup == Lookup::kReady) lookup = history_.last(tag, hold, last);
    if (lookup != Lookup::kReady || last == SeqNum() || last > upto_) return lookup;
    Bytes name;
    lookup = history_.name_of(tag, hold.newest(), name);
    if (lookup == Lookup::kReady && name.starts_with(prefix_)) page.tags.push_back({std::string(name)});
    return lookup;
  }

  wire::HeldPage page;
  std::optional<SeqNum> cut_at;  // The last tag's records after this have yet to be counted.

 private:
  // Only the quotas' census has an `upto`. A released tag counts there, since a new hold can still save its
  // records.
  bool is_listed(const Hold& hold) const {
    return upto_ == SeqNum::max() ? hold.state() == HoldState::kHeld : hold.keeps_records();
  }

  Lookup measure(const TagKey& tag, SeqNum after, wire::HeldTag& held) {
    for (; counted_ < kMaxCountedRecords; after = postings_.back().seq) {
      const Lookup lookup =
          history_.find_held(tag, {.after = after, .upto = upto_, .limit = kCountedAtOnce}, postings_);
      if (lookup != Lookup::kReady || postings_.empty()) return lookup;
      if (held.records == 0) {
        held.first = postings_[0].seq;
        held.time_ms = postings_[0].time_ms;
      }
      held.records += postings_.size();
      counted_ += postings_.size();
      for (const Posting& posting : postings_) held.bytes += posting.location.size_bytes;
    }
    cut_at = after;
    return Lookup::kReady;
  }

  TagHistory& history_;
  const Bytes prefix_;
  const SeqNum upto_;  // Later records aren't counted.
  size_t held_ = 0;
  size_t counted_ = 0;
  std::vector<Posting> postings_;
};

}  // namespace

Lookup list_held(const Context& context, TagHistory& history, const wire::Fetch& fetch, Buffer& page,
                 wire::FetchReply& reply) {
  ListedTags listed{fetch.tag};
  Lookup lookup = history.holds().tags(context.state().tail() + 1, listed);
  std::optional<TagKey> cursor = listed.cursor;
  Lister lister(history, fetch.id, fetch.upto);
  // It goes on after a lookup that must wait, so that the loads overlap.
  for (const auto& [tag, is_stored, stored, events] : listed.tags) {
    // The rest of a count gets a page of its own, so the engine's page stays bounded too.
    if (lister.is_full() || (fetch.after != SeqNum() && tag != fetch.tag)) {
      cursor = tag;
      break;
    }
    lookup =
        std::max(lookup, fetch.backward ? lister.add_if_spared(tag) : lister.add_if_held(tag, fetch.after));
    if (lister.cut_at) {
      cursor = tag;
      break;
    }
  }
  if (cursor) lister.page.cursor = encoded(*cursor);
  encode(page, lister.page);
  reply.cut_at = lister.cut_at;
  return lookup;
}

}  // namespace metalog::storage

#include "server/storage/holds/held_list.h"

#include "common/wire/hold.h"

namespace metalog::storage {
namespace {

// A page may be made in one turn, for which the loop's appends wait.
constexpr size_t kMaxHeldTags = 256;
constexpr size_t kMaxCountedRecords = 32'768;
constexpr size_t kCountedAtOnce = 4096;
// So many tags' loads overlap.
constexpr size_t kMaxWaitingTags = 32;
// Any others are begun again.
constexpr size_t kMaxWaitingPages = 16;
constexpr Duration kPageLifetime = 10s;

class Lister {
 public:
  Lister(TagHistory& history, const wire::Fetch& fetch)
      : history_(history),
        prefix_(fetch.id),
        upto_(fetch.upto),
        after_(fetch.after),
        lists_spared_(fetch.backward) {}

  size_t held() const { return held_; }
  bool is_full() const { return held_ == kMaxHeldTags || counted_ >= kMaxCountedRecords; }

  // Changes nothing unless it is ready.
  Lookup add_if_listed(const TagKey& tag) {
    const std::tuple before{held_, counted_, page.tags.size()};
    const Lookup lookup = lists_spared_ ? try_to_add_spared(tag) : try_to_add_held(tag);
    if (lookup == Lookup::kReady) return lookup;
    std::tie(held_, counted_, std::ignore) = before;
    page.tags.resize(std::get<2>(before));
    return lookup;
  }

  wire::HeldPage page;
  std::optional<SeqNum> cut_at;  // The last tag's records after this have yet to be counted.

 private:
  Lookup try_to_add_spared(const TagKey& tag) {
    Hold hold;
    Lookup lookup = history_.hold(tag, hold);
    if (lookup != Lookup::kReady || hold.state() == HoldState::kHeld || hold.state() == HoldState::kUnheld)
      return lookup;
    ++held_;
    SeqNum last;
    lookup = history_.last(tag, hold, last);
    if (lookup != Lookup::kReady || last == SeqNum() || last > upto_) return lookup;
    Bytes name;
    lookup = history_.name_of(tag, hold.newest(), name);
    if (lookup == Lookup::kReady && name.starts_with(prefix_)) page.tags.push_back({std::string(name)});
    return lookup;
  }

  Lookup try_to_add_held(const TagKey& tag) {
    Hold hold;
    Bytes name;
    Lookup lookup = history_.hold(tag, hold);
    if (lookup != Lookup::kReady || !is_listed(hold)) return lookup;
    ++held_;
    if (hold.floor() > upto_) return lookup;
    lookup = history_.name_of(tag, hold.newest(), name);
    if (lookup != Lookup::kReady || !name.starts_with(prefix_)) return lookup;
    return measure(tag, std::max(after_, hold.floor() - 1),
                   page.tags.emplace_back(wire::HeldTag{std::string(name)}));
  }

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
  const std::string prefix_;
  const SeqNum upto_;   // Later records aren't counted,
  const SeqNum after_;  // nor those up to this.
  const bool lists_spared_;
  size_t held_ = 0;
  size_t counted_ = 0;
  std::vector<Posting> postings_;
};

// A repeat of a fetch differs only in its route's times.
std::string question_of(const wire::Fetch& fetch) {
  return encoded(fetch.route.engine) + encoded(fetch.route.token) + encoded(fetch.tag) +
         encoded(fetch.after) + encoded(fetch.upto) + encoded(fetch.min_through) + encoded(fetch.backward) +
         std::string(fetch.id);
}

}  // namespace

class HeldList::Page {
 public:
  Page(TagHistory& history, const wire::Fetch& fetch, const ListedTags& listed, const wire::FetchReply& reply,
       Time now)
      : question(question_of(fetch)),
        began_at(now),
        lister_(history, fetch),
        reply_(reply),
        cursor_(listed.cursor) {
    for (const ListedTag& one : listed.tags) {
      // The rest of a count gets a page of its own, so the engine's page stays bounded too.
      if (fetch.after != SeqNum() && one.tag != fetch.tag) {
        cursor_ = one.tag;
        break;
      }
      tags_.push_back(one.tag);
    }
  }

  Lookup go_on() {
    for (; !tags_.empty() && !lister_.is_full(); tags_.pop_front()) {
      const Lookup lookup = lister_.add_if_listed(tags_.front());
      if (lookup == Lookup::kWait) load_ahead();
      if (lookup != Lookup::kReady || lister_.cut_at) return lookup;
    }
    return Lookup::kReady;
  }

  void finish(Buffer& page, wire::FetchReply& reply) {
    if (!tags_.empty()) cursor_ = tags_.front();
    if (cursor_) lister_.page.cursor = encoded(*cursor_);
    encode(page, lister_.page);
    reply_.route = reply.route;
    reply_.from_disk = reply.from_disk;
    reply_.cut_at = lister_.cut_at;
    reply = reply_;
  }

  const std::string question;
  const Time began_at;

 private:
  // Most tags turn out to be released, and need no second look.
  void load_ahead() {
    Lister scout = lister_;  // Its findings are thrown away.
    auto tag = std::next(tags_.begin());
    for (size_t waiting = 1; tag != tags_.end() && waiting < kMaxWaitingTags && !scout.is_full();) {
      const size_t held = scout.held();
      const bool is_ready = scout.add_if_listed(*tag) == Lookup::kReady;
      waiting += is_ready ? 0 : 1;
      tag = is_ready && scout.held() == held ? tags_.erase(tag) : std::next(tag);
    }
  }

  Lister lister_;
  wire::FetchReply reply_;
  std::list<TagKey> tags_;        // Those that may be held, and have yet to be added.
  std::optional<TagKey> cursor_;  // What follows them.
};

HeldList::HeldList(const Context& context, TagHistory& history) : context_(context), history_(history) {}

HeldList::~HeldList() = default;

Lookup HeldList::answer(const wire::Fetch& fetch, Buffer& page, wire::FetchReply& reply) {
  const Time now = context_.env.now;
  waiting_.remove_if([&](const Page& old) { return now - old.began_at > kPageLifetime; });
  if (const auto found = std::ranges::find(waiting_, question_of(fetch), &Page::question);
      found != waiting_.end()) {
    waiting_.splice(waiting_.end(), waiting_, found);
  } else {
    ListedTags listed{fetch.tag};
    const Lookup lookup = history_.holds().tags(context_.state().tail() + 1, listed);
    if (lookup != Lookup::kReady) return lookup;
    if (waiting_.size() == kMaxWaitingPages) waiting_.pop_front();
    waiting_.emplace_back(history_, fetch, listed, reply, now);
  }
  const Lookup lookup = waiting_.back().go_on();
  if (lookup == Lookup::kReady) waiting_.back().finish(page, reply);
  if (lookup != Lookup::kWait) waiting_.pop_back();
  return lookup;
}

}  // namespace metalog::storage

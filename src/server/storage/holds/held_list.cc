#include "server/storage/holds/held_list.h"

#include "common/wire/hold.h"

namespace metalog::storage {
namespace {

// A page may be made in one turn, for which the loop's appends wait.
constexpr size_t kMaxHeldTags = 256;
constexpr size_t kMaxLookedUpTags = 1024;
constexpr size_t kMaxCountedRecords = 32'768;
constexpr size_t kCountedAtOnce = 4096;
// So many names' loads overlap.
constexpr size_t kMaxWaitingTags = 64;
// Any others are begun again.
constexpr size_t kMaxWaitingPages = 16;
constexpr size_t kMaxKeptScans = 16;
constexpr Duration kPageLifetime = 10s;

bool is_census(const wire::Fetch& fetch) { return !fetch.backward && fetch.upto != SeqNum::max(); }

// A repeat of a fetch differs only in its route's times.
std::string question_of(const wire::Fetch& fetch) {
  return encoded(fetch.route.engine) + encoded(fetch.route.token) + encoded(fetch.tag) +
         encoded(fetch.after) + encoded(fetch.upto) + encoded(fetch.min_through) + encoded(fetch.backward) +
         std::string(fetch.id);
}

}  // namespace

// The tags in [from, end) that may be held.
struct HeldList::Scan {
  TagKey from;
  std::optional<TagKey> end;
  SeqNum upto;  // A census needs only those that may have a record up to this.
  Holds::Stamp stamp;
  std::vector<TagKey> tags;
};

class HeldList::Page {
 public:
  Page(HeldList& list, const wire::Fetch& fetch, const Scan& scan, const wire::FetchReply& reply)
      : question(question_of(fetch)),
        began_at(list.context_.env.now),
        list_(list),
        history_(list.history_),
        prefix_(fetch.id),
        upto_(fetch.upto),
        after_(fetch.after),
        lists_spared_(fetch.backward),
        is_census_(is_census(fetch)),
        takes_stems_(is_census_ && fetch.follows),
        reply_(reply),
        cursor_(scan.end) {
    if (takes_stems_) reply_.id_seq = SeqNum(list.context_.state().quotas().version.value + 1);
    for (auto tag = std::ranges::lower_bound(scan.tags, fetch.tag); tag != scan.tags.end(); ++tag) {
      // The rest of a count gets a page of its own, so the engine's page stays bounded too.
      if (tags_.size() == kMaxLookedUpTags || (fetch.after != SeqNum() && *tag != fetch.tag)) {
        cursor_ = *tag;
        break;
      }
      if (const NameStems::Stem* stem = stem_of(*tag); stem == nullptr || may_want(*stem))
        tags_.push_back(*tag);
    }
  }

  Lookup go_on() {
    for (; next_ < tags_.size() && held_ < kMaxHeldTags && counted_ < kMaxCountedRecords; ++next_) {
      if (next_ < scouted_ && !is_awaited_[next_]) continue;
      const Lookup lookup = add_if_listed(tags_[next_]);
      if (lookup == Lookup::kWait) load_ahead();
      if (lookup != Lookup::kReady || cut_at_) return lookup;
    }
    return Lookup::kReady;
  }

  void finish(Buffer& page, wire::FetchReply& reply) {
    if (next_ < tags_.size()) cursor_ = tags_[next_];
    if (cursor_) page_.cursor = encoded(*cursor_);
    encode(page, page_);
    reply_.route = reply.route;
    reply_.from_disk = reply.from_disk;
    reply_.cut_at = cut_at_;
    reply = reply_;
  }

  const std::string question;
  const Time began_at;

 private:
  bool goes_by_stems() const { return !lists_spared_ && (takes_stems_ || !prefix_.empty()); }
  const NameStems::Stem* stem_of(const TagKey& tag) const {
    return goes_by_stems() ? list_.stems_.find(tag) : nullptr;
  }
  bool may_want(const NameStems::Stem& stem) const {
    return takes_stems_ ? stem.is_charged : stem.text.starts_with(prefix_) || prefix_.starts_with(stem.text);
  }

  // A released tag counts in a census, since a new hold can still save its records.
  bool is_listed(const Hold& hold) const {
    if (lists_spared_) return hold.state() == HoldState::kReleased || hold.state() == HoldState::kEnded;
    return is_census_ ? hold.keeps_records() && hold.floor() <= upto_ : hold.state() == HoldState::kHeld;
  }

  // Changes nothing unless it is ready.
  Lookup add_if_listed(const TagKey& tag) {
    Hold hold;
    Lookup lookup = history_.hold(tag, hold);
    if (lookup != Lookup::kReady || !is_listed(hold)) return lookup;
    lookup = lists_spared_ ? add_spared(tag, hold) : add_held(tag, hold);
    held_ += lookup == Lookup::kReady ? 1 : 0;
    return lookup;
  }

  // A tag that is listed as spared also needs an old last record.
  Lookup find_if_spared(const TagKey& tag, const Hold& hold, bool& is_spared) {
    SeqNum last;
    const Lookup lookup = history_.last(tag, hold, last);
    is_spared = lookup == Lookup::kReady && last != SeqNum() && last <= upto_;
    return lookup;
  }

  Lookup add_spared(const TagKey& tag, const Hold& hold) {
    bool is_spared = false;
    Lookup lookup = find_if_spared(tag, hold, is_spared);
    if (!is_spared) return lookup;
    Bytes name;
    lookup = history_.name_of(tag, hold.newest(), name);
    if (lookup == Lookup::kReady && name.starts_with(prefix_)) page_.tags.push_back({std::string(name)});
    return lookup;
  }

  Lookup add_held(const TagKey& tag, const Hold& hold) {
    Bytes name;
    if (const NameStems::Stem* stem = takes_stems_ ? stem_of(tag) : nullptr) {
      name = stem->text;
    } else {
      if (const Lookup lookup = history_.name_of(tag, hold.newest(), name); lookup != Lookup::kReady)
        return lookup;
      if (goes_by_stems()) list_.stems_.add(tag, name);
      if (!name.starts_with(prefix_)) return Lookup::kReady;
    }
    wire::HeldTag held{std::string(name)};
    const Lookup lookup = measure(tag, std::max(after_, hold.floor() - 1), held);
    if (lookup != Lookup::kReady) return lookup;
    counted_ += held.records;
    page_.tags.push_back(std::move(held));
    return lookup;
  }

  Lookup measure(const TagKey& tag, SeqNum after, wire::HeldTag& held) {
    for (; counted_ + held.records < kMaxCountedRecords; after = postings_.back().seq) {
      const Lookup lookup =
          history_.find_held(tag, {.after = after, .upto = upto_, .limit = kCountedAtOnce}, postings_);
      if (lookup != Lookup::kReady || postings_.empty()) return lookup;
      if (held.records == 0) {
        held.first = postings_[0].seq;
        held.time_ms = postings_[0].time_ms;
      }
      held.records += postings_.size();
      for (const Posting& posting : postings_) held.bytes += posting.location.size_bytes;
      if (postings_.size() < kCountedAtOnce) return lookup;
    }
    cut_at_ = after;
    return Lookup::kReady;
  }

  // Starts the loads of the next names. Most tags turn out to be released, and need no second look.
  void load_ahead() {
    is_awaited_.resize(tags_.size(), true);
    scouted_ = std::max(scouted_, next_ + 1);
    size_t awaited = std::count(is_awaited_.data() + next_, is_awaited_.data() + scouted_, true);
    for (; scouted_ < tags_.size() && awaited < std::min(kMaxWaitingTags, kMaxHeldTags - held_); ++scouted_) {
      const TagKey& tag = tags_[scouted_];
      Hold hold;
      if (history_.hold(tag, hold) != Lookup::kReady) return;
      is_awaited_[scouted_] = is_listed(hold);
      if (!is_listed(hold)) continue;
      ++awaited;
      bool needs_name = !takes_stems_ || stem_of(tag) == nullptr;
      if (lists_spared_ && find_if_spared(tag, hold, needs_name) != Lookup::kReady) return;
      if (!needs_name) continue;
      Posting place;
      if (history_.find_name(tag, hold.newest(), place) != Lookup::kReady) return;
      Bytes bytes;
      history_.read(tag, place, bytes);
    }
  }

  HeldList& list_;
  TagHistory& history_;
  const std::string prefix_;
  const SeqNum upto_;   // Later records aren't counted,
  const SeqNum after_;  // nor those up to this.
  const bool lists_spared_;
  const bool is_census_;
  const bool takes_stems_;
  wire::FetchReply reply_;

  std::vector<TagKey> tags_;
  std::optional<TagKey> cursor_;  // What follows them.
  size_t next_ = 0;
  size_t scouted_ = 0;
  std::vector<uint8_t> is_awaited_;  // As `tags_`. Of those that were scouted, only these may be listed.

  wire::HeldPage page_;
  std::optional<SeqNum> cut_at_;  // The last tag's records after this have yet to be counted.
  size_t held_ = 0;
  size_t counted_ = 0;
  std::vector<Posting> postings_;
};

HeldList::HeldList(const Context& context, TagHistory& history) : context_(context), history_(history) {}

HeldList::~HeldList() = default;

// A scan of the index serves many pages, as long as no hold has come in its range.
Lookup HeldList::find_scan(const wire::Fetch& fetch) {
  const Holds& holds = history_.holds();
  const SeqNum upto = is_census(fetch) ? fetch.upto : SeqNum::max();
  const auto fits = [&](const Scan& scan) {
    return scan.upto == upto && scan.from <= fetch.tag && (!scan.end || fetch.tag < *scan.end);
  };
  if (const auto kept = std::ranges::find_if(scans_, fits); kept != scans_.end()) {
    scans_.splice(scans_.end(), scans_, kept);
    if (kept->stamp == holds.stamp(kept->from, kept->end)) return Lookup::kReady;
    scans_.pop_back();
  }
  ListedTags listed{fetch.tag};
  const Lookup lookup = holds.tags(std::min(upto, context_.state().tail()) + 1, listed);
  if (lookup != Lookup::kReady) return lookup;
  std::erase_if(scans_, [&](const Scan& old) { return old.upto == upto && old.end == fetch.tag; });
  if (scans_.size() == kMaxKeptScans) scans_.pop_front();
  Scan& scan =
      scans_.emplace_back(Scan{fetch.tag, listed.cursor, upto, holds.stamp(fetch.tag, listed.cursor)});
  scan.tags.reserve(listed.tags.size());
  for (const ListedTag& one : listed.tags) scan.tags.push_back(one.tag);
  stems_.keep_only(scan.tags, scan.from, scan.end, is_census(fetch));
  return lookup;
}

Lookup HeldList::answer(const wire::Fetch& fetch, Buffer& page, wire::FetchReply& reply) {
  const Time now = context_.env.now;
  stems_.follow(context_.state().quotas());
  waiting_.remove_if([&](const Page& old) { return now - old.began_at > kPageLifetime; });
  if (const auto found = std::ranges::find(waiting_, question_of(fetch), &Page::question);
      found != waiting_.end()) {
    waiting_.splice(waiting_.end(), waiting_, found);
  } else {
    if (const Lookup lookup = find_scan(fetch); lookup != Lookup::kReady) return lookup;
    if (waiting_.size() == kMaxWaitingPages) waiting_.pop_front();
    waiting_.emplace_back(*this, fetch, scans_.back(), reply);
  }
  context_.index.expect_key_order(true);
  const Lookup lookup = waiting_.back().go_on();
  context_.index.expect_key_order(false);
  if (lookup == Lookup::kReady) waiting_.back().finish(page, reply);
  if (lookup != Lookup::kWait) waiting_.pop_back();
  return lookup;
}

}  // namespace metalog::storage

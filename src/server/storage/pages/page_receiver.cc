#include "server/storage/pages/page_receiver.h"

#include "server/storage/pages/page_store.h"

namespace metalog::storage {
namespace {

constexpr size_t kMostChanges = 131'072;
// For all of a loop's shards. Each brings a stripe.
constexpr size_t kMostPulls = 4;
constexpr unsigned kMostUnansweredPulls = 4;
// A pull that takes longer may be filling the network, so as long a pause follows it.
constexpr Duration kQuickPull = 50ms;
constexpr Duration kLongestAwaitedCopy = 600s;
constexpr unsigned kMostUnusedLooks = 6;
constexpr uint64_t kFewPages = 100;

// These count PageOptions::mirror_interval.
constexpr int kPullTimeout = 2;
constexpr int kLongestSilence =
    12;  // A primary that wants this replica to have its pages is heard from sooner.
constexpr int kLookGap = 40;

}  // namespace

PageReceiver::PageReceiver(Context& context, const ReplicaLog& replica_log)
    : context_(context),
      replica_log_(replica_log),
      shard_(replica_log.shard()),
      interval_(context.page_store.options().mirror_interval) {}

PageReceiver::~PageReceiver() {
  enter(Stage::kNoRound);
  stop_noting();
}

void PageReceiver::enter(Stage stage) {
  context_.page_store.pulls() -= stage_ == Stage::kPulled ? 1 : 0;
  context_.page_store.pulls() += stage == Stage::kPulled ? 1 : 0;
  stage_ = stage;
  if (stage == Stage::kNoRound) round_ = {};
}

bool PageReceiver::is_copying() const {
  return changes_after_ && copying_since_ && context_.env.now < *copying_since_ + kLongestAwaitedCopy;
}

void PageReceiver::note(const SlotChange& change) {
  changes_.push_back(change);
  if (changes_.size() <= kMostChanges) return;
  changes_after_ = std::max(*changes_after_, changes_.front().by);
  changes_.pop_front();
}

void PageReceiver::stop_noting() {
  if (!std::exchange(changes_after_, std::nullopt)) return;
  context_.page_store.watch_marks(shard_, nullptr);
  changes_ = {};
  copying_since_.reset();
}

void PageReceiver::on_round(Address from, PageRound round) {
  PageStore& store = context_.page_store;
  // A late one would have the newest files removed.
  if (from != replica_log_.ordering().primary || round.epoch != replica_log_.ordering().epoch ||
      std::pair(round.epoch, round.round) <= newest_round_ || !store.is_on())
    return;
  newest_round_ = {round.epoch, round.round};
  unused_looks_ = 0;
  // Otherwise a cold replica that leads for a moment would wipe a warm one.
  if (store.slots(shard_) > 2 * round.current_pages + kFewPages) return;
  heard_at_ = context_.env.now;
  if (!changes_after_) {
    changes_after_ = replica_log_.settled().length;
    store.watch_marks(shard_, [this](uint64_t key, Offset by, bool revokes) { note({by, key, revokes}); });
  }
  if (!round.is_whole && !copying_since_) copying_since_ = context_.env.now;
  sender_ = from;
  round_ = std::move(round);
  flush_ticket_ = store.flush(shard_);
  unanswered_pulls_ = 0;
  enter(Stage::kSettling);
}

// A page may lack what a forgetting has taken, so the metalog must have got as far too.
bool PageReceiver::has_caught_up() const {
  return replica_log_.settled().length >= round_.position.settled &&
         replica_log_.through() >= round_.position.through && context_.state().index() >= round_.applied;
}

void PageReceiver::poll() {
  const Time now = context_.env.now;
  if (sender_ != replica_log_.ordering().primary) enter(Stage::kNoRound);
  if (stage_ == Stage::kSettling && has_caught_up() && context_.page_store.has_flushed(flush_ticket_)) {
    compare_files();
    enter(Stage::kPulling);
  }
  if (stage_ == Stage::kPulled && context_.due(pull_at_))
    enter(++unanswered_pulls_ < kMostUnansweredPulls ? Stage::kPulling : Stage::kNoRound);
  if (stage_ == Stage::kPulling) lacks_.empty() ? finish_round() : pull();
  if (now >= heard_at_ + kLongestSilence * interval_ && stage_ != Stage::kPulling &&
      stage_ != Stage::kPulled) {
    enter(Stage::kNoRound);
    stop_noting();
  }
  if (now >= look_at_) give_up_unused_pages();
}

void PageReceiver::compare_files() {
  const PageStore& store = context_.page_store;
  const std::vector<PageFile> own = store.files(shard_);
  lacks_.clear();
  for (const PageFile& file : round_.files) {
    const auto found = std::ranges::find(own, file.id, &PageFile::id);
    Lack lack{file, file.size_bytes};
    lack.own.size_bytes = found == own.end() ? 0 : found->size_bytes;
    // It would only be the first to go again.
    const bool is_evicted = store.is_short_of_room() && !own.empty() && file.number < own.front().number;
    if (lack.own.size_bytes < lack.end && !is_evicted) lacks_.push_back(lack);
  }
}

// A copy must end between two pieces, as stripes and the listed sizes do.
void PageReceiver::pull() {
  if (context_.page_store.pulls() >= kMostPulls || !context_.due(pull_at_)) return;
  const auto& [own, end] = lacks_.back();
  const uint64_t stripe_bytes = context_.page_store.options().stripe_bytes;
  const uint64_t size_bytes = std::min(end - own.size_bytes, stripe_bytes - own.size_bytes % stripe_bytes);
  context_.send(sender_, PullPages{shard_, own, static_cast<uint32_t>(size_bytes)});
  pulled_at_ = context_.env.now;
  context_.wake_at(pull_at_ = pulled_at_ + kPullTimeout * interval_);
  enter(Stage::kPulled);
}

void PageReceiver::on_pulled(Address from, const PulledPages& pulled) {
  if (stage_ != Stage::kPulled || from != sender_) return;
  auto& [own, end] = lacks_.back();
  if (pulled.file.id != own.id || pulled.file.size_bytes != own.size_bytes) return;
  // It may know of erasures that the sender didn't, and its own purge of those may have passed already.
  std::string room;
  const auto blocks = context_.page_store.without_erased(pulled.blocks, own.size_bytes, pulled.purged, room);
  if (!blocks) return;
  if (!blocks->empty() && !context_.page_store.append_raw(shard_, own, *blocks))
    return enter(Stage::kNoRound);
  own.size_bytes += pulled.blocks.size();
  if (pulled.blocks.empty() || own.size_bytes >= end) lacks_.pop_back();
  heard_at_ = context_.env.now;
  const Duration took = heard_at_ - pulled_at_;
  pull_at_ = heard_at_ + (took > kQuickPull ? took : 0s);
  unanswered_pulls_ = 0;
  unused_looks_ = 0;
  enter(Stage::kPulling);
}

void PageReceiver::finish_round() {
  PageStore& store = context_.page_store;
  const Offset settled = round_.position.settled;
  const bool takes_slots = *changes_after_ <= settled;
  if (takes_slots) {
    for (const auto& [key, slot] : round_.slots) {
      if (slot.head.file != 0 && slot.head.size_bytes <= store.options().stripe_bytes)
        store.set(shard_, key, slot);
    }
    changes_after_ = settled;
    // The store tells it of each again.
    for (const auto& [by, key, revokes] : std::exchange(changes_, {})) {
      if (by > settled) revokes ? store.revoke(shard_, key, by) : void(store.mark_behind(shard_, key, by));
    }
  }
  if (takes_slots && round_.is_whole) {
    copying_since_.reset();
    for (const PageFile& file : store.files(shard_)) {
      if (std::ranges::count(round_.files, file.id, &PageFile::id) == 0)
        store.retire_file(shard_, file.number);
    }
  }
  context_.send(sender_, PageRoundDone{shard_, round_.epoch, round_.round, takes_slots, store.slots(shard_)});
  enter(Stage::kNoRound);
}

// Pages that no primary keeps up only take room. But while the shard stands still, they stay as good as they
// are.
void PageReceiver::give_up_unused_pages() {
  look_at_ = context_.env.now + kLookGap * interval_;
  const bool has_grown = std::exchange(quiet_length_, replica_log_.settled().length) != quiet_length_;
  unused_looks_ += has_grown ? 1 : 0;
  const ShardState& shard = replica_log_.ordering();
  if (std::exchange(quiet_epoch_, shard.epoch) != quiet_epoch_ || shard.primary == context_.env.self)
    unused_looks_ = 0;
  if (unused_looks_ == kMostUnusedLooks) context_.page_store.discard(shard_);
}

}  // namespace metalog::storage

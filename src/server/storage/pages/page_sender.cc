#include "server/storage/pages/page_sender.h"

#include "server/ordering/succession.h"
#include "server/storage/pages/page_store.h"

namespace metalog::storage {
namespace {

// These count PageOptions::mirror_interval.
constexpr int kIdleRoundGap = 4;
constexpr int kAnswerTimeout = 4;
constexpr int kPatience = 60;  // Longer than a restart, which would otherwise cost a whole further copy.
constexpr int kLeastPassGap = 40;
constexpr int kFreshTime = 8;

constexpr size_t kMostSlotsInRound = 16'384;
// Past this, a pass takes the place of the list.
constexpr size_t kMostChanged = 16 * kMostSlotsInRound;
// Replication comes first on a slow network.
constexpr size_t kMostBacklogBytes = 256 * kKiB;

}  // namespace

PageSender::PageSender(Context& context, const ReplicaLog& replica_log)
    : context_(context),
      replica_log_(replica_log),
      shard_(replica_log.shard()),
      interval_(context.page_store.options().mirror_interval),
      fresh_(context.page_store.options(), context.page_store.fresh_bytes()) {
  context_.page_store.watch_sets(shard_, std::bind_front(&PageSender::on_set, this));
  context_.page_store.watch_writes(shard_, std::bind_front(&PageSender::on_write, this));
}

PageSender::~PageSender() {
  context_.page_store.watch_sets(shard_, nullptr);
  context_.page_store.watch_writes(shard_, nullptr);
}

void PageSender::on_write(const PageFile& file, Bytes blocks) {
  if (std::ranges::any_of(successors_, [](const auto& it) { return it.second->answers; }))
    fresh_.add(file, blocks, context_.purged, context_.env.now);
}

void PageSender::on_set(uint64_t key) {
  for (const auto& [address, successor] : successors_) {
    successor->changed.insert(key);
    if (successor->changed.size() <= kMostChanged) continue;
    successor->changed = {};
    successor->cursor = successor->cursor_after_round = 0;
  }
}

// While the shard moves, its last replica is one that will stay.
void PageSender::choose_successors() {
  const ShardState& shard = replica_log_.ordering();
  const Time now = context_.env.now;
  std::map<Address, std::shared_ptr<Successor>> chosen;
  const auto choose = [&](Address replica) {
    std::shared_ptr<Successor>& successor = successors_[replica];
    if (!successor)
      successor = std::make_shared<Successor>(Successor{.trusted_until = now + kPatience * interval_});
    chosen[replica] = successor;
    return now < successor->trusted_until;
  };
  for (const Address replica : order_of_succession(shard_, shard)) {
    if (replica != context_.env.self && choose(replica)) break;
  }
  const bool moves = shard.replicas.size() > full_replica_count(context_.state().f());
  if (moves && shard.replicas.back() != context_.env.self) choose(shard.replicas.back());
  successors_ = std::move(chosen);
}

bool PageSender::is_idle() const {
  return std::ranges::none_of(successors_,
                              [](const auto& it) { return it.second->stage == Stage::kFlushing; });
}

// Under load, rounds come sooner, so that the blocks are pulled while they still fit in memory.
bool PageSender::is_due(const Successor& successor) {
  if (successor.stage == Stage::kFlushing) return false;
  return context_.due(successor.next_at) || (successor.stage == Stage::kResting && successor.keeps_up &&
                                             !successor.changed.empty() && fresh_.are_pressing());
}

void PageSender::poll() {
  PageStore& store = context_.page_store;
  fresh_.drop_before(context_.env.now - kFreshTime * interval_);
  if (successors_.empty() && !store.has_slots(shard_)) return;
  if (context_.env.now >= choose_at_) {
    choose_at_ = context_.env.now + interval_;
    choose_successors();
  }
  for (const auto& [address, successor] : successors_) {
    if (is_due(*successor)) begin_round(*successor);
    if (successor->stage != Stage::kFlushing || !store.has_flushed(successor->flush_ticket)) continue;
    successor->round.files = store.files(shard_);
    if (context_.env.backlog_bytes(address) <= kMostBacklogBytes) context_.send(address, successor->round);
    successor->stage = Stage::kSent;
    context_.wake_at(successor->next_at = context_.env.now + kAnswerTimeout * interval_);
  }
}

void PageSender::begin_round(Successor& successor) {
  PageStore& store = context_.page_store;
  if (successor.stage == Stage::kSent) {
    forget_round(successor);
    successor.answers = false;
  }
  successor.round = {.shard = shard_,
                     .epoch = replica_log_.ordering().epoch,
                     .round = ++rounds_,
                     .position = {replica_log_.settled().length, replica_log_.through()},
                     .applied = context_.state().index(),
                     .current_pages = store.slots(shard_)};
  successor.cursor_after_round = successor.cursor;
  if (successor.answers) add_slots(successor);
  successor.round.is_whole = !successor.cursor_after_round && successor.changed.empty();
  successor.flush_ticket = store.flush(shard_);
  successor.stage = Stage::kFlushing;
}

void PageSender::add_slots(Successor& successor) {
  const PageStore& store = context_.page_store;
  std::vector<KeyedSlot>& slots = successor.round.slots;
  for (auto key = successor.changed.begin();
       key != successor.changed.end() && slots.size() < kMostSlotsInRound;) {
    if (const std::optional<PageSlot> slot = store.find(shard_, *key)) slots.push_back({*key, *slot});
    successor.changed.erase(key++);
  }
  const size_t most = slots.size() + kMostSlotsInRound;
  for (std::optional<uint64_t>& cursor = successor.cursor_after_round; cursor && slots.size() < most;) {
    cursor = store.scan(shard_, *cursor, [&](uint64_t key, const PageSlot& slot) {
      slots.push_back({key, slot});
    });
    if (*cursor == 0) cursor.reset();
  }
}

// The cursor hasn't moved, so a slice comes again by itself.
void PageSender::forget_round(Successor& successor) {
  for (const KeyedSlot& lost : successor.round.slots) {
    if (successor.changed.size() < kMostChanged) successor.changed.insert(lost.key);
  }
  successor.round.slots = {};
}

void PageSender::on_done(Address from, const PageRoundDone& done) {
  const auto found = successors_.find(from);
  if (found == successors_.end()) return;
  Successor& successor = *found->second;
  if (successor.stage != Stage::kSent || successor.round.epoch != done.epoch ||
      successor.round.round != done.round)
    return;
  const Time now = context_.env.now;
  const bool was_empty = successor.round.slots.empty() && successor.changed.empty();
  if (!done.took_slots) {
    forget_round(successor);
  } else if (std::exchange(successor.cursor, successor.cursor_after_round) && !successor.cursor) {
    successor.pass_ended_at = now;
  }
  // It has lost its table, or its disk.
  const bool lacks_many = 2 * done.pages + successor.changed.size() < context_.page_store.slots(shard_);
  if (lacks_many && !successor.cursor && now >= successor.pass_ended_at + kLeastPassGap * interval_)
    successor.cursor = 0;
  const bool has_more = successor.cursor || successor.changed.size() >= kMostSlotsInRound;
  const bool hurries = has_more && (done.took_slots || !successor.answers);
  successor.next_at = now + (hurries ? 0s : was_empty ? kIdleRoundGap * interval_ : interval_);
  successor.trusted_until = now + kPatience * interval_;
  successor.answers = true;
  successor.keeps_up = done.took_slots;
  successor.round.slots = {};
  successor.stage = Stage::kResting;
}

// One that it doesn't answer is asked again.
void PageSender::on_pull(Address from, const PullPages& pull) {
  const auto found = successors_.find(from);
  if (found == successors_.end()) return;
  Successor& successor = *found->second;
  PageStore& store = context_.page_store;
  successor.trusted_until = context_.env.now + kPatience * interval_;
  if (successor.stage == Stage::kSent) successor.next_at = context_.env.now + 2 * kAnswerTimeout * interval_;
  if (successor.is_reading || pull.size_bytes > store.options().stripe_bytes ||
      context_.env.backlog_bytes(from) > kMostBacklogBytes)
    return;
  if (std::ranges::count(store.files(shard_), pull.file.id, &PageFile::id) == 0)
    return send_blocks(from, pull.file, {}, context_.state().erasures().count());
  if (const std::optional<FreshBlocks::Run> run = fresh_.take(pull.file))
    return send_blocks(from, pull.file, Bytes(run->blocks).substr(pull.file.size_bytes - run->offset),
                       run->purged);
  successor.is_reading = true;
  store.start_raw_read(shard_, pull.file.number, pull.file.size_bytes, pull.size_bytes,
                       [this, from, file = pull.file, purged = context_.purged,
                        weak = std::weak_ptr(found->second)](Bytes blocks) {
                         const std::shared_ptr<Successor> asker = weak.lock();
                         if (!asker) return;
                         asker->is_reading = false;
                         send_blocks(from, file, blocks, purged);
                       });
}

// It doesn't wait for the purge, since under steady erasures there always is one.
void PageSender::send_blocks(Address to, const PageFile& file, Bytes blocks, uint64_t purged) {
  std::string room;
  if (const auto clean = context_.page_store.without_erased(blocks, file.size_bytes, purged, room))
    context_.send(to, PulledPages{shard_, file, context_.state().erasures().count(), *clean});
}

}  // namespace metalog::storage

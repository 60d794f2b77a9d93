#include "server/storage/holds/forward_copier.h"

#include <cerrno>

#include "server/storage/trim/spare_room.h"

namespace metalog::storage {
namespace {

// Every pass looks at every held tag. This keeps that to a few hundredths of the loop's time.
constexpr Duration kRestPerUnchangedTag = 100us;
// But a disk must not fill meanwhile. So the rest ends once the log has taken this part of the free room,
constexpr uint64_t kRestsInTheRoom = 16;
// and a pass that goes in steps still frees twice as much.
constexpr uint64_t kPassesInTheRoom = 8;
constexpr Duration kRetryDelay = 200ms;
constexpr uint64_t kLeastWasteBytes = 64 * kKiB;
// Usually a file is rid of its waste once that is as large as the rest, so no more is copied than was
// released. A disk that needs the room copies so many times more.
constexpr uint64_t kCopiesWhenTight = 8;
constexpr uint64_t kCopiesWhenStuck = 64;
// A record that no peer has fails every rewrite, so those take only a share of the time.
constexpr int kRestsPerAbandonedPass = 2;
// A backup's shards take turns, so each may ask only every few seconds.
constexpr Duration kCopierPatience = 10s;
constexpr Duration kScrubInterval = 250ms;
constexpr Duration kRecountInterval = 1s;

bool is_tight(const Context& context) {
  return context.held_disk.free_bytes() < 2 * context.log.reserve_bytes() || context.log.full();
}

}  // namespace

ForwardCopier::ForwardCopier(Context& context, ReplicaLog& replica_log,
                             const std::vector<TruncationPoint>& truncation_points)
    : context_(context),
      replica_log_(replica_log),
      holds_(replica_log.holds()),
      truncation_points_(truncation_points) {}

ForwardCopier::~ForwardCopier() {
  context_.next_steps.erase(replica_log_.shard());
  drop_pass();
}

bool ForwardCopier::copy_forward_to(SeqNum before) {
  CHECK(before <= context_.state().trims().before);
  if (!holds_.any() && !pass_) holds_.skip_to(before, replica_log_.settled().length);
  if (holds_.copied_forward() >= before) return true;
  if (is_occupied() || (is_tight(context_) && is_ahead_of_others())) return false;
  const bool hurried = (context_.log.full() || context_.log.end_position() >= rest_ends_at_) && !starved_;
  if (!hurried && !context_.due(forward_at_)) return false;

  settled_trim_ = std::max(settled_trim_, before);
  // Copies take room before the log gives any back, so a disk that is short of it goes in small steps.
  if (is_short_of_room(context_)) before = next_step(before, affordable_steps());
  holds_.begin_copying_forward(before, settled_trim_);
  begin_pass(Kind::kForward, {before});
  return false;
}

void ForwardCopier::reflect(Offset length) {
  if (holds_.points().copied_forward_length >= length || is_occupied() || !log_has_reached_file() ||
      !context_.due(forward_at_))
    return;
  holds_.begin_copying_forward(holds_.copied_forward(), std::max(settled_trim_, holds_.copied_forward()));
  begin_pass(Kind::kForward, {holds_.copied_forward()});
}

SeqNum ForwardCopier::next_step(SeqNum before, size_t steps) const {
  const auto step =
      std::ranges::lower_bound(truncation_points_, holds_.copied_forward(), {}, &TruncationPoint::max_seq);
  const auto left = static_cast<size_t>(truncation_points_.end() - step);
  return left < steps ? before : std::min(before, step[static_cast<ptrdiff_t>(steps) - 1].max_seq + 1);
}

size_t ForwardCopier::affordable_steps() const {
  if (is_tight(context_) || starved_) return 1;
  const uint64_t step_bytes = context_.log.stored_bytes() / kTruncationPointDensity + 1;
  return std::max<size_t>(context_.held_disk.free_bytes() / kPassesInTheRoom / step_bytes, 1);
}

// A segment is freed only once all its shards have passed it. One that ran ahead would take the room that the
// hindmost needs for that.
bool ForwardCopier::is_ahead_of_others() const {
  return std::ranges::any_of(context_.next_steps, [&](const auto& step) {
    return step.first != replica_log_.shard() && step.second <= holds_.copied_forward();
  });
}

void ForwardCopier::poll() {
  const Trims& trims = context_.state().trims();
  // A hold that has yet to settle may reach below any trim that this replica hasn't caught up with.
  const bool caught_up = replica_log_.through() >= trims.at;
  if (caught_up) settled_trim_ = trims.before;
  if (caught_up && !holds_.any() && !pass_) holds_.skip_to(trims.before, replica_log_.settled().length);
  // A replica that lags may need its peers to free their logs first, so none waits for it.
  if (caught_up && holds_.copied_forward() < trims.before) {
    context_.next_steps[replica_log_.shard()] = next_step(trims.before);
  } else {
    context_.next_steps.erase(replica_log_.shard());
  }
  if (discard_after_checkpoint_) discard_front();
  if (indexes_further_ids() && !context_.index.congested() && file().index_further_ids() == Lookup::kReady)
    context_.wake_at(context_.env.now);
  if (!pass_ && has_commands()) recount_if_crowded();
  if (!pass_) return tend_file();

  const Result<Pass::Stage> stage =
      pass_->poll(room_spared_by_copies(context_, has_commands() || kind_ != Kind::kForward));
  if (!stage) return give_up(stage.failure());
  if (*stage == Pass::Stage::kDone) return end_pass();
  if (*stage == Pass::Stage::kAbandoned) abandon_pass({});
}

// Holds that are refused add no record, so no later trim may come to count what commands have released.
void ForwardCopier::recount_if_crowded() {
  if (file().empty() || context_.env.now < recount_at_) return;
  recount_at_ = context_.env.now + kRecountInterval;
  if (!context_.log.full() && context_.held_disk.is_crowded(context_.log.stored_bytes()))
    reflect(replica_log_.settled().length);
}

void ForwardCopier::on_copy(const PulledCopy& copy) {
  if (pass_) pass_->on_copy(copy);
}

// Only the copier that is furthest puts a move off, so ones that keep beginning can't do so for ever.
void ForwardCopier::note_copying(CopyProgress progress, bool is_done) {
  if (move_is_put_off_ && progress <= copied_to_ && !is_done) return;
  copied_to_ = progress;
  copied_until_ = context_.env.now + (is_done ? 0s : kCopierPatience);
}

bool ForwardCopier::waits_for_copier() {
  return move_is_put_off_ = !file().damaged() && !context_.log.full() && !context_.due(copied_until_);
}

// A file that has no room to be rewritten is purged by shifting it past its old end.
void ForwardCopier::follow_purge() {
  CHECK(!pass_);
  if (stale_below_ && file().begin() >= *stale_below_ && !discard_after_checkpoint_) file().mark_fresh();
  if (!file().is_stale()) return stale_below_.reset();
  if (!stale_below_) stale_below_ = (file().end() / kBlockBytes + 1) * kBlockBytes;
}

// The same mends a damaged one, since a shift borrows what it can't read.
void ForwardCopier::follow_damage() {
  if (damaged_below_ && file().begin() >= *damaged_below_) file().mark_sound();
  if (!file().damaged()) return damaged_below_.reset();
  if (!damaged_below_) damaged_below_ = file().end();
}

void ForwardCopier::tend_file() {
  if (purge_check_.is_open(file())) purge_check_.poll(file());
  if (is_occupied()) return;
  follow_purge();
  follow_damage();
  const bool unfit = file().damaged() || file().is_stale();
  if (file().empty() && !unfit) return;
  shift_until_ = std::min(shift_until_, file().end());
  // A full disk takes no record, so no later trim may ever come to count what commands have released.
  const bool may_judge = log_has_reached_file();
  const bool uncounted = may_judge && only_the_file_can_give_room() && has_commands() &&
                         counted_at_ < replica_log_.settled().length;
  const bool may_have_waste = file().begin() < shift_until_;
  const bool rewrites =
      has_room_to_rewrite() && (unfit || uncounted || (may_have_waste && has_waste(file().end())));
  const bool shifts = !has_room_to_rewrite() && !discard_after_checkpoint_ && file().begin() < file().end() &&
                      (stale_below_ || damaged_below_ || uncounted ||
                       (may_have_waste && has_waste(file().end() - file().begin())));
  // Each counts on all the room that is free.
  const bool must_wait = context_.moving_passes > 0 && (shifts || is_tight(context_));
  if ((!rewrites && !shifts) || must_wait || !context_.due(move_at_) || waits_for_copier()) return scrub();

  if (uncounted) shift_until_ = file().end();
  if (rewrites) return begin_pass(Kind::kRewrite, {holds_.copied_forward(), UINT64_MAX, may_judge});
  const uint64_t free_bytes = context_.held_disk.free_bytes();
  const uint64_t room_bytes = free_bytes - std::min(free_bytes, room_spared_by_copies(context_, true));
  begin_pass(Kind::kShift, {holds_.copied_forward(),
                            std::min(file().begin() + room_bytes / 2 + 1, file().end()), may_judge});
}

// A rebuilt or restored replica has the file and its points before it has the log. A move doesn't wait for
// that, since a full disk may never catch up, and must be purged all the same.
bool ForwardCopier::log_has_reached_file() const {
  const SeqNum decided = holds_.points().decided;
  if (settled_trim_ >= decided) return true;
  const Offset length_at_trim = context_.state().length_at_trim(replica_log_.shard());
  return context_.state().trims().before >= decided && length_at_trim != Offset() &&
         replica_log_.settled().length >= length_at_trim;
}

bool ForwardCopier::only_the_file_can_give_room() const {
  return context_.log.full() && (starved_ || holds_.copied_forward() >= context_.state().trims().before);
}

bool ForwardCopier::has_waste(uint64_t size_bytes) const {
  const uint64_t live_bytes = file().info().live_bytes;
  const uint64_t copies = only_the_file_can_give_room() ? kCopiesWhenStuck
                          : is_tight(context_)          ? kCopiesWhenTight
                                                        : 1;
  return live_bytes == 0 || size_bytes > live_bytes + std::max(live_bytes / copies, kLeastWasteBytes);
}

bool ForwardCopier::has_room_to_rewrite() const {
  const uint64_t live_bytes = file().info().live_bytes;
  return live_bytes == 0 || live_bytes + context_.log.reserve_bytes() / 2 < context_.held_disk.free_bytes();
}

// A restart goes back to the last checkpoint's postings, so that must have the shifted ones.
void ForwardCopier::discard_front() {
  if (context_.checkpoints_done >= *discard_after_checkpoint_ && file().discard_front())
    discard_after_checkpoint_.reset();
}

// Held records may lie unread for weeks, and damage must be found while the other replicas are sound.
void ForwardCopier::scrub() {
  if (file().damaged() || !context_.due(scrub_at_)) return;
  if (scrubbed_bytes_ < file().begin() || scrubbed_bytes_ == file().end()) scrubbed_bytes_ = file().begin();
  Bytes chunks;
  if (file().read_chunks(scrubbed_bytes_, chunks) == Lookup::kWait) return;
  scrubbed_bytes_ += chunks.size();
  // The next round begins once the cache has let go of this one.
  const bool whole = scrubbed_bytes_ == file().end();
  context_.wake_at(scrub_at_ = context_.env.now + (whole ? 2 * HeldDisk::kLoadLifetime : kScrubInterval));
}

// The old file stays in use until a rewrite's is whole, so it can lend what it still has.
void ForwardCopier::begin_pass(Kind kind, Pass::Goal goal) {
  CHECK(!pass_ && !next_file_);
  kind_ = kind;
  goal.may_spill = may_spill_;
  length_ = replica_log_.settled().length;
  if (kind == Kind::kRewrite) next_file_ = holds_.next_file();
  if (kind != Kind::kForward) ++context_.moving_passes;
  pass_.emplace(context_, replica_log_, goal, next_file_ ? *next_file_ : file());
}

void ForwardCopier::end_pass() {
  switch (kind_) {
    case Kind::kForward: {
      holds_.end_copying_forward(pass_->goal().before, length_);
      starved_ = false;
      may_spill_ = true;
      if (file().damaged()) move_at_ = {};  // What a rewrite couldn't borrow may have been dropped now.
      shift_until_ = file().end();
      // A disk that goes in small steps needs many passes to keep up with the log.
      const size_t sharers =
          is_short_of_room(context_) ? 1 : std::max<size_t>(context_.log.shards().size(), 1);
      forward_at_ =
          context_.env.now + static_cast<int64_t>(pass_->unchanged_tags() * sharers) * kRestPerUnchangedTag;
      const Log& log = context_.log;
      const uint64_t free_bytes = log.room_bytes() - std::min(log.room_bytes(), log.stored_bytes());
      rest_ends_at_ = log.end_position() + free_bytes / kRestsInTheRoom + 1;
      break;
    }
    case Kind::kRewrite:
      holds_.replace_file(std::move(next_file_));
      counted_at_ = length_;
      shift_until_ = scrubbed_bytes_ = 0;
      discard_after_checkpoint_.reset();
      stale_below_.reset();
      damaged_below_.reset();
      context_.request_checkpoint();  // The old file goes after it.
      break;
    case Kind::kShift:
      CHECK(pass_->first_live_position() >= pass_->goal().move_below);
      file().set_begin(pass_->first_live_position());
      counted_at_ = length_;
      discard_after_checkpoint_ = context_.request_checkpoint();
      break;
  }
  drop_pass();
  context_.wake_at(context_.env.now);
  tend_file();  // The next forward pass may be due at once, and the one after that too.
}

void ForwardCopier::give_up(const Failure& failure) {
  if (failure.error_number == EBADMSG || (failure.error_number == ENOENT && kind_ != Kind::kRewrite)) {
    if (kind_ != Kind::kRewrite) file().note_lost();
  } else if (failure.error_number != ENOSPC) {
    return context_.env.reboot(text("can't write held records: ", failure.message));
  } else if (kind_ == Kind::kForward && !std::exchange(starved_, true)) {
    context_.env.log(Severity::kWarning,
                     text("shard ", replica_log_.shard(), " has no room to copy held records to, ",
                          "so its log can't be freed: release tags, or add disk space"));
  }
  abandon_pass(kRetryDelay);
}

// What has reached the present file stays valid, and the next pass goes on from there.
void ForwardCopier::abandon_pass(Duration rest) {
  const Time now = context_.env.now;
  context_.wake_at(forward_at_ = now + kRetryDelay);
  rest_ends_at_ = UINT64_MAX;
  may_spill_ &= !pass_->has_failed_to_spill();
  if (kind_ != Kind::kForward)
    move_at_ = forward_at_ + rest + kRestsPerAbandonedPass * (now - pass_->began_at());
  drop_pass();
  if (!next_file_) return;
  std::exchange(next_file_, nullptr)->drop_postings();
  context_.request_checkpoint();
}

void ForwardCopier::drop_pass() {
  if (pass_ && kind_ != Kind::kForward) CHECK(context_.moving_passes-- > 0);
  pass_.reset();
}

}  // namespace metalog::storage

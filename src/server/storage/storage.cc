#include "server/storage/storage.h"

#include <cerrno>

#include "common/actor/extra_work.h"
#include "common/actor/folder_owner.h"
#include "server/ordering/carrier.h"
#include "server/ordering/replica_watch.h"
#include "server/routing/gateways.h"
#include "server/storage/checkpointer.h"
#include "server/storage/congestion.h"
#include "server/storage/custody/custody.h"
#include "server/storage/erase/purger.h"
#include "server/storage/fetch_batch.h"
#include "server/storage/gateway.h"
#include "server/storage/intake.h"
#include "server/storage/keeper.h"
#include "server/storage/log/recovery.h"
#include "server/storage/pages/page_memory.h"
#include "server/storage/pages/page_store.h"
#include "server/storage/pages/warmth_gauge.h"
#include "server/storage/reads/fetcher.h"
#include "server/storage/scheduler.h"
#include "server/storage/strain_gauge.h"
#include "server/storage/sweeps.h"
#include "server/storage/trim/footprint.h"
#include "server/storage/trim/refill_estimate.h"
#include "server/storage/trim/room_gauge.h"
#include "server/storage/witness.h"

namespace metalog {
namespace storage {
namespace {

// While the log borrows memory, the index keeps a posting for each so many bytes. A typical record has more,
// but also more than one posting, and one that outlasts its posting needs the disk after all.
constexpr size_t kBytesForAPosting = 256;
constexpr uint64_t kSegmentsPerCheckpoint = 8;
constexpr Duration kBusyFor = 200ms;
constexpr Duration kNoticeableWait = 4ms;

// Then the index has markers and postings of held records that the log can't give again.
bool is_trimmed(const Log& log) {
  return std::ranges::any_of(log.shards(), [&](ShardId shard) { return log.span(shard).begin > Offset(); });
}

// A new cluster may be unable to begin without this loop, and so would never have a healthy replica.
std::unique_ptr<Actor> make_unanchored(Env& env, const StorageOptions& options,
                                       const Result<Anchor>& anchor) {
  wal::Shared log{env, options.log};
  const Result<wal::Recovered> recovered = wal::recover(log, SyncedLog());
  const bool is_whole = recovered && !recovered->unread_file;
  std::vector<ShardId> found;
  for (const wal::ShardLayout& shard : log.layout.shards()) {
    if (shard.end() > Offset()) found.push_back(shard.shard);
  }
  const bool has_never_stored = is_whole && log.durable_position == 0 && found.empty();
  const bool is_damaged = anchor.failure().error_number == EBADMSG;
  return make_unopened(env, options, anchor.failure(), anchor,
                       is_damaged && has_never_stored ? AtStake::kNone : AtStake::kAll, std::move(found));
}

AtStake at_stake_in(const FolderOwner& owner, const Anchor& anchor) {
  return owner.labelled() && anchor.known() ? AtStake::kPlaced : AtStake::kAll;
}

class Storage final : public Actor, public ExtraWork, private Feed::Listener {
 public:
  Storage(Env& env, const StorageOptions& options, FolderOwner owner, Anchor anchor, uint64_t purged,
          wire::Carried carried, std::unique_ptr<Log> log, std::unique_ptr<Index> index)
      : env_(env),
        configured_(options.seeds),
        has_replaced_data_(options.has_replaced_data),
        capacity_bytes_(options.log.capacity_bytes),
        has_tenants_(options.has_tenants),
        owner_(owner),
        log_(std::move(log)),
        index_(std::move(index)),
        feed_(env,
              {.seeds = options.seeds,
               .is_near = std::bind_front(&Storage::is_gateway_of, this),
               .anchored = anchor.seen()},
              *this),
        page_memory_(options.pages.memory_bytes),
        held_disk_(env, options.log.capacity_bytes, options.owed_on_disk),
        page_store_(env, options.pages, options.log.capacity_bytes, *log_, held_disk_,
                    [this](ShardId shard) {
                      return find(shard) != nullptr ? std::optional(find(shard)->page_position())
                                                    : std::nullopt;
                    }),
        intake_(env, options.turn_requests),
        context_{env,
                 feed_,
                 *log_,
                 *index_,
                 page_memory_,
                 held_disk_,
                 page_store_,
                 intake_,
                 options.id_grace_records,
                 options.chosen_ids_age,
                 options.checks_short_paths,
                 PassPlan(options.cheap_pass_bytes)},
        anchor_(std::move(anchor)),
        checkpointer_(context_, anchor_, kSegmentsPerCheckpoint * options.log.segment_bytes,
                      [this] { return save(); }),
        purger_(context_, anchor_, purged),
        carrier_(env, std::move(carried), std::bind_front(&Storage::pass_on, this)) {
    index_->on_upcoming([&log = *log_](std::span<const Location> records) { log.prefetch(records); });
  }

  void receive(Address from, const Message& message) override {
    if (message.type == Replicate::kType && !standstill_) return on_replicate(from, message.body);
    if (keeper_.receive(from, message)) return;
    if (tell_what_it_has_seen(env_, feed_.state(), anchor_.seen(), from, message)) return;
    if (const auto ask = message.as<wire::AskErasureCount>()) return tell_erasure_count(from, *ask);
    if (standstill_) return receive_while_stopped(from, message);
    if (is_bundle(message.type)) return on_bundle(from, message);
    if (const auto forward = message.as<wire::Forward>()) return on_forward(from, *forward);
    if (leftovers_ && leftovers_->receive(from, message)) return take_over_disk();
    if (withheld_ && !withheld_->take_spare(from, message).empty()) return follow_metalog();
    const bool may_be_leaders = role_of(from) == Role::kSequencer || role_of(from) == Role::kRelay;
    if (const auto ask = message.as<wire::AskReading>(); ask && may_be_leaders) {
      if (Replica* replica = find_for(*ask)) replica->on_ask_reading(from, *ask);
      return;
    }
    if (const auto ask = message.as<wire::AskBoundary>(); ask && may_be_leaders) {
      if (Replica* replica = find_for(*ask)) replica->on_ask_boundary(from, *ask);
      return;
    }
    if (const auto cut = message.as<wire::Witness>()) return witness_.on_request(from, *cut);
    if (const auto refill = message.as<wire::Refill>()) return on_refill(*refill);
    if (const auto pull = message.as<BackupPull>()) {
      if (Replica* replica = find_for(*pull)) replica->on_backup_pull(from, *pull);
      return;
    }
    if (const auto pull = message.as<BackupPullErased>()) {
      if (Replica* replica = find_for(*pull)) replica->on_backup_pull(from, *pull);
      return;
    }
    if (!feed_.receive(from, message) && is_stamped_by(message, feed_.state()))
      pass_to_replica(from, message);
  }

  void lost(Address peer) override { feed_.lost(peer); }

  Time poll() override {
    if (registered_) keeper_.follow(feed_.state());
    context_.next_turn = keeper_.poll();
    if (standstill_) return poll_while_stopped();
    if (registered_) {
      if (owner_.version() < feed_.state().version()) label_folder();
      if (owner_.version() >= kSecondClusterVersion) log_->keep_outline();
      checkpointer_.note_progress();
      context_.anchored_erasures = std::max(anchor_.erasures(), context_.purged);
      if (tail_check_) {
        const bool may_write = tail_check_->poll();
        if (log_->unread_file() && tail_check_->has_found_a_lack())
          return stop_for(*log_->unread_file(), at_stake());
        if (may_write) allow_writes();
      }
      if (is_stuck_read_only()) context_.wake_at(returned_files_.poll());
      // A segment that was given up is being fetched again, and its batches have not been read back.
      if (given_up_.any() && !withheld_ && !log_->is_read_only() && !log_->has_wide_damage())
        given_up_.remove();
      poll_replicas();
      if (held_disk_.has_orphans() && !withheld_) review_orphans();
      if (!withheld_) purger_.poll(given_up_.any());
      // The first checkpoint removes the files of an index that couldn't be opened.
      if (!withheld_ || !index_->checkpoint_state().empty()) checkpointer_.poll();
      context_.wake_at(page_store_.poll());
      if (std::exchange(context_.awaits_anchor, false)) anchor_.hurry();
      const bool knows_its_end = !log_->is_read_only() && log_->is_hardened();
      context_.wake_at(anchor_.poll(feed_.state(), knows_its_end ? log_->synced() : anchor_.synced_log()));
    }
    witness_.poll(anchor_.seen().incarnation);
    if (leftovers_) context_.wake_at(leftovers_->poll());
    if (withheld_) context_.wake_at(withheld_->poll());
    context_.wake_at(log_->poll());
    index_->keep_more(log_->borrowed_bytes() / kBytesForAPosting);
    context_.wake_at(index_->poll());
    context_.wake_at(held_disk_.poll());
    if (log_->bad_file()) return stop_for(*log_->bad_file(), at_stake());
    if (index_->bad_file())
      return stop_for(*index_->bad_file(), is_trimmed(*log_) ? at_stake() : AtStake::kNone);
    context_.wake_at(carrier_.poll(feed_.state(), owner_));
    report();
    context_.wake_at(feed_.poll());
    return context_.next_turn;
  }

  bool hand_over() override {
    if (!std::exchange(leaving_, true)) report_at_ = {};
    return std::ranges::none_of(hosted_, [&](const Hosted& hosted) {
      return hosted.replica->is_primary() && feed_.state().shard(hosted.shard).replicas.size() > 1;
    });
  }

  Tenure tenure(Address loop) const override { return feed_.state().tenure(loop); }

  bool has_extra_work() const override { return replica_watch_.is_unsettled(env_.now); }

  void describe(Health& health) const override {
    uint64_t primaries = 0;
    uint64_t lag = 0;
    uint64_t kept_outcomes = 0;
    uint64_t open_links = 0;
    uint64_t completions = 0;
    for (const Hosted& hosted : hosted_) {
      primaries += hosted.replica->is_primary() ? 1 : 0;
      lag += hosted.replica->lag();
      kept_outcomes += hosted.replica->kept_outcomes();
      open_links += hosted.replica->open_links();
      completions += feed_.state().shard(hosted.shard).links.completions.size();
    }
    const Counters& counters = context_.counters;
    health.gauge("storage_replicas", "Shards that have a replica here.", hosted_.size());
    health.gauge("storage_primaries", "Shards that have their primary here.", primaries);
    health.gauge("storage_lag_entries", "Ordered entries that are not settled here yet.", lag);
    health.counter("storage_appended_records_total", "Records given an offset.", counters.appended);
    health.counter("storage_refused_appends_total", "Appends refused for load or space.", counters.refused);
    health.counter("storage_passed_appends_total", "Appends passed on to primaries, as a gateway.",
                   gateway_.passed());
    health.counter("storage_passed_fetches_total", "Fetches that primaries answered for it, as a gateway.",
                   gateway_.passed_answers());
    health.counter("storage_deferred_requests_total", "Requests that waited for their tenant's turn.",
                   intake_.deferred());
    health.counter("storage_background_seconds_total", "Time charged for copies and passes.",
                   context_.background.spent());
    health.counter("storage_fetches_total", "Fetches received.", counters.fetches);
    health.counter("storage_held_fetches_total", "Fetches that waited for a cut or the disk.",
                   counters.fetches_held);
    health.counter("storage_pulled_bytes_total", "Bytes copied from peers to catch up.",
                   counters.pulled_bytes);
    health.counter("storage_links_total", "Links given an offset.", counters.links);
    health.gauge("storage_open_links", "Links whose outcomes aren't ordered yet.", open_links);
    health.gauge("storage_completions", "Appends whose numbers the metalog keeps for links here.",
                 completions);
    health.gauge("storage_kept_fates", "Appends whose numbers an older version's links may still ask for.",
                 kept_outcomes);
    health.counter("storage_given_up_attempts_total", "Attempts whose links were given up.",
                   counters.attempts_given_up);
    health.gauge("storage_queued_fetches", "Fetches that wait for their turn at the disk.",
                 context_.disk_line.size());
    health.gauge("storage_queued_batches", "Batches whose links wait for their turn.",
                 context_.link_line.size());
    page_memory_.describe(health);
    page_store_.describe(health);
    held_disk_.describe(health);
    purger_.describe(health);
    log_->describe(health);
    index_->describe(health);
    if (!keeper_.problem().empty()) health.problem = keeper_.problem();
    if (!anchor_.problem().empty()) health.problem = anchor_.problem();
    if (congestion_.stuck()) health.problem = "its disk hangs";
    if (log_->full()) health.problem = "the disk is full";
    if (is_stuck_read_only()) health.problem = tail_check_->problem();
    if (!registered_) health.problem = "the sequencers have yet to register this boot";
    if (feed_.state().index() != MetaIndex() && !feed_.state().may_serve())
      health.problem = kAwaitsSecondVersion;
    if (carrier_.is_under_way(feed_.state())) health.problem = "it is passing on what its restore has found";
    if (withheld_) health.problem = withheld_->problem();
    if (leftovers_) health.problem = leftovers_->problem();
    if (standstill_) health.problem = standstill_->problem();
    if (!feed_.connected()) health.problem = feed_.outage();
  }

 private:
  struct Hosted {
    ShardId shard = 0;
    std::unique_ptr<Replica> replica;
    wire::ShardReport reported;
    Time repeated_until{};
  };

  Replica* find(ShardId shard) const { return scheduler_.find(shard); }
  Replica* wake(ShardId shard) {
    scheduler_.wake(shard);
    return find(shard);
  }

  void label_folder() {
    if (const Member* member = feed_.state().member_at(env_.self))
      owner_.write_label(member->name, feed_.state().version());
  }

  AtStake at_stake() const { return at_stake_in(owner_, anchor_); }

  bool is_stuck_read_only() const { return tail_check_ && tail_check_->is_overdue(); }

  void allow_writes() {
    tail_check_.reset();
    for (const Hosted& hosted : hosted_) hosted.replica->drop_unvouched();
    log_->allow_writes();
    scheduler_.wake_all();
  }

  Time stop_for(const Failure& failure, AtStake at_stake) {
    standstill_.emplace(env_, feed_, failure, at_stake);
    return poll_while_stopped();
  }

  // The leader repeats the offer. The loop serves on while its peers read, so they can mend damage from it.
  void on_refill(const wire::Refill& refill) {
    if (refill.boot != env_.boot || !report_.would_fit) return;
    if (!refill_check_) refill_check_.emplace(env_, feed_);
    for (const Hosted& hosted : hosted_)
      refill_check_->require(hosted.shard, {Offset(), log_->span(hosted.shard).end});
    refill_check_->poll();
    if (!refill_check_->has_passed()) return;
    standstill_.emplace(env_, feed_,
                        Failure{"the disk is full, but a new copy of its shards would fit", ENOSPC},
                        AtStake::kPlaced);
  }

  void tell_erasure_count(Address engine, const wire::AskErasureCount& ask) {
    const State& state = feed_.state();
    if (!registered_) return;
    env_.send(engine, wire::TellErasureCount{ask, state.incarnations().current(), state.members_index(),
                                             state.erasures().count()});
  }

  void receive_while_stopped(Address from, const Message& message) {
    standstill_->receive(from, message);
    feed_.receive(from, message);
  }

  Time poll_while_stopped() {
    const Time next = standstill_->poll();
    return std::min({next, feed_.poll(), keeper_.poll()});
  }

  void on_replicate(Address from, Bytes body) {
    Replicate message;
    if (role_of(from) != Role::kStorage || !take(body, message) || !body.empty() ||
        message.stamp != stamp_of(feed_.state()))
      return;
    if (Replica* replica = find(message.batch.shard)) replica->on_replicate(message);
    scheduler_.note_progress(message.batch.shard);
    has_users_ |= !message.batch.entries.empty();
  }

  void pass_to_replica(Address from, const Message& message) {
    ShardId shard = 0;
    Bytes body = message.body;
    if (role_of(from) != Role::kStorage || !take(body, shard) || find(shard) == nullptr) return;
    if (tail_check_) tail_check_->receive(from, message);
    if (refill_check_) refill_check_->receive(from, message);
    wake(shard)->receive(from, message);
  }

  void on_forward(Address from, const wire::Forward& forward) {
    if (forward.to != env_.self) return gateway_.pass_forward(from, forward);
    if (forward.incarnation != feed_.state().incarnations().current_in_short()) return;
    if (role_of(from) != Role::kClient) pass_to_replica(forward.from, {forward.type, forward.body});
  }

  void on_bundle(Address from, const Message& message) {
    has_users_ = true;
    if (message.type == wire::Fetch::kType && gateway_.serves_rack_of(from)) {
      if (role_of(from) == Role::kRelay) asking_relay_ = from;
      context_.link_router.note_asker(from);
    }
    if (message.type == wire::Fetch::kType) {
      return fetches_.add(from, message, [&](wire::Fetch& fetch) {
        if (is_current(fetch) && find(fetch.shard) != nullptr) return !intake_.defers(from, fetch);
        Fetcher::refuse(context_, from, fetch);
        return false;
      });
    }
    message.for_each<wire::ShardAppend>([&](wire::ShardAppend append) {
      if (append.primary != env_.self) return gateway_.pass_append(from, append);
      if (find(append.shard) == nullptr || !intake_.defers(from, append)) on_request(from, append);
    });
    if (role_of(from) != Role::kStorage) return;
    message.for_each<wire::ShardAppendReply>([&](const auto& reply) { gateway_.pass_reply(reply); });
    message.for_each<wire::FetchReply>([&](const auto& reply) { gateway_.pass_reply(reply); });
  }

  void on_request(Address from, const wire::Fetch& fetch) { fetches_.add(from, fetch); }

  void on_request(Address from, const wire::ShardAppend& append) {
    if (Replica* replica = find_for(append)) return replica->on_append(from, append);
    env_.send(from, wire::ShardAppendReply{append.route, wire::AppendStatus::kNotPrimary});
  }

  // An engine that has outlived a restore would read the answer against a history that is gone.
  bool is_current(const auto& request) const {
    return request.incarnation == feed_.state().incarnations().current_in_short();
  }
  Replica* find_for(const auto& request) { return is_current(request) ? wake(request.shard) : nullptr; }

  // Cuts ride for free on the frames that such a relay sends here anyway.
  bool is_gateway_of(const Member& /*relay*/, Address loop) const {
    const State& state = feed_.state();
    const Gateways gateways(state, loop, env_.tuning.gateways_from_relays);
    for (ShardId shard = 0; shard < state.shard_count(); ++shard) {
      if (gateways.to(state.shard(shard)) == env_.self) return true;
    }
    return false;
  }

  void on_entry(const Change& change) override {
    for (const entry::Advance& advance : change.advances) scheduler_.note_progress(advance.shard);
    for (const LinkedRecords& linked : change.linked) scheduler_.note_progress(linked.shard);
    if (!change.only_cut || !replaces_) follow_metalog();
    if (!change.only_cut && feed_.state().is_forgetting()) report_at_ = {};
    if (std::exchange(seen_erasures_, feed_.state().erasures().count()) != seen_erasures_) report_erasure();
  }
  // Its call waits until a replica has reported it. One shard's replicas are enough for that.
  void report_erasure() {
    const State& state = feed_.state();
    if (seen_erasures_ > state.erasures().compacted() &&
        placed_here(state.home_of(state.erasures().at(seen_erasures_).tag)))
      busy_report_at_ = {};
  }
  void on_snapshot() override { follow_metalog(); }
  void on_new_upstream() override { report_all_soon(); }
  void report_all_soon() {
    report_at_ = {};
    sweeps_.hurry(env_.now);
  }

  // The disk is left alone until the metalog names this boot. From then on the state is newer than
  // anything that an earlier boot saw, so it can judge what the disk holds.
  void follow_metalog() {
    const State& state = feed_.state();
    replica_watch_.follow(state, env_.now);
    const BootId named = state.boot_of(env_.self);
    if (const auto objection = anchor_.objection(state, named == env_.boot, witness_.synced()))
      return env_.halt(*objection);
    if (standstill_ && named == retired(env_.boot)) return;
    if (named != env_.boot) {
      if (registered_ || leftovers_) {
        return named == BootId{} ? env_.reboot("the metalog no longer names this boot")
                                 : env_.halt(kDisplaced);
      }
      if (std::exchange(replaces_, named) != named) report_all_soon();
      return;
    }
    // A restored metalog may name the boot that this one replaced, and must not take this one back.
    replaces_ = env_.boot;
    if (standstill_ || !state.may_serve()) return;
    if (registered_) return follow_placement({});
    if (const auto mismatch = mismatch_of_loops()) return env_.halt(*mismatch);
    std::vector<ShardId> unplaced = unplaced_on_disk();
    if (at_stake() == AtStake::kPlaced) unplaced.clear();
    std::vector<UnfitShard> unfit = unfit_on_disk();
    for (const auto& [shard, flaw, base] : unfit) {
      if (state.shard(shard).replicas.size() > 1) continue;
      return env_.halt(text("its copy of shard ", shard, " ", flaw,
                            ", and there is no other replica: put its files back, "
                            "or restore the cluster from a backup"));
    }
    // Peers may be waiting for this loop's sound shards, just as it waits for theirs.
    if (unplaced.empty() && (unfit.empty() || !purger_.has_missed_erasures())) {
      if (!unfit.empty()) withheld_.emplace(env_, feed_, std::move(unplaced), std::move(unfit));
      return take_over_disk();
    }
    if (!leftovers_) leftovers_.emplace(env_, feed_, std::move(unplaced), std::move(unfit));
  }

  std::optional<std::string> mismatch_of_loops() const {
    const Member& member = *feed_.state().member_at(env_.self);
    const auto configured = std::ranges::find(configured_, member.name, &Member::name);
    if (configured == configured_.end() || configured->loops == member.loops) return std::nullopt;
    return text("it is configured with ", int{configured->loops}, " loops, but joined the cluster with ",
                int{member.loops}, ": a storage node's loops are fixed");
  }

  std::vector<ShardId> shards_on_disk() const {
    std::vector<ShardId> shards = log_->shards();
    for (const SavedReplica& replica : checkpointer_.saved()) {
      if (replica.replica_log.settled.length > Offset()) shards.push_back(replica.shard);
    }
    return shards;
  }

  std::vector<UnfitShard> unfit_on_disk() const {
    const std::vector<SavedReplica> saved = checkpointer_.saved();
    std::vector<UnfitShard> unfit;
    for (const ShardId shard : shards_on_disk()) {
      const auto replica = std::ranges::find(saved, shard, &SavedReplica::shard);
      Offset base = log_->span(shard).begin;
      if (replica != saved.end() && !replica->truncation_points.empty())
        base = std::max(base, replica->truncation_points.front().extent.length);
      const bool is_indexed = replica != saved.end() && matches_log(*log_, *replica);
      if (is_outdated(shard)) {
        unfit.push_back({shard, "has missed erasures", base});
      } else if (placed_here(shard) && log_->span(shard).begin > Offset() && !is_indexed) {
        unfit.push_back({shard, "has a trimmed log and no index for it", base});
      } else if (placed_here(shard) && log_->span(shard).end < base && !is_indexed) {
        unfit.push_back({shard, "has lost its trimmed log", base});
      }
    }
    return unfit;
  }

  std::vector<ShardId> unplaced_on_disk() const {
    std::vector<ShardId> shards = shards_on_disk();
    std::erase_if(shards, [this](ShardId shard) { return placed_here(shard); });
    return shards;
  }

  void take_over_disk() {
    const State& state = feed_.state();
    // It is about to halt or reboot.
    if (state.boot_of(env_.self) != env_.boot) return;
    CHECK(!registered_ && hosted_.empty());
    registered_ = true;
    leftovers_.reset();
    page_store_.take_over(state, context_.purged);
    if (purger_.has_missed_erasures()) page_store_.discard_all();
    for (const ShardId shard : unplaced_on_disk()) discard_unless_placed(shard);
    std::vector<SavedReplica> saved = checkpointer_.saved();
    for (const UnfitShard& unfit : unfit_on_disk()) {
      if (is_outdated(unfit.shard)) discard(unfit.shard);
      std::erase_if(saved, [&](const SavedReplica& replica) { return replica.shard == unfit.shard; });
    }
    follow_placement(saved);
    std::vector<ShardId> unsettled;
    for (const Hosted& hosted : hosted_) {
      if (hosted.replica->lag() > 0) unsettled.push_back(hosted.shard);
    }
    for (const UnfitShard& unfit : withheld()) unsettled.push_back(unfit.shard);
    if (log_->is_read_only()) tail_check_.emplace(context_, unsettled);
  }

  // A shard's only replica may have erased data, but it also has all the rest.
  bool is_outdated(ShardId shard) const {
    return purger_.has_missed_erasures() && placed_here(shard) &&
           feed_.state().shard(shard).replicas.size() > 1;
  }

  std::vector<UnfitShard> withheld() const {
    return withheld_ ? withheld_->unfit() : std::vector<UnfitShard>();
  }
  bool is_withheld(ShardId shard) const {
    return withheld_ && std::ranges::count(withheld_->unfit(), shard, &UnfitShard::shard) > 0;
  }

  void follow_placement(const std::vector<SavedReplica>& saved) {
    for (const UnfitShard& unfit : withheld()) {
      if (discard_unless_placed(unfit.shard)) withheld_->forget(unfit.shard);
    }
    if (withheld().empty()) withheld_.reset();
    for (size_t shard = 0; shard < feed_.state().shard_count(); ++shard) {
      if (placed_here(shard) && find(shard) == nullptr && !is_withheld(shard)) add_replica(shard, saved);
    }
    std::erase_if(hosted_, [&](const Hosted& hosted) { return discard_unless_placed(hosted.shard); });
    std::vector<Replica*> replicas;
    for (const Hosted& hosted : hosted_) {
      hosted.replica->follow_epoch();
      replicas.push_back(hosted.replica.get());
    }
    scheduler_.assign(replicas);
    footprint_.limit_segments(hosted_.size());
  }

  bool placed_here(ShardId shard) const {
    const State& state = feed_.state();
    return shard < state.shard_count() && state.shard(shard).has_replica(env_.self);
  }

  void add_replica(ShardId shard, const std::vector<SavedReplica>& saved) {
    const auto found = std::ranges::find(saved, shard, &SavedReplica::shard);
    hosted_.push_back(
        {shard, std::make_unique<Replica>(context_, shard, found != saved.end() ? &*found : nullptr)});
    anchor_.hurry();
  }

  bool discard_unless_placed(ShardId shard) {
    if (!placed_here(shard)) discard(shard);
    return !placed_here(shard);
  }

  void discard(ShardId shard) {
    CHECK(registered_);  // Only then is the State newer than all that the disk has seen.
    drop_from_index(*index_, shard);
    page_store_.discard(shard);
    log_->reset(shard, {});
    log_->drop_remnant(shard);
    context_.request_checkpoint();
  }

  // Only the index says which shard a held file is of, so each orphan waits for all of them.
  void review_orphans() {
    if (std::ranges::any_of(hosted_, &Replica::may_need_orphans, &Hosted::replica)) return;
    held_disk_.give_up_orphans();
    context_.request_checkpoint();
  }

  std::vector<SavedReplica> save() const {
    std::vector<SavedReplica> saved;
    if (withheld_) saved = checkpointer_.saved();
    std::erase_if(saved, [this](const SavedReplica& replica) { return !is_withheld(replica.shard); });
    for (const Hosted& hosted : hosted_) {
      if (auto replica = hosted.replica->save()) saved.push_back(std::move(*replica));
    }
    return saved;
  }

  void poll_replicas() {
    std::swap(from_self_, context_.to_self);
    Message message;
    for (Bytes stream = from_self_.view(); take_message(stream, message) == Framing::kWhole;) {
      receive(env_.self, message);
    }
    from_self_.clear();
    const Time lines_due = intake_.serve([this](Address from, const Intake::Request& deferred) {
      std::visit([&](const auto& request) { on_request(from, request); }, deferred);
    });
    context_.wake_at(lines_due);
    context_.background.begin_turn(env_.now, users(lines_due != kNever || context_.disk_line.size() > 0),
                                   replica_watch_.has_newcomers());
    is_sweeping_ = report_at_ <= env_.now && sweeps_.is_due(env_.now);
    if (is_sweeping_) scheduler_.wake_all();
    context_.pull_window.poll(log_->durable_position(), env_.now);
    scheduler_.begin_turn();
    fetches_.serve();
    scheduler_.end_turn();
    context_.wake_at(context_.link_router.poll());
    if (context_.pull_window.has_room()) context_.wake_at(context_.background.ready_at());
    if (context_.link_line.advance()) context_.wake_at(env_.now);
    if (!context_.disk_line.advance() || !context_.to_self.empty()) context_.wake_at(env_.now);
  }

  Background::Users users(bool are_in_line) {
    using Users = Background::Users;
    const bool have_come = std::exchange(has_users_, false);
    if (are_in_line || (have_come && env_.queue_delay.get() > kNoticeableWait)) return Users::kWaiting;
    return have_come ? Users::kServed : Users::kAbsent;
  }

  // A report takes the first frame that leaves toward the leader. In a large cluster the leader can take few
  // of them, so under load that is mostly an answer to a relay. Zero if none leaves in this turn.
  Address way_to_leader() {
    const Address usual = feed_.upstream().toward_leader();
    const Address asker = std::exchange(asking_relay_, Address());
    if (!context_.due(feed_.next_report())) return {};
    if (asker != Address() && (role_of(usual) == Role::kRelay || env_.now < env_.frames.ready_at(usual)))
      return asker;
    return context_.due(env_.frames.ready_at(usual)) ? usual : Address();
  }

  void pass_on(const wire::Carried& carried) {
    const Address way = feed_.upstream().toward_leader();
    if (way != Address() && !carried.is_empty()) env_.send(way, carried);
  }

  void report() {
    congestion_.poll();
    context_.rations.poll(has_tenants_);
    // A loop that hears no cuts is no use as a primary, and its silence says so.
    if (!replaces_ || leftovers_ || !feed_.connected()) return;
    // The first report has it registered, and then it could give data that its old folder knew to be erased.
    if (carrier_.is_under_way(feed_.state())) return;
    const bool all = context_.due(report_at_);
    const Address way = all ? feed_.upstream().toward_leader() : way_to_leader();
    if (way == Address()) return;
    report_.shards.clear();
    report_.closed.clear();
    // A heartbeat repeats what has changed of late, since a report may be lost. The turn of a sweep has
    // polled every replica, so it finds them all among these.
    for (size_t place = 0; all && place < hosted_.size(); ++place) {
      if (env_.now < hosted_[place].repeated_until) scheduler_.note_changed(place);
    }
    scheduler_.take_changed([&](size_t place) {
      Hosted& hosted = hosted_[place];
      wire::ShardReport now = hosted.replica->report();
      now.damaged |= congestion_.stuck();
      if (is_outdated(hosted.shard)) now.durable = {};  // A restart would discard it again.
      const bool moved = now.epoch != hosted.reported.epoch || now.durable != hosted.reported.durable;
      if (moved) busy_until_ = env_.now + kBusyFor;
      if (now != hosted.reported) hosted.repeated_until = env_.now + Sweeps::kRepeatFor;
      if (all || moved) report_.shards.push_back(hosted.reported = now);
      if (const auto closed = all ? hosted.replica->closed_links() : std::nullopt)
        report_.closed.push_back(*closed);
    });
    CHECK(!is_sweeping_ || report_.shards.size() == hosted_.size());
    if (!all && report_.shards.empty() && env_.now < busy_report_at_)
      return context_.wake_at(busy_report_at_);
    // Only a short silence shows the leader a short stall, and an idle loop's stalls harm no one.
    report_.busy = env_.now < busy_until_;
    busy_report_at_ = report_.busy ? env_.now + wire::kBusyReportInterval : kNever;
    context_.wake_at(busy_report_at_);
    report_.replica = env_.self;
    report_.boot = env_.boot;
    report_.replaces = *replaces_;
    report_.applied = feed_.state().index();
    report_.incarnation = feed_.state().incarnations().current();
    report_.leaving = leaving_;
    report_.anchored = anchor_.seen().index;
    report_.disk_hangs = congestion_.stuck() || is_stuck_read_only();
    // A copy that didn't fit is deleted at once, but the leader must still give that newcomer up.
    if (is_sweeping_)
      lacks_room_for_a_copy_ =
          std::ranges::any_of(hosted_, &Replica::is_newcomer_without_room, &Hosted::replica);
    report_.disk_full = log_->full() || lacks_room_for_a_copy_;
    if (all && registered_) report_.would_fit = refill_estimate_.would_fit();
    report_.has_replaced_data = has_replaced_data_();
    report_.stored_bytes = log_->stored_bytes();
    report_.kept = all ? std::optional(footprint_.kept()) : std::nullopt;
    report_.kept_as_of = footprint_.measured_at();
    report_.untrimmable =
        all ? std::optional(wire::Untrimmable{held_disk_.live_bytes(), index_->marker_bytes()})
            : std::nullopt;
    // Until then the count hasn't been compared with the metalog's.
    report_.purged = all && registered_ ? std::optional(context_.purged) : std::nullopt;
    // A new boot's comes before the report that makes it a candidate.
    if (registered_) warmth_gauge_.tell(way);
    feed_.send_report(report_, way, all);
    if (feed_.state().version() >= kThirdClusterVersion) strain_gauge_.tell(way);
    if (all && registered_) room_gauge_.tell(way);
    if (all) answer_forgetting(way);
    if (is_sweeping_) sweeps_.note_done(env_.now, hosted_.size());
    if (all) context_.wake_at(report_at_ = env_.now + wire::kReportInterval);
  }

  void answer_forgetting(Address way) {
    if (!feed_.state().is_forgetting()) return;
    wire::ReadyToForget ready{env_.self, env_.boot, feed_.state().term(), feed_.state().coming_forgetting()};
    for (const Hosted& hosted : hosted_) {
      if (hosted.replica->delays_forgetting()) ready.except.push_back(hosted.shard);
    }
    env_.send(way, ready);
  }

  Env& env_;
  const std::vector<Member> configured_;
  const std::function<bool()> has_replaced_data_;
  const uint64_t capacity_bytes_;
  const bool has_tenants_;
  FolderOwner owner_;
  const std::unique_ptr<Log> log_;
  const std::unique_ptr<Index> index_;
  Feed feed_;
  ReplicaWatch replica_watch_;
  PageMemory page_memory_;
  HeldDisk held_disk_;
  PageStore page_store_;
  Intake intake_;
  StrainGauge strain_gauge_{env_, intake_};
  Context context_;
  Anchor anchor_;
  Witness witness_{env_};
  Keeper keeper_{env_};
  Checkpointer checkpointer_;
  Purger purger_;
  Carrier carrier_;
  std::optional<Leftovers> leftovers_;    // While the whole loop waits to hear that they are spare.
  std::optional<Leftovers> withheld_;     // Unfit shards that wait alone, with no replica.
  std::optional<Standstill> standstill_;  // Once there is one, the loop only follows the metalog.
  Gateway gateway_{env_};
  Congestion congestion_{context_};
  std::optional<TailCheck> tail_check_;  // While the log is read-only.
  std::optional<ReadBack> refill_check_;
  Footprint footprint_{context_, [this](ShardId shard, Offset end) {
                         return find(shard) != nullptr ? find(shard)->trimmed_from(end) : SeqNum();
                       }};
  RefillEstimate refill_estimate_{context_, [this](ShardId shard) {
                                    return find(shard) != nullptr ? find(shard)->peers_begin() : Offset();
                                  }};
  RoomGauge room_gauge_{context_, capacity_bytes_, [this](ShardId shard) {
                          return find(shard) != nullptr ? find(shard)->held_bytes() : 0;
                        }};
  WarmthGauge warmth_gauge_{
      context_, [this](ShardId shard) { return find(shard) != nullptr && find(shard)->is_copying_pages(); }};
  std::optional<BootId> replaces_;
  GivenUpFiles given_up_{env_};
  ReturnedFiles returned_files_{env_};
  bool registered_ = false;
  bool leaving_ = false;
  bool has_users_ = false;  // Requests or their entries have come in this turn.
  bool lacks_room_for_a_copy_ = false;
  std::vector<Hosted> hosted_;
  Scheduler scheduler_{context_};
  FetchBatch fetches_{context_, scheduler_};
  Buffer from_self_;
  wire::Report report_;
  Time report_at_{};
  Time busy_report_at_ = kNever;
  Time busy_until_{};
  Sweeps sweeps_;
  bool is_sweeping_ = false;  // In this turn.
  uint64_t seen_erasures_ = 0;
  Address asking_relay_{};  // One that is answered in this turn.
};

}  // namespace
}  // namespace storage

std::unique_ptr<Actor> make_storage(Env& env, const StorageOptions& options) {
  using storage::AtStake;
  auto anchor = storage::Anchor::read(env);
  const auto owner = FolderOwner::read(env);
  const auto unopened = [&](const Failure& failure, bool recomputable = false) {
    const AtStake shards = owner && anchor ? storage::at_stake_in(*owner, *anchor) : AtStake::kAll;
    return storage::make_unopened(env, options, failure, anchor, recomputable ? AtStake::kNone : shards);
  };
  if (!owner) return unopened(owner.failure());
  if (!anchor) return storage::make_unanchored(env, options, anchor);
  const Result<storage::Permit> permit = storage::apply_permit(env.disk());
  if (!permit) return unopened(permit.failure());
  const bool has_loss = *permit != storage::Permit::kNone;
  LogOptions log_options = options.log;
  log_options.keeps_remnants = owner->version() >= kSecondClusterVersion;
  auto log = Log::open(env, log_options, has_loss ? kWhateverIsLeft : anchor->synced_log());
  if (!log) return unopened(log.failure());
  if (const Status used = has_loss ? storage::remove_permit(env.disk()) : Status(); !used)
    return unopened(used.failure());
  const bool is_trimmed = storage::is_trimmed(**log);
  auto index = Index::open(env, options.index,
                           is_trimmed ? Index::Remains::kKeepUntilCheckpoint : Index::Remains::kRemove);
  if (!index) return unopened(index.failure(), !is_trimmed);
  const auto purged = storage::load_purged(env);
  if (!purged) return unopened(purged.failure());
  auto carried = load_carried(env);
  if (!carried) return unopened(carried.failure());
  if (*permit >= storage::Permit::kCutLog) (*log)->allow_writes();
  return std::make_unique<storage::Storage>(env, options, *owner, std::move(*anchor), *purged,
                                            std::move(*carried), std::move(*log), std::move(*index));
}

}  // namespace metalog

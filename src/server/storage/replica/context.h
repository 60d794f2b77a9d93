// What the replicas of one storage loop share.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "server/ordering/feed.h"
#include "server/ordering/note_tags.h"
#include "server/storage/background.h"
#include "server/storage/catch_up/paused_streams.h"
#include "server/storage/catch_up/pull_window.h"
#include "server/storage/erase/redaction.h"
#include "server/storage/holds/bulk_reader.h"
#include "server/storage/holds/held_disk.h"
#include "server/storage/index/index.h"
#include "server/storage/links/link_line.h"
#include "server/storage/links/link_router.h"
#include "server/storage/links/link_stalls.h"
#include "server/storage/log/log.h"
#include "server/storage/rations.h"
#include "server/storage/reads/disk_line.h"
#include "server/storage/replica/known_owners.h"
#include "server/storage/replica/stamp.h"
#include "server/storage/trim/pass_plan.h"

namespace metalog::storage {

class Intake;
class PageMemory;
class PageStore;

struct Counters {
  uint64_t appended = 0;
  uint64_t logged_bytes = 0;
  uint64_t refused = 0;
  uint64_t fetches = 0;
  uint64_t fetches_held = 0;
  uint64_t pulled_bytes = 0;
  uint64_t links = 0;
  uint64_t attempts_given_up = 0;
};

// A workflow's notes are indexed under this tag too, for its dispatcher.
struct NoteTag {
  std::string text;
  TagKey key;
};

struct Context {
  const State& state() const { return feed.state(); }
  TagHasher hasher() const { return state().hasher(env.cluster); }
  uint32_t further_hash(const RecordView& record) const {
    return further_id_hashes(key_of(record.tag), id_hash(env.cluster, record.id)).hash;
  }
  TagKey key_of(Bytes tag) const { return hasher()(tag); }
  ShardId home_of(Bytes tag) const { return state().home_of_slot(slot_of(env.cluster, tag)); }
  const NoteTag& note_tag(ShardId shard) {
    if (all_note_tags.empty()) {
      for (const std::string& tag : note_tags(env.cluster, state()))
        all_note_tags.push_back({tag, key_of(tag)});
    }
    return all_note_tags.at(shard);
  }
  Redactor redactor() const { return {state().erasures(), hasher()}; }
  bool is_purging() const { return purged < state().erasures().count(); }
  // For a record or a link that was read from this loop's files. After a purge, its mark says it all.
  bool is_erased(const Entry& entry, SeqNum seq) const {
    return is_purging() ? redactor().is_erased(entry, seq) : entry.erased;
  }
  // Whether the batch, once redacted, may be written. Its zeros must not meet a metalog that was restored to
  // a point before their erasure. If not, the anchor is saved soon.
  bool may_write_redacted(const Batch& batch) {
    const bool waits = redactor().needs_later_than(anchored_erasures, batch);
    awaits_anchor |= waits;
    return !waits;
  }
  // Changes whenever a lookup that had to wait is worth repeating.
  uint64_t loads_finished() const;

  template <class T>
  void send(Address to, const T& message) {
    append_stamped(to == env.self ? to_self : env.outbox.stream_to(to), message, state());
  }
  // For a message about links, to a replica of `shard`. Returns the way that it took.
  template <class T>
  Way send(Address to, ShardId shard, Way way, const T& message) {
    if (way == Way::kRiding && link_router.ride(to, shard, message)) return Way::kRiding;
    send(to, message);
    return Way::kDirect;
  }

  // Whether work that no user waits for may go on in this turn. If not, asks for a turn when it may.
  bool may_work_in_background() {
    if (!background.may_work()) wake_at(background.ready_at());
    return background.may_work();
  }
  // Charges it to that share.
  void in_background(auto work) {
    const Time began = env.read_clock();
    work();
    background.spend(env.read_clock() - began);
  }

  // Asks for a turn no later than `time`. It holds for one turn.
  void wake_at(Time time) { next_turn = std::min(next_turn, time); }
  // Whether `time` has come. If not, asks for a turn then.
  bool due(Time time) {
    if (time > env.now) wake_at(time);
    return time <= env.now;
  }

  // Asks for a checkpoint of how things stand now. It is durable once `checkpoints_done` reaches the result.
  uint64_t request_checkpoint() { return checkpoints_wanted = checkpoints_begun + 1; }

  Env& env;
  Feed& feed;
  Log& log;
  Index& index;
  PageMemory& page_memory;
  HeldDisk& held_disk;
  PageStore& page_store;
  Intake& intake;
  uint64_t id_grace_records = 0;  // These three are as in StorageOptions.
  Duration chosen_ids_age{};
  bool checks_short_paths = false;
  PassPlan pass_plan;
  Rations rations{log};
  DiskLine disk_line{log};
  BulkReader bulk_reader{log};
  LinkRouter link_router{env, feed};
  LinkLine link_line;
  LinkStalls link_stalls{feed.state()};
  boost::unordered_flat_map<ShardId, Age>
      newest_linked;  // The append that each home last put a link here for.
  Background background;
  PullWindow pull_window;
  PausedStreams paused_streams;
  Counters counters;
  KnownOwners known_owners;
  std::vector<NoteTag> all_note_tags;  // By shard. Finding any takes finding all, so the replicas share them.
  Buffer to_self;                      // Messages between shards of this loop.
  Glance glance;                       // Room for one,
  Buffer items;                        // and for the records of one answer.
  std::vector<TaggedPosting> settled_postings;  // Room for those of one batch.
  Time next_turn = kNever;
  // These shards can free space once they have logged some outcomes, or copied their held records.
  std::set<ShardId> trims_awaiting_writes;
  // How far each shard must copy its held records forward before any more of its log can go.
  std::map<ShardId, SeqNum> next_steps;
  size_t moving_passes = 0;  // That rewrite or shift a held file.
  uint64_t checkpoints_wanted = 0;
  uint64_t checkpoints_begun = 0;
  uint64_t checkpoints_done = 0;
  bool reads_hang = false;
  uint64_t anchored_erasures = 0;  // The loop follows no metalog that lacks one of so many.
  bool awaits_anchor = false;      // A batch was refused for that in this turn.
  uint64_t purged = 0;             // The files and the caches have no data of so many erasures.
};

}  // namespace metalog::storage

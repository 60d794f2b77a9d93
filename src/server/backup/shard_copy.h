// Brings a backup's copy of one shard up to date, from any of its replicas.
#pragma once

#include <map>

#include "server/backup/chase.h"
#include "server/backup/job.h"
#include "server/backup/manifest.h"
#include "server/backup/source.h"
#include "server/storage/erase/redaction.h"

namespace metalog::backup {

enum class ChunkKind : uint8_t { kMarkers, kHeld, kLog, kBase };

// Takes a copy's chunks in place of the Env's folder.
class ChunkSink {
 public:
  virtual ~ChunkSink() = default;
  // The piece already ends with this chunk.
  virtual void add(ShardId shard, ChunkKind kind, const Piece& piece, std::string body) = 0;
};

// The chunk's body without erased data. `end` is its piece's, with this chunk.
std::string redacted(ChunkKind kind, Bytes body, Offset end, const storage::Redactor& redactor);
// Once a tag's erasure is compacted, an older call may be ordered again, and must not hide it.
void add_erasure(Erasures& erasures, const Erasure& next, const State& state);

// What the copies of all shards share.
struct Shared {
  void fail(const Failure& why) { failure = failure.value_or(why); }
  Source& source(Address loop) { return sources.try_emplace(loop, env, loop).first->second; }
  // The wait for the rate that follows doesn't count toward the timeout.
  void note_progress();
  // After each change of the State.
  void follow_erasures();
  // Once a second, for a single backup: so many records were appended.
  void note_growth(uint64_t records);
  // Before the copies are polled.
  void look_at_link();

  Env& env;
  const BackupOptions& options;
  const State& state;
  Address own_node{};  // Its replicas are asked first.
  std::map<Address, Source> sources;
  std::map<Address, size_t> first_sources;  // For how many shards a loop was asked first.
  bool quiet = false;                       // Few records are being appended.
  uint64_t growth_bytes_per_second = 0;     // Of the log, for each source.
  uint64_t copied_entry_bytes = 0;
  bool link_is_slow = false;  // Some source is in transit.
  // Those of `state`, with the ones that it has compacted since the copying began.
  Erasures erasures;
  uint64_t erasures_of_sources = 0;  // What was copied may lack the data of so many.
  TagHasher hasher;
  std::shared_ptr<const Erasures> at_cut;  // Null until there is a cut.
  Chase chase{env, options};
  BackupProgress progress;
  Time progressed_at = env.now;
  std::optional<Failure> failure;
};

class ShardCopy {
 public:
  // Adds to what the folder has.
  ShardCopy(Shared& shared, ShardId shard, ShardManifest manifest)
      : shared_(shared), shard_(shard), manifest_(std::move(manifest)), job_(shared.env) {}
  // Copies the log from `from` on, and is of no more use once it lacks markers. Without `from`, it copies the
  // markers of some replica. Either may be destroyed at any time, and keeps only to a fixed rate.
  ShardCopy(Shared& shared, ShardId shard, ChunkSink& sink, std::optional<Offset> from,
            Address first_source = {});
  ShardCopy(const ShardCopy&) = delete;
  ~ShardCopy() { drop_request(); }

  // Empty unless the message may be an answer to a copy.
  static std::optional<ShardId> shard_of(Address from, const Message& message);

  // All that this names is durable or in the sink, and the markers are whole.
  const ShardManifest& manifest() const { return manifest_; }
  // They were copied before the markers, so a cut has all their erasures.
  const std::vector<Marker>& erased_tags() const { return erased_tags_; }
  // Whether it needs nothing but more of the log. A cut counts only if this was so before it was asked for,
  // and has been ever since.
  bool has_markers() const { return stage_ == Stage::kLog; }
  bool is_writing() const { return job_.running(); }
  bool reaches(Offset length) const {
    return has_markers() && !job_.running() && manifest_.end() == length && !first_unredacted();
  }

  bool is_probing() const { return stage_ == Stage::kProbing; }
  // The replica that it asks. The one that gives the markers keeps the log that follows them.
  Address source() const { return source_; }

  void receive(Address from, const Message& message);
  // It copies the log up to `target`, which is an ordered length. Returns when to call it again.
  Time poll(Offset target);
  // In place of `poll`, while the sink takes no more. Its replica then goes on keeping the log for it.
  void remind();

 private:
  enum class Stage {
    kChecking,  // The pieces that the folder had.
    kErased,    // Copies how far tags were erased, if the metalog no longer lists all erasures.
    kProbing,   // Asks a replica whether the log still begins at the copy's base.
    kMarkers,   // Copies the markers for a newer base, and then the held file.
    kLog,
  };

  struct MarkerCopy {
    ShardManifest next;  // With no log. Its held file has the size that is copied.
    std::optional<TagKey> cursor = TagKey{};
    std::vector<Marker> unwritten;
    SeqNum after;        // Those up to this are in pieces that the folder had.
    SeqNum before;       // Every marker is below this.
    uint64_t count = 0;  // Of the replica's, up to the cursor.
    bool has_held = false;
  };

  // Its place in the line of `source_`.
  struct Request {
    Source::Place place = 0;
    Time since;                       // When it lined up or, later, was sent.
    std::optional<uint64_t> sent_at;  // By the count of the source's answers.
  };

  void on_pulled(Address from, const storage::Pulled& pulled, size_t size_bytes);
  void on_markers(Address from, const storage::PulledMarkers& page, size_t size_bytes);
  void on_held(Address from, const storage::PulledHeld& page, size_t size_bytes);
  void on_erased(Address from, const storage::PulledErased& page, size_t size_bytes);
  void check_next_piece();
  // The number of the first piece that may have data which is erased as of the cut.
  std::optional<size_t> first_unredacted() const;
  void redact(size_t number);
  void count_overtaking();
  void begin_anew();
  void end_checking();
  void enter(Stage stage);
  void begin_markers(Address source, const storage::TruncationPoint& base);
  void begin_all_markers();
  bool has_many_outdated_markers() const;
  void end_markers();
  void take_batches(const storage::Pulled& pulled);
  void write(ChunkKind kind, std::vector<Piece>& pieces, std::string body, Offset end);
  void choose_first_source();
  Time poll_request();
  Time give_up_at() const;
  void drop_request();
  void ask();
  void charge(Address from, size_t size_bytes, bool was_read = true);
  void try_elsewhere();

  Shared& shared_;
  const ShardId shard_;
  ShardManifest manifest_;
  Job job_;
  ChunkSink* const sink_ = nullptr;
  Stage stage_ = Stage::kChecking;
  size_t checked_ = 0;  // Pieces.
  MarkerCopy markers_;
  std::vector<Marker> erased_tags_;
  TagKey erased_cursor_;
  uint64_t open_piece_ = 0;  // A piece of an earlier backup never changes.
  Offset target_;
  Address source_{};
  std::optional<Request> request_;
  Time paused_until_{};
  unsigned failures_ = 0;  // In a row.
  unsigned overtaken_ = 0;
  unsigned reminders_ = 0;  // That have no answer yet.
};

}  // namespace metalog::backup

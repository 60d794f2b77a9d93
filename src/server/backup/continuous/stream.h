// Copies some of the shards into one row of objects. Each object is created once, after the one before it, so
// of two copiers one finds its key taken.
#pragma once

#include <deque>

#include "server/backup/continuous/context.h"
#include "server/backup/continuous/stream_upkeep.h"

namespace metalog::backup {

class Stream final : private ChunkSink {
 public:
  // One that `yields` begins only when no other copier has written for a while.
  Stream(Context& context, uint32_t number, bool yields)
      : context_(context), number_(number), yields_(yields), upkeep_(context, number) {}

  // Another copier has written to the stream. This one does nothing more.
  bool has_lost() const { return stage_ == Stage::kLost; }
  // The bucket has bases from before then, and all that was ordered by then, with no gap.
  std::optional<Time> complete_at() const { return complete_at_; }
  uint64_t unswept_erasures() const;
  std::string problem() const;

  void receive(ShardId shard, Address from, const Message& message);
  void tick();
  Time poll();

 private:
  enum class Stage { kReading, kAwaitsBarrier, kCopying, kLost };

  // A copy of the markers and the held file. It fits only the States from a barrier that follows it.
  struct NextBase {
    NextBase(Shared& shared, ShardId shard, ChunkSink& sink, uint64_t object)
        : copy(shared, shard, sink, std::nullopt),
          from_object(object),
          erased_through(shared.erasures.compacted()) {}

    ShardCopy copy;
    uint64_t from_object;
    uint64_t erased_through;
    std::optional<BarrierTicket> barrier;
  };

  // A second copy of the log from the base on, which needs far fewer objects than the first.
  struct Merge final : ChunkSink {
    Merge(Stream& owner, ShardId shard, const ShardHead& head)
        : stream(owner),
          copy(owner.context_.shared, shard, *this, head.base),
          upto(head.end),
          from_object(owner.next_.number) {}
    void add(ShardId shard, ChunkKind kind, const Piece& piece, std::string body) override {
      stream.gather({shard, kind, piece.id, piece.end, std::move(body)});
    }

    Stream& stream;
    ShardCopy copy;
    Offset upto;
    uint64_t from_object;
  };

  struct Shard {
    ShardId id = 0;
    Offset target;  // It trails the ordered length by a tick, so that the replicas have settled it.
    Offset next_target;
    std::optional<ShardCopy> log;  // Empty once a trim has overtaken it.
    std::optional<NextBase> next_base;
    std::optional<Merge> merge;
  };

  // The shards' ordered lengths at that time.
  struct Goal {
    Time at;
    std::vector<Offset> lengths;
  };

  struct Draft;

  void add(ShardId shard, ChunkKind kind, const Piece& piece, std::string body) override;
  void gather(Chunk chunk);
  size_t place_of(ShardId shard) const { return shard / context_.life.streams; }
  void read_head();
  void start_copying();
  void follow_log(size_t place, Address first_source = {});
  void begin_base(size_t place);
  void adopt_base(size_t place);
  Time poll_merge(size_t place);
  void remind_replicas();
  void review_bases();
  bool has_too_many_objects() const;
  bool are_bases_outdated(SeqNum trimmed_before) const;
  void note_lengths();
  void seal();
  void write();
  void on_written();

  Context& context_;
  const uint32_t number_;
  bool yields_;
  Stage stage_ = Stage::kReading;
  Time read_at_{};
  std::optional<uint64_t> rivals_object_;
  BarrierTicket barrier_;
  std::deque<Shard> shards_;

  Head written_;       // The newest in the bucket,
  Time confirmed_at_;  // as of this time.
  std::shared_ptr<Draft> draft_;
  Buffer spare_bytes_;  // The last draft's, since fresh pages cost more than the copy into them.
  Head next_;           // With the chunks that have gathered.
  std::vector<Chunk> chunks_;
  uint64_t gathered_bytes_ = 0;
  bool has_news_ = false;
  bool frees_objects_ = false;
  Time seal_at_{};
  Time remind_at_{};
  Task task_{context_.env};

  std::deque<std::pair<Time, SeqNum>> trim_points_;
  std::optional<SeqNum> renewing_for_;  // The trim point, while all shards get new bases.
  bool merges_ = false;                 // After those.
  Time merge_at_{};
  std::deque<Goal> goals_;
  std::optional<Time> complete_at_;
  StreamUpkeep upkeep_;
};

}  // namespace metalog::backup

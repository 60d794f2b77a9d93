// How committed metalog entries, hints and barriers reach engines, storage loops and relays.
#pragma once

#include "common/wire/address.h"
#include "common/wire/message.h"
#include "common/wire/timestamp.h"

namespace metalog::wire {

inline constexpr Duration kKeepaliveInterval = 1s;
// The longest that a serving publisher stays silent.
inline constexpr Duration kHeartbeatInterval = 100ms;

// Starts or renews a subscription, and is answered by an Update with no entries.
struct Subscribe {
  static constexpr uint8_t kType = 64;
  bool stream = true;            // False ends the subscription. It is still answered.
  bool abridged = false;         // It has no use for the cuts' linked records.
  std::vector<ShardId> tags_of;  // It wants the fingerprints of these shards' tags, in rising order.
};

// Asks for the entries after `have`. The answer is an Update or, if they are gone, a SnapshotPiece.
struct CatchUp {
  static constexpr uint8_t kType = 65;
  MetaIndex have;
  MetaIndex snapshot;           // The snapshot that is partly here, or zero,
  uint64_t snapshot_bytes = 0;  // and how much of it.
  bool abridged = false;        // As in Subscribe.
};

// Only ever holds committed entries, so it is true whoever sends it, and however late.
struct Update {
  static constexpr uint8_t kType = 66;
  Term term;                    // The leader's, if the sender leads or relays for it. Otherwise zero.
  MetaIndex newest;             // The sender's.
  IncarnationId incarnation{};  // Of that entry, or zero if it has none.
  MetaIndex first;
  Bytes entries;               // (u32 size, entry)...
  Address leader{};            // Of `term`.
  bool tags_unwanted = false;  // Nobody subscribes to tags' fingerprints, so primaries leave them out.
};

// From a relay that serves to an engine, just before its answer to a Subscribe.
struct RelayLoad {
  static constexpr uint8_t kType = 72;
  uint32_t engines = 0;  // That subscribe there.
};

struct SnapshotPiece {
  static constexpr uint8_t kType = 67;
  MetaIndex index;
  uint64_t total_bytes = 0;
  uint64_t offset_bytes = 0;
  Bytes piece;
};

// From a primary toward the leading sequencer. See server/ordering/hint_batch.h for the bytes.
struct HintsUp {
  static constexpr uint8_t kType = 68;
  Bytes hint_batches;
  // The sender's, in short. A relay may sleep through a restore with this, which gives offsets out again.
  uint32_t incarnation = 0;
};

// From a publisher, just before the Update that orders them.
struct HintsDown {
  static constexpr uint8_t kType = 69;
  Bytes hint_batches;
  uint32_t incarnation = 0;  // As in HintsUp.
};

// Every sequencer answers at once, whatever its role. A relay answers after a round of its own.
struct BarrierRequest {
  static constexpr uint8_t kType = 70;
  BootId boot{};
  uint64_t round = 0;
  Timestamp sent;
};

// To the leader, which asks the other sequencers itself, and answers as a relay does.
struct WholeBarrierRequest {
  static constexpr uint8_t kType = 73;
  BarrierRequest request;
};

enum class Authority : uint8_t {
  kLearner,  // Counts toward no majority.
  kVoter,    // A leader too, until it has committed an entry of its own term.
  kLeader,
  kWhole,  // `commit` is a whole barrier: the sender has seen to the majority.
};

struct BarrierReply {
  static constexpr uint8_t kType = 71;
  BootId boot{};  // The request's two fields.
  uint64_t round = 0;
  Authority authority{};
  Term term;
  BootId voter{};  // A sequencer's own boot. Two may run under one name, and the leader says which counts.
  // Only from a leader: its commit index, and the boots of which it needs a majority, its own included.
  MetaIndex commit;
  std::vector<BootId> sequencers;
  IncarnationId incarnation{};  // Of the entry at `commit`.
  Timestamp asked;              // The request's.
};

inline BarrierReply whole_barrier(const BarrierRequest& request, MetaIndex commit,
                                  IncarnationId incarnation) {
  return {.boot = request.boot,
          .round = request.round,
          .authority = Authority::kWhole,
          .commit = commit,
          .incarnation = incarnation,
          .asked = request.sent};
}

}  // namespace metalog::wire

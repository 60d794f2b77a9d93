// Commands to the leading sequencer, which an engine passes on for a client. Each is idempotent.
#pragma once

#include "common/base/release.h"
#include "common/wire/client.h"
#include "common/wire/member.h"
#include "common/wire/policy.h"
#include "common/wire/quota.h"

namespace metalog::wire {

// Its result is an encoded Completion, which is done once the tags are forgotten too, if it asks for that.
struct TrimCommand {
  SeqNum before;
  bool forget = false;
};

// Its result is an encoded ClusterStatus, of this version or else of the newest that the leader knows.
struct StatusCommand {
  uint8_t version = 4;
};

// The next three change the members, and their result is an encoded Completion. Repeat one until it is done.

// A storage node takes its share of the replicas. A draining one stops draining. For a member with this
// name, the endpoint and the domain are updated.
struct AddCommand {
  Member member;
};

// Moves a storage node's replicas to other nodes. It stays a member.
struct DrainCommand {
  std::string name;
};

// A storage node is drained first.
struct RemoveCommand {
  std::string name;
};

// Erases the data of the records with this home tag. Its result is an encoded Completion too, which is done
// once no storage node's disk has the bytes.
struct EraseCommand {
  std::string tag;
  SeqNum upto;  // The tail when the call began. No later record is erased, however late an attempt comes.
};

// The first step of replacing a storage node: in one change, the new one becomes a member and takes over the
// pins, and the old one begins to drain. So no shard wants another number of replicas meanwhile. It changes
// nothing if the new one is a member already. Its result is an encoded Completion too.
struct ReplaceCommand {
  std::string old_name;
  Member member;
};

// One of those that change the members, with the `index` of a status from before it was sent. It does nothing
// if the members have changed since, or another such command was done. Without this, its date is its arrival.
struct DatedChange {
  MetaIndex date;
  std::variant<AddCommand, DrainCommand, RemoveCommand, ReplaceCommand> change;
};

// Raises the cluster's version once every node supports that. Its result is an encoded Completion.
struct FinalizeCommand {
  ClusterVersion version;
};

using Command =
    std::variant<TrimCommand, StatusCommand, AddCommand, DrainCommand, RemoveCommand, EraseCommand,
                 ReplaceCommand, DatedChange, QuotaCommand, UseReport, FinalizeCommand>;

struct Completion {
  bool done = false;
  std::string waiting_for;  // For a person. Empty if done.
};

// An erasure's result in place of a Completion, if its purge will never be done without an operator.
struct BlockedPurge {
  Completion completion;
  bool needs_operator = true;
};

struct NodeStatus {
  // A storage node that lacks this many entries would keep appends waiting if they came to need it.
  bool is_catching_up() const {
    return member.role == Role::kStorage && up && lag > 10'000 * std::min<uint64_t>(member.loops, 5);
  }

  Member member;
  bool up = false;  // The leader has lately heard from all its loops, and a sequencer's disk doesn't hang.
  bool leader = false;
  bool learner = false;
  bool draining = false;
  bool disk_full = false;
  bool safe_to_stop = false;  // Ordering and all its shards would go on without it.
  uint64_t lag = 0;           // Entries that it lacks: the metalog's, or its shards' ordered ones.
  uint64_t stored_bytes = 0;
  uint32_t replicas = 0;
  uint32_t primaries = 0;
};

struct ReplicaStatus {
  std::string node;
  uint8_t loop = 0;
  bool healthy = false;  // Up, undamaged and not far behind.
  uint64_t lag = 0;      // Ordered entries that it hasn't reported.
};

struct ShardStatus {
  ShardId id = 0;
  Epoch epoch;
  std::string primary;  // A node's name. Empty before the first epoch.
  std::vector<ReplicaStatus> replicas;
  uint64_t records = 0;
  bool under_replicated = false;  // It has fewer healthy replicas than it should.
  std::string problem;            // Why it can't take appends. Empty if it can.
};

struct DeclaredPolicy {
  std::string source;            // A sequencer's name.
  std::optional<Policy> policy;  // Empty until a leader has heard from it.
};

// A second process has lately run under this node's name, and was turned away.
struct Twin {
  std::string node;
  std::string host;
};

// A member that is up, and that other nodes fail to connect to.
struct Unreachable {
  std::string node;
  std::vector<std::string> named_witnesses;  // A few of those nodes.
  uint32_t witnesses = 0;
};

// An answer of version 1 ends before this.
struct StatusAdditions {
  Policy policy;  // In effect.
  std::vector<DeclaredPolicy> declared;
  std::vector<Twin> twins;
  std::vector<Member> engines;  // That the leader has lately heard of.
  std::vector<Unreachable> unreachable;
  std::vector<std::string> mistakes;  // In the nodes' configurations or sizes.
  // What trims leave, on all replicas together.
  uint64_t held_bytes = 0;
  uint64_t marker_bytes = 0;
};

// An answer of version 2 ends before this.
struct StatusExtras {
  std::optional<ShardId> shard_down;        // While there is one, records don't age.
  std::vector<std::string> absent_engines;  // That the leader's file names.
};

struct NodeRelease {
  std::string node;
  std::string endpoint;     // Engines may share a name.
  SoftwareRelease release;  // Empty if the leader doesn't know it.
};

struct DomainStatus {
  std::string name;
  bool safe_to_stop = false;  // Ordering, all shards and some engine would go on without any of its nodes.
};

// An answer of version 3 ends before this.
struct StatusSupplement {
  Duration id_window{};                  // The leader's.
  std::optional<IncarnationId> restore;  // The last that the log has gone through.
  // In order. They are under-replicated because one failure domain has too many of their replicas.
  std::vector<ShardId> crowded_shards;
  std::vector<QuotaStatus> quotas;
  ClusterVersion version;
  std::vector<NodeRelease> releases;
  std::vector<DomainStatus> domains;  // By name.
};

struct ClusterStatus {
  Term term;
  MetaIndex index;
  SeqNum tail;
  SeqNum trimmed_before;
  uint8_t f = 0;
  std::vector<NodeStatus> nodes;  // The members, so no engines.
  std::vector<ShardStatus> shards;
  StatusAdditions additions;
  StatusExtras extras;
  StatusSupplement supplement;
};

struct AdminRequest {
  static constexpr uint8_t kType = 97;
  uint64_t token = 0;
  Bytes command;  // An encoded Command.
  // The entry that had last changed the members before the command arrived. It undoes no later change.
  MetaIndex members_index = MetaIndex::max();
  // As an append's. After a restore, a command's numbers would name other records. A status needs none.
  std::optional<uint32_t> incarnation;
};

// Sent once the command's entry is committed. A sequencer that doesn't lead stays silent.
struct AdminReply {
  static constexpr uint8_t kType = 98;
  uint64_t token = 0;
  std::optional<ErrorCode> error;
  SeqNum seq;    // The error's.
  Bytes result;  // Or the error's message.
};

}  // namespace metalog::wire

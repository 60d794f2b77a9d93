// The metalog's entries: u64 hash, u64 term, u8 kind, body. The hash covers the rest of the entry and is
// seeded with the hash of the entry before, so two logs that share a hash share everything up to it.
// Of a cut's linked records it covers only a digest, so they can be left off for those who don't need them.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/base/release.h"
#include "common/wire/codec.h"
#include "common/wire/erasure.h"
#include "common/wire/member.h"
#include "common/wire/object_terms.h"
#include "common/wire/policy.h"
#include "common/wire/quota.h"
#include "common/wire/tag.h"
#include "server/ordering/completions.h"
#include "server/ordering/trims.h"
#include "server/ordering/witness_panel.h"

namespace metalog::entry {

// The first entry, and no other.
struct Founding {
  uint64_t nonce = 0;  // Random, so that a second founding starts another hash chain.
  uint8_t tag_hash_version = kTagHashVersion;
  uint8_t f = 1;
  std::vector<Member> members;
  std::vector<std::vector<Address>> replicas;  // Of each shard.
  std::vector<ShardId> slots;                  // A pattern that repeats. Empty means 0, 1, ... shards - 1.
};

// How much each field of a shard's ordered Extent grows.
struct Advance {
  ShardId shard = 0;
  uint64_t length = 0;  // At least 1.
  uint64_t records = 0;
  uint64_t numbered = 0;
};

// Its body is varints: the time, and then for each Advance the shards skipped and the three amounts.
struct Cut {
  uint64_t time_ms = 0;           // An earlier time than the last cut's counts as that cut's.
  std::vector<Advance> advances;  // By rising shard.
  std::vector<LinkedRecords> linked;
  bool lists_linked = true;  // The cuts of versions before 0.3.0 don't.
};

// One boot of a storage loop or a sequencer.
struct Boot {
  bool operator==(const Boot&) const = default;

  Address address{};
  BootId id{};
};

// Registers a storage loop's boot, or admits a sequencer's.
struct Registration {
  Boot boot;
};

struct ShardChange {
  ShardId shard = 0;
  std::optional<Boot> primary;    // Starts the next epoch, at the ordered length.
  std::vector<Address> replicas;  // Empty to keep them.
};

struct ShardChanges {
  std::vector<ShardChange> changes;  // By rising shard.
};

// Replaces both lists.
struct Membership {
  std::vector<Member> members;
  std::vector<Address> draining;  // Storage nodes whose replicas are being moved away.
};

struct Trim {
  SeqNum before;
  SeqNum forget_before;  // Zero, or at most the trim point.
};

// Only versions up to 0.2.0 wrote it. It changes nothing.
struct Reclaim {
  Trims trims;
};

// A leader's first entry.
struct TermStart {
  std::vector<Boot> admitted;  // All the sequencers, if all of them elected it. Otherwise empty.
};

// Every shard's table keeps only its newest epochs.
struct EpochLimit {
  uint32_t count = 0;  // At least 2, so that the oldest has ended and has ordered entries.
};

// Time has passed. All records up to the tail are at least as old as this entry.
struct Tick {
  uint64_t served_ms = 0;  // No less than the last tick's.
  uint64_t time_ms = 0;    // As a cut's.
};

// What a sequencer's file said at this boot. It replaces that sequencer's last.
struct Declaration {
  Boot boot;
  Policy policy;
};

// Begins an incarnation of the log. A leader that all the sequencers elected writes it before its TermStart.
struct NewIncarnation {
  IncarnationId id{};
};

// Only version 3 wrote it. It erases the tag up to the tail, and starts its shard's next epoch.
struct OldErase {
  TagKey tag;
  uint64_t compacted = 0;
};

// Each reaches further than the newest listed erasure of its tag.
struct Erase {
  uint64_t compacted = 0;  // So many of the oldest erasures are no longer listed.
  std::vector<Erasure> erasures;
};

// The State drops these shards' completions up to there.
struct LinksClosed {
  std::vector<wire::ClosedLinks> shards;
};

// Moves the window of request IDs on. See id_window.h for the fields, none of which may fall.
struct WindowTick {
  uint64_t led_ms = 0;
  SeqNum ids_before;
  SeqNum forget_wanted;
};

// One that limits nothing removes the tenant's account.
struct SetQuota {
  wire::Quota quota;
};

struct TenantBytes {
  TenantId tenant{};
  uint64_t bytes = 0;
};

struct QuotaUse {
  std::vector<TenantBytes> appended;  // Since the last such entry.
  // What holds keep below this trim point. It takes the place of all that those tenants had appended there.
  SeqNum held_before;
  std::vector<TenantBytes> held;
};

// Raises the cluster's version. Later entries may be of kinds that older releases don't know.
struct Upgrade {
  ClusterVersion version;
};

struct ShardReplica {
  ShardId shard = 0;
  Address replica{};
};

// These are no longer newcomers. Written from the second cluster version on.
struct CaughtUp {
  std::vector<ShardReplica> replicas;
};

// A sequencer's `retention.ids`, as in a Declaration. Written from the second cluster version on.
struct WindowDeclaration {
  Boot boot;
  Duration window{};
};

// Names a wire::UseReport.
struct ReportId {
  BootId boot{};
  uint64_t number = 0;
};

// The bytes of these reports, which no later leader must count again. Written from the second cluster version
// on.
struct FiledReports {
  std::vector<ReportId> reports;
  std::vector<TenantBytes> appended;
};

// Written from the second cluster version on.
struct SetObjectTerms {
  ObjectTerms terms;
};

// The next forgetting will reach this far, and until then the ID point stays where it is. A new term ends the
// announcement. Written from the second cluster version on.
struct ComingForgetting {
  SeqNum before;
};

// The panel of witnesses. Written from the third cluster version on.
struct SetWitnesses {
  std::vector<WitnessSet> sets;
};

// The newest step of a handover to a standby, as the backup's place has it. Written from the third cluster
// version on.
struct Handover {
  uint64_t step = 0;
  bool stops_log = false;  // No record, trim or erasure follows, until a later step or a restore.
};

}  // namespace metalog::entry

namespace metalog {

// An entry's kind is its place in this list, but a cut has two more.
using Entry =
    std::variant<entry::Cut, entry::Founding, entry::Registration, entry::ShardChanges, entry::Membership,
                 entry::Trim, entry::Reclaim, entry::TermStart, entry::EpochLimit, entry::Tick,
                 entry::Declaration, entry::NewIncarnation, entry::OldErase, entry::Erase, entry::LinksClosed,
                 entry::WindowTick, entry::SetQuota, entry::QuotaUse, entry::Upgrade, entry::CaughtUp,
                 entry::WindowDeclaration, entry::FiledReports, entry::SetObjectTerms,
                 entry::ComingForgetting, entry::SetWitnesses, entry::Handover>;

struct EntryHeader {
  uint64_t hash = 0;
  Term term;
};

inline constexpr size_t kEntryHeaderBytes = 16;

// Empty unless `encoded` follows the entry with this hash. The first entry follows a hash of zero.
std::optional<EntryHeader> verify_entry(Bytes encoded, uint64_t previous_hash);

// These take only entries that `verify_entry` has accepted.
inline EntryHeader header_of(Bytes encoded) {
  return {load<uint64_t>(encoded.data()), load<Term>(encoded.data() + 8)};
}
bool is_cut(Bytes encoded);
bool names_witnesses(Bytes encoded);
// These two take any bytes. The same entry, less the linked records of a cut. It has the same hash.
Bytes abridged(Bytes encoded);
// Whether some were left off.
bool is_abridged(Bytes encoded);
// Reuses the memory of `cut`.
[[nodiscard]] bool decode_cut(Bytes encoded, entry::Cut& cut);
std::optional<Entry> decode_entry(Bytes encoded);

// For example: state.apply(encode_entry(state.hash(), entry::Trim{.before = SeqNum(5)})).
std::string encode_entry(uint64_t previous_hash, const Entry& entry, Term term = Term(1));

}  // namespace metalog

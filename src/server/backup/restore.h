// Makes one loop's folder from a finished backup. The cluster may have other members than the one that was
// copied. docs/protocol/backup.md has the rules.
#pragma once

#include <functional>

#include "common/wire/carried.h"
#include "server/backup/manifest.h"
#include "server/sequencer/sequencer.h"
#include "server/storage/storage.h"

namespace metalog {

// Fails unless the configuration has the backup's ID, shards and f. The ID seeds the hashes of tags, so it
// belongs to the data, as the shards do.
Status check_identity(ClusterId copied, const State& cut, ClusterId configured,
                      const SequencerOptions& options);

// The cut, and after it a new incarnation of the log with these members and the backup's later erasures.
// That incarnation's ID is the restore's. Its low half comes from `drawn_bits`, and its high half has a hash
// of those, the backup and the configuration. So a host that passes the low half of another's ID gets the
// same ID only if it gets the same State.
Result<State> restored_state(const backup::Manifest& manifest, const SequencerOptions& options,
                             uint32_t drawn_bits);
// The same for a standby, whose placement was fixed before. It `loses_nothing` if the log has stopped at the
// cut.
State restored_state(const backup::Manifest& manifest, const entry::Founding& plan, uint32_t drawn_bits,
                     bool loses_nothing);

struct RestoreOptions {
  // These must outlive the actor. Only blocking reads touch the backup's folder.
  Disk& folder;
  const backup::Manifest& manifest;
  const State& state;            // From `restored_state`.
  const wire::Carried& carried;  // From OldMetalogs. Hosts may differ in it, so it is no part of `state`.

  SequencerOptions sequencer;
  StorageOptions storage;
  // These run on the loop. After a success all is durable. After a failure the loop's folder must not be
  // used.
  std::function<void(uint64_t read_bytes)> on_progress;
  std::function<void(Status)> on_end;
  // For loops that share a disk. It is given the room that this one will need at its first start, and returns
  // the sum for all that have said so.
  std::function<uint64_t(uint64_t size_bytes)> reserve_room;
};

// The Env has the address of the sequencer or the storage loop, and an empty folder.
std::unique_ptr<Actor> make_restore(Env& env, const RestoreOptions& options);

}  // namespace metalog

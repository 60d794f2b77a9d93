// A standby's storage loop. It is the ordinary one, which indexes, trims, holds and purges as a replica does
// that keeps catching up. But none of its messages leave: the backup's points stand in for its sequencers,
// and the backup's log for its peers.
#pragma once

#include "server/backup/standby/site.h"
#include "server/backup/standby/supply.h"
#include "server/storage/storage.h"

namespace metalog::backup {

// The site and the supply must outlive it. Its folder is from a restore to `Site::standing_by`.
std::unique_ptr<Actor> make_standby_loop(Env& env, const StorageOptions& options, const Site& site,
                                         Supply& supply);

}  // namespace metalog::backup

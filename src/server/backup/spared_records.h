// From cluster version 2 on, an erasure may name a record that it spares by its ID and data. Release 0.4.0
// would purge that record, and it may be started on whatever is restored from a backup of version 1.
#pragma once

#include "server/backup/manifest.h"

namespace metalog::backup {

// For such a backup, makes the erasures name those records by their places too. It blocks, and may read all
// of the backup.
Status name_spared_by_place(Disk& folder, const Manifest& manifest, std::vector<Erasure>& erasures);

}  // namespace metalog::backup

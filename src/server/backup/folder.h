// A backup's folder, for the one backup that may change it. docs/protocol/backup.md has the rules.
//
// A network file system may ignore a lock, or take it from a host that has paused. So the right to change the
// folder is a file, the *ticket*. The newest backup deletes all others' tickets, and a manifest gets its name
// only by the renaming of a ticket. All calls block.
#pragma once

#include <optional>

#include "server/backup/manifest.h"

namespace metalog::backup {

class Folder {
 public:
  // No other backup has this `id`.
  Folder(Disk& disk, uint64_t id) : disk_(disk), id_(id) {}

  // Takes the folder over, and reads its manifests. If the finished one is of a later version, or is damaged
  // and has no spare, that is the failure, with EBADMSG or EPROTO.
  Status take_over();
  void release();

  const std::optional<Manifest>& finished() const { return finished_; }
  const std::optional<Manifest>& unfinished() const { return unfinished_; }

  // The rest fail once another backup has taken the folder over. They delete only pieces that neither
  // manifest names. `save_unfinished` is the only one that may run while pieces are being written.
  Status remove_unnamed_pieces();
  Status drop_unfinished();
  Status save_unfinished(Manifest manifest);
  Status finish(Manifest manifest);

 private:
  std::string ticket_name() const;
  Status remove_other_tickets();
  Status replace_manifest(const std::string& name, const Manifest& manifest);
  Status remove_unless_named(const std::vector<std::string>& names);

  Disk& disk_;
  const uint64_t id_;
  uint64_t tickets_ = 0;  // Each manifest uses one up.
  std::optional<Manifest> finished_;
  std::optional<Manifest> unfinished_;
};

}  // namespace metalog::backup

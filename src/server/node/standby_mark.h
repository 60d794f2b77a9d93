// The file that says how far a standby's node has got. While it is there, the node doesn't start.
#pragma once

#include "server/backup/standby/handover.h"
#include "server/node/config.h"

namespace metalog {

struct StandbyMark {
  uint64_t placement_id = 0;
  std::optional<backup::Position> position;  // Empty while the folder's data is of no use.
  // It has what the backup had at this time of the host's clock. Zero if that is unknown.
  uint64_t current_ms = 0;
  std::string problem;
};

Status save_standby_mark(const std::string& dir, const StandbyMark& mark);
// ENOENT if the node is no standby's. A damaged one is empty.
Result<StandbyMark> read_standby_mark(const std::string& dir);

Status save_ticket(const Config& config, const backup::Ticket& ticket);
// Fails if the ticket's sequencer is among the nodes, and a promotion has left no such ticket there.
Status check_ticket(const Config& config, const std::vector<NodeConfig>& nodes, const backup::Ticket& ticket);

}  // namespace metalog

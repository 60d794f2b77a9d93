#pragma once

#include <string>
#include <vector>

#include "server/ordering/state.h"

namespace metalog {

// For each shard, the tag under which it indexes its notes (common/wire/workflow.h). That tag's home is the
// same shard, so a note needs no link. The cluster must be founded.
std::vector<std::string> note_tags(ClusterId cluster, const State& state);
// By its form, which leaves no room to forge a key.
bool may_be_note_tag(Bytes tag);

}  // namespace metalog

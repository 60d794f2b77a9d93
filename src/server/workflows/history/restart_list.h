// Adds a sealed record to a workflow's list of restarts, as in common/wire/restart.h.
#pragma once

#include "common/wire/restart.h"
#include "server/workflows/history/request_parts.h"

namespace metalog::dispatcher {

// `name` makes a repeat harmless. `fields` are further members of the record's object.
inline void list_copy(Log& log, Bytes list, Bytes copy, Bytes name, Bytes fields,
                      std::optional<client::Passed> passed, const Callback<client::Appended>& done) {
  const std::string data = text(R"({"as":)", json::quoted(copy), fields, '}');
  const std::string id = text(wire::kRestartedPrefix, "sealed/", name);
  const std::string seal = wire::seal_of(copy);
  const Bytes further = seal;
  const client::Batch::Entry entry{data, id, {&further, 1}};
  log.append({list, {&entry, 1}, {}, {}, client::Hold::kHold, passed}, done);
}

}  // namespace metalog::dispatcher

// What each sequencer's file says about deleting and moving data, and what applies while the files differ.
#pragma once

#include <vector>

#include "server/ordering/entry.h"

namespace metalog {

struct Policies {
  // Null if that sequencer has declared none.
  const entry::Declaration* declared_by(Address sequencer) const;
  // Call it after a change to `declarations` or to the members. It drops the declarations of non-members.
  void decide(const std::vector<Member>& members);

  std::vector<entry::Declaration> declarations;  // At most one for each sequencer.
  // It has the longest of each limit, and the pins on which all last agreed. While a sequencer has declared
  // nothing, it keeps records for ever.
  Policy in_effect;
};

}  // namespace metalog

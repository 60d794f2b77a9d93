// The calls that act on what a tag or the log has so far. Each first reads the tail, unless its caller names
// one, and so touches nothing later however long an attempt is delayed.
#pragma once

#include "client/multiplexer.h"

namespace metalog::client {

void start_dated(Multiplexer& multiplexer, const Trim& trim, const Callback<std::string>& done);
void start_dated(Multiplexer& multiplexer, const Release& release, const Callback<std::string>& done);
void start_dated(Multiplexer& multiplexer, const Erase& erase, const Callback<Erased>& done);

}  // namespace metalog::client

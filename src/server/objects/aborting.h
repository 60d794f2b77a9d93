// Aborting a transaction takes an append to its home, which its offer names. But whoever may append to a key
// can write an offer that names any tag. So the ID of a real offer's mark has a seal, which shows that its
// writer had the right to that home.
#pragma once

#include "server/objects/state.h"

namespace metalog::objects {

// For a transaction that will commit on the condition `home_last`.
Companion sealed_mark(const Cell& home, uint64_t home_last);
// Makes sure that the offer's transaction has committed by now, or never will.
Task<Reply<Done>> rule_out_commit(World& world, const Offer& offer);

}  // namespace metalog::objects

// Aborting a transaction takes an append to its home, which its offer names. But whoever may append to a key
// can write an offer that names any tag. So the ID of a real offer's mark has a seal, which shows that its
// writer had the right to that home. But a real offer's secret may have been retired. So it also has a stamp,
// whose key lasts, and without which it is certainly forged.
#pragma once

#include "server/objects/state.h"

namespace metalog::objects {

bool may_append(const Cell& cell);
// For a transaction that may append to the home, and will commit on the condition `home_last`.
Companion sealed_mark(const Cell& home, uint64_t home_last);
// Empty if the terms aren't set.
std::string stamp_for(const ObjectTerms& terms, Bytes home, uint64_t home_last);
// Makes sure that the transaction of the offer in record `seq` has committed by now, or never will.
Task<Reply<Done>> rule_out_commit(World& world, const Offer& offer, uint64_t seq);

}  // namespace metalog::objects

# The fences' offset and the offers' key are in the metalog

Engines must agree on two things that belong to no single object. Both are in one entry, `SetObjectTerms`, from cluster version 2 on. So they need no shard, and every engine has them in memory.

**The offset.** Every restore, and every return of copied folders, ends in an election by all. That leader raises the offset by its clock before its `TermStart`, and so does one that finalizes a log which has had such an election. The offset never falls, so a wrong clock can't lower a fence within one history. It is capped, so that fences fit a double.
Until then a fence is its record's number, as the protocol's page of 0.4.0 said. Giving every cluster an offset from its founding was built first, and broke three tests that relied on that.

A replica can be ahead of the engine that reads it. So before a grant, the engine waits until it has applied the lock's last record, which costs no round trip unless it is behind.

**Limits.** The clock must not be behind the one that last raised the offset, and the lost log must have averaged under two million records a second since then.

**The key** tells [a forged offer](bugs/security/forged-offer-appends-an-empty-record.md) from a real one.

## The rules in detail, as of 0.6.0

Whoever may append to a key can forge an offer. So the mark's ID has a *seal*, which an engine makes with the cluster's secret if the transaction's token may append to the home. An engine aborts a sealed offer with its own rights.
A real offer's secret may have been retired. So it also has a *stamp*, whose key stays in the metalog. No transaction commits without stamps, so an offer that lacks one is simply overwritten.
Any other offer, such as one from before that version, is aborted with the writer's rights, and only if its home is a key.

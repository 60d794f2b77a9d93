# A busy client failed calls beside a healthy engine

**Found by.** A model acting as a tester.

**How it showed.** A TypeScript client made 4,000 appends a second, and its first engine was cut off from storage. Hundreds of 80,000 timed out.

**Cause.** The cut-off engine filled up, and told the client to send less. The calls that waited there, for up to 4 s, then held all the places of the client's one window.

**Fix.** The client [stays with an engine that has lately served](../quotas/burst-past-a-quota-fails-calls-for-good.md), which left 12 to 27 failures. To a cut-off engine every shard is silent, so [the rule for a dead shard](../operations/dead-shard-fails-calls-to-healthy-ones.md) ended the rest: none failed in three runs, against 99 with the same SDK and the servers of 0.4.0. From 268 to 500 calls took over 3 s, against 15,512. The tester's guess, a window for each engine in all three clients, wasn't needed.

**Test.** The stories `DeadShardAndSmallEngines`, and the case of this name.

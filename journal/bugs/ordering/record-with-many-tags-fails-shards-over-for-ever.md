# Record with many tags fails shards over for ever

**Cause.** The links' copies queued behind each other, so `Failover::diagnose` found their shards stalled. A failover killed the link, which was then sent and replicated again.

**Fix.** [Few links are under way at once, and bytes that move are no stall.](../../load-is-no-failure.md#a-large-record-with-many-tags)

**Test.** The case of this name, `Links.ThatCrossASlowNetworkCauseNoFailoverAndAreSentOnce` and `LinksToManyShards.OfALargeRecordLeaveAFewAtATime`.

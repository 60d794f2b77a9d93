# A repeat that a further tag keeps is told `conflict`

**Found by.** A model acting as a tester.

**How it showed.** Seats were booked with `if_last=0`, each with a held customer as a further tag. After a trim and the window, a repeat got `conflict` if the customer was on another shard, and `trimmed` if it was on the same.

**Cause.** Other shards [look for a repeat](../lifetime/held-further-tag-gets-a-record-twice.md) when they get its link, and an append whose condition fails sent none.

**Tried in vain, twice.** An earlier record of the same call would follow right after `if_last`. So both attempts acted only if the home tag may have lost such a record and its ID. After a forgetting, that includes each conflict of `if_last=0` with a further tag on another shard. Both passed the case.

1. b7f77e0f wrote the links before it answered `conflict`, and then gave them up. That [escaped quotas](../quotas/conflicts-escape-the-stored-quota.md) and [stored erased data again](../erasures/conflict-writes-erased-data-to-the-disks.md).
2. 4d72067f sent links that only asked. Beside a dead shard they [stopped appends between healthy ones](../operations/conflicts-that-ask-a-dead-shard-stop-healthy-appends.md), and on a slow network [a large conflict never ended](large-conflict-on-a-slow-network-never-ends.md).

Both were taken back. Their four bugs hit ordinary conflicts, which 0.4.0 answers at once, while this one needs a repeat that outlasts a trim and the window.

**Fix.** See [chosen-ids](../../chosen-ids.md).

**Test.** The case of this name.

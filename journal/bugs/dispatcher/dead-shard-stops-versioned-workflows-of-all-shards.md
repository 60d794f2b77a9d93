# A dead shard stopped the versioned workflows of all shards

**Found by:** A model that wrote none of the product, with the case `dead-shard-stops-versioned-workflows-of-all-shards`.

**How it showed:** 700 workflows woke on a shard that was down, just after their function had got its first version. Another tenant's new workflow on a healthy shard wasn't called. One tenant could do the same with 300 starts that took the IDs of their version notes.

**Cause:** All shards and tenants shared 256 places for appending those notes, and a job kept its place while it retried for ever. The note's ID could be guessed.

**Fix:** Each shard has places of its own. A job keeps one for a single try, and then queues again after a growing pause. From its fourth try on, its note has a drawn ID.

**Cost:** With over 16 busy shards, more than 256 notes can be under way.

**Test:** `Versioned.StartsThatTakeTheirNotesIdsHoldUpNoWorkflow`, and the case itself, by hand.

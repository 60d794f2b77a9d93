# An unused ID is refused if it shares its hash with one that was just trimmed (open)

**Found by.** the model that fixed [the same for released records](new-id-refused-after-release.md), by reading. A script then showed it.

**How it showed.** A tag got 200,000 records, and a trim took them. Of 300,000 unused IDs whose calls had begun before those records, about 20 were refused as "appended before". A new call succeeds.

**Cause.** The index keeps 32 bits of each ID, and confirms a match by reading the record. On a shard without holds, a trim gives the log up at once, and the index keeps the hashes for its grace. So the odds are one in 2^32 for each record of the tag that was kept at some moment of the call, and is trimmed when the attempt arrives.

**Fix.** None yet. It is the safe side: nothing is written, and the outcome is true.

**Cost.** None.

**Tried in vain**, on paper.

- Admitting an ID that can't be compared, or calling it too old, lets every true repeat land again.
- Keeping the log for the whole grace, as a shard with holds does, would be exact except on a full disk. But every trim would free its space up to 15 s later, which the sizing of disks and `retention.size` don't allow for.
- A wider hash changes the index's format and makes every posting larger. A digest of each trimmed ID needs a read of the whole trimmed log.

**Test.** The case of this name, which is expected to fail.

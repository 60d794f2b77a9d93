# An unused ID is refused if it shares its hash with one that was just trimmed (open)

**Found by.** the model that fixed [the same for released records](new-id-refused-after-release.md), by reading. A script then showed it.

**How it showed.** A tag got 200,000 records, and a trim took them. Of 300,000 unused IDs whose calls had begun before those records, about 20 were refused as "appended before". A new call succeeds.

**Cause.** The index keeps 32 bits of each ID, and confirms a match by reading the record. On a shard without holds, a trim gives the log up at once, and the index keeps the hashes for its grace. So the odds are one in 2^32 for each record of the tag that was kept at some moment of the call, and is trimmed when the attempt arrives.

**Fix.** None yet. It is the safe side: nothing is written, and the outcome is true.

**Cost.** None.

**Tried in code**, and not kept: a shard without holds keeps its trimmed log for the grace too, so that IDs can be compared.

- Without the `skip_to` in `ForwardCopier::poll`, the case still had 10 batches refused, since the grace also ends after 20,000 further records.
- With `is_due` in `Reclaimer::copy_forward` also waiting the whole 15 s, the case passed twice. A call that lasts longer, or a full disk, would still be refused.
- But `retention.size` no longer holds. With 64 MiB, three replicas and 25 MB/s of appends, the cluster's folder peaked at 1,849 MiB instead of 460 (measured, one run each). Disks that are sized by the manual would fill, and refuse every append.

**Tried in vain**, on paper.

- Admitting an ID that can't be compared, or calling it too old, lets every true repeat land again.
- A wider hash changes the index's format and makes every posting larger. A digest of each trimmed ID needs a read of the whole trimmed log.

**Test.** The case of this name, which is expected to fail.

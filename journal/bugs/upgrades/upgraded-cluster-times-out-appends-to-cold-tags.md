# An upgraded cluster timed out appends to cold tags

**Found by** a model that tried to break [the fix for tags with one hash](../security/token-reaches-tags-outside-its-prefix.md), which had caused it.

**How it showed.** In a cluster with the forgeable hash and 800 MB in 50,000 tags, 25 to 65% of 12,500 tiny appends with four cold further tags timed out. The release before took 0.5 s for all.

**Cause.** Each tag that the primary hadn't seen cost the read of its whole last record, and all those reads began at once, so they pushed each other out of the cache. Waiting links were decoded and looked up again in every turn.

**Fix.** Keys whose text is on the disk wait in one line for each shard, with 16 loads in flight. An append or a link gets a ticket, and isn't looked at again until that is served. Only an entry's first 512 bytes are read, unless its tags go on past them.
A new tag, or one whose record is in memory, doesn't join the line.

**Cost.** The 12,500 appends take 5.5 s (measured, one run on a busy machine), which is still 11 times the old release's time. Such a cluster reads a block for each tag that its primary hasn't seen lately, and a cold tag waits behind a burst of others. The changelog says so.

**Tried in vain**, on paper. A digest of the text in the index would spare the read after a failover, but the old records have none, and every append would cost a second posting. No form of a tag shows that it is not forged.

**Test.** `ColdKeys.ABatchThatNeedsManyReadsLittleOfEach` in `tests/sim/stories/forged_keys_test.cc`. The case of this name needs a build of a4a6fed.

# A rebuilt replica calls a young append too old

**Found by.** the model that fixed [the same on a full disk](../lifetime/short-delay-on-a-full-disk-fails-as-trimmed.md), by reading. A script then showed it.

**How it showed.** A call with an unused ID began, a trim took a record of its tag, and the replicas were rebuilt one after another. 0.7 s after the trim, the call got `trimmed`.

**Cause.** A new replica copies each trimmed tag's marker, but not the trimmed IDs that its peer's index still has for the grace. So it can't tell the call from a repeat. By reading, a disk that has no room to copy held records drops released IDs early and answers the same.

A client then begins again, unless an attempt is in doubt. So a new call rarely fails, but the repeat of an earlier call whose record the trim took would land again.

**Fix.** It has two parts.

- A page of markers now brings the trimmed IDs that the peer still keeps. The index needed no new way to list them: the marker names each tag that has any, and its postings lie in the blocks that were just read.
  The new replica's index is then one that its peer could have, and it drops the IDs after a grace of its own.
- A full disk can't keep released IDs without the room that dropping them is meant to free. But the primary knows whether their grace is over. If not, it answers `kIdsLostEarly`, and the call fails in doubt
  and without `retry`. So a repeat makes no second record. A plain refusal wouldn't do, since the workflow engine reads that as "appended before".

**Cost.** Reasoned. A rebuild within a trim's grace copies 28 bytes more for each record that the trim took, until the grace ends. A new append that meets the second part now fails, where a client used to begin again.
That takes a full disk, a released tag and a trim during the call. A replica that has restarted counts the grace anew, so it may give that answer for up to 15 s longer than it must.

**Tried in vain.**

- Giving up on the IDs when a tag had too many for a page, or its blocks weren't cached. One busy tag then cost the whole shard its IDs, so a page may now end within a tag.
- On paper: keeping the log for the grace, as a shard with holds does. That is one line, but every trim would free its space up to 15 s later.
- On paper: keeping a rebuilt replica from becoming the primary for 15 s after a trim. It would stay so for ever under a retention, and stop a shard that has no other.

**Test.** The case of this name, and the `YoungIds` stories. Those for the rebuild and for a release on a full disk failed without the fix. Only the simulator has shown the full disk.

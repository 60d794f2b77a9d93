# A rebuilt replica calls a young append too old (open)

**Found by.** the model that fixed [the same on a full disk](short-delay-on-a-full-disk-fails-as-trimmed.md), by reading. A script then showed it.

**How it showed.** A call with an unused ID began, a trim took a record of its tag, and the replicas were rebuilt one after another. 0.7 s after the trim, the call got `trimmed`.

**Cause.** A new replica copies each trimmed tag's marker, but not the trimmed IDs that its peer's index still has for the grace. So it can't tell the call from a repeat. By reading, a disk that has no room to copy held records drops released IDs early and answers the same.

A client then begins again, unless an attempt is in doubt. So a new call rarely fails, but the repeat of an earlier call whose record the trim took would land again.

**Fix.** None yet. The primary must be a replica that was rebuilt since the trim, within one call's time.

**Cost.** None.

**Tried in vain**, on paper.

- The peer's index is searched by tag and hash, and has no way to list a shard's trimmed IDs. Copying them needs that, and a new kind of page between replicas.
- Keeping a rebuilt replica from becoming the primary for 15 s after a trim would keep it so for ever under a retention, and stop a shard that has no other.
- A full disk can't keep released IDs without the room that dropping them is meant to free.

**Test.** The case of this name, which is expected to fail.

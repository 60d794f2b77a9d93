# Five failed reads on each replica cut a segment for good

**Found by.** a model that tried suspected losses on real processes, with reads failed by `strace`.

**How it showed.** The first five reads of the newest segment failed at each node's boot. After a restart with no fault, none of the 200 acknowledged records could be read.

**Cause.** A block that couldn't be read came back as zeros, which recovery took for a torn end. It then recycled, removed or shrank the segment, and blanked the drafts. Three more places had the same mistake:
the scrub removed a sealed segment whose table it couldn't read, a purge copied an unreadable header or table as zeros, and a replica cut its log at the first batch that it couldn't load.

**Fix.** Those reads now fail, and [the loop waits for the file](../lifetime/one-failed-read-discards-a-trimmed-log.md). A segment that really is damaged beyond repair is removed by the same rule, and no longer at once.
A replica that meets a bad batch while loading, for a failed read or a wrong checksum, cuts its log only once a peer has answered with that batch and has settled all that would go (`PeerCheck`).

A block of the newest segment that reads, with a wrong checksum, still ends the log. That can't be told from a torn write, and the promises allow it on f replicas only.

**Cost.** Reasoned: a shard whose every replica has a bad batch past its checkpoint stays down, with its files whole, where it used to stay down with them cut.

**Test.** `BadReads.AtAnyPointOfEveryReplicasBootLoseNothing`, `ThatTheScrubsMeetOnEveryReplicaLoseNothing` and `AndBadBlocksThatEveryReplicaMeetsAtItsBootCutNoLog`.

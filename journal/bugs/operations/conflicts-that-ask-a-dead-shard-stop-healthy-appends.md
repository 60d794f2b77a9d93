# Conflicts that asked a dead shard stopped healthy appends

**Found by.** A model acting as a tester of [a fix](../records/repeat-kept-by-a-further-tag-is-told-conflict.md), which had caused it.

**How it showed.** One client made conflicts with a further tag on a dead shard. Up to half of its appends between healthy shards then failed.

**Cause.** A question counted for no stall, so each held its engine's credit for a second, where a real link is sent back at once.

**Fix.** That fix was taken back.

**Test.** `Releases.LeaveAConflictWithNoNeedOfItsFurtherTagsShard`, and the case of this name.

# A large conflict on a slow network never ended

**Found by.** A model acting as a tester of [a fix](repeat-kept-by-a-further-tag-is-told-conflict.md), which had caused it.

**How it showed.** At 50 Mbit/s, a conflict of 1 MiB with 31 further tags kept a link full until its timeout.

**Cause.** Each question carried the whole record, and all were sent anew after a second.

**Fix.** That fix was taken back.

**Test.** `Releases.LeaveAConflictWithNoNeedOfItsFurtherTagsShard`, and the case of this name.

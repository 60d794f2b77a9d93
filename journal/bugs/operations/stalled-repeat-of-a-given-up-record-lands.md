# A stalled repeat of a given-up record's append makes a second record

**Found by** a model that tried to break [a fix of releases](../lifetime/release-refuses-an-id-that-was-given-up-before.md).

**Promise.** Late appends: "If a record with an append's ID existed at any time during the call, and has since been trimmed, the append makes no second record".
That section goes on to say that clients begin a very old call again, which is what happens here. It doesn't say that a second record may follow.

**How it showed.** A Python client repeated the append of a held record, and the call stalled for 18 s on its way to the engine. Meanwhile the record was read and given up, and two trims came.
The call returned a new number, and not as a duplicate. A stall of under 2 s was enough when 21,000 other records came in that time. No call's own record was doubled.

**Cause** (by reading). Once a pass has dropped the ID, the shard answers that it can't tell the call from a repeat. No trim can have taken the call's own record, so the client begins again with a new date.

**Before that fix.** The repeat landed too, unless a releasing record of the tag was trimmed during the call. That record kept the ID until a later pass.

**Previous release.** Not run.

**Fix.** The ID now stays taken for [the window of request IDs](../../window-of-request-ids.md), and a call gets no new date after its first 10 s. Failing such calls would also fail every new call that is as late.

**Test.** The case of this name, and `repeat-that-outlasts-the-window-lands`.

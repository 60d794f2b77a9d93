# A releasing record that a pass has stored refuses an ended hold's ID

**Found by** a model that checked [a fix of releases](release-refuses-an-id-that-was-given-up-before.md) with random steps in the simulator, and then repeated this on real processes. It is what that fix leaves.

**Promise.** Late appends: an append fails only "if a record with its ID existed at any time during the call".

**How it showed.** 410 `trimmed`, "appended before", with no `retry`, for a free ID, in every run of the case. No record is lost or doubled. It takes these steps:

1. A trim passes a held tag's last record, and `release` ends the hold. The next trim frees its IDs.
2. The tag is held again, and a call with one of those IDs begins.
3. Before that call arrives, an append releases the tag and is trimmed, and the pass for the first trim comes. That is about 15 s after that trim.

By reading, the refusals end with the next pass.

**Cause** (by reading). The pass stores the second hold as ended, without its floor, and keeps the first hold's IDs. Only the first hold's end shows that the second began anew, and that end lies below the copied forward point.
`ReleaseReach` can't trust such an end, so the releasing record counts as taking all IDs in the held file.

**Previous release.** No verdict: the case's releasing append doesn't run on a4a6fed.

**Fix.** With [the window of request IDs](../../window-of-request-ids.md), this refusal is the promised answer. Before that: Trusting every end was tried, and lets a repeat land on a rebuilt replica: `ReleasedIds.AnEndThatWasUndoneFreesNoIdOnARebuiltReplica`.
The held file would have to keep each recent release's floor, which changes a format.

**Test.** The case of this name now demands the refusal, and that the ID is free once its tag is forgotten.

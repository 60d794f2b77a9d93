# The next trim frees no ID that is given up after a release

**Found by** a model that checked [a fix of releases](release-refuses-an-id-that-was-given-up-before.md) with random steps in the simulator, and then repeated this on real processes.

**Promise.** A given-up ID is free after the next trim, and "a new call after the trim is a new append".

**How it showed.** 410 `trimmed`, "appended before", with no `retry`, for a free ID, in every run of the case. No record is lost or doubled.
It takes a `release`, then a `release --before`, and a trim that doesn't pass the record that was the tag's last at the release. In the simulator it also showed when a new hold had undone the release.

**Cause** (by reading). A whole release files a `Taking` of all IDs from the floor that it found, dated by the tag's last record. A later give-up takes some of those records sooner, but that `Taking` still covers them.
So they stay refused until a trim passes that date.

**Previous release.** a4a6fed refuses the ID in either order (1 of 1).

**Fix.** With [the window of request IDs](../../window-of-request-ids.md), this refusal is the promised answer. On paper, the release's `Taking` could begin at its hold's give-ups, as a releasing record's does. But the index keeps one `Taking` for a date, and doesn't say whose it is.
If it stood for a give-up's too, a repeat would land. Filing the two apart changes a format.

**Test.** The case of this name now demands the refusal, and that the ID is free once its tag is forgotten.

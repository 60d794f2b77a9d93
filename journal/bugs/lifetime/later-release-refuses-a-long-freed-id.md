# A later release refused an ID that had long been free

**Found by** a model that tried to break the fixes to releases.

**How it showed.** A tag was held, released with a record, trimmed and forgotten, and then held and released again. A call that reused an ID of the first life overlapped the trim that passed the second release, and got a final `trimmed`.

**Cause.** Once any releasing record had been trimmed after the call's date, every trimmed ID that the index still had counted as one that the call might have found.

**Fix.** A trimmed release remembers its hold's floor, [as a command does](regular-release-before-never-frees-ids.md). An older ID now gets the answer of an unknown one, after which the call may begin again.

**Cost.** None.

**Test.** `Releases.ALaterReleaseDoesNotRefuseAnIdOfAnEarlierLife` in `tests/sim/stories/releases_test.cc`, and the case of this name.

# Released tags still refuse new holds

**Found by.** a model acting as a tester.

**How it showed.** Holds were refused for room, in a log that was trimmed to its end. Every tag was released, and new holds were still refused.

**Cause.** Only a pass counts what is held, a pass needed a higher trim, and refused appends don't move the tail.

**Fix.** While holds are refused and some release is newer than the last trim, a replica repeats its pass when its log has grown, at most once a second.

**Test.** `CrowdedByHolds.TakesNewOnesAfterReleasesThoughTheTrimPointCannotRise`.

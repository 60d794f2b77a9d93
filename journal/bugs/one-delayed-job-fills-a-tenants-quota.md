# One delayed job keeps all later jobs from being trimmed (open)

**Found by.** A model acting as a tester.

**How it showed.** A queue had one reminder for next week. After 174 other jobs had been done, its tenant was full.

**Cause.** A hold has one floor, so nothing past the oldest open job is released.

**Fix.** None has been built. On paper, a far-off job can move to the end safely, if the cursor swaps the copy for the original when it reaches that. But the job's ID is its first item's request ID, which a trim would then free while the job still waits, so a producer's repeat would add it again. The ID needs another home first.

**Test.** The case of this name in tests/cases, which is expected to fail.

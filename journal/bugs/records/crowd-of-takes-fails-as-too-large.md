# A crowd of takes failed as too large

**Found by.** A model acting as a tester.

**How it showed.** Jobs of four delays were due, and 3,000 consumers asked at once. All but one failed for good, since "the batch has 1281 records".

**Cause.** A round appends a record for each call that gets a lease. Its jobs were bounded for each lane, and not in all.

**Fix.** A round stops delivering when its append is full, and the next follows at once.

**Test.** `LateAttempts.TheLeasesOfACrowdFitTheirRoundsAppends`.

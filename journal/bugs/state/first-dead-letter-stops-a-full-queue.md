# A dead letter that had no room stopped its queue

**Found by.** A model acting as a tester.

**How it showed.** A tenant was 8% over its quota. After one job had failed for good, every `take` timed out, so the backlog could never be worked off.

**Cause.** Each round first buried the dying jobs, and failed if that failed. The dead letters' tag wasn't held yet, so it got no room.

**Fix.** Burying runs beside the rounds. That alone would leave the tenant full for good, since no trim passes a dying job's item. So without room, the job moves once to the end of the items, and is buried from there.

**Cost.** An engine of 0.4.0 would deliver such a moved job again.

**Test.** `ObjectLosses.ADeadLetterWithoutRoomStopsNeitherJobsNorTrims`.

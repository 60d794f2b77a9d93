# A dropped call beside a pause left its limit at a crash

**Found by:** A model that tested [the change that caused it](backoff-hides-a-stuck-workflow-from-idle-for.md), with the case `dropped-call-beside-a-pause-leaves-its-limit`. No release had the bug.

**How it showed:** While one of its steps paused, a workflow dropped a slow call under a limit of 1, and waited for another limit. The engine was killed, and the next one gave that call's place away.

**Cause:** A table's time of activity has a second reader, the search for a lost dispatcher's calls. A workflow that stops waiting for any limit is listed as a departure, but one that goes on to another limit is found only by that time. A suspension with a step's failure no longer set it.

**Fix:** A suspension that goes from one limit to another sets the time, also if a step pauses.

**Cost:** `idle_for` misses a workflow whose steps only fail, if they take turns at two limits.

**Test:** `HungCallAfterALongWait.IsFoundThoughOneStepPausesAndAnotherAwaitsItsLimit`.

# A slow rate stopped a large backlog for good

**Found by:** a model acting as a tester, on real processes.

**How it showed:** Waiting workflows took half of a loop. None of their 50 steps under a rate of one a minute for each customer ran, so they couldn't end and give the space back. The engine logged nothing.

**Cause:** [An earlier fix](../dispatcher/trim-resets-a-rate-limit.md) made a slow rate hold its reservation's tag, and such a loop refuses new holds.

**Fix:** The primary exempts the tags under `$workflows/limits/`, which only dispatchers can append to. A dispatcher also logs a reservation that fails. A primary of 0.4.0 still refuses these holds until it is upgraded.

**Rejected:** Appending without the hold after a refusal. A session repeats `disk_full` until its timeout, so each key would wait that long, and a trim would reset the rate again.

**Test:** `Limited.ASlowRateAdmitsStepsWhileNoFurtherTagCanBeHeld` in tests/dispatcher/limits_test.cc.

# A pause or an edit dropped a schedule's missed times

**Found by:** a model acting as a tester.

**How it showed:** Schedules were paused or edited during a takeover. Times that had passed before the change never got their workflows.

**Cause:** The record had one next time and one expression, and the change replaced both.

**Fix:** A change that finds times without a start keeps the old settings in the record, as `owed`, until those have started. A paused schedule starts nothing, so a pause still stops a flood at once.

**Rejected:** Having the request start those workflows first. That needs no new format, but a pause after a long outage would time out.

**Cost:** `owed` needs cluster version 2. Before that, and past 32 such changes, the change gets an error that clients retry until the times have started.

**Test:** `Schedule.MissedTimesStayOwedThroughEveryShortRowOfChanges` and `Schedules.WhatAPauseFindsOwedStartsAfterIt` in tests/dispatcher/schedules_test.cc.

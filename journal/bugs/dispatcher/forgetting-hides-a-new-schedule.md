# In a cluster without functions, a schedule went unnoticed if a forgetting took its announcement at once

**Cause:** A forgotten tag reads like an unused one, and an engine walks through the held tags only after an announcement.

**Fix:** The last announcement is held, until an engine's walk finds no schedule.

**Test:** `ScheduleWatch.FindsOneAfterAForgettingThatCameBeforeAnyLook`.

# One engine's wrong clock cancelled workflows that weren't idle

**Found by.** A model acting as a tester.

**How it showed.** Through an engine whose clock was an hour ahead, `cancel_all(idle_for=1800)` cancelled five workflows a second after their start, and `list` called them idle.

**Cause.** The route subtracted the idle time from the engine's clock, and compared that with records' times. The catalog corrected it only for a bulk call, only downwards, and only if a record followed the call's date.

**Fix.** The catalog takes the time from the log, for lists too. See [the decision](../../the-logs-time.md).

**Cost.** A page with `idle_for` takes two more reads. On an idle log it takes 100 ms longer, and appends an empty record.

**Test.** The `LogTime` stories, and the case `full-log-stops-a-list-of-idle-workflows`.

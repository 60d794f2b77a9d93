# A stepped day and a weekday both had to match

**Found by:** a model acting as a tester.

**How it showed:** `0 0 */10 * 1` was next due in May, and `0 0 1,11,21,31 * 1` in January.

**Cause:** As in Vixie cron, a field that began with `*` counted as no restriction. The manual states the other rule.

**Fix:** It must also have all values.

**Test:** `Cron.EitherTheDayOrTheWeekdayWillDo` in tests/dispatcher/cron_test.cc.

# New rules of a time zone were ignored

**Found by:** a model acting as a tester.

**How it showed:** After an update of the zone's file, even new schedules kept the old offset.

**Cause:** Abseil keeps each zone for the life of the process.

**Fix:** Each version of a file is loaded under its own spelling of the path. A stored next time that the new rules put off is skipped, so that the day doesn't get two starts. One that they bring forward comes late, once.

**Test:** The case of this name in tests/cases, and `Schedules.ATimeThatNewRulesHavePutOffStartsOnce` in tests/dispatcher/schedules_test.cc.

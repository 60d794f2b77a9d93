# Many schedules starved another tenant's

**Found by:** a model acting as a tester.

**How it showed:** Beside 20,000 schedules for every second, another tenant's only one fell 30 s behind in 30 s.

**Cause:** All due schedules stood in one line.

**Fix:** The next one is drawn so that each branch has the same chance wherever the prefixes part. Storing each schedule's tenant would have needed a new format, and left the existing ones out.

**Test:** `Schedule.IsNotHeldUpByAFloodUnderAnotherPrefix` in tests/dispatcher/schedules_test.cc.

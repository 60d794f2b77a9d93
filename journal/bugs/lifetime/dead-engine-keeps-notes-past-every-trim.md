# A dead engine kept notes past every trim

**Found by:** a model acting as a tester.

**How it showed:** With one engine dead, the last function was removed. All later signals and results stayed held.

**Cause:** The tags were released only once every engine had struck itself off.

**Fix:** An engine that has retired waits ten seconds for the others. A live dispatcher would have beaten by then. A first version went by the age of the last beat, and failed the case, since a trim took that beat meanwhile.

**Test:** `Retiring.GivesUpOnAnEngineThatStaysSilent` in tests/dispatcher/stalls_test.cc.

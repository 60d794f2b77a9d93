# A stopped engine's calls left their limit

**Found by:** a model acting as a tester.

**How it showed:** After a clean stop of one engine, a carrier with a limit of four had eight calls at once.

**Cause:** Only a dispatcher's memory counted its open calls.

**Fix:** Before it leaves, it lists those that have places in `$workflows/orphans`. Every dispatcher reads that tag when the members change, and lowers the limit by those places until the history shows that the run is over, or the call would have timed out.

**Rejected:** Keeping the bid of the leaver's last beat for one timeout. That needs no format, but would shut a limit for a minute or an hour at each restart.

**Not covered:** A cluster before version 2, and a dispatcher that starts after a trim has taken the list. [An engine that freezes](frozen-engines-calls-leave-their-limit.md) came later.

**Test:** `Limited.CallsKeepTheirPlacesThroughARollingRestartUntilTheirRunsEnd` in tests/dispatcher/limits_test.cc.

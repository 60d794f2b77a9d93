# Open: a full tenant's follower gets one page a second

**Found by:** a model that tried to break [the fix for a late save](one-late-save-stops-a-followers-saves.md).

**How it showed:** Over its stored quota, a follower with a saved position got 220 of 3,500 records in 25 s. That of 0.4.0 hung.

**Cause:** Each page waits a second for a save that the quota refuses.

**State:** No fix has been built yet. The tester suggests skipping saves for some seconds once a brief one has failed too.

**Test:** The case of this name, which is expected to fail.

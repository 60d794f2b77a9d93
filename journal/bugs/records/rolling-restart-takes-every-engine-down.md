# The documented rolling restart took every engine down

**Found by:** a model testing as a new user.

**How it showed:** The new file had a mistake that only engines notice. `status --check` passed after each host, until no engine was left.

**Cause:** Engines are no members, so one that was down was simply not listed.

**Fix:** `status` lists each engine of the leading sequencer's file that doesn't run as down, and `--check` fails. A local cluster's own file did that
already.

**Cost:** An engine that is retired must leave the sequencers' files, and they must restart, before `--check` passes again.

**Test:** `Status.NamesTheEnginesOfTheLeadersFileThatDoNotRun` in tests/sequencer/working_test.cc.

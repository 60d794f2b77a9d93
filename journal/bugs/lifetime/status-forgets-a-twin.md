# `status` forgot a twin when the leader changed

**Found by:** `operations.identity`, which failed in 1 of 14 runs under stalls.

**How it showed:** `status --check` passed again, well within the promised ten minutes after a second process was refused.

**Cause:** Every sequencer was told of a twin, but only the leader kept the news, in a table that ends with its term.

**Fix:** `Sightings` belongs to the sequencer, in whatever role. A sequencer that restarts still forgets. An entry in the metalog would end that too, but needs a new format for what is only a hint. The test's other rare failure was its own: `free_address` could give one port twice.

**Cost:** None.

**Test:** `Status.ShowsATwinAfterTheLeaderHasChanged` in tests/sequencer/files_and_status_test.cc.

# An erased workflow went on charging

**Found by:** a model acting as a tester.

**How it showed:** A child that charged every 0.1 s was erased after its second charge, and made all 58 others.

**Cause:** The dispatcher's result had a condition on the last record, and after each conflict it waited up to two seconds for the notes. A busy run always came first.

**Fix:** After the first conflict and the notes, the result has only a date, as a forced cancel's has. An empty record ends the quiet partition's read, so that takes milliseconds.

**Test:** `Dispatched.AnErasedWorkflowEndsThoughItsRunKeepsAppending` in tests/dispatcher/stalls_test.cc.

# A restart repeated a signal to itself

**Found by:** a model acting as a tester.

**How it showed:** The copy took a signal twice that the workflow had sent to itself.

**Cause:** It was copied as a received signal, and the copy sent it again under its own ID.

**Fix:** [A restart copies a prefix](../../restarts-copy-a-prefix.md). Before the cut, such a signal rules the restart out. After the cut it is left out.

**Test:** `Copies.NeverHaveASignalThatTheWorkflowSentToItself` in tests/dispatcher/history_copy_test.cc.

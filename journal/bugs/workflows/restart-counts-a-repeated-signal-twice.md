# A restart counted a repeated signal twice

**Found by:** a model acting as a tester.

**How it showed:** A deposit from before a checkpoint was credited again by the copy.

**Cause:** The copy lacked the checkpoint's memory of signals.

**Fix:** [A restart copies a prefix](../../restarts-copy-a-prefix.md). Such a restart is refused.

**Cost:** A workflow that got a signal before its last checkpoint can't be restarted.

**Test:** `Copies.AreRefusedIfACheckpointRemembersSignals` in tests/dispatcher/history_copy_test.cc.

# A replaced node's pins ended at a restart

**Found by:** a model testing the operator's tools.

**How it showed:** After `member replace`, `down` and `up`, a pinned shard had two replicas, and `status --check` passed.

**Cause:** The pins passed on only in the metalog's declarations, which each sequencer makes anew from its file when it starts.

**Fix:** The command makes sure that the file has them before it changes anything. A local cluster's new node gets them, and a file that lacks them is refused.

**Cost:** None.

**Test:** `test_a_successor_has_the_pins_in_the_file_too` in tests/operations/test_members.py.

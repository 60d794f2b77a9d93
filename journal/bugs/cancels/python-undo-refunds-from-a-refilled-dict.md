# A Python undo refunded the wrong person from a dict that was filled again

**Found by:** A model acting as tester.

**How it showed:** Bob got two refunds, and Ann none. The same lines in a loop stopped visibly.

**Cause:** Between different undos, only variables that held a string or a number were compared.

**Fix:** All that two undos read is compared, as in a loop.

**Cost:** Two undos that are given a whole order whose stage has moved on between their steps now stop too. Nothing tells that from a request that was filled again. The test that allowed it was replaced.

**Test:** The case of this name, and `tests/sdk/test_loop_undos.py`.

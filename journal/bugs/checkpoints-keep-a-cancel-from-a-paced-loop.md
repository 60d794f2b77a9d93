# Checkpoints kept a cancel from a paced loop

**Found by:** A model acting as tester, as one half of [a case that is still open](cancel-never-reaches-a-polling-loop.md).

**How it showed:** A loop ran each poll beside a shorter sleep, and took a checkpoint after five. It was still polling 300 steps after its cancel.

**Cause:** Such a sleep is interrupted once its chain has 100 steps, and each round began with an empty chain.

**Fix:** The checkpoint carries the chain, if a sleep has ended past the cancel. Rounds of steps alone add nothing, so a long batch gets its cancel as before. If a run of 0.4.0 has gone further, the round is replayed without the chain.

**Test:** `test_plain_polling_loops_dont_hold_it_up_for_ever` in `tests/sdk/test_workflow_cancels.py`.

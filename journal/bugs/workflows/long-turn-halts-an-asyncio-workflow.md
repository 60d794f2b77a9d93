# A long turn halted an asyncio workflow

**Found by:** A model testing workflows on real processes.

**How it showed:** A workflow made 600 `gather` calls between two steps, while a wait was open. Every replay said that the code doesn't get to the second step.

**Cause:** After 1,000 rounds of callbacks, a run took the workflow for one that polls. It checked the code, and gave further outcomes, though the turn wasn't
over.

**Fix:** A turn goes on over the loop's rounds, with no outcome, check or step meanwhile. Tasks count as polling if they only yield, or after 100,000 rounds.
Even then a mismatch is raised only after a million.

**Cost:** Code that polls in another way than `sleep(0)` is slower. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_a_long_turn_is_replayed`.

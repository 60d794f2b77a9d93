# A race between finished tasks had another winner in each run

**Found by:** A model acting as tester.

**How it showed:** About half of 20 shipments booked one carrier and paid another. They took `done.pop()` or the first of `as_completed` after all quotes had come.

**Cause:** asyncio keeps futures in sets, which go by addresses in memory.

**Fix:** A workflow's tasks hash by their number in the run, and so do the futures of `gather` and `shield`. `gather` makes its future without asking the loop, so `_set_orders.py` gives that class a hash, which is the usual one outside workflows. A deploy that makes more tasks before such a race may still change its winner.

**Test:** The case of this name, and `Races` in `tests/sdk/test_workflow_drops.py`.

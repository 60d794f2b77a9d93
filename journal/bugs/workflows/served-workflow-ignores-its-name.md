# A served function ran whatever name the start gave

**Found by:** A model that followed the manual as a user.

**How it showed:** A workflow that was started with `--name refund` was run to its end by the function `ship`.

**Cause:** Only `workflow.run` compared names.

**Fix:** A handler compares the name with the function's own, but for case and underscores. It does so only before the workflow's first step or suspension, so
that running ones go on. It passes a function without a name, and a workflow that `run` named and handed over.

**Cost:** A decorator or a minifier that renames the function now stops named starts, with an error that says so. Reasoned.

**Test:** `tests/sdk/test_workflow_replays.py`, `test_a_served_function_must_have_the_name_that_the_start_gave`.

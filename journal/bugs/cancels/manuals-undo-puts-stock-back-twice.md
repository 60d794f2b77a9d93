# The manual's undo put stock back twice

**Found by:** A model acting as tester.

**How it showed:** A stock of 10 became 13, after a crash and a trim.

**Cause:** The repeat of the undo's `apply` got `trimmed`. That was an ordinary error, so the cluster retried until the ID was free.

**Fix:** A step whose function raises a `trimmed` that allows no retry ends in doubt. [The rule](../../rules-of-the-replay.md#trims) has the options. The manual's undo now uses `context.apply`.

**Cost:** A step whose read is refused as `trimmed` ends too, and no longer waits for mended code.

**Test:** The case of this name, and `tests/sdk/test_chosen_ids.py`.

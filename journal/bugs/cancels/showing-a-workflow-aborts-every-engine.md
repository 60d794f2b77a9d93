# Showing a workflow aborted every engine

**Found by:** A model acting as a tester.

**How it showed:** A token for signals sent 20 whose event's name had 1 MB. Once the workflow had ended, opening it in the console aborted all engines.

**Cause:** The summary kept each untaken signal's event whole, so it met [the same `CHECK`](large-api-answer-aborts-every-engine.md).

**Fix:** That entry's guard ends the crash. A summary also keeps only the first KiB of such a name, so a sender can't keep the workflow from being shown.

**Test:** `tests/http/test_large_answers.py`.

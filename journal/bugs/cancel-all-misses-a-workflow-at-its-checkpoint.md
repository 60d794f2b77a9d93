# Open: cancel all misses a workflow at its checkpoint

**Found by:** a model acting as a tester. This is its report.

and docs/managing-workflows.md: it acts on those "that matched when the call began and still do". A workflow makes a checkpoint after the call's date, and a trim passes. `cancel-all` then succeeds without it, and it stays listed.
Seen once in a record (the Python SDK's `cancel_all(dry_run=True)`, which took 1.9 s; seed 503). The script sends the date as the SDK does, and shows it in 3 of 3 on 5436d9f2, and on 0.4.0. Without the trim it passes on both.
Likely cause, by reading: `standing->start.value_or(standing->round) <= query.upto` (src/server/workflows/catalog.cc:120). Once the start is trimmed, the checkpoint counts as the start. Suggested fix: use the table's `started`, carry the start's number in checkpoints, or fail with `trimmed`. `retry_all` shares the code, and wasn't tried.

**State:** No fix has been built yet.

**Test:** The case of this name, which is expected to fail.

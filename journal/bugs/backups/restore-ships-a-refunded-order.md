# A restore shipped a refunded order by itself

**Found by:** a model that followed up earlier reports' leads.

**How it showed:** An order was cancelled and refunded after the backup. As soon as the restored cluster was up, the file's function was called and delivered it, before the operator could check anything.

**Cause:** A restore paused only registered functions.

**Fix:** It pauses all until `metalog functions resume`. The registry's record gets the field `resumed`, with the restore's ID. That was first done at every cluster version, [which was a mistake](upgrade-after-a-restore-pauses-the-files-functions.md).

The plain rule, "paused unless `resumed` is the last restore", would have stopped every workflow in the middle of an upgrade, on any cluster that 0.4.0 had ever restored. So only a restore by this release counts, and its ID says so. These ways to say it were weighed:

| way | verdict |
| --- | --- |
| The cluster version | A backup of 0.4.0 has version 1, so its restore wouldn't pause. And the state doesn't say whether a restore came before the upgrade. |
| A pattern in the ID's 30 random bits | Two restores of one backup could then get one ID, and safety rests on their differing. |
| Half of the ID's 32 bits of hash | Chosen. `--join` now misses a wrong backup or file once in 65,536 such mistakes. As rarely, an old restore looks new, and `functions resume` mends that. |

**Cost:** A restore needs one more command.

**Test:** The test of a restore in tests/dispatcher/test_calls.py. The archive in tests/fixtures/objects was restored by 0.4.0, and must not be paused.

# A repeated cancel was refused after a checkpoint

**Found by:** The random orders of `tests/sdk/test_books_property.py`, in one of 1,000 seeds (depot 30385).

**How it showed:** A cancel came during a round's last operation, and a trim passed it. In the next round a repeat failed with `trimmed`, and the command line said that the workflow had ended.

**Cause:** The checkpoint had released the first cancel's record, whose ID stays taken until the next trim. A repeat [made no append](repeated-cancel-refunds-twice.md) only if the workflow had been *given* its cancel.

**Fix:** It makes none if the checkpoint carries a cancel either.

**Cost:** None. Reasoned.

**Test:** The case of this name, `Requests.ACancellationThatACheckpointCarriesIsNotRecordedAgain`, and "a cancel that a checkpoint carries is not recorded again" in `tests/sdk/cases/workflow_ends.json`.

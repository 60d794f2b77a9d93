# A workflow that answered two senders halted

**Found by:** A model testing workflows on real processes.

**How it showed:** An account answered each deposit with a signal, as the manual advises for money. From the second sender on, every run ended with
`HistoryMismatch`.

**Cause:** Signals are counted for each receiver, so the first to two receivers have one ID. The record of how many waits preceded a signal was named by that ID
alone, and the second signal was checked against the first one's.

**Fix:** That record is now `counts/KEY`, whose key has the receiver. The old one is no longer checked for signals, so halted workflows go on. The prefix is new
so that earlier SDKs don't take it for an operation that they haven't reached.

**Cost:** In an older history, a change of code that moves a wait past a signal goes unnoticed. Reasoned.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_each_sender_gets_its_answer`, in all three SDKs.

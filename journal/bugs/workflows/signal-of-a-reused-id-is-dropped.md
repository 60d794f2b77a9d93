# The signals of a workflow whose ID was used again were dropped

**Found by:** A model testing workflows on real processes.

**How it showed:** A payment signalled an account, was forgotten, and was started again with another amount. If the account had made a checkpoint, `signal` gave
true and the deposit vanished. Otherwise the payment failed at every run.

**Cause:** A signal's ID depends only on the sender's ID, round, count and event. The receiver, or its shard, took the second payment's for a repeat.

**Fix:** A signal names the number of its sender's input as `life_SEQ`, with the value null, which earlier SDKs take for no field. Receivers count repeats by
ID, sender and life. While the receiver still has the first record, the signal [moves](../security/signal-token-halts-another-tenants-workflow.md) to another ID.

The random orders of `tests/sdk/test_books_property.py` found one more way. If the receiver has released the first record since the last trim, the shard refuses the ID
as `trimmed` until the next. The signal moves then too.

**Cost:** About 20 bytes for each signal. Reasoned. A receiver that an earlier SDK runs needed [a fix of its own](old-receiver-drops-a-second-lifes-signal.md).

**Test:** `tests/sdk/test_workflow_signals.py`, `test_a_workflow_whose_id_is_used_again_signals_again`, in all three SDKs.

# A workflow's first start of a trimmed tag returned false

**Found by:** A model, while it fixed [the same for callers outside](../lifetime/start-after-a-trimmed-record-does-nothing.md).

**How it showed:** A record had named a shipment as a further tag, and a trim had passed. `context.start` returned false and logged a warning, and the shipment never ran.

**Cause:** After the trim, such a tag looked exactly like that of a workflow which had ended, for which false is right. Raising an error for both [failed every order](../lifetime/second-start-after-the-retention-fails-the-order.md) of a returning customer.

**Fix:** A replica also indexes each `input` under a second key. That key's marker travels through merges, catch-up and backups as any other does, so none of their formats changes. A tag with a marker and nothing under that key has never run, and its start raises a `TerminalError`. A tombstone counts as an input, since a new replica can't see what it was. The tag can't be run instead, since every released SDK reads a history from its beginning.

**Cost:** One more posting for each workflow, and one more marker, of about 26 bytes on each replica. The metalog's snapshot has one more byte at cluster version 2.

**Left:** A missing marker proves nothing [after a forgetting or an upgrade from 0.4.0](inner-start-after-a-forgetting-does-nothing.md), so the answer is still false there.

**Test:** The case of this name, `tests/sdk/test_workflow_starts.py`, and `State.IndexesAllInputsOnlyIfTheFirstVersionOrderedNothing`.

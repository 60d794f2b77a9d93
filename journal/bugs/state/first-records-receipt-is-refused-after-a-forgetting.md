# The receipt of the log's first record was refused after a forgetting

**Found by.** A model acting as a tester of the check for another queue's receipts.

**How it showed.** A job was the log's first record. Once its queue was released, trimmed and forgotten, a repeated `ack` failed with "isn't of the queue". Every other job's succeeded.

**Cause.** The check reads the item with `after` one below its number. With zero that is no position, so the read came back empty and didn't fail with `trimmed`.

**Fix.** It reads backward, where `upto` is the position.

**Cost.** None.

**Test.** `ObjectLosses.TheLogsFirstRecordIsAcknowledgedOnceItsQueueIsForgotten`.

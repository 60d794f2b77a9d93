# A repeated start with a key refunded a finished order

**Found by:** A model acting as tester.

**How it showed:** After a forgetting the repeat began a second life. The bank dropped its charge by the key, its signal never came, and its undo refunded the real charge.

**Cause:** A start with a key of its own had no marker, since its steps would have the same keys. That missed the steps and undos which the first life never called.

**Fix:** Its marker is a hash of the tag, the ID and the key. Older replicas keep such markers and add none, so it needs no cluster version.

**Cost:** About 30 bytes of index for a day, for each such start. A replica that indexes an input only after its erasure has lost the key, which was [a bug of its own](refilled-disk-forgets-an-erased-starts-key.md).

**Test:** The case of this name, and `tests/sdk/test_chosen_ids.py`.
